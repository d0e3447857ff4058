"""A payee chooses the digest and return mark of its payer's debit. CONTROL=1 keeps those of the hold."""

import subprocess
import time
import uuid

from net import BINARY, CONTROL, Net, expect
from switchyard import Accept, Client, Hold, Network

with Net(4, "--accounts", 100, "--currencies", "EUR", port=7400) as net:
    network = Network.load(net.dir)
    key = network.genesis.test_account_key
    c = Client(network)
    u, a = uuid.uuid4(), b"a" * 32
    h = (
        c.pay(key(1), Hold(1, 2, 50, until_us=int(time.time() + 99) * 10**6, tag=u, digest=a), "h")
        .results[0]
        .hold
    )
    c.pay(
        key(2),
        Accept(1, 2, 50, hold=h, held=50, tag=u, is_return=not CONTROL, digest=a if CONTROL else b"b" * 32),
        "a",
    )
    rows = subprocess.check_output(
        [
            BINARY,
            *["statement", "--account", "1", "--since", "2020-01-01", "--until", "now", "--net"],
            net.dir,
        ],
        text=True,
    )
    expect(
        not any(r.startswith("debit") and ("62" * 32 in r or ",true," in r) for r in rows.splitlines()),
        "the payer's debit has the payee's digest or return mark",
    )
    print("true labels")
