"""A repeated pacs.009 still pays twice after its payer has got another account, if the old one stays with
the head office.

Promise in the ISO guide: "The adapter remembers earlier directories, so a change pays no message
again."

Steps: a branch that is not listed pays from its head office's account 8, with a UETR. The operator gives
the branch an entry of its own with account 12, puts 12 in the branch's [[callers]] entry, and restarts the
adapter with its data. The branch repeats the bytes. CLEARING=1 moves a clearing id from one listed bank to
another instead.

Expected: a repeat, or at least no payment. Got: it is paid again.
CONTROL=1 leaves account 8 in the caller's entry too.
"""

import os

from iso_bank import FLAGS, A, B, C, IsoBank, el, listing, pacs009, said, uetr
from net import CONTROL, Net, expect, need

BRANCH = A + "123"
with Net(4, *FLAGS, port=7400) as net:
    old = listing(A, 8080, EUR=8) + listing(B, 8081, EUR=9)
    new, message = old + listing(BRANCH, 8080, EUR=12), pacs009(BRANCH, B, "500.00", uetr())
    if os.environ.get("CLEARING"):
        ids = 'clearing_ids = ["123456789"]'
        old, new = (
            listing(A, 8080, x, EUR=8) + listing(C, 8080, y, EUR=12) + listing(B, 8081, EUR=9)
            for x, y in ((ids, ""), ("", ids))
        )
        message = message.replace(el("BICFI", BRANCH), el("ClrSysMmbId/MmbId", "123456789"))
    a, b = IsoBank(net, 0, 8080, old, callers={"a": "8"}).start(), IsoBank(net, 1, 8081, old).start()
    a.caller = "a"
    need((first := a.send(message))["status"] == "ACSC", first)
    a.configure(callers={"a": "8,12" if CONTROL else "12"})
    for bank in a, b:
        bank.stop(), bank.list(new), bank.start()
    again = a.send(message)
    figure = f"the repeat got {said(again)} {again['note']!r}; B gained {net.gained(9) // 100} and has {len(b.inbox()[0])} inbox messages"
    expect(net.gained(9) == 50000, figure)
    print(figure)
