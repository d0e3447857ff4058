"""`status` calls a healthy network stalled because its connection to one validator breaks.

The client reaches two of four validators, and the path to one of them resets 8% of its packets. CONTROL=1 leaves the resets out.
"""

from detours import firewall
from net import CONTROL, Net, expect

with Net(4, "--accounts", 100, port=7400) as net:
    net.settle()
    for flaky in 0, 1:
        resets = (
            []
            if CONTROL
            else [f"tcp dport {7401 + 3 * flaky} numgen random mod 100 < 8 reject with tcp reset"]
        )
        firewall("tcp dport { 7407, 7410 } reject with tcp reset", *resets)
        for _ in range(150):
            paying, status = net.begin("transfer", "--from", 0, "--to", 1, "--amount", 1), net.ask("status")
            expect(
                paying()["exit"] or status.get("state") != "stalled",
                f"a transfer settles, and status says stalled: {status.get('explanation')}",
            )
