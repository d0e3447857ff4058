"""A network that members have really founded, read through its short genesis."""

import json
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from networks import command, free_ports

from switchyard import Client, Genesis, Network, SecretKey, Transfer, verifier

ACCOUNTS_EACH = 700
STRAY = 100
"""An account amid the first member's, which a drafter may give to the second."""


@pytest.mark.parametrize("has_stray", [False, True])
def test_a_short_genesis_serves_every_call(tmp_path: Path, has_stray: bool) -> None:
    def run(line: str) -> str:
        return subprocess.check_output(command(*line.split()), cwd=tmp_path, text=True).strip()

    port, members, account_key = free_ports(6), ("alder", "birch"), run("keygen --out account.key")
    (tmp_path / "accounts.csv").write_text("key,balance\n" + f"{account_key},10\n" * ACCOUNTS_EACH)
    for number, name in enumerate(members):
        keys = " ".join(
            f"--{role}-key {run(f'keygen --out {name}-{role}.key')}" for role in ("validator", "operator")
        )
        place = f"--address 127.0.0.1:{port + 3 * number} --accounts accounts.csv"
        run(f"genesis add --net draft --network-name example --name {name} {keys} {place}")
    draft = json.loads((tmp_path / "draft/genesis.json").read_text())
    draft["accounts"][STRAY]["member"] = int(has_stray)
    (tmp_path / "draft/genesis.json").write_text(json.dumps(draft))
    for number, name in enumerate(members):
        held = sum(account["member"] == number for account in draft["accounts"])
        (tmp_path / "accounts.csv").write_text("key,balance\n" + f"{account_key},10\n" * held)
        run(f"genesis sign --net draft --key {name}-operator.key --accounts accounts.csv")
    with ExitStack() as nodes:
        for name in members:
            run(f"init --net draft --dir {name} --key {name}-validator.key")
            node = nodes.enter_context(
                subprocess.Popen(command("node", "--config", tmp_path / name / "config.toml"))
            )
            nodes.callback(node.kill)
        folder = tmp_path / "alder/client"
        network = Network.load(folder)
        assert network.genesis.is_short
        assert network.genesis.network_id == Genesis.load(tmp_path / "draft/genesis.json").network_id
        assert network.genesis.network_id == verifier.Genesis.load(folder / "genesis.json").network_id
        with Client(network) as client:
            opening = client.account(ACCOUNTS_EACH)
            assert (opening.member, opening.balance) == (1, 10)
            transfers = [Transfer(0, ACCOUNTS_EACH - 1, 1), Transfer(0, ACCOUNTS_EACH, 2)]
            height = client.submit(client.sign(SecretKey.load(tmp_path / "account.key"), transfers)).height
            assert client.latest_account(ACCOUNTS_EACH).balance == 12
            for member, transfer in enumerate(transfers):
                assert [credit.transfer for credit in client.credits(1, height, member=member)] == [transfer]

        fields = json.loads((folder / "genesis.json").read_text())
        fields["omitted"]["by_member"] = (
            [ACCOUNTS_EACH] * 2 if has_stray else [ACCOUNTS_EACH + 1, ACCOUNTS_EACH - 1]
        )
        (folder / "genesis.json").write_text(json.dumps(fields))
        with Client(Network.load(folder)) as misled, pytest.raises(ValueError, match="by_member"):
            next(misled.credits(1, height, member=1))


def test_a_client_beside_its_validator_takes_the_local_address(tmp_path: Path) -> None:
    (tmp_path / "hosts").write_text("127.0.0.1:7400\n127.0.0.1:7403\n")
    subprocess.check_output(
        command("testnet", "--dir", ".", "--hosts", "hosts", "--accounts", "2"), cwd=tmp_path
    )
    (tmp_path / "local.toml").write_text('validator = 1\napi = "127.0.0.2:9"\n')
    assert Network.load(tmp_path).addresses == ("127.0.0.1:7401", "127.0.0.2:9")
