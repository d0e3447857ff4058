"""A payer whose clock is 10 s slow pays without names while the members switch to `raft` and back."""

import threading
import time
import types
from concurrent.futures import ThreadPoolExecutor

from net import CONTROL, Net, expect, need
from switchyard import Client, Network, Refused, Transfer, submission

SLOW_NS = (3 if CONTROL else 10) * 10**9
PAYEE = 50

submission.time = types.SimpleNamespace(time_ns=lambda: time.time_ns() - SLOW_NS)
stop, refusals = threading.Event(), []


def pay(client, key, payer):
    while not stop.wait(0.01):
        try:
            client.submit(client.sign(key, [Transfer(payer, PAYEE, 1)]))
        except Refused as refusal:
            refusals.append(str(refusal))


with Net(4, "--accounts", 200, port=21200) as net:
    network = Network.load(net.dir)
    with Client(network) as client, ThreadPoolExecutor(8) as pool:
        payers = [pool.submit(pay, client, network.genesis.test_account_key(its), its) for its in range(8)]
        try:
            for protocol in ("raft", "pbft"):
                time.sleep(1)
                switched = net.ask("switch", "now", "--to", protocol, "--in-blocks", 30)
                need(switched["exit"] == 0, switched)
            time.sleep(1)
        finally:
            stop.set()
        for payer in payers:
            payer.result()
    need(all("expired" in refusal for refusal in refusals), set(refusals))
    expect(not refusals, f"{len(refusals)} payments in flight expired")
