"""On paths that begin to drop large packets and send no ICMP, commits go on, with UDP and without it."""

import re
import time
from urllib.request import ProxyHandler, build_opener

from net import expect
from uplinks import CLIENTS, net_behind, run

VALIDATORS, RATE, PATIENCE = range(4), 2_000, 45
ETHERNET_BYTES, HEADER_BYTES, FULL_DATAGRAM_BYTES = 14, 28, 1_460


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


def sizes_are(size):
    return metric("peer_datagram_bytes") == [size] * 12


def on_each(*command):
    for validator in VALIDATORS:
        run("ip", "-n", f"validator{validator}", *command)


def all_settle():
    goal = max(metric("transfers_total")) + 3 * RATE
    wait_for("settling at every validator", lambda: min(metric("transfers_total")) >= goal)


net = net_behind("100mbit", len(VALIDATORS))
net.begin("bench", "--rate", RATE, "--seconds", 300, "--warm-up", 0)
wait_for("at full size", lambda: sizes_are(FULL_DATAGRAM_BYTES))
drop_above(1_280)
all_settle()
wait_for("at the path's size", lambda: 1_280 - HEADER_BYTES in metric("peer_datagram_bytes"))
drop_above(2_000)
wait_for("at full size again", lambda: sizes_are(FULL_DATAGRAM_BYTES))

on_each("rule", "add", "ipproto", 17, "blackhole")
wait_for("without UDP", lambda: sum(metric("links_without_udp")) == 12)
drop_above(1_000)
all_settle()

on_each("link", "set", "peers", "mtu", 900)
on_each("rule", "delete", "ipproto", 17, "blackhole")
wait_for("at the interface's size", lambda: len(metric("peer_datagram_bytes")) == 12)
