"""A newcomer whose admission a loss has undone does not halt while the recovered validators run release 0.7.0.

CONTROL=1 runs them on this release.
"""

import os
import shutil
import signal
import time

from net import BINARY, CONTROL, Net, expect, need

FOUNDERS, NEWCOMER = range(4), 4
RELEASE = BINARY if CONTROL else os.path.join(os.environ["OLD"], "switchyard-070")

with Net(4, "--accounts", 100, "--verifiers", 1, port=7400, binary=RELEASE) as net:
    net.settle()
    net.send(signal.SIGSTOP, FOUNDERS)
    for v in FOUNDERS:
        shutil.copytree(net.data(v), net.tmp / f"backup-{v}")
    net.send(signal.SIGCONT, FOUNDERS)
    net.until(60, "no admission", "member", "now", "--admit", "elm")
    net.voters(5)
    net.kill([*FOUNDERS, NEWCOMER])
    for v in FOUNDERS:
        shutil.rmtree(net.data(v))
        shutil.copytree(net.tmp / f"backup-{v}", net.data(v))
    net.restart(FOUNDERS)
    deadline = time.time() + 60
    while sum(row.get("state") == "following" for row in net.ask("status").get("validators", [])) < 4:
        need(time.time() < deadline, "the backups never start")
    net.size = 5
    _, submitted = net.recover()
    need(submitted["exit"] == 0, submitted)

    net.binary = BINARY
    [newcomer] = net.restart([NEWCOMER])
    deadline = time.time() + 15
    while newcomer.poll() is None and time.time() < deadline:
        time.sleep(0.2)
    has_halted = (net.data(NEWCOMER) / "given-up").exists()
    need(has_halted or newcomer.poll() is None, net.log(NEWCOMER)[-500:])
    expect(has_halted, "the undone newcomer runs on")
