"""Two of five get empty disks while a switch out of `raft` waits for them. The network goes on by itself."""

import os
import shutil
import time

from net import Net, brief, expect, need

with Net(5, "--protocol", "raft", port=21230) as net:
    net.settle()
    motion = net.tmp / "motion.json"
    net.ask("switch", "propose", motion, "--to", "pbft", "--in-blocks", 100)
    for member in range(5):
        net.ask("switch", "approve", motion, "--member", member)
    need(net.ask("switch", "submit", motion, "--member", 0)["exit"] == 0, "the switch was not ordered")
    net.kill([3, 4])
    print("with two down:", brief(net.pay()))
    time.sleep(8)  # The chain reaches the switch's height, and waits there as the manual says.
    for v in () if os.environ.get("CONTROL") else (3, 4):
        shutil.rmtree(net.data(v))
    net.restart([3, 4])
    time.sleep(5)
    paid = net.pay("--timeout", 60)
    print("with all five up:", brief(paid))
    print(
        brief(
            status := net.ask("status"),
            "exit",
            "state",
            "protocol",
            "epoch",
            "height",
            "voters",
            "quorum",
            "warnings",
        )
    )
    expect(paid["exit"] == 0, f"no payment in 60 s with all five up; {status.get('voters')} vote")
print("paid")
