"""The access log does not count a submission that settles after its client has gone.

Promise (docs/operations/monitoring.md): validators log what their clients do, and "a submission is `ok`
once a block includes it".

Steps: a Python program signs 25 payments. The three other validators pause for a moment. The program sends
the payments to validator 0, and is killed before the answers come. The validators go on, and the payments
settle. CONTROL=1 lets the program live.

Expected: the access logs count every settled submission for that certificate, as `ok` or as `cancelled`.
Got: they count none, and the only trace is one `SubmitStream` with the outcome `ok`.
"""

import collections
import json
import signal
import subprocess
import sys
import time

from guarded import Cert, Guarded
from net import CONTROL, expect, need

PAYER = """
import sys, threading
from switchyard import Client, Network, SecretKey, Transfer
client, key = Client(Network.load(sys.argv[1]), validator=0), SecretKey.load(sys.argv[2])
client.account(1)
signed = [client.sign(key, [Transfer(1, 39, 1)]) for _ in range(25)]
print("signed", flush=True)
input()
for submission in signed:
    threading.Thread(target=client.submit, args=(submission,)).start()
print("sent", flush=True)
"""

with Guarded() as net:
    cert = Cert("payer")
    folder = net.folder("payer", cert)
    net.list_everywhere("clients.pem", cert.pem)
    payer = subprocess.Popen(
        [sys.executable, "-c", PAYER, folder, net.home(0) / "treasury.key"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    need(payer.stdout.readline() == "signed\n", "the program has not signed")
    net.send(signal.SIGSTOP, [1, 2, 3])
    print(file=payer.stdin, flush=True)
    payer.stdout.readline()
    time.sleep(0.3)
    if not CONTROL:
        payer.kill()
    time.sleep(0.3)
    net.send(signal.SIGCONT, [1, 2, 3])
    payer.wait()
    time.sleep(12)

    settled, calls = net.gained(39), collections.Counter()
    need(settled > 0, "nothing has settled")
    for line in map(json.loads, "".join(net.log(v) for v in range(4)).splitlines()):
        if line["target"] == "access" and line.get("client") == "CN=payer":
            calls[line["call"], line["outcome"]] += line["count"]
    logged = sum(
        count for (call, _), count in calls.items() if call in ("submission", "Submit", "WitnessWrite")
    )
    print(dict(calls))
    figure = f"{settled} submissions have settled, and the four access logs count {logged}"
    expect(logged >= settled, figure)
    print(figure)
