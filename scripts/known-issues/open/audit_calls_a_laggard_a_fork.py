"""`audit` says that a sound chain has forked if one validator is behind.

That validator is cut off from its peers, though not from clients. CONTROL=1 leaves the cut out.
"""

import time

import psutil
from detours import firewall
from net import CONTROL, Net, brief, expect, need

PEER_PORTS, API_PORT = "{ 7400, 7403, 7406, 7409 }", 7410

with Net(4, "--accounts", 100, port=7400) as net:
    net.voters(4)
    net.settle()
    time.sleep(1)
    laggard = psutil.Process(int((net.home(3) / "pid").read_text()))
    ports = ", ".join(
        {str(its.laddr.port) for its in laggard.net_connections() if its.laddr.port != API_PORT}
    )
    if not CONTROL:
        cuts = [f"meta l4proto {{ tcp, udp }} th {end} {{ {ports} }} drop" for end in ("sport", "dport")]
        firewall(*cuts, f"tcp dport {PEER_PORTS} tcp flags == syn drop")
    for _ in range(3):
        net.settle()
    during = net.ask("audit")
    firewall()
    net.voters(4)
    net.until(30, "the audit fails after the cut too", "audit")
    need("valid" in during, during)
    expect(during["valid"] is not False, brief(during, "exit", "valid", "height", "agreeing", "problems"))
