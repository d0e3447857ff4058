"""A message that release 0.7.0 has paid is rejected or paid again after the upgrade.

Promise: for five days a key pays once, and RJCT means that the transaction has paid nothing.

Steps: adapters of 0.7.0 pay plain messages, and some in forms that are now refused. Both are upgraded, and the
payer loses its data. Its banks get new accounts, and one a new BIC. Every message is sent again.

Expected: each is a repeat. Got: RJCT for the refused forms, and a second payment for the others.
"""

import os

from iso_bank import FLAGS, A, B, C, IsoBank, el, listing, pacs009, said, uetr
from net import BINARY, Net, expect, need


def directory(first, bic, second):
    former = "" if bic == C else f'former_bics = ["{C}"]'
    member = listing(bic, 8080, f'clearing_ids = ["0210"]\n{former}', EUR=second)
    return listing(A, 8080, EUR=first) + listing(B, 8081, EUR=9) + member


def plain(**how):
    return pacs009(A, B, "1.00", uetr(), **how)


MESSAGES = [
    plain(),
    pacs009(A, B, "1.00", tx="1"),
    pacs009(C, B, "1.00", tx="1").replace(el("BICFI", C), el("ClrSysMmbId/MmbId", "0210")),
    '<?xml version="1.0" encoding="ISO-8859-1"?>' + plain(more=el("RmtInf/Ustrd", "Müller")),
    plain().replace("<Document", "<Document" + "".join(f' xmlns:p{n}="u"' for n in range(200))),
    plain().replace(' Ccy="EUR"', ' Ccy="EUR" xml:Ccy="EUR"'),
    plain(after=el("SplmtryData", "x" * 70_000)),
]

with Net(4, *FLAGS, port=7400, binary=os.path.join(os.environ["OLD"], "switchyard-070")) as net:
    a, b = (IsoBank(net, member, 8080 + member, directory(8, C, 12)).start() for member in (0, 1))
    for message in MESSAGES:
        need((first := a.send(message))["status"] == "ACSC", first)
    net.binary, new = BINARY, directory(16, "DDDDDEFF", 20)
    a.stop(), b.stop(), b.list(new), b.start()
    a = IsoBank(net, 0, 8080, new, name="standby", callers={"a": "16,20"}).start()
    a.caller = "a"
    replies = [a.send(message) for message in MESSAGES]
    figure = f"the repeats got {[said(reply) for reply in replies]}; B gained {net.gained(9) // 100}"
    expect(
        all(reply["status"] == "ACSC" for reply in replies) and net.gained(9) == 100 * len(MESSAGES), figure
    )
    print(figure)
