"""A rejection outlasts a rollback only if the adapter has stored it, so it is not reported before that.

Trigger: the payer's disk fills while a pacs.008 is held, and the payee rejects it.

Right: the message gets `PDNG`, and `RJCT` once there is room again.
"""

import subprocess

from iso_bank import FLAGS, A, B, IsoBank, later, listing, original, pacs002, pacs008, said, uetr
from net import CONTROL, Net, expect, need

DIRECTORY = listing(A, 8080, EUR=0) + listing(B, 8081, EUR=1)

with Net(4, *FLAGS, port=7400) as net:
    payer = IsoBank(net, 0, 8080, DIRECTORY, "--timeout", 12, settings="instant_seconds = 600\n")
    payee = IsoBank(net, 1, 8081, DIRECTORY).start()
    disk, tag = payer.dir / "data", uetr()
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "none", disk], check=True)
    payer.start()

    message = pacs008(A, B, "500.00", tag)
    first = later(payer.send, message)
    need(payee.letter(tag, 60), "no message")
    need(payer.get(f"/v1/payments/{tag}?from=0").get("status") == "held", "no hold")
    if not CONTROL:
        subprocess.run(["cp", "/dev/zero", disk / "filler"], capture_output=True, check=False)
    need(payee.send(pacs002(B, A, original(tag), "RJCT"))["status"] == "RJCT", "no rejection")
    answer = first.result()
    expect(answer["status"] == ("RJCT" if CONTROL else "PDNG"), f"the message got {said(answer)}")

    (disk / "filler").unlink(missing_ok=True)
    while (answer := payer.send(message))["status"] == "PDNG":
        pass
    need(answer["status"] == "RJCT", answer)
    payer.stop()
    subprocess.run(["umount", "--lazy", disk], check=True)
