"""Behind lines that are too narrow for the load, commits go on at what the lines carry."""

import re
import subprocess
import time
from itertools import groupby, pairwise
from urllib.request import ProxyHandler, build_opener

from net import Net, expect

VALIDATORS, LINE, RATE, SECONDS = 7, "4mbit", 2_000, 30
PEERS, CLIENTS = "10.77.0", "10.78.0"


def run(*arguments):
    subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.DEVNULL)


def wire(validator):
    """Gives it a namespace with a narrow line to its peers, and a wide one to its clients."""
    space = f"validator{validator}"
    run("ip", "netns", "add", space)
    for bridge, subnet in ("peers", PEERS), ("clients", CLIENTS):
        port = f"{bridge}{validator}"
        run("ip", "link", "add", port, "type", "veth", "peer", "name", bridge, "netns", space)
        run("ip", "link", "set", port, "master", bridge, "up")
        run("ip", "-n", space, "addr", "add", f"{subnet}.{validator + 1}/24", "dev", bridge)
        run("ip", "-n", space, "link", "set", bridge, "gso_max_segs", 1, "up")
    queue = ("root", "tbf", "rate", LINE, "burst", "16k", "latency", "100ms")
    run("tc", "qdisc", "add", "dev", f"peers{validator}", *queue)
    run("tc", "-n", space, "qdisc", "add", "dev", "peers", *queue)
    return space


def settled():
    def at(validator):
        page = build_opener(ProxyHandler({})).open(f"http://{CLIENTS}.{validator + 1}:7402/metrics")
        return float(re.search(r"^switchyard_transfers_total (\S+)", page.read().decode(), re.M)[1])

    return max(map(at, range(VALIDATORS)))


net = Net(VALIDATORS, port=0)
for bridge in "peers", "clients":
    run("ip", "link", "add", bridge, "up", "type", "bridge")
run("ip", "addr", "add", f"{CLIENTS}.254/24", "dev", "clients")
hosts = net.file("hosts", "".join(f"{CLIENTS}.{validator + 1}:7400\n" for validator in range(VALIDATORS)))
run(net.binary, "testnet", "--dir", net.dir, "--hosts", hosts, "--verifiers", 1)
for validator in range(VALIDATORS):
    config = net.home(validator) / "config.toml"
    config.write_text(config.read_text().replace(f'"{CLIENTS}.', f'"{PEERS}.'))
    node = ["ip", "netns", "exec", wire(validator), net.binary, "node", "--config", config]
    subprocess.Popen(node, stderr=subprocess.DEVNULL)
net.voters(VALIDATORS)

net.begin("bench", "--rate", RATE, "--seconds", SECONDS + 10, "--warm-up", 1, "--timeout", 5)
counts = []
while len(counts) <= SECONDS:
    assert net.children[-1].poll() is None, "the load has ended"
    time.sleep(1)
    counts += filter(None, [settled()])
stalls = groupby(before == after for before, after in pairwise(counts))
longest = max((len(list(seconds)) for is_stalled, seconds in stalls if is_stalled), default=0)
expect(longest < 5, f"behind lines of {LINE}, nothing settled for {longest} s")
