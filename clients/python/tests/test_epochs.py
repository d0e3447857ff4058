"""Receipts of 49 validators whose epochs, keys or fault model have changed."""

import json
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import pytest
from nacl.signing import SigningKey
from vectors import vectors

import switchyard
from switchyard.verifier import Epochs, Genesis, NewerFormat, ProofError, check_account, check_receipt
from switchyard.verifier.chain import Era, Finality, Handoff
from switchyard.verifier.crypto import Purpose, digest, signed_bytes
from switchyard.verifier.encoding import decode, listed, uint

Load = Callable[[str, str], tuple[Genesis, bytes]]


@pytest.fixture(params=["epochs", "2/epochs"])
def load(request: pytest.FixtureRequest) -> Load:
    cases = vectors(request.param)
    return lambda network, name: (Genesis(cases[network]["genesis"]), bytes.fromhex(cases[network][name]))


def resealed(genesis: Genesis, true: bytes, change: Callable[[bytes], bytes]) -> Handoff:
    """The first handoff with its header changed, which all the validators then seal."""
    assert genesis._test is not None
    handoff, seed = decode(true, Handoff.read), uint(genesis._test["seed"], 8)
    header = change(true[: true.index(handoff.certificate.statement)])
    statement = handoff.certificate.statement.replace(handoff.header.hash, digest("header", header))
    signed = signed_bytes(Purpose.STATEMENT, Epochs(genesis).get(1)[0], statement)
    keys = (SigningKey(digest("test key", seed + b"\0" + uint(signer, 2))) for signer in range(49))
    seals = [uint(signer, 2) + key.sign(signed).signature for signer, key in enumerate(keys)]
    return decode(header + statement + listed(seals), Handoff.read)


def test_an_epoch_that_has_ended_certifies_no_later_height(load: Load) -> None:
    with pytest.raises(ProofError, match="outside its epoch"):
        check_receipt(*load("raft", "forged after the pilot"))


def test_leaving_a_crash_epoch_takes_41_seals(load: Load) -> None:
    assert check_receipt(*load("raft", "after the pilot")).epoch.protocol == "pbft"
    with pytest.raises(ProofError, match="too few"):
        check_receipt(*load("raft", "with 40 seals on the handoff"))


def test_a_receipt_that_leaves_out_a_new_key_proves_nothing(load: Load) -> None:
    with pytest.raises(ProofError, match="is wrong"):
        check_receipt(*load("pbft", "without the handoff of a new key"))


def test_a_checkpoint_drops_the_pilot_and_completes_later_receipts(load: Load, tmp_path: Path) -> None:
    genesis, handoff = load("raft", "handoff")
    fields = {"network": genesis.network_id.hex(), "handoffs": [handoff.hex()]}
    (tmp_path / "file").write_text(json.dumps({"format": "switchyard checkpoint", "version": 1, **fields}))
    epochs = Epochs.from_checkpoint(genesis, tmp_path / "file")
    whole = load("raft", "after the pilot")[1]
    assert check_receipt(epochs, bytes(4) + whole[4 + len(handoff) :]) == check_receipt(genesis, whole)
    assert check_receipt(*load("raft", "in the pilot")).outcomes == ("settled",)
    with pytest.raises(ProofError, match="older keys"):
        check_receipt(epochs, load("raft", "in the pilot")[1])


def test_a_true_receipt_arrives_after_96_minutes_of_one_members_rejoins(load: Load) -> None:
    assert check_receipt(*load("pbft", "after 96 minutes of rejoins")).outcomes == ("settled",)


def test_old_keys_cannot_hand_the_true_eras_id_to_other_keys(load: Load) -> None:
    genesis, true = load("raft", "handoff")
    Epochs(genesis).extend(resealed(genesis, true, bytes))
    false = resealed(genesis, true, lambda header: header.replace(genesis.validator_keys[0], bytes(32)))
    with pytest.raises(ProofError, match="not that of its keys"):
        Epochs(genesis).extend(false)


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


def test_a_handoff_keeps_its_generation_and_only_even_extensions_may_be_ignored() -> None:
    case = vectors("epochs")["raft"]
    genesis, true = Genesis(case["genesis"]), bytes.fromhex(case["handoff"])

    def extend(generation: bytes, extension: int) -> None:
        """A configuration ends with its generation and its extensions, of which this one has none."""
        end = generation + listed([uint(extension, 2) + listed([b"\0"])])
        Epochs(genesis).extend(resealed(genesis, true, lambda header: header[:-36] + end))

    extend(genesis.network_id, 100)
    with pytest.raises(NewerFormat):
        extend(genesis.network_id, 101)
    with pytest.raises(ProofError, match="wrong generation"):
        extend(bytes(32), 100)
    with pytest.raises(ProofError, match="not that of its keys"):
        extend(genesis.network_id, 2)


def test_the_proof_of_an_institutions_account_gives_its_member_and_its_institution() -> None:
    case = json.loads((Path(__file__).parent / "institution.json").read_text())
    genesis, finality = Genesis(case["genesis"]), decode(bytes.fromhex(case["finality"]), Finality.read)
    Epochs(genesis).check_finality(finality)
    account = check_account(finality.headers[0], 5, bytes.fromhex(case["proof"]))
    assert account is not None
    assert (account.member, account.institution, account.frozen) == (1, 70, False)


def test_an_unknown_outcome_asks_for_an_upgrade_and_is_not_called_false() -> None:
    fields = vectors("genesis")["test"]["genesis"]
    receipt = bytes.fromhex(vectors("receipts")["good"][0]["receipt"])
    submission = check_receipt(Genesis(fields), receipt).submission.encoding
    outcome = receipt.index(submission) + len(submission) + 4 + 4
    newer = receipt[:outcome] + b"\xff" + receipt[outcome + 1 :]
    with pytest.raises(NewerFormat):
        check_receipt(Genesis(fields), newer)
    with pytest.raises(switchyard.Unanswered, match="upgrade this program"):
        switchyard.check_receipt(switchyard.Genesis(fields), newer)


def test_a_rollback_rules_out_the_rivals_of_the_blocks_that_it_lists() -> None:
    case = vectors("epochs")["raft"]
    genesis, true = Genesis(case["genesis"]), bytes.fromhex(case["handoff"])
    end = decode(true, Handoff.read)
    height = end.header.height + 9
    block = replace(end.header, height=height - 3, next_epoch=None, hash=bytes([7] * 32))
    unsigned = Finality((block,), replace(end.certificate, signatures=()))

    def under_a_rollback(unlisted: int, hashes: list[bytes]) -> Epochs:
        """The list begins just above the block before `block`."""
        sealed = uint(height - 4, 8) + bytes(32) + uint(unlisted, 4) + listed(hashes)
        extension = listed([uint(12, 2) + uint(len(sealed), 4) + sealed])
        epochs = Epochs(genesis)
        epochs.extend(resealed(genesis, true, lambda header: header[:-4] + extension))
        rollback = epochs._handoffs[0]
        epochs._handoffs[0] = replace(rollback, header=replace(rollback.header, height=height))
        return epochs

    under_a_rollback(0, [block.hash, bytes(32), bytes(32)]).check_finality(unsigned)
    with pytest.raises(ProofError, match="given block"):
        under_a_rollback(0, [bytes(32)] * 3).check_finality(unsigned)
    with pytest.raises(ProofError, match="only sealed"):
        under_a_rollback(1, [bytes(32)] * 2).check_finality(unsigned)
