"""After two unrelated rollbacks, `recover propose --archive` must still name the last block that the archive has of the canonical chain.

CONTROL=1 lets the second rollback know of the first.
"""

import shutil
import time

from lost_blocks import back_up, lose
from net import CONTROL, Net, brief, expect, need
from vault import await_archived, observer, stop, within

with Net(4, "--accounts", 100, "--verifiers", 1, port=7400) as net:
    vault = net.tmp / "vault"
    net.settle()
    back_up(net)
    files = {file: file.read_bytes() for file in (net.home(v) / "epochs" for v in range(4))}
    net.settle()
    lose(net, "first.json")
    archiver = observer(net, 0, "--archive", vault)
    await_archived(archiver, net.settle()["height"])
    net.kill(range(4))
    for f, c in [] if CONTROL else files.items():
        f.write_bytes(c)
    lose(net, "second.json")
    net.settle()
    need(within(40, lambda: archiver.poll() is not None), "no halt")
    shutil.rmtree(archiver.folder / "data")
    archiver = observer(net, 0, "--archive", vault)
    for _ in range(4):
        net.settle()
    need(net.ask("checkpoint", "--out", net.dir / "checkpoint.json")["exit"] == 0, "no checkpoint")

    def restore():
        net.kill(range(4))
        for v in range(4):
            shutil.rmtree(net.data(v))
            shutil.copytree(net.home(v) / "backup", net.data(v))
        net.restart(range(4))
        time.sleep(4)

    time.sleep(1)
    back_up(net)
    for _ in range(3):
        h = net.pay()["height"]
    await_archived(archiver, h)
    stop(archiver)
    restore()
    said = net.ask("recover", "propose", net.tmp / "third.json", "--accept-loss", "--archive", vault)
    figure = f"the archive holds canonical blocks up to {h}; propose says {brief(said)}"
    expect(f"holds block {h}" in said.get("message", ""), figure)
    print(figure)
