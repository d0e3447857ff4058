"""Runs validators. The environment variable SWITCHYARD names the binary."""

import json
import os
import random
import shutil
import socket
import subprocess
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any
from uuid import UUID

import pytest

from switchyard import (
    AsyncClient,
    Client,
    Confirmation,
    Content,
    Name,
    Network,
    Refused,
    SecretKey,
    Submission,
    Transfer,
    new_id,
)

VALIDATORS = 4
OPENING_BALANCE = 1_000
SAMPLES = Path(__file__).parents[3] / "crates/cli/tests/samples"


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


def pay(
    client: Client | AsyncClient, network: Network, transfer: Transfer, name: str | None = None
) -> Submission:
    return client.sign(network.genesis.test_account_key(transfer.payer), [transfer], name)


def pay_across_a_recovery(client: Client, network: Network, transfer: Transfer) -> Confirmation:
    """What a client signs before it has heard of a recovery expires, so it signs twice at most."""
    try:
        return client.submit(pay(client, network, transfer))
    except Refused as refusal:
        if refusal.cause != "expired":
            raise
    return client.submit(pay(client, network, transfer))


def dated(
    network: Network, key: SecretKey, transfer: Transfer, seconds: int, name: str | None = None
) -> Submission:
    """Signs in the first generation, as a machine does whose clock is so many seconds fast."""
    id, network_id = UUID(int=new_id().int + (seconds * 1000 << 80)), network.genesis.network_id
    job = None if name is None else Name.of_job(name, transfer)
    return Submission.sign(network_id, key, Content(id, job, (transfer,), network_id[:8]))


def unsigned(submission: Submission) -> Submission:
    return Submission.decode(submission.encode().replace(submission.signature, bytes(64)))


def in_seconds(seconds: float) -> int:
    return int((time.time() + seconds) * 1e6)


class Cluster:
    """A test network whose validators the test starts and stops."""

    def __init__(self, folder: Path, cleanup: ExitStack, sample: str | None) -> None:
        """With a `sample`, it goes on from what an earlier release has stored."""
        self.folder, self._cleanup = folder, cleanup
        port = free_ports(3 * VALIDATORS)
        (folder / "hosts").write_text("".join(f"127.0.0.1:{port + 3 * v}\n" for v in range(VALIDATORS)))
        self.run(
            "testnet --dir . --hosts hosts " + ("--accounts 100 --seed 0" if sample else "--accounts 10")
        )
        if sample:
            for validator in range(VALIDATORS):
                shutil.rmtree(self.data(validator))
            subprocess.run(["tar", "xf", SAMPLES / f"{sample}.tar.xz"], cwd=folder, check=True)
        self.network = Network.load(folder)
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.start(range(VALIDATORS))
        self.await_all_voting()

    def run(self, line: str, check: bool = True) -> Any:
        arguments, environment = command(*line.split(), "--json"), {**os.environ, "SWITCHYARD_NET": "."}
        done = subprocess.run(arguments, cwd=self.folder, env=environment, stdout=subprocess.PIPE)
        assert done.returncode == 0 or not check, done.stdout
        return json.loads(done.stdout)

    def carry(self, kind: str, *options: str) -> Any:
        """Proposes a motion or a decision, has a quorum approve it, and submits it."""
        self.run(f"{kind} propose {kind}.json {' '.join(options)}")
        for member in range(3):
            self.run(f"{kind} approve {kind}.json --member {member}" + " --accept-risk" * (kind == "recover"))
        submitted = self.run(f"{kind} submit {kind}.json")
        if kind == "recover":
            self.resume_members()
        return submitted

    def resume_members(self) -> None:
        for member in self.run("member list")["members"]:
            if member["suspended"]:
                founder = json.loads((self.folder / "genesis.json").read_text())["members"][member["member"]]
                key = " --key next.key" * (member["operator_key"] != founder["operator_key"])
                self.run(f"member resume --member {member['member']}{key}")

    def data(self, validator: int) -> Path:
        return self.folder / f"validator-{validator}/data"

    def start(self, validators: Iterable[int]) -> None:
        for validator in validators:
            config = self.folder / f"validator-{validator}/config.toml"
            node = self.nodes[validator] = subprocess.Popen(command("node", "--config", config))
            self._cleanup.callback(node.wait)
            self._cleanup.callback(node.kill)

    def kill(self, validators: Iterable[int]) -> None:
        for validator in validators:
            self.nodes[validator].kill()
            self.nodes[validator].wait()

    def wipe(self, validators: range) -> None:
        self.kill(validators)
        for validator in validators:
            shutil.rmtree(self.data(validator))
        self.start(validators)

    def await_epoch(self, epoch: int) -> None:
        self._await_everywhere("epoch", epoch)

    def await_epoch_at(self, validator: int, epoch: int) -> None:
        self._await_everywhere("epoch", epoch, [validator])

    def await_all_voting(self) -> None:
        self._await_everywhere("voters", VALIDATORS)

    def _await_everywhere(
        self, field: str, value: int, validators: Sequence[int] = range(VALIDATORS)
    ) -> None:
        for _ in range(300):
            statuses = (self.run(f"status --validator {v}", check=False) for v in validators)
            if all(status.get(field) == value for status in statuses):
                return
            time.sleep(0.1)
        pytest.fail(f"not every validator's status has shown {field} = {value}")

    def replace_an_operator_key(self) -> Any:
        key = self.run("keygen --out next.key")["public_key"]
        return self.carry("operator", "--member 3 --public-key", key)


@contextmanager
def running_cluster(folder: Path, sample: str | None = None) -> Iterator[Cluster]:
    with ExitStack() as cleanup:
        yield Cluster(folder, cleanup, sample)
