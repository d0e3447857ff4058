"""After a failover from an adapter that is cut off from the validators, instant payments to the bank expire.

The load balancer leads new connections to the promoted standby, and leaves open ones alone. CONTROL=1 leaves the cut out.
"""

import time

from detours import firewall, relayed
from iso_bank import FLAGS, A, B, IsoBank, Relay, later, listing, original, pacs002, pacs008, said, uetr
from net import CONTROL, Net, expect, need
from standbys import promote, status, warm
from vault import within

with Net(4, *FLAGS, port=7400) as net:
    net.settle()
    directory = listing(A, 7510, EUR=0) + listing(B, 7600, EUR=1)
    payer = IsoBank(net, 0, 7510, directory).start()
    detour, ports = relayed(net)
    first, second = (
        warm(IsoBank(view, 1, port, directory, "--standby").launch())
        for view, port in ((detour, 7500), (net, 7501))
    )
    balancer = Relay(7600, first.port)
    promote(first)

    def instant(payee):
        """The bank accepts whatever it finds in the inbox of the adapter that pays."""
        tag = uetr()
        result = later(payer.send, pacs008(A, B, "5.00", tag))
        if payee.letter(tag, 9):
            payee.send(pacs002(B, A, original(tag)))
        return said(result.result())

    need(instant(first).startswith("ACSC"), "no payment before the fault")
    if not CONTROL:
        firewall(*(f"tcp dport {port} drop" for port in ports))
        need(within(60, lambda: status(first) != "pays"), "the cut does not show")
    promote(second)
    balancer.target, promoted = second.port, time.time()
    time.sleep(10)
    results = [instant(second) for _ in range(2)]
    figure = (
        f"instant payments from 10 to {time.time() - promoted:.0f} s after the promotion: {results}. "
        f"The first adapter says {status(first)}, the second {status(second)}"
    )
    expect(all(one.startswith("ACSC") for one in results), figure)
