"""Reads go to an observer, and payments to validators."""

import subprocess
import time
from dataclasses import replace
from pathlib import Path

import pytest
from networks import OPENING_BALANCE, VALIDATORS, command, free_ports

from switchyard import Client, Network, Refused, Transfer, Unanswered


def await_answer(client: Client) -> None:
    for _ in range(600):
        try:
            client.height()
        except Unanswered:
            time.sleep(0.1)
        else:
            return
    pytest.fail("the observer has not answered")


def test_reads_need_only_an_observer(folder: Path, network: Network, tmp_path: Path) -> None:
    port = free_ports(3)
    api, http, nowhere = (f"127.0.0.1:{port + offset}" for offset in range(3))
    line = command("observer", "--net", folder, "--dir", tmp_path, "--listen-api", api, "--listen-http", http)
    walled_off = replace(network, addresses=(nowhere,) * VALIDATORS).through(api)
    with (
        subprocess.Popen(line) as observer,
        Client(network.through(api)) as payer,
        Client(walled_off) as reader,
    ):
        try:
            await_answer(reader)
            rent = Transfer(0, 1, 250, "rent")
            payer.pay(network.genesis.test_account_key(0), rent, "rent")
            assert reader.account(1).balance == OPENING_BALANCE + 250
            assert reader.receipt(0, "rent").outcomes == ("settled",)
            assert reader.payment(rent, "rent") is not None
            with pytest.raises(Refused, match="not_found"):
                reader.receipt(0, "unused")
        finally:
            observer.terminate()

    addresses = folder / "network.toml"
    addresses.write_text(f'observers = ["{api}"]\n{addresses.read_text()}')
    listed = Network.load(folder)
    with Client(listed) as client:
        assert (listed.observers, client.account(1).balance) == ((api,), OPENING_BALANCE + 250)
