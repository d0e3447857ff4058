"""Python's `submit` raises `Refused` for an issue or a redemption that has settled in a block which is pruned."""

from net import Net, expect, need
from switchyard import AlreadyFinal, Client, Error, Issue, Network, Redeem, Submission
from vault import fill, holders, miniature, within

miniature()
with Net(4, "--accounts", 100, "--currencies", "EUR", "--prune-after-seconds", 2, port=7400) as net:
    network = Network.load(net.dir)
    client, key = Client(network), network.genesis.test_account_key(0)
    jobs = {"issue": Issue(0, 6, 1000), "redeem": Redeem(0, 0, 10)}
    signed = [client.sign(key, line, name) for name, line in jobs.items()]
    receipts = [client.submit(one) for one in signed]
    need(all(receipts), "they did not settle")
    need(within(90, lambda: not holders(net, receipts[-1].height), lambda: fill(net)), "nothing is pruned")

    def end(submission: Submission) -> str:
        try:
            return client.submit(submission).outcomes[0]
        except AlreadyFinal as final:
            return final.outcomes[0]
        except Error as error:
            return repr(error)

    ends = [end(one) for one in signed + [client.sign(key, line, name) for name, line in jobs.items()]]
    expect(ends == ["settled"] * 4, ends)
    print("the same bytes and new signings are all told that they have settled")
