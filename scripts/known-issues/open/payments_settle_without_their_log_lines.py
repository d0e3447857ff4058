"""Payments settle whose lines never reach the adapter's log, if the log's reader stalls until its queue is full.

CONTROL=1 reads the log throughout.
"""

import json
import subprocess
import threading
import uuid

from json_bank import FLAGS, Bank
from net import CONTROL, Net, expect, need
from vault import within

with Net(1, *FLAGS, port=7400) as net:
    bank, named, settled = Bank(net, 0, 7500), set(), set()
    words = "adapter", "--net", net.dir, "--member", 0, "--dir", bank.dir, "--listen", "127.0.0.1:7500"
    bank.process = net.spawn(*words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    need(bank.is_ready_within(60), "the adapter never got ready")

    def read():
        for line in map(json.loads, bank.process.stderr):
            named.update(line.get("payments", "").split())

    reader = threading.Thread(target=read, daemon=True)
    if CONTROL:
        reader.start()
    # Payments that are made one by one have a line each. The queue holds 4,096, and the pipe some hundreds.
    while len(settled) < 4800 and bank.pay(key := uuid.uuid4(), 0, 1, "0.01", timeout=20)["http"] == 200:
        settled.add(f"0:{key}")
    if not CONTROL:
        reader.start()
    need(within(30, lambda: named), "the log names no payment")
    expect(
        within(5, lambda: settled <= named),
        f"the log lacks {len(settled - named)} of {len(settled)} payments",
    )
