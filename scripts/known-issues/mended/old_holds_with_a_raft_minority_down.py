"""Under raft with 2 of 5 validators down, payments settle, but a hold whose block is pruned can be neither
accepted nor rejected.

No observer is listed. CONTROL=1 has only one validator down.
"""

from net import CONTROL, Net, brief, expect, need
from vault import fill, holders, miniature, within

miniature()
with Net(5, "--accounts", 100, "--protocol", "raft", "--prune-after-seconds", 2, port=7400) as net:

    def place(name):
        return net.ask(
            "hold", "place", "--from", 2, "--to", 3, "--amount", 7, "--expires-in", 30 * 86400, "--name", name
        )["hold"]

    holds, height = {answer: place(answer) for answer in ("accept", "reject")}, net.settle()["height"]
    need(within(80, lambda: not holders(net, height), lambda: fill(net)), "nothing is pruned")
    net.kill([4] if CONTROL else [3, 4])
    failed = []
    for timeout in 6, 30:
        print("a payment:", brief(net.settle()))
        running = {
            answer: net.begin("hold", answer, hold, "--timeout", timeout) for answer, hold in holds.items()
        }
        for answer, wait in running.items():
            print(answer, brief(reply := wait()))
            failed += [answer] * (reply["exit"] != 0)
    expect(not failed, f"failed: {failed}")
    print("both holds were answered")
