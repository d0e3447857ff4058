"""An institution's feed has a row of a stranger's account, and lacks that of its own (S15).

One order has opened five accounts, of which two banks adopt the third and the last. CONTROL=1 has each adopt the first of an order.
"""

from iso_bank import FLAGS, A, B
from net import CONTROL, Net, expect
from orders import enrol, must, new_key
from switchyard import Client, Network

with Net(4, *FLAGS, port=7400) as net:
    must(net, "overseer", "now", "--overseer", 3)
    for order in range(3 if CONTROL else 1):
        count = 2 if CONTROL else 5
        must(
            net,
            "account",
            "open",
            "--public-key",
            new_key(net, f"key-{order}")[1],
            "--count",
            count,
            "--currency",
            "EUR",
            "--member",
            0,
        )
    enrol(net, A, 0, 204, 8080)
    enrol(net, B, 0, 202, 8081)
    network = Network.load(net.dir)
    until = Client(network).height()

    def accounts_in(view, **holder):
        return [row.account for run in Client(view).feed_runs(1, until, **holder) for row in run]

    true = {bic: accounts_in(network, account=own) for bic, own in ((A, 204), (B, 202))}
    shown = {bic: accounts_in(network.for_institution(bic), member=0) for bic in (A, B)}
    expect(
        shown == true,
        f"the banks' feeds have rows of the accounts {shown}, and a member's view of their accounts has {true}",
    )
