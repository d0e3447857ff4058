"""A superseded adapter with an older directory can be promoted again, and then says `RJCT` for a message that was paid (S11).

Its bank has got a new BIC meanwhile. CONTROL=1 starts it with `--standby`, so that it refuses the promotion.
"""

import time

from iso_bank import FLAGS, A, B, IsoBank, Relay, listing, pacs009, said
from net import CONTROL, Net, expect, need
from standbys import begin_promotion, promote, status, warm
from vault import within

NEW_BIC, NOW = "AAAADEMM", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
PAST = f'former_bics = ["{A}"]\nformer_accounts = [{{ account = 0, until = "{NOW}" }}]'
BEFORE = "full_history = true\n" + listing(A, 9000, EUR=0) + listing(B, 8081, EUR=1)
AFTER = "full_history = true\n" + listing(NEW_BIC, 9000, PAST, EUR=4) + listing(B, 8081, EUR=1)

with Net(4, *FLAGS, port=7400) as net:
    address = Relay(9000, 8080)
    IsoBank(net, 1, 8081, AFTER).start()
    first = IsoBank(net, 0, 8080, BEFORE, *["--standby"] * CONTROL).launch()
    need(within(60, lambda: begin_promotion(first)()["exit"] == 0), "the first adapter does not pay")
    second = warm(IsoBank(net, 0, 8090, AFTER, "--standby").launch())
    promote(second)
    address.target = second.port
    address.hang_up()
    message = pacs009(NEW_BIC, B, "100.00", tx="T-1")
    need(second.send(message)["status"] == "ACSC", "no payment")
    need(within(30, lambda: status(first) != "pays"), "the first adapter pays on")
    time.sleep(8)
    if begin_promotion(first)()["exit"] == 0:
        repeat = first.send(message)
        expect(repeat["status"] != "RJCT", f"the repeat of a paid message gets {said(repeat)}")
