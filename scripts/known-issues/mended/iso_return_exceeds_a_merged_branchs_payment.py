"""A branch and its head office have both used TxIds 1 and 2. The head office takes over the branch's
account. B returns 100.00 of each of the BRANCH's payments (500.00 and 10.00), and names the branch.
CONTROL=1: the branch stays listed.
"""

from iso_bank import FLAGS, A, B, IsoBank, listing, original, pacs004, pacs009, said
from net import CONTROL, Net, expect, need

BRANCH = "AAAADEFF123"
with Net(4, *FLAGS, port=7400) as net:
    payee = listing(B, 8081, EUR=1)
    a, b = (
        IsoBank(net, m, 8080 + m, listing(BRANCH, 8080, EUR=0) + listing(A, 8080, EUR=8) + payee).start()
        for m in (0, 1)
    )
    for payer, amount, tx in (
        (BRANCH, "500.00", "1"),
        (A, "10.00", "1"),
        (BRANCH, "10.00", "2"),
        (A, "500.00", "2"),
    ):
        need(a.send(pacs009(payer, B, amount, tx=tx))["status"] == "ACSC", "no payment")
    for bank in () if CONTROL else (a, b):
        bank.stop(), bank.list(listing(A, 8080, f"former_bics = {[A, BRANCH]}", EUR=0) + payee), bank.start()
    large, small = (b.send(pacs004(B, BRANCH, "100.00", original(tx=tx), return_id="R" + tx)) for tx in "12")
    figure = f"100.00 of the 500.00: {said(large)}; 100.00 of the 10.00: {said(small)}"
    expect(large["status"] != "RJCT" and small["status"] != "ACSC", figure)
    print(figure)
