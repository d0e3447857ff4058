"""While the network waits for its clocks, a transfer is still sent and ends `unknown`, if only some validators have restarted.

CONTROL=1 restarts all five."""

import time

from net import CONTROL, Net, brief, expect, need
from wall_clocks import HOUR, Machines

with Net(7, "--accounts", 100, port=7400) as net:
    machines = Machines(net)
    net.settle()
    need(
        net.ask("hold", "place", "--from", 8, "--to", 9, "--amount", 5, "--expires-in", 900)["exit"] == 0,
        "no hold",
    )
    machines.kill([5, 6])
    machines.set([2, 3, 4], HOUR)
    time.sleep(3)
    restarted = range(5) if CONTROL else [0, 2, 3]
    machines.kill(restarted)
    machines.start(restarted)
    time.sleep(6)
    paid = net.pay("--timeout", 20)
    expect(paid["exit"] != 4, brief(paid))
    print(brief(paid))
