"""A test network that prunes behind an archive."""

import os
import re
import time
import urllib.request

from net import need

FULL_SIZE = bool(os.environ.get("FULL_SIZE"))


def miniature():
    """Lets a few payments lead to snapshots and pruning. With FULL_SIZE=1, `fill` pays enough for the usual sizes."""
    if not FULL_SIZE:
        os.environ["SWITCHYARD_MINIATURE_HISTORY"] = "1"


def configure(net, validators, **settings):
    """Restarts them with these settings. None takes one away."""
    net.kill(validators)
    for v in validators:
        file = net.home(v) / "config.toml"
        kept = [line for line in file.read_text().splitlines() if line.split(" ")[0] not in settings]
        new = [f"{key} = {value!r}" for key, value in settings.items() if value is not None]
        file.write_text("\n".join(new + kept) + "\n")
    started = net.restart(validators)
    net.voters(net.size)
    return started


def observer(net, number, *flags):
    port, folder = 7301 + 10 * number, net.tmp / f"observer-{number}"
    child = net.spawn(
        *("observer", "--net", net.dir, "--dir", folder, *flags),
        *("--listen-api", f"127.0.0.1:{port}", "--listen-http", f"127.0.0.1:{port + 1}"),
        stderr=folder.with_suffix(".log").open("a"),
    )
    child.api, child.http, child.folder = f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}", folder
    child.log = folder.with_suffix(".log").read_text
    return child


def stop(child):
    child.terminate()
    child.wait()


def http_of(net, validator):
    return re.search(r'^http = "(.*)"', (net.home(validator) / "config.toml").read_text(), re.M)[1]


def metric(address, name):
    """It is -1 if there is no answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        text = opener.open(f"http://{address}/metrics", timeout=3).read().decode()
    except OSError:
        return -1
    found = re.search(rf"^switchyard_{name}(?:{{.*}})? (\S+)", text, re.M)
    return float(found[1]) if found else -1


def within(seconds, holds, meanwhile=lambda: time.sleep(0.2)):
    deadline = time.time() + seconds * (6 if FULL_SIZE else 1)
    while not holds():
        if time.time() > deadline:
            return False
        meanwhile()
    return True


def fill(net):
    """Pays a little, and returns the newest height."""
    lines = 50_000 if FULL_SIZE else 100
    rows = "".join(f"{50 + n % 4},60,1,{os.urandom(16).hex()}\n" for n in range(lines))
    net.ask("submit", net.file("filler.csv", "from,to,amount,reference\n" + rows), "--timeout", 10)
    time.sleep(5 if FULL_SIZE else 0.2)
    return net.settle()["height"]


def await_archived(archiver, height, seconds=60):
    reached = within(seconds, lambda: metric(archiver.http, "archive_height") >= height)
    need(reached, f"block {height} is never archived: {archiver.log()[-600:]}")


def holders(net, height):
    return [
        v for v in range(net.size) if net.ask("block", height, "--validator", v, "--timeout", 3)["exit"] == 0
    ]
