"""Python's `receipt(payer, name, line=N)` raises Refused for a settled line whose block is pruned, unless N is 0.

CONTROL=1 prunes nothing.
"""

from net import CONTROL, Net, expect, need
from switchyard import AlreadyFinal, Client, Error, Network, Transfer
from vault import fill, holders, miniature, within

miniature()
with Net(4, "--accounts", 100, "--prune-after-seconds", 2, port=7400) as net:
    network = Network.load(net.dir)
    client = Client(network)
    paid = client.pay_list([network.genesis.test_account_key(1)], [Transfer(1, 2, 1)] * 2001, "wages")
    need(paid, "it did not settle")
    if not CONTROL:
        last = paid.results[-1].height
        need(within(90, lambda: not holders(net, last), lambda: fill(net)), "nothing is pruned")

    def end(line):
        try:
            return list(client.receipt(1, "wages", line=line).outcomes)
        except AlreadyFinal as final:
            return list(final.outcomes)
        except Error as error:
            return repr(error)

    for line, lines in {0: 2000, 1: 2000, 1999: 2000, 2000: 1}.items():
        expect(end(line) == ["settled"] * lines, f"line {line} gives {str(end(line))[:200]}")
    expect("not_found" in end(2001), f"a line beyond the last gives {end(2001)}")
