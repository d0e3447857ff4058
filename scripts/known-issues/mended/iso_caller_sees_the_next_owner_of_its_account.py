"""A bank's new message is rejected because of a payment that the next owner of its former account has
made.

Promise: callers with different accounts can use the same keys, and a caller sees only its own accounts.

Steps: bank A moves from account 8 to 12, and account 8 goes to bank C, another caller of the same adapter.
C pays A under a UETR, and A passes the payment on to B under that UETR, as banks do.

Expected: ACSC, as in 0.7.0. Got: RJCT AM05.
CONTROL=1 gives C account 16, which was never A's.
"""

from iso_bank import FLAGS, A, B, C, IsoBank, listing, pacs009, said, uetr
from net import CONTROL, Net, expect, need

with Net(4, *FLAGS, port=7400) as net:
    its, tag = 16 if CONTROL else 8, uetr()
    old = listing(A, 8080, EUR=8) + listing(B, 8081, EUR=9)
    new = listing(A, 8080, EUR=12) + listing(B, 8081, EUR=9) + listing(C, 8080, EUR=its)
    a, b = IsoBank(net, 0, 8080, old, callers={"a": "8"}).start(), IsoBank(net, 1, 8081, new).start()
    a.stop(), a.configure(callers={"a": "12", "c": str(its)}), a.list(new), a.start()
    a.caller = "c"
    need((first := a.send(pacs009(C, A, "500.00", tag)))["status"] == "ACSC", first)
    a.caller = "a"
    second = a.send(pacs009(A, B, "500.00", tag))
    figure = f"A's first message with this UETR got {said(second)} {second['note']!r}; B gained {net.gained(9) // 100}"
    expect(second["status"] == "ACSC" and net.gained(9) == 50000, figure)
    print(figure)
