"""A payee's adapter that has a newer checkpoint than the payer's never gets the messages from before a
change of keys.

Promise: a paid pacs.009 reaches the inbox after an outage or a lost database within five days, unless both
adapters have lost it.

Steps: bank B's adapter is down while A pays it. A third member gives its validator a new key. B then takes
a new checkpoint, as docs/concepts/epochs.md says, and starts its adapter. A has the same new checkpoint in
its folder, but its adapter has run on.

Expected: the message arrives. Got: B asks for it every second, and refuses each delivery, since its
receipt is by the older keys.
CONTROL=1 leaves out the checkpoint.
"""

import time

from iso_bank import FLAGS, A, B, IsoBank, listing, pacs009, uetr
from net import CONTROL, Net, expect, need

with Net(4, *FLAGS, port=7400) as net:
    directory = listing(A, 8080, EUR=0) + listing(B, 8081, EUR=1)
    a, b = IsoBank(net, 0, 8080, directory).start(), IsoBank(net, 1, 8081, directory)
    old, new = uetr(), uetr()
    sent = a.send(pacs009(A, B, "500.00", old))
    need(sent["status"] == "ACSC" and "undelivered" in sent["note"], sent)
    need(net.offline("keygen", "--out", net.tmp / "new.key")["exit"] == 0, "no key")
    need(
        net.ask("validator", "rekey", "--member", 3, "--new-key", net.tmp / "new.key")["exit"] == 0,
        "no new key",
    )
    time.sleep(4), net.settle()
    if not CONTROL:
        net.until(30, "no checkpoint", "checkpoint", "--out", net.dir / "checkpoint.json")
    b.start()
    need(
        a.send(pacs009(A, B, "1.00", new))["status"] == "ACSC" and b.letter(new, 30),
        "not even a new message arrives",
    )
    need(net.gained(1) == 50100, "not paid")
    expect(
        b.letter(old, 20),
        "B has the 500.00, but their message has not come in 20 s, although a later one has",
    )
    print("the message has come")
