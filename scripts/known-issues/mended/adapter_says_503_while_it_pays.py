"""With two of seven validators down, three clocks fast and a hold open, an idle adapter says 503 although it pays at once.

CONTROL=1 leaves the clocks right."""

import time

from json_bank import FLAGS, Bank
from net import CONTROL, Net, expect, need
from wall_clocks import HOUR, Machines

with Net(7, *FLAGS, port=7400) as net:
    machines = Machines(net)
    net.settle()
    banks = [Bank(net, member, 7500 + member).start() for member in (0,)]
    need(
        net.ask("hold", "place", "--from", 8, "--to", 9, "--amount", 5, "--expires-in", 900)["exit"] == 0,
        "no hold",
    )
    machines.kill([5, 6])
    machines.set([2, 3, 4], 0 if CONTROL else HOUR)
    time.sleep(20)
    statuses, state = [bank.get("/v1/status") for bank in banks], net.ask("status")["state"]
    began, paid = time.time(), banks[0].pay("key", 0, 1, "0.01", timeout=20)
    need(paid.get("status") == "settled", f"it does not pay: {paid}")
    figure = f"adapters: {[(one['http'], one.get('message')) for one in statuses]}, `status`: {state}, paid in {time.time() - began:.2f} s"
    expect(all(one["http"] == 200 for one in statuses), figure)
    print(figure)
