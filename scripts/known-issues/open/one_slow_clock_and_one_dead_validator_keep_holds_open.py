"""Promises S3 and 4, with one of four down and most clocks right: the ledger frees a hold's money after
its deadline, on an idle network too.

Steps: a hold of ten minutes is placed. All four validators lose power, and a day passes. Validator 3 stays
down. Validator 0 starts with the time at which it stopped, and 1 and 2 with the right time. Nobody pays.
After 50 s the payer looks at the hold.

Expected: it is `expired`. Got: it is `open`, and its money is still held, for as long as nobody pays.
CONTROL=1 starts validator 3 too.
"""

import os
import subprocess
import time

from net import BINARY, CONTROL, START, Net, brief, expect, need
from wall_clocks import DAY, Machines, own_clock

true_time, RUNNING = own_clock(), 4 if CONTROL else 3

with Net(
    4, "--accounts", 200, "--verifiers", 1, "--protocol", os.environ.get("PROTOCOL", "panel"), port=7400
) as net:
    machines = Machines(net)
    hold = net.ask(
        "hold", "place", "--from", 8, "--to", 9, "--amount", 500, "--expires-in", 600, "--name", "order"
    )
    need(hold["exit"] == 0, hold)
    machines.kill(machines.all)
    true_time.set(DAY)
    machines.set([1, 2, 3], DAY)
    machines.start(range(RUNNING))
    net.voters(RUNNING)
    time.sleep(50)
    state, balance = net.ask("hold", "show", hold["hold"]).get("state"), net.ask("balance", 8)
    subprocess.run([BINARY, "status", "--net", net.dir])
    spent = net.ask("transfer", "--from", 8, "--to", 1, "--amount", START, "--timeout", 15)
    figure = f"a day after its deadline the hold is {state}, the payer has {balance}, and spending all gives {brief(spent, 'exit', 'status', 'error')}"
    expect(state == "expired" and not spent["exit"], figure)
    print(figure)
