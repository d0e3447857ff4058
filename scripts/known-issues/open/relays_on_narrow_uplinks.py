"""Sixteen validators, which use relays, settle a load that is a small part of their narrow uplinks."""

from net import CONTROL, expect
from uplinks import net_behind

VALIDATORS, LINE, RATE, SECONDS = 16, "100mbit" if CONTROL else "4mbit", 400, 15

net = net_behind(LINE, VALIDATORS)
run = net.ask("bench", "--rate", RATE, "--seconds", SECONDS, "--warm-up", 0, "--timeout", 10)
assert run["unanswered"] < run["sent"] / 2, f"the network has not recovered from its first flood: {run}"
expect(run["unanswered"] == 0, f"{run['unanswered']} of {run['sent']} transfers waited 10 s")
expect(run["max_ms"] < 1000, f"a transfer waited {run['max_ms']:.0f} ms while the uplinks first filled")
