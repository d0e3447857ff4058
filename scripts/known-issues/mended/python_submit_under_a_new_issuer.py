"""Python's `submit` of a name that a former issuer has used says to finish the job, where `pay` says `used`."""

from net import Net, expect, need
from switchyard import Client, Error, Issue, Network

with Net(4, "--accounts", 100, "--currencies", "EUR", port=7400) as net:
    network = Network.load(net.dir)
    client, key = Client(network), network.genesis.test_account_key(100)
    need(net.ask("issue", "--to", 5, "--amount", 1, "--name", "funding")["exit"] == 0, "no issue")
    need(net.ask("currency", "now", "--code", "EUR", "--issuer", 1)["account"] == 100, "no new issuer")
    issue, errors = Issue(100, 5, 1), []
    for call in (
        lambda: client.pay(key, issue, "funding"),
        lambda: client.submit(client.sign(key, issue, "funding")),
    ):
        try:
            call()
        except Error as error:
            errors.append((type(error).__name__, getattr(error, "cause", None)))
    expect(errors == [("Refused", "used")] * 2, f"`pay` and `submit` raise {errors}")
    print("both say that the name is used")
