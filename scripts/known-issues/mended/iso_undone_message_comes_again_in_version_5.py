"""A rollback undoes a pacs.008 from before version 5, which its payee has read. The payer sends it again unchanged in version 5.

Expected: the payee takes it, although its line now has another digest.
"""

import os
import signal
import time

from iso_bank import FLAGS, A, B, IsoBank, later, listing, original, pacs002, pacs008, said, uetr
from lost_blocks import back_up, lose
from net import BINARY, Net, expect, need

with Net(4, *FLAGS, port=7400, binary=os.path.join(os.environ["OLD"], "switchyard-080")) as net:
    net.binary = BINARY
    for validator in range(4):
        net.send(signal.SIGTERM, [validator]), time.sleep(1), net.restart([validator]), net.voters(4)
    directory = listing(A, 8080, EUR=8) + listing(B, 8081, EUR=9)
    a, b = (IsoBank(net, member, 8080 + member, directory).start() for member in (0, 1))
    message = pacs008(A, B, "500.00", tag := uetr())

    def pay():
        paying = later(a.send, message)
        if b.letter(tag, 9):
            b.send(pacs002(B, A, original(tag)))
        return paying.result()

    back_up(net)
    need(pay()["status"] == "ACSC", "no payment")
    lose(net)
    net.until(60, "not resumed", "currency", "resume", "EUR")
    need(net.ask("status")["versions"]["active"] == 5, "the rollback has not activated version 5")
    a.accept_gaps(), b.accept_gaps()
    need(net.gained(9) == 0, "it was not undone")
    figure = f"the repeat got {said(pay())}, and the payee gained {net.gained(9)}"
    expect(net.gained(9) == 50000, figure)
    print(figure)
