"""Adapters of release 0.8.0 are left over in version 5, whose digests they do not know.

One still runs when an adapter of this release takes over, and gets a message just after that one has paid it. Another is
started later. If that took over, it would reject the repeat of a settled message, or pay its TxId again under today's BIC.

Expected: both answer PDNG, and the second never gets ready. An adapter of this release then takes over as usual.
"""

import os
import signal
import time

from iso_bank import FLAGS, A, B, IsoBank, listing, pacs009, said, uetr
from net import BINARY, Net, expect, need

OLD = os.path.join(os.environ["OLD"], "switchyard-080")

with Net(4, *FLAGS, port=7400, binary=OLD) as net:
    net.binary = BINARY
    for validator in range(4):
        net.send(signal.SIGTERM, [validator]), time.sleep(1), net.restart([validator]), net.voters(4)
    stated, plain = (
        listing(A, 8080, more, EUR=0) + listing(B, 8081, EUR=1) for more in ('former_bics = ["OOOODEFF"]', "")
    )
    b = IsoBank(net, 1, 8081, stated).start()
    net.binary = OLD
    running = IsoBank(net, 0, 8082, plain).start()
    net.binary = BINARY
    net.until(60, "not activated", "upgrade", "now", "--to", 5)
    a = IsoBank(net, 0, 8080, stated).start()
    messages = [pacs009(A, B, "1.00", uetr()), pacs009(A, B, "500.00", tx="1")]
    need(all(a.send(message)["status"] == "ACSC" for message in messages), "no payment")
    got = [said(running.send(message)) for message in messages]
    # This one has run since version 4, so it guards its fences only now.
    need(b.send(back := pacs009(B, A, "1.00", uetr()))["status"] == "ACSC", "no payment")
    a.stop(), b.stop(), running.stop()

    net.binary = OLD
    for member, repeats in enumerate([messages, [back]]):
        standby = IsoBank(net, member, 8083, plain, "--timeout", 3, name=f"standby-{member}").launch()
        deadline = time.time() + 60
        while "ready to pay" not in standby.log() and "lapsed" not in standby.log():
            need(time.time() < deadline, f"the standby has raised no fence: {standby.log()}")
            time.sleep(0.1)
        got += [said(standby.send(message)) for message in repeats] + [standby.get("/v1/status")["http"]]
        standby.stop()
    figure = f"the old adapters said {got}, and the payee gained {net.gained(1)} of 50000"
    expect(got == [*["PDNG NARR"] * 4, 503, "PDNG NARR", 503] and net.gained(1) == 50000, figure)

    net.binary = BINARY
    need(net.ask("fence", "raise", 0)["exit"] == 0, "this release cannot raise the fence")
    a.start(), b.start()
    need(all(a.send(message)["status"] == "ACSC" for message in messages), "no repeat")
    need(net.gained(1) == 50000, "a repeat has paid")
    print(figure)
