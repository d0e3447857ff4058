"""A validator that gets SIGTERM while it loads its ledger dies of it, and its log does not end in `stopped`.

CONTROL=1 sends the signal once it has loaded the ledger.
"""

import json
import subprocess

from net import CONTROL, Net, expect, need

with Net(1, "--accounts", 5_000_000, "--account-keys", 1000, port=7400) as net:
    net.children[0].terminate()
    net.children[0].wait()
    node = net.spawn(
        "node", "--config", net.home(0) / "config.toml", stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
    )
    messages = (json.loads(line)["message"] for line in node.stderr)
    need("starting" in messages, "no start")
    if CONTROL:
        net.voters(1)
    node.terminate()
    last = ["starting", *messages][-1]
    expect(
        node.wait() == 0 and last == "stopped",
        f"it exits with {node.returncode}, and its log ends in {last!r}",
    )
