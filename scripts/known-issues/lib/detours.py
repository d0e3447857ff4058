"""Ways to slow or cut the paths to the validators. The firewall is that of the script's own network namespace."""

import copy
import re
import shutil
import subprocess
import time
from collections.abc import Callable

from iso_bank import Relay
from net import Net


def firewall(*rules: str) -> None:
    """Replaces the rules for incoming packets."""
    chain = "\n".join(("type filter hook input priority 0;", *rules))
    text = f"table inet cut\ndelete table inet cut\ntable inet cut {{\nchain in {{\n{chain}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def delay(seconds: float) -> Callable[[bytes], bytes]:
    """An `edit` for a `Relay`."""
    return lambda data: time.sleep(seconds) or data


def relayed(net: Net, edit: Callable[[bytes], bytes] = bytes) -> tuple[Net, list[int]]:
    """The network for a client that reaches each validator through a port of its own, and those ports."""
    view, ports = copy.copy(net), []
    view.dir = net.tmp / "relayed"
    view.dir.mkdir()
    for file in "genesis.json", "account-keys.bin":
        shutil.copy(net.dir / file, view.dir)

    def relay(address: re.Match[str]) -> str:
        ports.append(int(address[1]) + 1000)
        Relay(ports[-1], int(address[1]), edit)
        return f'api = "127.0.0.1:{ports[-1]}"'

    listed = (net.dir / "network.toml").read_text()
    (view.dir / "network.toml").write_text(re.sub(r'api = "127.0.0.1:(\d+)"', relay, listed))
    return view, ports
