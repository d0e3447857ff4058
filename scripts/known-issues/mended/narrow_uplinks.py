"""Behind uplinks that are too narrow for the load, commits go on at what the uplinks carry."""

import re
import time
from itertools import groupby, pairwise
from urllib.request import ProxyHandler, build_opener

from net import expect
from uplinks import CLIENTS, net_behind

VALIDATORS, LINE, RATE, SECONDS = 7, "4mbit", 2_000, 30


def settled():
    def at(validator):
        page = build_opener(ProxyHandler({})).open(f"http://{CLIENTS}.{validator + 1}:7402/metrics")
        return float(re.search(r"^switchyard_transfers_total (\S+)", page.read().decode(), re.M)[1])

    return max(map(at, range(VALIDATORS)))


net = net_behind(LINE, VALIDATORS)
net.begin("bench", "--rate", RATE, "--seconds", SECONDS + 10, "--warm-up", 1, "--timeout", 5)
counts = []
while len(counts) <= SECONDS:
    assert net.children[-1].poll() is None, "the load has ended"
    time.sleep(1)
    counts += filter(None, [settled()])
stalls = groupby(before == after for before, after in pairwise(counts))
longest = max((len(list(seconds)) for is_stalled, seconds in stalls if is_stalled), default=0)
expect(longest < 5, f"behind uplinks of {LINE}, nothing settled for {longest} s")
