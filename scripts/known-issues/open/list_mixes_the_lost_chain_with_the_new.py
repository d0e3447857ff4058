"""One `payment_statuses` call answers partly from the chain that a rollback has undone, and partly from the new one (R1).

Payment B settles, then payment A, and a rollback undoes both. No chain ever held A without B. CONTROL=1 leaves the rollback out.
"""

import asyncio
import shutil
import subprocess
import time

import switchyard
from net import CONTROL, Net, expect, need

with Net(4, "--accounts", 100, port=7400) as net:
    net.settle()
    net.kill(range(4))
    for v in range(4):
        shutil.copytree(net.data(v), net.tmp / f"backup-{v}")
    net.restart(range(4))
    listen = "--listen-api", "127.0.0.1:7601", "--listen-http", "127.0.0.1:7602"
    net.spawn("observer", "--net", net.dir, "--dir", net.tmp / "observer", *listen, stderr=subprocess.DEVNULL)
    net.settle()
    (folder := net.tmp / "client").mkdir()
    shutil.copy(net.dir / "genesis.json", folder)
    (folder / "network.toml").write_text(
        'observers = ["127.0.0.1:7601"]\n' + (net.dir / "network.toml").read_text()
    )
    network = switchyard.Network.load(folder)

    async def main():
        client, lists = switchyard.AsyncClient(network), []
        await client.height()
        b, a, never = (
            client.sign(network.genesis.test_account_key(x), switchyard.Transfer(x, 2, 5)) for x in (1, 0, 1)
        )
        heights = [(await client.submit(x)).height for x in (b, a)]
        net.until(30, "the observer lacks A", "block", heights[1], "--observer", "127.0.0.1:7601")
        if not CONTROL:
            net.kill(range(4))
            for v in range(4):
                shutil.rmtree(net.data(v))
                shutil.copytree(net.tmp / f"backup-{v}", net.data(v))
            net.restart(range(4))

        async def ask():
            try:
                got = await client.payment_statuses(
                    [(0, a.content.id), (1, b.content.id), (1, never.content.id)]
                )
                lists.append(tuple(x.state for x in got[:2]))
            except switchyard.Error:
                pass

        def recover():
            time.sleep(3)
            return None if CONTROL else net.recover()

        await asyncio.sleep(2)
        recovery, calls = asyncio.create_task(asyncio.to_thread(recover)), []
        while not recovery.done():
            calls.append(asyncio.create_task(ask()))
            await asyncio.sleep(0.05)
        await asyncio.gather(*calls)
        need(CONTROL or recovery.result()[1]["exit"] == 0, "no recovery")
        need(lists, "no list was answered")
        return heights, lists

    heights, lists = asyncio.run(main())
    mixed = lists.count(("final", "pending"))
    figure = (
        f"{mixed} of {len(lists)} lists call A (block {heights[1]}) final and B (block {heights[0]}) pending"
    )
    expect(not mixed, figure)
