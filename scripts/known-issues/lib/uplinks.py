"""A test network behind narrow uplinks."""

import subprocess

from net import Net

PEERS, CLIENTS = "192.0.2", "198.51.100"


def run(*arguments):
    subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.DEVNULL)


def wire(validator, uplink):
    """Gives it a namespace with a narrow uplink to its peers, and a wide one to its clients."""
    space = f"validator{validator}"
    run("ip", "netns", "add", space)
    for bridge, subnet in ("peers", PEERS), ("clients", CLIENTS):
        port = f"{bridge}{validator}"
        run("ip", "link", "add", port, "type", "veth", "peer", "name", bridge, "netns", space)
        run("ip", "link", "set", port, "master", bridge, "up")
        run("ip", "-n", space, "addr", "add", f"{subnet}.{validator + 1}/24", "dev", bridge)
        run("ip", "-n", space, "link", "set", bridge, "gso_max_segs", 1, "up")
    queue = ("root", "tbf", "rate", uplink, "burst", "16k", "latency", "100ms")
    run("tc", "qdisc", "add", "dev", f"peers{validator}", *queue)
    run("tc", "-n", space, "qdisc", "add", "dev", "peers", *queue)
    return space


def net_behind(uplink, validators):
    net = Net(validators, port=0)
    for bridge in "peers", "clients":
        run("ip", "link", "add", bridge, "up", "type", "bridge")
    run("ip", "addr", "add", f"{CLIENTS}.254/24", "dev", "clients")
    hosts = net.file("hosts", "".join(f"{CLIENTS}.{validator + 1}:7400\n" for validator in range(validators)))
    run(net.binary, "testnet", "--dir", net.dir, "--hosts", hosts, "--verifiers", 1)
    for validator in range(validators):
        config = net.home(validator) / "config.toml"
        config.write_text(config.read_text().replace(f'"{CLIENTS}.', f'"{PEERS}.'))
        node = ["ip", "netns", "exec", wire(validator, uplink), net.binary, "node", "--config", config]
        subprocess.Popen(node, stderr=subprocess.DEVNULL)
    net.voters(validators)
    return net
