"""The adapter says that a transaction "has been paid once", although it was rejected and has paid nothing.

Promise: it reports only what the chain holds, and a reused key gives AM05.

Steps: an adapter of 0.7.0 (BIN070) rejects a pacs.009 without a UETR, since the payee is frozen. The
adapter is upgraded, and the bank sends the transfer again with today's date in place of yesterday's.
STANDBY=1 has a standby answer a repeat instead of the upgrade.

Expected: RJCT, so that the bank takes a new TxId. Got: PDNG "this transaction has been paid once", every
time.
CONTROL=1 uses one new adapter throughout.
"""

import os
import time

from iso_bank import FLAGS, A, B, IsoBank, listing, pacs009, said
from net import BINARY, CONTROL, Net, expect, need

STANDBY = os.environ.get("STANDBY")
with Net(4, *FLAGS, port=7400, binary=os.path.join(os.environ["OLD"], "switchyard-070")) as net:
    directory = listing(A, 8080, EUR=8) + listing(B, 8081, EUR=9)
    if CONTROL or STANDBY:
        net.binary = BINARY
    a, net.binary = IsoBank(net, 0, 8080, directory).start(), BINARY
    days = (time.strftime("%Y-%m-%d", time.gmtime(time.time() - ago)) for ago in (86400, 0))
    yesterdays, todays = (pacs009(A, B, "500.00", tx="T-1", date=day) for day in days)
    need(net.ask("account", "freeze", 9)["exit"] == 0, "no freeze")
    need((first := a.send(yesterdays))["status"] == "RJCT", first)
    a.stop()
    a = (IsoBank(net, 0, 8080, directory, name="standby") if STANDBY else a).start()
    need((repeat := a.send(yesterdays))["status"] == "RJCT", repeat)
    again = [a.send(todays) for _ in range(2)][-1]
    figure = f"first {said(first)}, then {said(again)} {again['note']!r}; B gained {net.gained(9)}"
    expect("has been paid" not in again["note"], figure)
    print(figure)
