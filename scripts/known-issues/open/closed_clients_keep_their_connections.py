"""While one validator's packets are dropped, a client that is closed keeps its connections to all validators.

CONTROL=1 drops nothing.
"""

import gc
from concurrent.futures import ThreadPoolExecutor

import psutil
from detours import firewall
from net import CONTROL, Net, expect, need
from switchyard import Client, Network, Transfer
from vault import within

JOBS = 20

with Net(4, "--accounts", 100, port=7400) as net:
    network = Network.load(net.dir)
    key = network.genesis.test_account_key(0)

    def job(number):
        with Client(network) as client:
            return client.pay(key, Transfer(0, 1, 1), f"job-{number}").outcome

    def connections():
        return sum(its.status == psutil.CONN_ESTABLISHED for its in psutil.Process().net_connections())

    if not CONTROL:
        firewall("tcp dport 7410 drop")
    with ThreadPoolExecutor(JOBS) as pool:
        need(set(pool.map(job, range(JOBS))) == {"settled"}, "not all have settled")
    gc.collect()
    expect(
        within(30, lambda: not connections()),
        f"{connections()} connections are open 30 s after {JOBS} clients were closed",
    )
