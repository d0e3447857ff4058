"""A validator goes from the last release to this one, back, and forward again, with deltas on its disk.

`switchyard stop` ends both releases. Each start must take up the other's deltas, and catch up without a
rejoin, also after a kill.
"""

import json
import os

from net import BINARY, Net, need

LAST, THIS = os.path.join(os.environ["OLD"], "switchyard-090"), BINARY
MOVER = 3
# That is more than a stop saves, and less than a snapshot waits for.
LINES = 15_000


def pay(net, name):
    rows = "".join(f"{n % 50},{50 + n % 40},1\n" for n in range(LINES))
    (file := net.tmp / "payments.csv").write_text("from,to,amount\n" + rows)
    paid = net.ask("submit", file, "--name", name, "--results", net.tmp / f"{name}.csv", "--timeout", 90)
    need(paid["exit"] == 0 and paid["settled"] == LINES, paid)


def stop(net):
    net.binary = THIS
    stopped = net.offline("stop", "--config", net.home(MOVER) / "config.toml", "--timeout", 90)
    need(stopped["exit"] == 0 and stopped["stopped"], stopped)


def start(net, binary):
    """Returns the height from which it has replayed."""
    net.binary = binary
    net.restart([MOVER])
    need(net.voters(4)["epoch"] == 1, "it has had to rejoin")
    lines = [line for line in net.log(MOVER).splitlines() if "replayed the log" in line]
    return int(json.loads(lines[-1])["from"])


with Net(4, port=7400, binary=LAST) as net:
    net.binary = THIS
    need(net.voters(4)["transfers_per_second"] == 0, "an idle validator of the last release has no rate")
    net.binary = LAST
    pay(net, "under-the-last")
    stop(net)
    need((first := start(net, THIS)) > 0, "the last release's delta was not used")
    pay(net, "under-this")
    stop(net)
    need((second := start(net, THIS)) > first, "a planned stop has saved nothing")
    pay(net, "before-a-kill")
    net.kill([MOVER])
    need((third := start(net, LAST)) >= second, "the last release has not used the delta of this one")
    pay(net, "back-under-the-last")
    stop(net)
    need(start(net, THIS) > third, "the blocks of the last release are in no delta")
    audit = net.ask("audit")
    need(audit["exit"] == 0, audit)
    balances = [net.gained(50, "--validator", validator) for validator in (0, MOVER)]
    need(balances == [4 * LINES // 40] * 2, balances)
