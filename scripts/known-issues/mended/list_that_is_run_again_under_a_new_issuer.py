"""A list that is run again under a new issuer pays nothing, though its first submission has only transfers."""

from net import CONTROL, Net, expect, need
from switchyard import Client, Network, Redeem, Refused, Transfer, Unanswered

with Net(4, "--accounts", 100, "--currencies", "EUR", port=7400) as net:
    network = Network.load(net.dir)
    key = network.genesis.test_account_key
    c = Client(network)

    def job(i):
        return [Transfer(i, 19, 1)] * (1999 if CONTROL else 2000) + [Redeem(i, i, 5)]

    need(c.pay_list(key(0), job(0), "day"), "unpaid")
    once = net.gained(19)
    new = net.ask("currency", "now", "--code", "EUR", "--issuer", 1)["account"]
    need(c.pay(key(27), Transfer(27, new, 100000), "fund"), "no funds")
    try:
        c.pay_list(key(new), job(new), "day")
    except (Refused, Unanswered) as e:
        print(repr(e))
    expect(net.gained(19) == once, f"paid {net.gained(19)} for {once}")
    print("paid once")
