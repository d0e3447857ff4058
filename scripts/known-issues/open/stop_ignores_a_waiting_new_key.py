"""`stop` ends a validator while another member's new key waits for the epoch's end, and payments stall.

CONTROL=1 begins the stop once the new key holds.
"""

import time

from net import CONTROL, Net, brief, expect, need
from orders import must, new_key

with Net(4, "--accounts", 100, port=7400) as net:
    net.voters(4)
    motion, (key, _) = net.tmp / "change.json", new_key(net, "validator")
    must(net, "operator", "propose", motion, "--member", 3, "--public-key", new_key(net, "operator")[1])
    for member in range(3):
        must(net, "operator", "approve", motion, "--member", member)
    # Member 2's turn is the ninth second of every sixteen. The motion ends an epoch 1.5 s before that, and the next lasts 3 s.
    time.sleep(3)
    time.sleep((6.5 - time.time()) % 16)
    must(net, "operator", "submit", motion, "--member", 1)
    rekeying = net.begin("validator", "rekey", "--new-key", key, "--member", 0)
    rekeyed = rekeying() if CONTROL else time.sleep(0.6)
    stopped = net.offline("stop", "--config", net.home(2) / "config.toml", "--timeout", 8)
    need((rekeyed := rekeyed or rekeying()).get("status") == "settled", rekeyed)
    time.sleep(2)
    paid = net.pay("--timeout", 10)
    expect(
        stopped["exit"] or not paid["exit"],
        f"rekey and stop both exit with 0, and then a payment gets {brief(paid)}",
    )
