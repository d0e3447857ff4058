"""The banks of release 0.8.0 come forward by `directory export`, one adapter at a time.

Steps: under 0.8.0, bank A pays by TxId, and then gets a new BIC and a new account. Its adapter refuses
the old file under this release. A standby with the exported file and no data takes over, while B stays at 0.8.0.

Expected: the TxId stays used, B can return the payment, and both releases take each other's messages.
"""

import os

from iso_bank import (
    FLAGS,
    A,
    B,
    IsoBank,
    later,
    listing,
    original,
    pacs002,
    pacs004,
    pacs008,
    pacs009,
    said,
    uetr,
)
from net import BINARY, Net, expect, need

NEW, OLD = "NNNNDEFF", os.path.join(os.environ["OLD"], "switchyard-080")

with Net(4, *FLAGS, port=7400, binary=OLD) as net:
    first, second = (
        listing(bic, 8080, 'clearing_ids = ["0210"]', EUR=its) + listing(B, 8081, EUR=1)
        for bic, its in ((A, 0), (NEW, 8))
    )
    a, b = (IsoBank(net, member, 8080 + member, first).start() for member in (0, 1))
    need(a.send(paid := pacs009(A, B, "500.00", tx="1"))["status"] == "ACSC", "no payment")
    for bank in a, b:
        bank.stop(), bank.list(second), bank.start()

    net.binary = BINARY
    need(
        net.offline("directory", "export", "--dir", a.dir, "--out", net.tmp / "banks.toml")["exit"] == 0,
        "no export",
    )
    exported = (net.tmp / "banks.toml").read_text()
    for text, reason in ("full_history = false\n", "directory export"), ("full_history = true\n", "it drops"):
        a.stop(), a.list(text + second)
        expect(not a.launch().is_ready_within(30) and reason in a.log(), f"no refusal: {a.log()[-400:]}")
    a.list(exported), a.start(), a.stop()
    a = IsoBank(net, 0, 8080, exported, name="standby").start()

    again = net.offline("directory", "export", "--dir", a.dir, "--out", net.tmp / "banks.toml")
    expect(again["exit"] == 0 and (net.tmp / "banks.toml").read_text() == exported, "the export has changed")
    got = [a.send(paid), a.send(pacs009(NEW, B, "600.00", tx="1"))]
    got += [b.send(pacs004(B, NEW, "100.00", original(tx="1"), "R")), a.send(pacs009(NEW, B, "1.00", tx="2"))]
    for payer, payee, sender, receiver in (NEW, B, a, b), (B, NEW, b, a):
        paying = later(sender.send, pacs008(payer, payee, "5.00", tag := uetr()))
        expect(receiver.letter(tag, 9), f"no inbox message comes to {payee}")
        receiver.send(pacs002(payee, payer, original(tag)))
        got.append(paying.result())
    figure = f"{[said(its) for its in got]}; B gained {net.gained(1)}"
    statuses = [its["status"] for its in got]
    expect(statuses == ["ACSC", "RJCT", *["ACSC"] * 4] and net.gained(1) == 40100, figure)
    expect(not any("undelivered" in its["note"] for its in got), got)
    print(figure)
