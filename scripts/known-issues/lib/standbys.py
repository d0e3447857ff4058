"""Several adapters of member 0, as docs/operations/adapters.md sets them up."""

import json
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

from json_bank import Bank
from net import Net, need
from vault import within


def status(bank: Bank) -> str:
    reply = bank.get("/v1/status")
    return "pays" if reply["http"] == 200 else reply.get("error", "down")


def warm(bank: Bank) -> Bank:
    is_warm = within(90, lambda: "It is ready to take over" in bank.get("/v1/status").get("message", ""))
    need(is_warm, f"the standby never got warm: {bank.log()[-300:]}")
    return bank


def standby(net: Net, port: int, *flags: str, settings: str = "") -> Bank:
    return warm(Bank(net, 0, port, "--standby", *flags, settings=settings).launch())


def begin_promotion(bank: Bank) -> Callable[[], dict[str, Any]]:
    """The result waits for the command's JSON, which has the exit status under 'exit'."""
    words = "adapter", "promote", "--dir", bank.dir, "--json"
    child = bank.net.spawn(*words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    return lambda: {**json.loads(child.communicate()[0] or "{}"), "exit": child.returncode}


def promote(bank: Bank) -> None:
    reply = begin_promotion(bank)()
    need(reply["exit"] == 0, f"no promotion: {reply}")


def keys(*pairs: tuple[Path, int]) -> str:
    """The `[[keys]]` of adapter.toml, from each key's file and one of its accounts."""
    return "".join(f'[[keys]]\nfile = "{file}"\naccount = {account}\n' for file, account in pairs)
