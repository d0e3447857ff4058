"""One UETR pays twice once its bank has got another account, if the message differs in any detail when it
is sent again.

Promise: for five days a key pays once, and a reused key gives AM05.

Steps: bank A, a caller with account 8, sends a pacs.009. The operator moves A to account 12, in the
directory and among the callers. A sends the transaction again under the same UETR, with another remittance
text.
Expected: RJCT AM05, as without the move. Got: it is paid again.
CONTROL=1 leaves account 8 in the caller's entry too.
"""

from iso_bank import FLAGS, A, B, IsoBank, el, listing, pacs009, said, uetr
from net import CONTROL, Net, expect, need

with Net(4, *FLAGS, port=7400) as net:
    old, new = (listing(A, 8080, EUR=account) + listing(B, 8081, EUR=9) for account in (8, 12))
    a, b = IsoBank(net, 0, 8080, old, callers={"a": "8"}).start(), IsoBank(net, 1, 8081, old).start()
    a.caller, tag = "a", uetr()

    def message(text):
        return pacs009(A, B, "500.00", tag, more=el("RmtInf/Ustrd", text))

    need((first := a.send(message("rent")))["status"] == "ACSC", first)
    a.configure(callers={"a": "8,12" if CONTROL else "12"})
    for bank in a, b:
        bank.stop(), bank.list(new), bank.start()
    again = a.send(message("Rent"))
    figure = f"the same UETR got {said(again)} {again['note']!r}; B gained {net.gained(9) // 100}"
    expect(net.gained(9) == 50000, figure)
    print(figure)
