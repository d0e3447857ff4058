"""Against `switchyard testnet`, whose binary the environment variable SWITCHYARD names."""

import json
import os
import random
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import pytest

from switchyard import Client, Network, Refused, Submission, Transfer, check_receipt
from switchyard.genesis import Model

VALIDATORS = 4
OPENING_BALANCE = 1_000


def command(*arguments: object) -> list[str]:
    return [os.environ["SWITCHYARD"], *map(str, arguments)]


def free_ports(count: int) -> int:
    """The first of `count` free ports in a row, below those that the system hands out."""
    for first in random.sample(range(20_000, 32_000), 100):
        with ExitStack() as sockets:
            try:
                for port in range(first, first + count):
                    sockets.enter_context(socket.create_server(("127.0.0.1", port)))
            except OSError:
                continue
            return first
    raise OSError("no ports are free")


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    folder = tmp_path_factory.mktemp("live") / "net"
    sizes = ("--validators", VALIDATORS, "--accounts", 100, "--opening-balance", OPENING_BALANCE)
    port = free_ports(3 * VALIDATORS)
    testnet = command("testnet", "--dir", folder, "--protocol", "raft", "--base-port", port, *sizes)
    with subprocess.Popen(testnet, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            assert any(line.startswith("ready") for line in process.stdout)
            yield folder
        finally:
            process.terminate()


@pytest.fixture
def network(folder: Path) -> Network:
    return Network.load(folder)


@pytest.fixture
def client(network: Network) -> Iterator[Client]:
    with Client(network) as client:
        yield client


def pay(client: Client, network: Network, transfer: Transfer, name: str | None = None) -> Submission:
    return client.sign(network.genesis.test_account_key(transfer.payer), [transfer], name)


def test_receipts_check_offline_across_a_switch(folder: Path, network: Network, client: Client) -> None:
    first = pay(client, network, Transfer(0, 1, 250, "before"))
    before = client.submit(first)
    subprocess.run(command("switch", "now", "--net", folder, "--to", "pbft", "--in-blocks", 5), check=True)
    after = client.submit(pay(client, network, Transfer(0, 1, 50, "after")))

    assert (before.outcomes, before.epoch.protocol, before.epoch.model) == (("settled",), "raft", Model.CRASH)
    assert (after.outcomes, after.epoch.protocol, after.epoch.model) == (
        ("settled",),
        "pbft",
        Model.BYZANTINE,
    )
    assert check_receipt(network.genesis, after.receipt) == after
    assert client.submit(first).height == before.height
    assert [client.account(number).balance for number in (0, 1)] == [700, 1_300]


def test_a_rerun_under_its_name_pays_once(network: Network, client: Client) -> None:
    first = client.submit(pay(client, network, Transfer(2, 3, 100), "rent"))
    with Client(network, validator=2) as other:
        rerun = other.submit(pay(other, network, Transfer(2, 3, 100), "rent"))
    assert rerun.submission == first.submission
    assert client.account(2).balance == OPENING_BALANCE - 100
    with pytest.raises(Refused, match="conflict"):
        client.submit(pay(client, network, Transfer(2, 3, 101), "rent"))


def test_the_command_line_shares_names_and_receipts(folder: Path, network: Network, client: Client) -> None:
    file = folder / "receipt.json"
    transfer = ("--from", 8, "--to", 9, "--amount", 5, "--name", "shared", "--receipt", file)
    subprocess.run(command("transfer", "--net", folder, *transfer), check=True)
    first = check_receipt(network.genesis, bytes.fromhex(json.loads(file.read_text())["receipt"]))
    assert client.submit(pay(client, network, Transfer(8, 9, 5), "shared")).submission == first.submission


def test_the_ledgers_refusal_is_a_receipt(network: Network, client: Client) -> None:
    overdraft = pay(client, network, Transfer(4, 5, OPENING_BALANCE + 1))
    assert client.submit(overdraft).outcomes == ("insufficient_funds",)


def test_other_refusals_name_their_cause(network: Network, client: Client) -> None:
    with pytest.raises(Refused, match="bad_signature"):
        client.submit(replace(pay(client, network, Transfer(6, 7, 1)), signature=bytes(64)))
    with pytest.raises(Refused, match="unauthorised"):
        client.submit(client.sign(network.genesis.test_account_key(7), [Transfer(6, 7, 1)]))
    with pytest.raises(Refused, match="not_found"):
        client.account(100)
