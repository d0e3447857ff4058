"""After pauses of 2.5 s, a validator gives receipts of over 16 KB for single payments (P15).

CONTROL=1 leaves the pauses out.
"""

import asyncio
import random
import signal

import switchyard
from net import CONTROL, Net, expect, need

with Net(4, "--accounts", 100, port=7400) as net:
    net.settle()
    network = switchyard.Network.load(net.dir)

    async def main():
        client, paid = switchyard.AsyncClient(network), {}
        await client.height()

        async def load(a):
            key = network.genesis.test_account_key(a)
            while True:
                signed = client.sign(key, [switchyard.Transfer(a, a + 1, 1)] * (1 if a % 4 == 3 else 25))
                height = (await client.submit(signed)).height
                if a % 4 == 3:  # Single payments of member 3, whose receipts come from validator 3
                    paid[height] = a, signed.content.id
                await asyncio.sleep(random.random() * 0.02)

        tasks = [asyncio.create_task(load(a)) for a in range(8)]
        for _ in range(4):
            await asyncio.sleep(1.5)
            net.send(signal.SIGSTOP, [] if CONTROL else [3])
            await asyncio.sleep(2.5)
            net.send(signal.SIGCONT, [3])
        await asyncio.sleep(3)
        for task in tasks:
            task.cancel()
        own = switchyard.AsyncClient(network, 3, cross_check=False)
        sizes = [(len((await own.receipt(*x)).receipt), x) for x in paid.values()]
        return max(sizes, key=lambda x: x[0])[1]

    payer, id = asyncio.run(main())

    def size(*more):
        (path := net.tmp / "receipt.json").unlink(missing_ok=True)
        need(
            not (reply := net.ask("receipt", "--from", payer, "--id", id, "--receipt", path, *more))["exit"],
            reply,
        )
        return path.stat().st_size

    figure = f"the receipt of one payment has {size()} bytes, and {size('--validator', 0)} from validator 0"
    expect(size() < 16384, figure)
