"""Promise S3: the ledger never expires a hold before its deadline. The ledger's README lets a payer carry
block time ahead only "if most clocks are fast".

Steps: a hold of an hour is placed, and all seven validators lose power. Three boot a day fast, and start
with two right ones. Before the last two start, somebody pays from one of the fast machines. The payee then
accepts the hold.

Expected: the accept settles. In release 0.7.0, block time is a day ahead, and the hold has expired.
CONTROL=1 pays from a machine with the right time.
"""

import os
import time
from datetime import datetime

from net import CONTROL, Net, brief, expect, need
from wall_clocks import DAY, Machines

PROTOCOL = os.environ.get("PROTOCOL", "panel")
SIZE, FIRST, FAST = map(int, os.environ.get("SHAPE", "7 5 3").split())

with Net(SIZE, "--accounts", 200, "--verifiers", 1, "--protocol", PROTOCOL, port=7400) as net:
    machines = Machines(net)
    hold = net.ask(
        "hold", "place", "--from", 8, "--to", 9, "--amount", 500, "--expires-in", 3600, "--name", "order"
    )
    need(hold["exit"] == 0, hold)

    machines.kill(machines.all)
    machines.set(range(FAST), DAY)
    machines.start(range(FIRST))
    time.sleep(5)
    print(
        net.spawn(
            "transfer",
            "--from",
            0,
            "--to",
            1,
            "--amount",
            1,
            "--timeout",
            8,
            "--net",
            net.dir,
            env=machines.clocks[SIZE - 1 if CONTROL else 0].env,
        ).wait()
    )
    machines.start(range(FIRST, SIZE))
    net.voters(SIZE)
    time.sleep(20 if CONTROL else 3)

    accept = net.ask("hold", "accept", hold["hold"])
    ahead = datetime.fromisoformat(net.settle()["time"]).timestamp() - time.time()
    figure = f"with {FAST} of {SIZE} clocks fast, block time is {ahead:.0f} s ahead, and the accept gives {brief(accept, 'exit', 'status', 'state', 'error')}"
    expect(ahead < 10 and accept["exit"] == 0, figure)
    print(figure)
