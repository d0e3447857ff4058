"""`positions` has the log replayed once for every 10,000 accounts, at both ends of its period. Twice in all would do.

This counts the bytes that the validator reads. CONTROL=1 has only 10,000 accounts.
"""

import time
from datetime import UTC, datetime, timedelta

import psutil
from net import CONTROL, Net, expect, need
from orders import must
from switchyard import Client, Network, Transfer

with Net(1, "--accounts", 10_000 if CONTROL else 200_000, "--account-keys", 1, port=7400) as net:
    network, validator = Network.load(net.dir), psutil.Process(int((net.home(0) / "pid").read_text()))
    client, key = Client(network), network.genesis.test_account_key(0)

    def bytes_read(work):
        before = validator.io_counters().read_chars
        work()
        return validator.io_counters().read_chars - before

    for _ in range(20):
        height = client.submit(client.sign(key, [Transfer(0, 1, 1)] * 2000)).height
    time.sleep(0.5)
    until = datetime.now(UTC)
    while must(net, "balance", 4, "--height", height)["proved"]:
        for _ in range(50):
            client.submit(client.sign(key, Transfer(0, 1, 1)))
    replay = bytes_read(lambda: client.accounts(range(1000), height))
    need(replay > 100_000, "an old read replays nothing")
    period = "--since", (until - timedelta(seconds=0.1)).isoformat(), "--until", until.isoformat()
    whole = bytes_read(lambda: must(net, "positions", *period))
    expect(whole < 10 * replay, f"positions has {whole:,} bytes read, and one replay takes {replay:,}")
