"""`stop` cannot stop a validator whose `listen.http` is `[::]:PORT` where IPv6 is turned off, as it is here in the script's own namespace.

CONTROL=1 leaves IPv6 on.
"""

import threading
from pathlib import Path

from net import CONTROL, Net, brief, expect, need
from vault import http_of, metric

if not CONTROL:
    for interface in "all", "lo":
        Path(f"/proc/sys/net/ipv6/conf/{interface}/disable_ipv6").write_text("1")

with Net(4, "--accounts", 100, port=7400) as net:
    by_ipv4, config = http_of(net, 3), net.home(3) / "config.toml"
    net.kill([3])
    config.write_text(config.read_text().replace('http = "127.0.0.1', 'http = "[::]'))
    (node,) = net.restart([3])
    net.voters(4)
    need(metric(by_ipv4, "height") >= 0, "the validator does not serve its page")
    threading.Thread(target=node.wait, daemon=True).start()
    stopped = net.offline("stop", "--config", config, "--timeout", 25)  # A round of turns takes 16 s.
    expect(stopped["exit"] == 0, f"all four vote, but stop gives {brief(stopped)}")
