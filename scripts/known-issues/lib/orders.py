"""Commands that must succeed, for keys, accounts and institutions."""

from pathlib import Path
from typing import Any

from net import Net, need


def must(net: Net, *args: Any) -> dict[str, Any]:
    reply = net.ask(*args)
    need(reply["exit"] == 0, f"{args}: {reply}")
    return reply


def new_key(net: Net, name: str) -> tuple[Path, str]:
    """The file and the public key."""
    path = net.tmp / f"{name}.key"
    return path, net.offline("keygen", "--out", path)["public_key"]


def open_funded(net: Net, public_key: str, count: int = 1) -> range:
    """Opens accounts of member 0 under one key, and gives each 10,000.00."""
    first = must(net, "account", "open", "--member", 0, "--public-key", public_key, "--count", count)[
        "account"
    ]
    for account in (accounts := range(first, first + count)):
        must(net, "transfer", "--from", 2, "--to", account, "--amount", 1_000_000)
    return accounts


def enrol(net: Net, bic: str, sponsor: int, account: int, port: int = 8080) -> None:
    """On a test network that has an overseer."""
    must(net, "institution", "enrol", "--bics", bic, "--sponsor", sponsor)
    must(net, "institution", "post", bic, "--accounts", account, "--adapter", f"http://127.0.0.1:{port}")
