"""An idle adapter that can pay nothing must not answer 200 on /v1/status, while the network waits for its clocks.

Two of seven validators are down, a hold is open, and three validators and the adapter have clocks an hour fast.
CONTROL=1 leaves the clocks right."""

import os
import time

from json_bank import FLAGS, Bank, short
from net import CONTROL, Net, expect, need
from wall_clocks import HOUR, Clock, Machines

with Net(7, *FLAGS, port=7400) as net:
    machines, clock, plain = Machines(net), Clock("adapter"), dict(os.environ)
    net.settle()
    os.environ.update(clock.env)
    bank = Bank(net, 2, 7502).start()
    os.environ.clear()
    os.environ.update(plain)
    hold = net.ask("hold", "place", "--from", 8, "--to", 9, "--amount", 5, "--expires-in", 900)
    need(hold["exit"] == 0, "no hold")
    machines.kill([5, 6])
    machines.set([2, 3, 4], 0 if CONTROL else HOUR)
    clock.set(0 if CONTROL else HOUR)
    time.sleep(20)
    status, paid = short(bank.get("/v1/status")), short(bank.pay("key", 2, 1, "0.01", timeout=15))
    figure = f"/v1/status gave {status}, and a payment then {paid}"
    expect(paid.get("status") == "settled" or status["http"] == 503, figure)
    print(figure)
