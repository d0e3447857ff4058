"""While a currency is paused, `pay_list` cannot issue, reject or cancel.

Promise (docs/guides/settling.md, "After an accepted loss"): in a pause, "issuing, redeeming, rejecting and
cancelling still work". Steps 1 and 2 there have the banks run just these again, under their names, before
the issuer resumes.

Steps: a hold and a half-joined deal are open at a backup. Then three lists are paid with `pay_list`: one
issues, one rejects the hold, and one cancels the deal. A recovery undoes all three, and each call is made
again during the pause.

Expected: the three lists take effect again. Got: each raises `Unanswered`, for as long as the pause lasts.
With CONTROL=1 the same lines go through `pay`.
"""

import time

from lost_blocks import back_up, lose
from net import CONTROL, Net, expect, need
from switchyard import Client, Hold, Issue, Network, Refused, Reject, Unanswered

with Net(4, "--accounts", 100, "--currencies", "EUR", port=7400) as net:
    network = Network.load(net.dir)
    key, client = network.genesis.test_account_key, Client(network)
    until = time.time_ns() // 1000 + 3600_000_000
    hold = client.pay(key(1), Hold(1, 2, 900, until_us=until), "order-18").results[0].hold
    deal = client.make_deal({5: -500, 6: 500}, until)
    need(client.join_deal(key(5), deal, 5), "no join")
    net.settle()
    back_up(net)

    jobs = {
        "funding": (0, [Issue(0, 7, 1000), Issue(0, 8, 2000)]),
        "rejections": (2, [Reject(1, 2, 900, hold=hold, reason="AC04")]),
        "cancellations": (5, [deal.cancel(5)]),
    }

    def run(name):
        actor, lines = jobs[name]
        try:
            return bool((client.pay if CONTROL else client.pay_list)(key(actor), lines, name))
        except (Unanswered, Refused) as error:
            print(name, repr(error))
            return False

    need(all(map(run, jobs)), "the lists failed before the loss")
    client.close()
    lose(net)
    client = Client(Network.load(net.dir))
    need(client.currencies()[0].paused and client.deal(deal).state == "open", "nothing was undone")

    failed = [name for name in jobs if not (run(name) or run(name))]
    figure = (
        f"{len(failed)} of 3 lists fail in the pause: {net.gained(7) + net.gained(8)} of 3000 is issued, "
        f"the hold is {client.hold(hold).state}, and the deal is {client.deal(deal).state}"
    )
    expect(not failed, figure)
    print(figure)
