"""A camt.054 that is written a moment before the payment's message comes has neither its `TxId` nor its `EndToEndId`.

The path to the payee's adapter takes 50 ms. CONTROL=1 reads the notifications only after all payments.
"""

import time
import uuid

from camt import entries, statement
from detours import delay
from iso_bank import FLAGS, A, B, IsoBank, Relay, later, listing, pacs009
from net import CONTROL, Net, expect, need

COUNT = 20


def follow(bank):
    got, query, deadline = [], "", time.time() + 90
    while len(got) < COUNT and time.time() < deadline:
        more, cursor = entries(bank, f"1/notifications?wait=2{query}")
        got, query = got + more, f"&after={cursor}"
    return got


with Net(4, *FLAGS, port=7400) as net:
    directory = listing(A, 8080, EUR=0) + listing(B, 8091, EUR=1)
    a, b = (IsoBank(net, member, 8080 + member, directory).start() for member in (0, 1))
    Relay(8091, b.port, delay(0.05))
    following = None if CONTROL else later(follow, b)
    for number in range(COUNT):
        paid = a.send(pacs009(A, B, "1.00", tx=f"T-{number}", end_to_end=uuid.uuid4().hex))
        need((paid["status"], paid["note"]) == ("ACSC", ""), paid)
    notified, stated = follow(b) if CONTROL else following.result(), statement(b, 1)
    need(len(notified) == len(stated) == COUNT and all(its["TxId"] for its in stated), "entries are missing")
    bare = [its for its in notified if not its["TxId"] and not its["EndToEndId"]]
    expect(not bare, f"{len(bare)} of {COUNT} notified credits have no id at all, such as {bare[:1]}")
