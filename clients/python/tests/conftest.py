import json
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from networks import OPENING_BALANCE, VALIDATORS, Cluster, command, free_ports, running_cluster
from vectors import vectors

from switchyard import Client, Network


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    folder = tmp_path_factory.mktemp("live") / "net"
    sizes = ("--validators", VALIDATORS, "--accounts", 100, "--opening-balance", OPENING_BALANCE)
    port = free_ports(3 * VALIDATORS)
    testnet = command(
        "testnet", "--dir", folder, "--protocol", "raft", "--base-port", port, "--currencies", "EUR", *sizes
    )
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


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with running_cluster(tmp_path) as cluster:
        yield cluster


@pytest.fixture
def silent(tmp_path: Path) -> Iterator[Path]:
    """The folder of a network whose validators take connections and never answer."""
    with socket.create_server(("127.0.0.1", 0), backlog=1024) as server:
        address = f'"127.0.0.1:{server.getsockname()[1]}"'
        listed = f"[[validators]]\npeer = {address}\napi = {address}\nhttp = {address}\n"
        (tmp_path / "network.toml").write_text(listed * VALIDATORS, encoding="utf-8-sig")
        (tmp_path / "genesis.json").write_text(
            json.dumps(vectors("genesis")["test"]["genesis"]), encoding="utf-8-sig"
        )
        yield tmp_path
