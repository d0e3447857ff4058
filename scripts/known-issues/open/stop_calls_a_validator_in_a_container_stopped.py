"""From outside a validator's container, `stop` calls it stopped and the stop safe, while it runs and cannot be spared.

The command shares the folder, but not the process ids and the network. CONTROL=1 shares those too.
"""

import json
import subprocess
import time

from net import BINARY, CONTROL, Net, expect, need

with Net(4, "--accounts", 100, port=7400) as net:
    net.kill([0])
    net.settle()
    time.sleep(1)
    apart = [
        "unshare",
        "--net",
        "--pid",
        "--fork",
        "--mount-proc",
        "sh",
        "-c",
        'ip link set lo up && exec "$@"',
        "sh",
    ]
    stop = [BINARY, "stop", "--config", str(net.home(3) / "config.toml"), "--timeout", "5", "--json"]
    done = subprocess.run(stop if CONTROL else apart + stop, capture_output=True, text=True)
    reply = json.loads(done.stdout)
    need(net.pay()["exit"] == 0, "the validator has stopped")
    expect(done.returncode != 0, f"the validator runs and cannot be spared, but stop exits with 0: {reply}")
