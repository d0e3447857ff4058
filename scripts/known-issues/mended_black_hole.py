"""On paths that begin to drop large packets and send no ICMP, commits go on, with UDP and without it."""

import re
import subprocess
import time
from urllib.request import ProxyHandler, build_opener

from lines import CLIENTS, PEERS, net_behind, run
from net import expect

VALIDATORS, RATE, PATIENCE = range(4), 1_000, 45
ETHERNET_BYTES, FULL_DATAGRAM_BYTES = 14, 1_460


def metric(name):
    opener = build_opener(ProxyHandler({}))
    pages = (opener.open(f"http://{CLIENTS}.{v + 1}:7402/metrics").read().decode() for v in VALIDATORS)
    return [float(value) for value in re.findall(rf"^switchyard_{name}\S* (\S+)", "".join(pages), re.M)]


def drop_above(mtu):
    """A token bucket drops each packet that is larger than the bucket."""
    queue = ("root", "tbf", "rate", "100mbit", "burst", mtu + ETHERNET_BYTES, "latency", "100ms")
    for validator in VALIDATORS:
        run("tc", "qdisc", "replace", "dev", f"peers{validator}", *queue)


def wait_for(what, holds):
    start = time.time()
    while not holds():
        expect(time.time() < start + PATIENCE, f"never {what}")
        time.sleep(0.1)
    print(f"{what} after {time.time() - start:.1f} s")


def sizes_are(least, most):
    sizes = metric("peer_datagram_bytes")
    return len(sizes) == 12 and all(least <= size <= most for size in sizes)


def is_stuck(validator):
    sockets = ["ip", "netns", "exec", f"validator{validator}", "ss", "-tin", "state", "established"]
    return b"backoff:" in subprocess.check_output([*sockets, "dst", f"{PEERS}.0/24"])


def all_settle():
    goal = max(metric("transfers_total")) + 2 * RATE
    wait_for("settling at every validator", lambda: min(metric("transfers_total")) >= goal)
    wait_for("free of stuck connections", lambda: not any(map(is_stuck, VALIDATORS)))


net = net_behind("100mbit", len(VALIDATORS))
net.begin("bench", "--rate", RATE, "--seconds", 300, "--warm-up", 0)
wait_for("at full size", lambda: sizes_are(FULL_DATAGRAM_BYTES, FULL_DATAGRAM_BYTES))
drop_above(1_280)
all_settle()
wait_for("at a smaller size", lambda: min(metric("peer_datagram_bytes"), default=0) in range(1_200, 1_281))
drop_above(2_000)
wait_for("at full size again", lambda: sizes_are(FULL_DATAGRAM_BYTES, FULL_DATAGRAM_BYTES))
for validator in VALIDATORS:
    run("ip", "-n", f"validator{validator}", "rule", "add", "ipproto", 17, "blackhole")
drop_above(1_000)
all_settle()
