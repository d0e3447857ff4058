"""A correct pacs.002 is refused, and its payment expires, if two banks behind one adapter have used the
same TxId towards each other.

Promise: a pacs.008 holds until the payee's pacs.002. A TxId is unique only at its payer.

Steps: one adapter, with no [[callers]], serves banks A and C. A pays C under TxId 1, and C accepts. C pays
A under its own TxId 1, and A accepts, naming itself as InstgAgt and C as InstdAgt.

Expected: both settle. Got: the second answer gets AM05, and the payment AB05.
CONTROL=1 gives the second payment TxId 2. ACCEPT=1 makes A's payment a pacs.009. C's acknowledgement of
that then accepts C's own pacs.008, which A rejects.
"""

import os
import sys

from iso_bank import FLAGS, A, C, IsoBank, later, listing, original, pacs002, pacs008, pacs009, said
from net import CONTROL, Net, expect, need

with Net(4, *FLAGS, port=7400) as net:
    both = IsoBank(net, 0, 8080, listing(A, 8080, EUR=8) + listing(C, 8080, EUR=12)).start()

    def pay(payer, payee, tx):
        cursor = both.inbox()[1]
        paying = later(both.send, pacs008(payer, payee, "500.00", tx=tx))
        need(both.inbox(cursor, wait=8)[0], "no inbox message")
        answer = both.send(pacs002(payee, payer, original(tx=tx)))
        return f"{said(answer)} {answer['note']!r}", said(paying.result())

    if os.environ.get("ACCEPT"):
        need(both.send(pacs009(A, C, "7.00", tx="1"))["status"] == "ACSC", "no payment")
        cursor, tx = both.inbox()[1], "2" if CONTROL else "1"
        paying = later(both.send, pacs008(C, A, "500.00", tx=tx))
        need(both.inbox(cursor, wait=8)[0], "no message")
        both.send(pacs002(C, A, original(tx="1")))
        both.send(pacs002(A, C, original(tx=tx), "RJCT"))
        figure = f"the pacs.008 that its payee has only rejected got {said(paying.result())}"
        expect(paying.result()["status"] == "RJCT", figure)
        print(figure), sys.exit()
    need((first := pay(A, C, "1"))[1].startswith("ACSC"), first)
    second = pay(C, A, "2" if CONTROL else "1")
    figure = f"the second answer got {second[0]}, and its payer {second[1]}"
    expect(second[1].startswith("ACSC"), figure)
    print(figure)
