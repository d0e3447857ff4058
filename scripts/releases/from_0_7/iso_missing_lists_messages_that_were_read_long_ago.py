"""/v1/iso20022/missing lists a message that the bank has read a month ago.

The guide: it "lists the payments whose messages have not come", and the paying bank must then send those
again.

Steps: adapters of 0.7.0 (BIN070) with keep_days = 7 pay and deliver a pacs.009, and B reads it. In 30 days
both drop it. Both are upgraded, and then get a directory with one more bank.

Expected: nothing is missing. Got: the old payment is listed.
CONTROL=1 lets no days pass.
"""

import os
import time

from iso_bank import FLAGS, A, B, C, IsoBank, listing, pacs009, uetr
from json_bank import DAY, Calendar
from net import BINARY, CONTROL, Net, expect, need

calendar = Calendar()
with Net(4, *FLAGS, port=7400, binary=os.path.join(os.environ["OLD"], "switchyard-070")) as net:
    directory = listing(A, 8080, EUR=8) + listing(B, 8081, EUR=9)
    a, b = (
        IsoBank(net, member, 8080 + member, directory, settings="keep_days = 7").start() for member in (0, 1)
    )
    net.binary = BINARY
    for _step in range(11):
        calendar.advance(0 if CONTROL else 3 * DAY), time.sleep(1), net.settle()
        need(
            a.send(pacs009(A, B, "1.00", tag := uetr()))["status"] == "ACSC" and b.letter(tag, 9),
            "no inbox message",
        )
    counts = []
    for more in "", listing(C, 8082, EUR=10):
        for bank in a, b:
            bank.stop(), bank.list(directory + more), bank.start()
        time.sleep(6)
        counts.append(len(b.get("/v1/iso20022/missing")["payments"]))
    figure = f"B has read all 11 messages; listed as missing after the upgrade and after the new directory: {counts}"
    expect(not any(counts), figure)
    print(figure)
