"""`balances` takes one whole timeout for every 16,384 accounts while no validator can answer.

CONTROL=1 pauses nobody.
"""

import signal
import time

from net import CONTROL, Net, expect
from switchyard import Client, Network, Unanswered

TIMEOUT, ACCOUNTS = 3, 80_000

with Net(4, "--accounts", ACCOUNTS, "--account-keys", 16, port=7400) as net:
    net.settle()
    client = Client(Network.load(net.dir), timeout_seconds=TIMEOUT)
    client.height()
    net.send(signal.SIGSTOP, [] if CONTROL else [2, 3])
    took = {}
    for call in "accounts", "balances":
        began = time.time()
        try:
            getattr(client, call)(range(ACCOUNTS))
        except Unanswered:
            took[call] = round(time.time() - began, 1)
    net.send(signal.SIGCONT, [2, 3])
    expect(
        took.get("balances", 0) < 3 * TIMEOUT,
        f"with a timeout of {TIMEOUT} s, the calls failed after these seconds: {took}",
    )
