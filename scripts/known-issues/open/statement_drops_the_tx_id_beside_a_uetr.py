"""No camt.053 or camt.054 gives the `TxId` of a payment that also has a UETR.

CONTROL=1 sends no UETR.
"""

from camt import statement
from iso_bank import FLAGS, A, B, IsoBank, listing, pacs009, uetr
from net import CONTROL, Net, expect, need

with Net(4, *FLAGS, port=7400) as net:
    directory = listing(A, 8080, EUR=0) + listing(B, 8081, EUR=1)
    a, b = (IsoBank(net, member, 8080 + member, directory).start() for member in (0, 1))
    need(
        a.send(pacs009(A, B, "1.00", None if CONTROL else uetr(), tx="T-1"))["status"] == "ACSC", "no payment"
    )
    both = statement(a, 0) + statement(b, 1)
    expect([its["TxId"] for its in both] == ["T-1"] * 2, f"the entries are {both}")
