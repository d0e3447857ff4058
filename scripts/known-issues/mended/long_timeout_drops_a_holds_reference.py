"""A long --timeout makes `hold accept` give up on a paused observer after 3 s, and settle without the hold's
reference.

The hold has an hour left. The listed observer alone has its block, and pauses for 8 s. The payee gives
--timeout 1800. CONTROL=1 gives --timeout 30.
"""

import signal
import time

from net import CONTROL, Net, expect, need
from observed import start_observer
from vault import fill, holders, miniature, within

miniature()
with Net(4, "--accounts", 100, "--prune-after-seconds", 2, port=7400) as net:
    watcher, file = start_observer(net, 0), net.dir / "network.toml"
    file.write_text(f"observers = {[watcher.api]}\n{file.read_text()}")
    hold = net.ask(
        "hold",
        "place",
        "--from",
        2,
        "--to",
        3,
        "--amount",
        7,
        "--reference",
        "invoice-17",
        "--expires-in",
        3600,
        "--name",
        "h",
    )
    height = net.settle()["height"]
    need(within(60, lambda: not holders(net, height), lambda: fill(net)), "nothing is pruned")
    watcher.send_signal(signal.SIGSTOP)
    wait = net.begin("hold", "accept", hold["hold"], "--timeout", 30 if CONTROL else 1800)
    time.sleep(8)
    watcher.send_signal(signal.SIGCONT)
    at = wait()["height"]
    has = "invoice-17" in str(
        net.until(20, "no credit", "credits", "--account", 3, "--from-height", at, "--until-height", at)
    )
    expect(has, "the accept has settled without the hold's reference")
    print("the accept has the reference")
