"""A payment in JSON takes more of the adapter's processor time than it did in release 0.7.0.

Steps: on one network of 0.7.0, the adapters of both releases take turns at 9,000 payments over 300 connections.
It compares their processor times, so a crowded machine slows both.

Expected: at most a twentieth more. CONTROL=1 compares 0.7.0 with itself.
"""

import asyncio
import json
import os
from pathlib import Path

from json_bank import FLAGS, Bank
from net import BINARY, CONTROL, Net, expect, need

CONNECTIONS, EACH = 300, 30
BODY = json.dumps({"from": 8, "to": 9, "amount": "0.01", "currency": "EUR"})
HEAD = f"HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\ncontent-length: {len(BODY)}"


async def pay(prefix):
    reader, writer = await asyncio.open_connection("127.0.0.1", 8080)
    for number in range(EACH):
        writer.write(f"PUT /v1/payments/{prefix}-{number} {HEAD}\r\n\r\n{BODY}".encode())
        head = await reader.readuntil(b"\r\n\r\n")
        need(head.startswith(b"HTTP/1.1 200"), head)
        await reader.readexactly(int(head.split(b"content-length: ")[1].split(b"\r")[0]))
    writer.close()


async def pay_all(turn):
    await asyncio.gather(*(pay(f"{turn}-{connection}") for connection in range(CONNECTIONS)))


def seconds(process):
    user, system = Path(f"/proc/{process.pid}/stat").read_text().split()[13:15]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


OLD = os.path.join(os.environ["OLD"], "switchyard-070")
with Net(4, *FLAGS, port=7400, binary=OLD) as net:
    spent = [0, 0]
    for turn, is_new in enumerate([False, True, True, False]):
        net.binary = BINARY if is_new and not CONTROL else OLD
        bank = Bank(net, 0, 8080).start()
        before = seconds(bank.process)
        asyncio.run(pay_all(turn))
        spent[is_new] += seconds(bank.process) - before
        bank.stop()
    old, new = (each * 1e6 / (2 * CONNECTIONS * EACH) for each in spent)
    figure = f"a payment takes {new:.0f} µs, and took {old:.0f} µs in 0.7.0"
    expect(new <= 1.05 * old, figure)
    print(figure)
