"""A Python payment that cannot leave the client is signed anew with a whole new timeout, and sent long after the first has passed.

All validators are down until 8 s after the timeout. CONTROL=1 lets them return within it.
"""

import threading
import time

from net import CONTROL, Net, expect
from switchyard import Client, Network, Transfer, Unanswered

TIMEOUT = 30

with Net(4, "--accounts", 100, port=7400) as net:
    network = Network.load(net.dir)
    client, key = Client(network, timeout_seconds=TIMEOUT), network.genesis.test_account_key(0)
    client.pay(key, Transfer(0, 1, 1), "first")
    net.kill(range(4))
    restart = threading.Timer(3 if CONTROL else TIMEOUT + 8, net.restart, [range(4)])
    restart.start()
    began = time.time()
    try:
        end = client.pay(key, Transfer(0, 1, 1), "second").outcome
    except Unanswered as error:
        end = repr(error)
    took = time.time() - began
    restart.join()
    expect(took < TIMEOUT + 5, f"with a timeout of {TIMEOUT} s, the call ended after {took:.1f} s: {end}")
