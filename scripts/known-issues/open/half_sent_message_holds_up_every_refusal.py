"""While one client's upload of an ISO 20022 message hangs, an adapter takes 30 s to refuse an unrelated payment.

CONTROL=1 has no such upload.
"""

import socket
import time

from iso_bank import FLAGS, A, IsoBank, listing, pacs008, said, uetr
from net import CONTROL, Net, expect

HALF = b"POST /v1/iso20022/messages HTTP/1.1\r\nhost: 127.0.0.1\r\ncontent-type: application/xml\r\ncontent-length: 900\r\n\r\n<Doc"

with Net(4, *FLAGS, port=7400) as net:
    bank = IsoBank(net, 0, 8080, listing(A, 8080, EUR=0)).start()
    if not CONTROL:
        dead = socket.create_connection(("127.0.0.1", bank.port))
        dead.sendall(HALF)
        time.sleep(1)
    began = time.time()
    answer = said(bank.send(pacs008(A, "ZZZZDEFF", "1.00", uetr())))
    expect(time.time() - began < 10, f"{answer} took {time.time() - began:.1f} s")
