"""The adapter counts a hold's deadline from the network's time.

Trigger: its clock is 25 s slow, which the network takes, and no block has come for 8 s.

Right: the deadline is no less than `hold_seconds` after the request, apart from the age of the block that the
adapter has last set its time by.
"""

import time
from datetime import datetime

from json_bank import FLAGS, Bank, short
from net import CONTROL, Net, expect, need
from wall_clocks import Clock

with Net(4, *FLAGS, port=7400) as net:
    clock, spawn = Clock("bank"), net.spawn
    clock.set(0 if CONTROL else -25)
    net.spawn = lambda *args, **how: spawn(*args, env=clock.env, **how)
    bank = Bank(net, 0, 8080).start()
    time.sleep(8)
    asked = time.time()
    hold = bank.pay("hold", 0, 1, "1.00", hold_seconds=600)
    need(hold["http"] == 200, short(hold))
    life = datetime.fromisoformat(hold["expires_at"]).timestamp() - asked
    expect(life > 594, f"a hold of 600 s has {life:.0f} s")
