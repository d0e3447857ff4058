"""Adapters of this release and of 0.9.0 exchange recalls, copy them from each other, and take over each other's folders.

Expected: each recall is listed once, through a step back while one is pending, and after the receiver has lost its database.
"""

import os
import time
from collections.abc import Callable
from pathlib import Path

from iso_bank import FLAGS, A, B, IsoBank, listing, pacs009, texts
from net import BINARY, Net, expect, need

OLD = os.path.join(os.environ["OLD"], "switchyard-090")
SAMPLES = Path(__file__).parents[3] / "crates/adapter/samples"
DIRECTORY = "full_history = true\n" + listing(A, 8080, EUR=0) + listing(B, 8081, EUR=1)
TAG = "5b0e7c1a-3d42-4f6e-9a10-000000000000"


def until(holds: Callable[[], bool], figure: Callable[[], object]) -> None:
    deadline = time.time() + 120
    while not holds():
        expect(time.time() < deadline, figure())
        time.sleep(0.2)


def send(bank: IsoBank, kind: str, name: str = "C-56") -> str:
    text = (SAMPLES / f"camt.{kind}.xml").read_text().replace("C-56", name)
    return "".join(texts(bank.post(text), "StsCd"))


def deliver(bank: IsoBank, kind: str, name: str = "C-56") -> None:
    until(lambda: send(bank, kind, name) == "COMP", bank.log)


def await_notices(bank: IsoBank, count: int) -> None:
    until(lambda: len(bank.get("/v1/iso20022/notices").get("notices", [])) == count, bank.log)


def launch(bank: IsoBank, binary: str) -> IsoBank:
    bank.net.binary = binary
    return bank.launch()


def start(bank: IsoBank, binary: str) -> IsoBank:
    need(launch(bank, binary).is_ready_within(120), bank.log())
    return bank


with Net(4, *FLAGS, port=7400, binary=OLD) as net:
    a, b = start(IsoBank(net, 0, 8080, DIRECTORY), BINARY), start(IsoBank(net, 1, 8081, DIRECTORY), OLD)
    need(a.send(pacs009(A, B, "10.50", TAG))["status"] == "ACSC", a.log())
    deliver(a, "056")
    old_standby = launch(IsoBank(net, 0, 8082, DIRECTORY, "--standby"), OLD)
    new_standby = launch(IsoBank(net, 1, 8083, DIRECTORY, "--standby"), BINARY)
    deliver(b, "029")
    for standby in old_standby, new_standby:
        await_notices(standby, 1)
        until(lambda its=standby: "It is ready" in its.get("/v1/status")["message"], standby.log)
        standby.stop()

    b.stop()
    until(lambda: send(a, "056", "C-57") == "PDNG", a.log)
    a.stop()
    start(a, OLD)
    await_notices(a, 1)
    await_notices(start(b, BINARY), 2)

    a.stop()
    b.stop()
    for file in (b.dir / "data").glob("notices.db*"):
        file.unlink()
    start(a, BINARY)
    await_notices(start(b, BINARY), 2)
    b.stop()
    await_notices(start(b, OLD), 2)
