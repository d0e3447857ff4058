"""A client pays while it is asked to read more than its uplinks of 2 Mbit/s carry. Its payments should not wait for that.

CONTROL=1 keeps the reads within the uplinks.
"""

from net import CONTROL, expect
from uplinks import net_behind, run

VALIDATORS, FLOOD, DELAY_MS_MAX = 4, 30 if CONTROL else 40_000, 150

net = net_behind("100mbit", VALIDATORS)
queue = ("root", "tbf", "rate", "2mbit", "burst", "16k", "latency", "2s")
for validator in range(VALIDATORS):
    run("tc", "-n", f"validator{validator}", "qdisc", "add", "dev", "clients", *queue)
load = ("--night", "--plain", "--rate", 20, "--reads", 20, "--read-flood", FLOOD)
result = net.ask("bench", *load, "--warm-up", 1, "--seconds", 6, "--surge-seconds", 3)
assert result["exit"] == 0, result
before, during = result["surge"]["p99_before_ms"], result["surge"]["p99_ms"]
expect(during < before + DELAY_MS_MAX, f"the payments' p99 rose from {before:.0f} ms to {during:.0f} ms")
