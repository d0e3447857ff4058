"""An adapter says `settled` of a payment that is only held, because last month's payment had its key.

Promise: for five days a repeat gets its payment's present status.

Steps: an adapter of 0.7.0 (BIN070) with keep_days = 7 places the hold `rent`, which is accepted. 30 days
later it has forgotten the key, and the same request is a new hold. The adapter is upgraded, and the
request is repeated. The payee then rejects the hold.

Expected: `held`, as in 0.7.0. Got: 200 `settled`, although this month's rent is never paid.
CONTROL=1 gives last month's payment another key.
"""

import os
import time

from json_bank import DAY, FLAGS, Bank, Calendar, short
from net import BINARY, CONTROL, Net, expect, need

calendar = Calendar()
with Net(4, *FLAGS, port=7400, binary=os.path.join(os.environ["OLD"], "switchyard-070")) as net:
    bank, net.binary = Bank(net, 0, 8080, settings="keep_days = 7").start(), BINARY

    def hold(key):
        return bank.pay(key, 8, 9, "500.00", hold_seconds=600)

    need((old := hold("other" if CONTROL else "rent")).get("status") == "held", old)
    need((accepted := net.ask("hold", "accept", old["hold"]))["exit"] == 0, accepted)
    for step in range(10):
        calendar.advance(3 * DAY), time.sleep(1), net.settle()
        need(bank.pay(f"step-{step}", 8, 10, "1.00")["http"] == 200, "no payment")
    need((first := hold("rent")).get("status") == "held", first)
    bank.stop(), bank.start(), time.sleep(3)
    again, found = hold("rent"), bank.get("/v1/payments/rent?from=8")
    need((rejected := net.ask("hold", "reject", first["hold"]))["exit"] == 0, rejected)
    figure = f"the request got `held`, its repeat `{again.get('status')}`, and a look-up {short(found)}"
    expect(again.get("status") == "held", figure)
    print(figure)
