"""An adapter that was failed over from, since its clock was fast, deposes its successor as soon as that clock is set right.

CONTROL=1 leaves the clock right.
"""

import os
import time

from json_bank import FLAGS, Calendar
from net import CONTROL, Net, expect, need
from standbys import promote, standby, status
from vault import within

with Net(4, *FLAGS, port=7400) as net:
    net.settle()
    second, clock = standby(net, 7501), Calendar()
    first = standby(net, 7500)
    del os.environ["LD_PRELOAD"]
    promote(first)
    need(first.pay("early", 0, 1, "1.00")["http"] == 200, "no payment")
    error = 0 if CONTROL else 3600
    clock.advance(error)
    first.pay("stuck", 0, 1, "1.00")
    promote(second)
    for n in range(45):
        need(second.pay(f"meanwhile-{n}", 0, 1, "1.00")["http"] == 200, "the promoted adapter does not pay")
        time.sleep(1)
    meanwhile = status(first)
    clock.advance(-error)
    within(40, lambda: status(second) != "pays")
    paid = second.pay("later", 0, 1, "1.00")
    figure = (
        f"45 s after the promotion the first adapter said {meanwhile}. With its clock right, it says {status(first)}, "
        f"and the promoted one answers {paid['http']} {paid.get('error', paid.get('status'))}"
    )
    expect(paid["http"] == 200, figure)
