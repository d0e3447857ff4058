"""A date that has not begun pays nothing, and a pacs.008 holds its amount for `instant_seconds`.

Trigger: the adapter's clock is two days fast, so the network takes none of its payments. It is set right
while two requests are open: a pacs.009 whose IntrBkSttlmDt is tomorrow, and a pacs.008.

Right: the first is not paid, and the second has the deadline that a right clock gives it.
"""

import time
from datetime import datetime

from iso_bank import FLAGS, A, B, IsoBank, later, listing, original, pacs002, pacs008, pacs009, said, uetr
from net import CONTROL, Net, expect, need
from wall_clocks import DAY, HOUR, Clock

DIRECTORY = listing(A, 8080, EUR=0) + listing(B, 8081, EUR=1)

with Net(4, *FLAGS, port=7400) as net:
    payee, clock, spawn = IsoBank(net, 1, 8081, DIRECTORY).start(), Clock("bank"), net.spawn
    net.spawn = lambda *args, **how: spawn(*args, env=clock.env, **how)
    payer = IsoBank(net, 0, 8080, DIRECTORY).start()
    del net.spawn
    tomorrow, tag = time.strftime("%Y-%m-%d", time.gmtime(time.time() + DAY + 600)), uetr()

    clock.set(0 if CONTROL else 2 * DAY)
    dated = later(payer.send, pacs009(A, B, "500.00", uetr(), date=tomorrow))
    message = pacs008(A, B, "10.50", tag, date=time.strftime("%Y-%m-%d", time.gmtime()))
    first = later(payer.send, message)
    time.sleep(3)
    clock.set(0)
    while (hold := payer.get(f"/v1/payments/{tag}?from=0"))["http"] != 200:
        first = later(payer.send, message) if first.done() else first
    payee.send(pacs002(B, A, original(tag), "RJCT"))

    left = datetime.fromisoformat(hold["expires_at"]).timestamp() - time.time()
    expect(left < HOUR, f"the pacs.008 is held for {left / HOUR:.0f} hours")
    answer = dated.result()
    expect(not net.gained(1), f"the pacs.009 for {tomorrow} got {said(answer)}")
    need(answer["status"] in ("RJCT", "PDNG"), answer)
