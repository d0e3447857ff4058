"""One payment's receipt grows to hundreds of kilobytes at a validator that was down when it was paid.

Promise: the file of one payment's receipt stays under 16 KB. Its conditions are met: there are four
members, no key has changed, the folder has a new checkpoint, and the payment's block has a certificate of
its own, which the first receipt shows.

Steps: stop validator 3 with SIGTERM. Account 3 pays under a name, and saves the receipt. Other payments go
on, one at a time, for 1,500 blocks. Start validator 3, and wait until it votes. Then fetch the receipt
again with `receipt --name`, and renew the first.

Expected: all three files are under 16 KB.
Got: the first has under 2 KB. The one that is fetched again holds the headers of hundreds of later blocks.

CONTROL=1 leaves validator 3 running.
"""

import signal
import time

from net import CONTROL, Net, expect, need
from switchyard import Client, Network, Transfer

LIMIT = 16 * 1024

with Net(4, "--accounts", 100, port=21400) as net:
    if not CONTROL:
        net.send(signal.SIGTERM, [3])
        time.sleep(2)
    files = [net.tmp / f"{name}.json" for name in ("first", "again", "renewed")]
    paid = net.until(
        30,
        "no payment",
        "transfer",
        "--from",
        3,
        "--to",
        1,
        "--amount",
        5,
        "--name",
        "rent",
        "--receipt",
        files[0],
    )
    network = Network.load(net.dir)
    with Client(network) as client:
        for number in range(1500):
            if (
                client.pay(network.genesis.test_account_key(0), Transfer(0, 1, 1), f"other-{number}")
                .results[0]
                .height
                > 1500
            ):
                break
    if not CONTROL:
        net.restart([3])
    net.until(60, "validator 3 does not catch up", "balance", 3, "--validator", 3)
    net.voters(4)
    net.until(30, "no checkpoint", "checkpoint", "--out", net.dir / "checkpoint.json")
    net.until(30, "no receipt", "receipt", "--from", 3, "--name", "rent", "--receipt", files[1])
    net.until(30, "no renewal", "receipt", "--renew", files[0], "--receipt", files[2])
    first, again, renewed = (file.stat().st_size for file in files)
    need(first < LIMIT, f"the first receipt has {first} bytes")
    figure = f"the receipt of block {paid['height']} has {first} bytes at first, {again} when fetched again and {renewed} when renewed"
    expect(max(again, renewed) < LIMIT, figure)
    print(figure)
