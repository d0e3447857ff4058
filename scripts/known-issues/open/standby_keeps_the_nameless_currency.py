"""A standby goes on showing whole minor units of XXX after the members have named the network's money.

CONTROL=1 starts the standby after the naming.
"""

import time

from net import CONTROL, Net, expect, need
from standbys import promote, standby

with Net(4, "--accounts", 200, "--account-keys", 8, port=7400) as net:
    net.settle()
    first = standby(net, 7500)
    promote(first)
    if not CONTROL:
        second = standby(net, 7501)
        need(second.get("/v1/accounts/0")["currency"] == "XXX", "the money has a name")
    need(
        net.ask("currency", "now", "--code", "EUR", "--issuer", 0, "--existing-money")["exit"] == 0,
        "no naming",
    )
    second = standby(net, 7501) if CONTROL else second
    need(first.pay("invoice", 0, 1, "10.50")["http"] == 200, "no payment")
    time.sleep(10)

    def shown(bank):
        payment, (entry,) = bank.get("/v1/payments/invoice"), bank.feed()[0]
        return [f"{one['amount']} {one['currency']}" for one in (payment, entry)]

    figure = f"a payment and its entry in the feed: {shown(first)} at the adapter that pays, {shown(second)} at its standby"
    expect(shown(first) == shown(second), figure)
