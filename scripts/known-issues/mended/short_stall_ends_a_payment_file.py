"""Files are paid while the network stalls for four seconds at a time. Each run should wait, since its timeout is far longer.

CONTROL=1 stops only one validator, which is no stall.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from net import CONTROL, Net, expect, need

PAYERS, STALLS = 8, 12
STOPPED = [3] if CONTROL else [2, 3]

with Net(4, "--accounts", 100, port=7400) as net, ThreadPoolExecutor(PAYERS) as pool:
    failures, has_ended = [], False

    def pay(account):
        file, number = net.file(f"{account}.csv", "from,to,amount\n" + f"{account},99,1\n" * 20), 0
        while not has_ended:
            number += 1
            if (paid := net.ask("submit", file, "--name", f"file-{number}", "--timeout", 90))["exit"]:
                failures.append(paid)

    runs = pool.map(pay, range(PAYERS))
    for _ in range(STALLS):
        time.sleep(1)
        net.send(signal.SIGSTOP, STOPPED)
        time.sleep(4)
        net.send(signal.SIGCONT, STOPPED)
        if failures:
            break
    has_ended = True
    list(runs)
    need(all(paid["exit"] == 3 for paid in failures), failures)
    expect(not failures, f"{len(failures)} files have ended before their timeout: {failures[:1]}")
