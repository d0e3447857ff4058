"""For a second after a validator restarts, `status` can call a busy network idle.

CONTROL=1 leaves the restarts out.
"""

import threading
import time

import switchyard
from net import CONTROL, Net, expect, need
from vault import within

with Net(4, "--accounts", 100, port=7400) as net:
    net.settle()
    network = switchyard.Network.load(net.dir)
    client, key, paid, ended = (
        switchyard.Client(network),
        network.genesis.test_account_key(1),
        [],
        threading.Event(),
    )

    def load():
        while not ended.wait(0.03):
            client.submit(client.sign(key, switchyard.Transfer(1, 2, 1)))
            paid.append(time.monotonic())

    (loading := threading.Thread(target=load, daemon=True)).start()
    need(within(30, lambda: len(paid) > 50), "no load")
    asked = wrong = 0
    for v in range(4):
        if not CONTROL:
            net.kill([v])
            net.restart([v])
        end = time.monotonic() + 2.5
        while time.monotonic() < end:
            last, state = paid[-1], net.ask("status").get("state")
            asked += 1
            wrong += state == "idle" and time.monotonic() - last < 0.3
    ended.set()
    loading.join()
    expect(not wrong, f"{wrong} of {asked} answers say idle within 0.3 s of a receipt")
