"""While a switch out of `raft` is pending, `stop` lets more validators go than the switch can spare (O1).

CONTROL=1 begins under `panel`.
"""

import subprocess

from net import CONTROL, Net, expect, need
from vault import within

SIZE = 13
QUIET = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}

with Net(SIZE, "--protocol", "panel" if CONTROL else "raft", "--accounts", 100, port=7400) as net:
    net.voters(SIZE)
    net.settle()
    net.spawn("switch", "now", "--to", "pbft", "--in-blocks", 500, "--net", net.dir, **QUIET)
    need(within(30, lambda: net.ask("status").get("pending_switch")), "no switch is pending")
    height = net.ask("status")["pending_switch"]["height"]
    stops = [
        net.spawn("stop", "--config", net.home(v) / "config.toml", "--timeout", 14, **QUIET)
        for v in range(SIZE)
    ]
    stopped = [v for v, stop in enumerate(stops) if stop.wait() == 0]
    need(within(90, lambda: net.ask("status").get("height", 0) >= height - 2), "the switch never came near")
    has_switched = within(15, lambda: net.pay("--timeout", 5).get("height", 0) > height)
    expect(has_switched, f"`stop` let {stopped} go, and then: {net.ask('status').get('explanation')}")
