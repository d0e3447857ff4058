"""R5: a client that reaches only a listed observer, which prunes, cannot read old blocks. CONTROL=1 names it
with --observer.
"""

import shutil

from net import CONTROL, Net, brief, expect
from vault import fill, miniature, observer, within

miniature()
with Net(4, "--accounts", 100, port=7400) as net:
    watcher, view = observer(net, 1, "--prune-after-seconds", 2), net.tmp / "view"
    net.pay("--name", "rent")
    within(12, lambda: False, lambda: fill(net))
    shutil.copytree(net.dir, view, ignore=shutil.ignore_patterns("validator-*"))
    (view / "network.toml").write_text(
        f"observers = {[watcher.api]}\n"
        + (view / "network.toml").read_text().replace("127.0.0.1", "127.0.0.8")
    )
    replies = [
        brief(net.ask(*read, *("--observer", watcher.api) * CONTROL, net=view), "exit", "error")
        for read in [
            ("balance", 1),
            ("block", 1),
            ("receipt", "--from", 0, "--name", "rent"),
            ("balance", 1, "--height", 1),
        ]
    ]
    expect(not any(reply["exit"] for reply in replies), replies)
    print(replies)
