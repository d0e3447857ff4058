"""Receipts of 49 validators whose epochs, keys or fault model have changed."""

import json
from dataclasses import replace
from pathlib import Path

import pytest
from fakes import fakes, validator_key
from test_vectors import vectors

from switchyard import Client, Epochs, Genesis, ProofError, check_receipt
from switchyard.chain import Era, Handoff
from switchyard.crypto import Purpose, digest, signed_bytes
from switchyard.encoding import decode, listed, uint

VECTORS = json.loads((Path(__file__).parents[3] / "vectors/epochs.json").read_text(encoding="utf-8"))


def load(network: str, name: str) -> tuple[Genesis, bytes]:
    return Genesis(VECTORS[network]["genesis"]), bytes.fromhex(VECTORS[network][name])


def test_an_epoch_that_has_ended_certifies_no_later_height() -> None:
    with pytest.raises(ProofError, match="outside its epoch"):
        check_receipt(*load("raft", "forged after the pilot"))


def test_leaving_a_crash_epoch_takes_41_seals() -> None:
    assert check_receipt(*load("raft", "after the pilot")).epoch.protocol == "pbft"
    with pytest.raises(ProofError, match="too few"):
        check_receipt(*load("raft", "with 40 seals on the handoff"))


def test_a_receipt_that_leaves_out_a_new_key_proves_nothing() -> None:
    with pytest.raises(ProofError, match="is wrong"):
        check_receipt(*load("pbft", "without the handoff of a new key"))


def test_a_checkpoint_drops_the_pilot_and_completes_later_receipts(tmp_path: Path) -> None:
    genesis, handoff = load("raft", "handoff")
    fields = {"network": genesis.network_id.hex(), "handoffs": [handoff.hex()]}
    (tmp_path / "file").write_text(json.dumps({"format": "switchyard checkpoint", "version": 1, **fields}))
    epochs = Epochs.from_checkpoint(genesis, tmp_path / "file")
    whole = load("raft", "after the pilot")[1]
    assert check_receipt(epochs, bytes(4) + whole[4 + len(handoff) :]).receipt == whole
    assert check_receipt(*load("raft", "in the pilot")).outcomes == ("settled",)
    with pytest.raises(ProofError, match="older keys"):
        check_receipt(epochs, load("raft", "in the pilot")[1])


def test_a_true_receipt_arrives_after_96_minutes_of_one_members_rejoins() -> None:
    genesis, receipt = load("pbft", "after 96 minutes of rejoins")
    submission = check_receipt(genesis, receipt).submission

    with fakes(genesis, [receipt] * 49) as network, Client(network, timeout_seconds=5) as client:
        assert client.submit(submission).outcomes == ("settled",)


def test_old_keys_cannot_hand_the_true_eras_id_to_other_keys() -> None:
    genesis, true = load("raft", "handoff")
    handoff = decode(true, Handoff.read)
    header = true[: true.index(handoff.certificate.statement)]

    def sealed(header: bytes) -> Handoff:
        statement = handoff.certificate.statement.replace(handoff.header.hash, digest("header", header))
        signed = signed_bytes(Purpose.STATEMENT, Epochs(genesis).get(1)[0], statement)
        seals = [uint(signer, 2) + validator_key(genesis, signer).sign(signed) for signer in range(49)]
        return decode(header + statement + listed(seals), Handoff.read)

    Epochs(genesis).extend(sealed(header))
    with pytest.raises(ProofError, match="not that of its keys"):
        Epochs(genesis).extend(sealed(header.replace(genesis.validator_keys[0], bytes(32))))


def test_a_checkpoint_retires_no_epoch_of_version_1_whose_signers_are_unchanged() -> None:
    genesis = Genesis(vectors("1/genesis")["test"]["genesis"])

    def trusted_from(operator_keys: tuple[bytes, ...]) -> int:
        epochs = Epochs(genesis)
        second = replace(epochs.current(), number=2)
        upgraded = replace(second, number=3, operator_keys=operator_keys, era=Era(3, bytes(32)))
        epochs._epochs += [second, upgraded]
        epochs.pin()
        return epochs._trusted_from

    assert [trusted_from(genesis.operator_keys), trusted_from(genesis.operator_keys[::-1])] == [1, 3]
