"""A loss silently undoes a retirement that has a receipt but was waiting for its epoch to end, if the quorum needs the leaver.

Two of six validators stay down. CONTROL=1 lets the epoch end before the loss."""

import shutil
import time

from lost_blocks import back_up
from net import CONTROL, Net, expect, need

with Net(6, "--accounts", 100, port=7400) as net:
    net.settle()
    time.sleep(0.5)
    back_up(net)
    motion, decision = net.tmp / "motion.json", net.tmp / "decision.json"
    net.until(30, "no motion", "member", "propose", motion, "--retire", 3, "--successor", 1)
    for member in range(6):
        net.ask("member", "approve", motion, "--member", member)
    need(net.ask("member", "submit", motion, "--member", 0)["exit"] == 0, "no receipt")
    time.sleep(8 if CONTROL else 0.5)
    net.kill([v for v in range(6) if (net.home(v) / "pid").exists()])
    for v in range(4):
        shutil.rmtree(net.data(v))
        shutil.copytree(net.home(v) / "backup", net.data(v))
    net.restart(range(4))
    time.sleep(5)
    net.until(30, "no decision", "recover", "propose", decision, "--accept-loss", "--next-account", 100000)
    shown = net.spawn("recover", "show", decision, "--net", net.dir, stdout=-1).communicate()[0]
    lines = [line for line in shown.splitlines() if line.startswith(("members", "kept", "not kept"))]
    for member in range(4):
        net.ask("recover", "approve", decision, "--accept-risk", "--member", member)
    is_back = net.ask("recover", "submit", decision)["exit"] == 0
    is_back = is_back and not net.until(30, "no list", "member", "list")["members"][3]["retired"]
    figure = f"member 3 has its seat again: {is_back}; the approvers saw {lines}"
    expect(lines or not is_back, figure)
    print(figure)
