"""Payers on slow uplinks fetch the receipt of 2,000 transfers. They get it, or are told of their uplink."""

import os
import subprocess

from net import BINARY, CONTROL, Net, expect, need
from uplinks import CLIENTS, run

TIMEOUT = 10
PAYERS_ON_EACH_LINE = 6
SLOWEST_SUPPORTED = "1mbit"


def run_behind(uplink, payer, command):
    """From a namespace with an uplink of its own."""
    space, port, subnet = f"payer{payer}", f"line{payer}", f"10.79.{payer}"
    run("ip", "netns", "add", space)
    run("ip", "link", "add", port, "type", "veth", "peer", "name", "line", "netns", space)
    for side, device, host in ((), port, 1), (("-n", space), "line", 2):
        run("ip", *side, "addr", "add", f"{subnet}.{host}/24", "dev", device)
        run("ip", *side, "link", "set", device, "gso_max_segs", 1, "up")
        queue = ("root", "tbf", "rate", uplink, "burst", "3k", "latency", "300ms")
        run("tc", *side, "qdisc", "add", "dev", device, *queue)
    run("ip", "-n", space, "route", "add", "default", "via", f"{subnet}.1")
    return subprocess.Popen(
        ["ip", "netns", "exec", space, *command], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    )


def expect_receipts(validators, lines, command, *, may_time_out=True):
    """`command` is given the network's folder. It fetches the receipt of account 5's name `day`."""
    net, addresses = (
        Net(validators, port=0),
        [f"{CLIENTS}.{validator + 1}" for validator in range(validators)],
    )
    for address in addresses:
        run("ip", "addr", "add", f"{address}/32", "dev", "lo")
    hosts = net.file("hosts", "".join(f"{address}:{7400 + 10 * n}\n" for n, address in enumerate(addresses)))
    run(BINARY, "testnet", "--dir", net.dir, "--hosts", hosts, "--verifiers", 1)
    net.restart(range(validators))
    net.voters(validators)
    rows = "".join(f"5,6,1,ref{os.urandom(16).hex()}\n" for _ in range(2000))
    paid = net.ask("submit", net.file("day.csv", "from,to,amount,reference\n" + rows), "--name", "day")
    need(paid["exit"] == 0, paid)
    lines = [SLOWEST_SUPPORTED, *([] if CONTROL else lines)] * PAYERS_ON_EACH_LINE
    calls = [run_behind(uplink, payer, command(net.dir)) for payer, uplink in enumerate(lines, 1)]
    for uplink, call in zip(lines, calls, strict=True):
        error = call.communicate()[1]
        is_told = uplink != SLOWEST_SUPPORTED and call.returncode == 3 and "1 Mbit/s" in error
        expect(
            call.returncode == 0 or (may_time_out and is_told),
            f"on {uplink}, `receipt` gave {call.returncode}: {error}",
        )
