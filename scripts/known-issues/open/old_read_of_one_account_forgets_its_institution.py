"""A read of one account at an old height lacks the institution that had adopted it, which the proved read gave (promise 3).

CONTROL=1 reads it together with another, so that the validators do not use their index of accounts.
"""

import asyncio
import time

from net import CONTROL, Net, expect, need
from switchyard import AsyncClient, Client, Network, Transfer

with Net(4, "--accounts", 100, port=7400) as net:
    for order in [
        ("overseer", "now", "--overseer", 3),
        ("institution", "enrol", "--bics", "AAAADEFF", "--sponsor", 0),
        ("institution", "adopt", "AAAADEFF", "--accounts", 4),
        ("institution", "post", "AAAADEFF", "--accounts", 0, "--adapter", "http://127.0.0.1:8080"),
    ]:
        need(net.ask(*order)["exit"] == 0, order)
    height = net.pay()["height"]
    network = Network.load(net.dir)
    client, key = Client(network), network.genesis.test_account_key(20)
    then = [client.account(account, height) for account in (0, 4)]
    need(all(account.institution == 1 for account in then), then)

    async def pay_on():
        async with AsyncClient(network) as payer:
            for _ in range(100):
                await payer.submit(payer.sign(key, [Transfer(20, 21, 1)]))

    deadline = time.time() + 150
    while net.ask("balance", 4, "--height", height)["proved"]:
        need(time.time() < deadline, "the height never grew old")
        asyncio.run(pay_on())
    time.sleep(3)
    now = [client.accounts([its, 9], height)[0] if CONTROL else client.account(its, height) for its in (0, 4)]
    expect(
        now == then,
        f"accounts 0 and 4 at height {height}: institutions {[its.institution for its in then]} with a proof, "
        f"and {[its.institution for its in now]} later",
    )
