"""Measures a busy member at a tenth of the night's load, behind an uplink of 40 Mbit/s.

It prints figures and judges nothing. HARM is calm, flood, stop (its validator, for 4 s),
stutter (the same, 300 ms at a time), stall (all, for 1.3 s)
or loss (its validator and two more die, and a fourth stops for 2 s). PYTHONPATH must have the folder lib.
"""

import json
import os
import signal
import subprocess
import threading
import time
from itertools import pairwise

from net import BINARY, Net
from uplinks import CLIENTS, run

HARM, LINE = os.environ.get("HARM", "calm"), os.environ.get("LINE", "40mbit")
RATE, MTU = os.environ.get("RATE", "10000"), os.environ.get("MTU", "9000")
VALIDATORS, MEMBER, WARM_UP, SECONDS, HARM_AT, HARM_SECONDS = 10, 3, 3, 12, 4, 4


def start_network():
    net = Net(VALIDATORS, port=0)
    addresses = [f"{CLIENTS}.{validator + 1}" for validator in range(VALIDATORS)]
    for address in addresses:
        run("ip", "addr", "add", f"{address}/32", "dev", "lo")
    hosts = net.file("hosts", "".join(f"{address}:{15300 + 10 * n}\n" for n, address in enumerate(addresses)))
    sizes = ("--accounts", 1_000_000, "--account-keys", 1000, "--verifiers", 1)
    run(BINARY, "testnet", "--dir", net.dir, "--hosts", hosts, "--wan", "wan5.toml", *sizes)
    nodes = net.restart(range(VALIDATORS))
    net.voters(VALIDATORS)
    return net, nodes


def lay_line():
    run("ip", "netns", "add", "member")
    run("ip", "link", "add", "port", "type", "veth", "peer", "name", "line", "netns", "member")
    for side, device, host in ((), "port", 1), (("-n", "member"), "line", 2):
        run("ip", *side, "addr", "add", f"10.79.0.{host}/24", "dev", device)
        run("ip", *side, "link", "set", device, "mtu", MTU, "gso_max_segs", 1, "up")
        queue = ("root", "tbf", "rate", LINE, "burst", "64k", "latency", "2s")
        run("tc", *side, "qdisc", "add", "dev", device, *queue)
    run("ip", "-n", "member", "route", "add", "default", "via", "10.79.0.1")


def pause(nodes, seconds):
    for what, rest in (signal.SIGSTOP, seconds), (signal.SIGCONT, 0.1):
        for node in nodes:
            node.send_signal(what)
        time.sleep(rest)


def watch_line(samples):
    while True:
        shown = subprocess.check_output(["tc", "-s", "-j", "qdisc", "show", "dev", "port"])
        samples.append(json.loads(shown)[0])
        time.sleep(1)


net, nodes = start_network()
lay_line()
start = int(time.time()) + 5
load = f"--night --rate {RATE} --busy-members {MEMBER},{MEMBER + 1} --members {MEMBER} --seed 1"
times = f"--start-at {start}000 --warm-up {WARM_UP} --seconds {SECONDS}"
flood = f"--read-flood 200000 --surge-seconds {HARM_SECONDS}" if HARM == "flood" else ""
bench = f"ip netns exec member {BINARY} bench --net {net.dir} {load} {times} {flood} --tails {net.tmp}/tails"
running = subprocess.Popen(bench.split())
time.sleep(start - time.time())
samples = []
threading.Thread(target=watch_line, args=[samples], daemon=True).start()
time.sleep(start + WARM_UP + HARM_AT - time.time())
for seconds in {"stop": [HARM_SECONDS], "stutter": [0.3] * 10, "stall": [1.3]}.get(HARM, []):
    pause(nodes if HARM == "stall" else [nodes[MEMBER]], seconds)
if HARM == "loss":
    for node in nodes[MEMBER : MEMBER + 3]:
        node.kill()
        node.wait()
    pause(nodes[:1], 2)
running.wait()
print((net.tmp / "tails").read_text(), flush=True)
print("uplink, kB sent:", *((new["bytes"] - old["bytes"]) // 1000 for old, new in pairwise(samples)))
print("uplink, kB queued:", *(sample["backlog"] // 1000 for sample in samples[1:]))
