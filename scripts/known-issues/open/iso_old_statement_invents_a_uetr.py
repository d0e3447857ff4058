"""A pacs.008 without a UETR is paid by this release. Months later, an adapter's statement gives its tag as
a UETR. CONTROL=1: a pacs.009.
"""

import os

from iso_bank import FLAGS, A, B, IsoBank, later, listing, original, pacs002, pacs008, pacs009, texts
from json_bank import DAY, Calendar
from net import CONTROL, Net, expect, need

calendar = Calendar()
with Net(4, *FLAGS, port=7400) as net:

    def start(m, name):
        return IsoBank(net, m, 8080 + m, listing(A, 8080, EUR=0) + listing(B, 8081, EUR=1), name=name).start()

    a, b = start(0, "a"), start(1, "b")
    reply = later(a.send, (pacs009 if CONTROL else pacs008)(A, B, "5.00", tx="TX-1"))
    need(b.inbox(wait=9)[0], "no letter")
    CONTROL or b.send(pacs002(B, A, original(tx="TX-1")))
    need(reply.result()["status"] == "ACSC", reply.result())
    a.stop(), b.stop()
    for _ in range(int(os.environ.get("STEPS", 4))):
        calendar.advance(30 * DAY), net.settle(), net.settle()
    status, text = start(1, "standby").raw("GET", "/v1/iso20022/accounts/1/statement?since=2020-01-01")
    need(status == 200 and texts(text, "Ntry") != [], text)
    expect(not texts(text, "UETR"), f"the statement invents the UETR {texts(text, 'UETR')}")
    print("no UETR")
