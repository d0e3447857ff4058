"""Times payments from one process to a test network, and checks the balances afterwards.

    python bench.py NET --in-flight 2000              as fast as it can
    python bench.py NET --rate 5000 --freeze PID      at a rate, with that validator's process stopped midway
    python bench.py NET --reads 10000                 balances of so many accounts, in place of payments
    python bench.py NET --in-flight 20000 --list 500  so many in each call

Nothing else may use the network meanwhile. A payment's time runs from when it was due, and includes signing.
"""

import argparse
import asyncio
import json
import os
import random
import signal
import time
from collections import Counter
from pathlib import Path

from switchyard import AsyncClient, Network, Submission, Transfer

PAYERS = 200


async def measure(options: argparse.Namespace) -> dict[str, float]:
    network = Network.load(options.net)
    keys = [network.genesis.test_account_key(payer) for payer in range(PAYERS)]
    gains: Counter[int] = Counter()
    waits: list[float] = []
    async with AsyncClient(network, options.validator) as client:

        async def balances() -> list[int]:
            return [account.balance for account in await client.accounts(range(max(PAYERS, options.reads)))]

        def sign(due: float, place: int = 0) -> Submission:
            payer, payee = int(random.random() * PAYERS), int(random.random() * PAYERS)
            amount = int(random.random() * 1000) + 1
            name = f"{began} {due} {place} {payee}" if options.named else None
            gains[payer] -= amount
            gains[payee] += amount
            return client.sign(keys[payer], [Transfer(payer, payee, amount, "x" * (amount % 36))], name)

        async def pay(due: float) -> None:
            if options.list == 1:
                has_settled = bool(await client.submit(sign(due)))
            else:
                has_settled = all(await client.submit_all(sign(due, place) for place in range(options.list)))
            if not has_settled:
                raise RuntimeError("a payment has not settled")
            waits.append(time.monotonic() - due)

        async def read(due: float) -> None:
            if options.list == 1:
                number = int(random.random() * options.reads)
                is_same = await client.balance(number, proved=not options.unproved) == before[number]
            else:
                numbers = random.choices(range(options.reads), k=options.list)
                found = await client.balances(numbers, proved=not options.unproved)
                is_same = list(found) == [before[number] for number in numbers]
            if not is_same:
                raise RuntimeError("a balance has changed")
            waits.append(time.monotonic() - due)

        call = read if options.reads else pay

        async def keep_calling() -> None:
            while (now := time.monotonic()) < began + options.seconds:
                await call(now)

        before = await balances()
        began, processor = time.monotonic(), time.process_time()
        if options.freeze:
            asyncio.get_running_loop().call_later(
                options.seconds / 2, os.kill, options.freeze, signal.SIGSTOP
            )
        try:
            async with asyncio.TaskGroup() as tasks:
                for _ in range(0 if options.rate else options.in_flight // options.list):
                    tasks.create_task(keep_calling())
                for number in range(int(options.rate * options.seconds / options.list)):
                    due = began + number * options.list / options.rate
                    if due > time.monotonic():
                        await asyncio.sleep(due - time.monotonic())
                    tasks.create_task(call(due))
        finally:
            if options.freeze:
                os.kill(options.freeze, signal.SIGCONT)
        seconds, processor = time.monotonic() - began, time.process_time() - processor
        if await balances() != [balance + gains[account] for account, balance in enumerate(before)]:
            raise RuntimeError("the balances differ from what the receipts say")
    waits.sort()
    shares = {"p50_ms": 0.5, "p99_ms": 0.99, "slowest_ms": 1.0}
    return {
        "per_second": round(len(waits) * options.list / seconds),
        "processor_us_each": round(1e6 * processor / len(waits) / options.list),
        **{name: round(1000 * waits[int(share * (len(waits) - 1))]) for name, share in shares.items()},
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("net", type=Path)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--in-flight", type=int, default=2000)
    parser.add_argument("--rate", type=float, default=0)
    parser.add_argument("--reads", type=int, default=0, metavar="ACCOUNTS")
    parser.add_argument("--list", type=int, default=1)
    parser.add_argument("--unproved", action="store_true")
    parser.add_argument("--named", action="store_true")
    parser.add_argument("--validator", type=int, default=0)
    parser.add_argument("--freeze", type=int, metavar="PID")
    print(json.dumps(asyncio.run(measure(parser.parse_args()))))
