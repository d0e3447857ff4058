"""A bank pays under a TxId, gets a new BIC with the same account, and repeats. CONTROL=1: an unrelated new BIC."""

import os

from iso_bank import FLAGS, B, IsoBank, listing, original, pacs004, pacs009, pacs028, question, said
from net import CONTROL, Net, expect, need

OLD, *STEPS = os.environ.get("BICS", "AAAADEFF123 " + ("NNNNDEFFXXX" if CONTROL else "AAAADEFFXXX")).split()
with Net(4, *FLAGS, port=7400) as net:

    def directory(bic):
        former = [OLD, *STEPS][: [OLD, *STEPS].index(bic)]
        return listing(bic, 8080, f"former_bics = {former}", EUR=0) + listing(B, 8081, EUR=1)

    a, b = (IsoBank(net, m, 8080 + m, directory(OLD)).start() for m in (0, 1))
    for first in (
        a.send(pacs009(OLD, B, "500.00", tx="TX-1")),
        b.send(pacs009(B, OLD, "20.00", tx="TX-2")),
        a.send(pacs004(OLD, B, "5.00", original(tx="TX-2"), return_id="R-2")),
    ):
        need(first["status"] == "ACSC", first)
    for NEW in STEPS:
        for bank in a, b:
            bank.stop(), bank.list(directory(NEW)), bank.start()
    got = {
        "return": b.send(pacs004(B, NEW, "100.00", original(tx="TX-1"), return_id="R-1")),
        "enquiry": a.send(pacs028(question(NEW, B, original(tx="TX-1")))),
        "again": a.send(pacs009(NEW, B, "500.00", tx="TX-1")),
        "own return again": a.send(pacs004(NEW, B, "5.00", original(tx="TX-2"), return_id="R-2")),
    }
    gained = net.gained(1)
    figure = (
        "; ".join(f"{what}: {said(its)}" for what, its in got.items())
        + f"; B gained {gained / 100:.2f} of 385.00"
    )
    expect(gained == 38500 and got["enquiry"]["reason"] != "NOOR", figure)
    print(figure)
