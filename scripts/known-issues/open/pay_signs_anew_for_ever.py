"""With a timeout over a minute, `pay` and `pay_unnamed` sign anew with a whole new timeout each time that a signing expires.

The payment comes `after` one that no block holds. CONTROL=1 sends that one.
"""

import threading
import time

from net import CONTROL, Net, expect
from switchyard import After, Client, Error, Network, Terms, Transfer

TIMEOUT = 65

with Net(4, "--accounts", 100, port=7400) as net:
    network = Network.load(net.dir)
    client, key = Client(network, timeout_seconds=TIMEOUT), network.genesis.test_account_key
    funding = client.sign(key(5), Transfer(5, 0, 1))
    if CONTROL:
        client.submit(funding)
    terms, stored, ended, began = Terms(after=After(funding.content.id, 5)), [], {}, time.time()
    calls = {
        "pay": lambda: client.pay(key(0), Transfer(0, 1, 1), "invoice", terms=terms),
        "pay_unnamed": lambda: client.pay_unnamed(key(0), Transfer(0, 1, 1), [], stored.append, terms=terms),
    }

    def run(name):
        try:
            calls[name]()
        except Error as error:
            print(name, repr(error))
        ended[name] = round(time.time() - began)

    threads = [threading.Thread(target=run, args=[name]) for name in calls]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join(max(0, began + TIMEOUT + 10 - time.time()))
    running, waited = sorted(set(calls) - set(ended)), time.time() - began
    client.close()
    for thread in threads:
        thread.join()
    expect(
        not running,
        f"{running} still ran after {waited:.0f} s of a timeout of {TIMEOUT} s, with {len(stored)} signings stored",
    )
