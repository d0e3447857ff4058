"""Reads of past heights show the freezes and keys that a rollback has kept.

Steps: a rollback keeps a freeze and an account's new key. The accounts are read at a height just after it, and at the same height again 1,500 blocks later.
Expected: the same state. CONTROL=1 gives both orders before the backups.
"""

import time

from lost_blocks import back_up, lose
from net import CONTROL, Net, brief, expect
from switchyard import Client, Network, Transfer

with Net(4, "--accounts", 100, "--verifiers", 1, port=7400) as net:
    key = net.offline("keygen", "--out", net.tmp / "new.key")["public_key"]
    net.settle(), time.sleep(1), back_up(net)
    net.until(30, "no freeze", "account", "freeze", 0, "--member", 0)
    net.until(30, "no key", "account", "rekey", 4, "--public-key", key, "--member", 0)
    time.sleep(1)
    if CONTROL:
        back_up(net)
    lose(net)
    height = net.settle()["height"]

    def read():
        return [
            brief(
                net.ask("balance", a, "--height", height, "--timeout", 5),
                "frozen",
                "key",
                "height",
                "error",
                "message",
            )
            for a in (0, 4)
        ]

    print(first := read())
    network = Network.load(net.dir)
    with Client(network) as client:
        for _ in range(1500):
            client.submit(client.sign(network.genesis.test_account_key(16), [Transfer(16, 18, 1)]))
    print(later := read())
    expect(first == later, f"two reads of height {height} differ")
    print("both reads agree")
