"""An account that has paid 10,000 lists is out of names for the day, though every line has settled.

Promise (docs/reference/limits.md, "Names"): an account may use up to 1,000,000 names a day while its
member's share and the pool last. A list uses one name for each payer, and one for every 2,000 of its
lines.

Steps: on an otherwise idle network, one account pays 10,050 small lists with `pay_list`, which takes
20,100 names. It then makes one transfer with the command.

Expected: all settle. Got: `out_of_names` until midnight UTC, for lists and single payments alike.
With CONTROL=1 the account uses as many names through `pay`.
"""

import asyncio
import time

from net import CONTROL, Net, brief, expect, need
from switchyard import AsyncClient, Network, Refused, Transfer, Unanswered

LISTS = 10_050


async def pay_all(network):
    key, lines = network.genesis.test_account_key(1), [Transfer(1, 2, 1), Transfer(1, 3, 1)]
    names, settled = iter(range(2 * LISTS if CONTROL else LISTS)), []

    async def work(client):
        for name in names:
            try:
                settled.append(
                    bool(await (client.pay if CONTROL else client.pay_list)(key, lines, f"batch-{name}"))
                )
            except (Refused, Unanswered) as error:
                need("out_of_names" in f"{error} {error!r} {vars(error)}", repr(error))
                settled.append(False)

    async with AsyncClient(network, timeout_seconds=60) as client:
        await asyncio.gather(*(work(client) for _ in range(100)))
    return sum(settled), len(settled)


with Net(4, "--accounts", 100, port=7400) as net:
    day = time.time() // 86400
    settled, count = asyncio.run(pay_all(Network.load(net.dir)))
    last = net.ask("transfer", "--from", 1, "--to", 2, "--amount", 5, "--name", "invoice-1")
    need(time.time() // 86400 == day, "midnight has passed")
    figure = (
        f"{settled} of {count} jobs have settled, and the next transfer gets {brief(last, 'status', 'error')}"
    )
    expect(settled == count and last["exit"] == 0, figure)
    print(figure)
