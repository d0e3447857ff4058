"""With two of seven validators down, three clocks fast and a hold open, `status` says stalled although transfers settle.

CONTROL=1 leaves the clocks right."""

import time

from net import CONTROL, Net, expect, need
from wall_clocks import HOUR, Machines

with Net(7, "--accounts", 100, port=7400) as net:
    machines = Machines(net)
    net.settle()
    need(
        net.ask("hold", "place", "--from", 8, "--to", 9, "--amount", 5, "--expires-in", 900)["exit"] == 0,
        "no hold",
    )
    machines.kill([5, 6])
    machines.set([2, 3, 4], 0 if CONTROL else HOUR)
    time.sleep(20)
    state = net.ask("status")["state"]
    need(net.pay("--timeout", 20)["exit"] == 0, "no transfer settles")
    expect(state != "stalled", "`status` says stalled, but a transfer has settled")
    print(state)
