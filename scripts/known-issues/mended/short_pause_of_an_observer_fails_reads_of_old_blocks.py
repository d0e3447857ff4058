"""Reads of old blocks fail after 3 s, whatever their timeout, if the one observer that holds them pauses
for a moment.

Promise: `--timeout` is "how long to wait for an answer". An accept carries its hold's reference while a
source holds that block.

Steps: a hold is placed, and the validators prune its block. The listed observer keeps all history, and is
paused for 5 s, during which several commands start with `--timeout 60`.
Expected: all succeed, and the payee's credit has the hold's reference. Got: `block` is `unavailable`
(since d22d60eb; 0.7.0 waits), and the credit has no reference, for good (0.7.0 too).
CONTROL=1 pauses it for 1 s.
"""

import signal
import time

from net import CONTROL, Net, brief, expect, need
from observed import start_observer
from vault import fill, holders, miniature, within

miniature()
with Net(4, "--accounts", 100, "--prune-after-seconds", 2, port=7400) as net:
    observer, file = start_observer(net, 0), net.dir / "network.toml"
    file.write_text(f"observers = {[observer.api]}\n{file.read_text()}")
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
    need(hold["exit"] == 0, hold)
    height = net.pay("--name", "rent")["height"]
    need(within(60, lambda: not holders(net, height), lambda: fill(net)), "nothing is pruned")
    commands = {
        "block": ("block", height),
        "receipt": ("receipt", "--from", 0, "--name", "rent"),
        "balance": ("balance", 1, "--height", height),
        "accept": ("hold", "accept", hold["hold"]),
    }
    observer.send_signal(signal.SIGSTOP)
    running = {name: net.begin(*command, "--timeout", 60) for name, command in commands.items()}
    time.sleep(1 if CONTROL else 5)
    observer.send_signal(signal.SIGCONT)
    answers = {name: wait() for name, wait in running.items()}
    print(*map(brief, answers.values()), sep="\n")
    failed = {name: its.get("error") for name, its in answers.items() if its["exit"]}
    has_reference = "invoice-17" in str(
        net.until(
            20,
            "no credit",
            "credits",
            "--account",
            3,
            "--from-height",
            (at := answers["accept"]["height"]),
            "--until-height",
            at,
        )
    )
    figure = f"failed: {failed}; the accept has the hold's reference: {has_reference}"
    expect(not failed and has_reference, figure)
    print(figure)
