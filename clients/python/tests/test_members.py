"""A client and the verifier follow a change of members."""

import json
from dataclasses import replace
from pathlib import Path

import pytest
from nacl.signing import SigningKey
from networks import free_ports, running_cluster

from switchyard import Client, Network, Transfer
from switchyard.verifier import Epochs, Genesis, ProofError, check_receipt
from switchyard.verifier.chain import Handoff
from switchyard.verifier.crypto import Purpose, digest, signed_bytes
from switchyard.verifier.encoding import decode, uint


def test_a_running_client_finds_a_newcomer_and_no_leaver_may_sign(tmp_path: Path) -> None:
    with running_cluster(tmp_path) as cluster, Client(replace(cluster.network, roster=None)) as client:
        key = cluster.network.genesis.test_account_key(1)
        client.pay(key, Transfer(1, 2, 5), "before")
        cluster.run("member now --retire 3")
        (tmp_path / "validator-4").mkdir()
        for name in ("validator-4/validator.key", "operator.key"):
            cluster.run(f"keygen --out {name}")
        address = f"--address 127.0.0.1:{free_ports(3)}"
        cluster.run(f"member apply elm.json --name elm {address} --dir validator-4 --key operator.key")
        admission = cluster.carry("member", "--admit elm.json")
        cluster.run("member join --dir validator-4")
        cluster.start([4])
        assert cluster.run("member list")["members"][4]["name"] == "elm"
        cluster.await_epoch_at(4, 4)
        client.pay(key, Transfer(1, 2, 5), "after")
        assert [client.account(number).frozen for number in (2, 3)] == [False, True]

        # The folder has kept the address, though network.toml lacks it.
        nowhere = f"127.0.0.1:{free_ports(1)}"
        addresses = (cluster.network.addresses[0], nowhere, nowhere, nowhere)
        with Client(replace(Network.load(tmp_path), addresses=addresses), validator=4) as newcomers:
            assert newcomers.receipt(1, "after").outcomes == ("settled",)
        cluster.run("receipt --from 1 --name after --receipt paid.json")
        cluster.run(f"receipt --member 0 --id {admission['id']} --receipt admitted.json")
        cluster.run("checkpoint --out pinned.json")

    genesis = Genesis(json.loads((tmp_path / "genesis.json").read_text()))
    for name in ("paid.json", "admitted.json"):
        receipt = bytes.fromhex(json.loads((tmp_path / name).read_text())["receipt"])
        assert check_receipt(genesis, receipt).outcomes == ("settled",)

    pinned = json.loads((tmp_path / "pinned.json").read_text())["handoffs"]
    retiring, admitting = (decode(bytes.fromhex(handoff), Handoff.read) for handoff in pinned)
    epochs = Epochs(genesis)
    epochs.extend(retiring)
    assert (sorted(epochs.current().members()), retiring.header.frozen_members()) == ([0, 1, 2], (3,))
    signed = signed_bytes(Purpose.STATEMENT, epochs.get(2)[0], admitting.certificate.statement)
    leavers = 3, SigningKey(digest("test key", uint(0, 8) + b"\0" + uint(3, 2))).sign(signed).signature
    forged = replace(admitting.certificate, signatures=(admitting.certificate.signatures[0], leavers))
    with pytest.raises(ProofError, match="retired"):
        epochs.extend(replace(admitting, certificate=forged))
    epochs.extend(admitting)
    assert epochs.current().members() == {0, 1, 2, 4}
