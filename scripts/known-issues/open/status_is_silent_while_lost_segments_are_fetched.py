"""A validator that has found segments missing in the middle of its log has no warning for `status` while it lacks them.

Its peers are down, so that this lasts. CONTROL=1 takes away the oldest segments as well, which it counts as a gap.
"""

import requests
from net import CONTROL, Net, expect, need
from vault import fill, http_of, miniature, within

miniature()
with Net(4, "--accounts", 100, port=7400) as net:

    def segments():
        return sorted(net.data(1).glob("*.log"))

    def warnings():
        try:
            page = requests.get(f"http://{http_of(net, 1)}/status.json", timeout=5).json()
        except OSError:
            return []
        return [its for its in page["warnings"] if not its.startswith("no link")]

    need(within(90, lambda: len(segments()) >= 16, lambda: fill(net)), "the log grows too slowly")
    net.kill(range(4))
    for segment in segments()[0 if CONTROL else 2 : 6]:
        segment.unlink()
    net.restart([1])
    need(within(60, lambda: warnings() or "found damaged history" in net.log(1)), "the damage is never found")
    expect(within(5, warnings), "its log names the damage, and it has no warning")
