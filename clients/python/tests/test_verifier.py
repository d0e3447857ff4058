"""The pure verifier against the vectors of every version."""

import random
from itertools import product

import pytest
from vectors import FOLDERS, Case, each, vectors

from switchyard.verifier import (
    Account,
    Epochs,
    Genesis,
    NewerFormat,
    ProofError,
    check_account,
    check_line_receipt,
    check_receipt,
)
from switchyard.verifier.blake3_tree import chaining_value, hash_from_left_edge
from switchyard.verifier.chain import Finality, Handoff, Header
from switchyard.verifier.crypto import Purpose, digest, hash_key, signed_bytes, verifies
from switchyard.verifier.encoding import decode
from switchyard.verifier.submission import Line, Submission


@pytest.mark.parametrize(
    ("folder", "kind"), [*product(FOLDERS, ["test", "founded"]), ("", "short"), ("2/", "short")]
)
def test_a_genesis_gives_its_ids(folder: str, kind: str) -> None:
    case = vectors(folder + "genesis")[kind]
    genesis = Genesis(case["genesis"])
    assert genesis.network_id.hex() == case["network_id"]
    assert digest("epoch", Header.of_genesis(genesis).hash).hex() == case["first_epoch_id"]


@pytest.mark.parametrize("chunks", [1, 2, 8])
def test_a_hash_from_the_left_edge_is_that_of_the_whole(chunks: int) -> None:
    size, key = 1024 * chunks, hash_key("genesis")
    whole = random.Random(chunks).randbytes(4 * size)
    subtrees = [chaining_value(key, whole[n * size : 2 * n * size], n * chunks) for n in (1, 2)]
    assert hash_from_left_edge(key, whole[:size], subtrees) == digest("genesis", whole)


def test_a_short_genesis_with_another_key_is_another_network() -> None:
    case = vectors("genesis")["short"]
    case["genesis"]["members"][0]["validator_key"] = "11" * 32
    assert Genesis(case["genesis"]).network_id.hex() != case["network_id"]
    case["genesis"]["members"][0]["name"] += "x"
    with pytest.raises(ValueError, match="omitted"):
        Genesis(case["genesis"])


def assert_is(line: Line, published: Case) -> None:
    def plain(value: object) -> object:
        if isinstance(value, tuple):
            return [{"account": account, "net": net} for account, net in value]
        return value.hex() if isinstance(value, bytes) else value

    detail = dict(published.get("detail", {"operation": "pay", "arguments": {}}))
    detail |= {name: value for name, value in detail.pop("arguments").items() if name != "id"}
    assert [line.payer, line.payee, line.amount, line.reference] == [
        published[field] for field in ("from", "to", "amount", "reference")
    ]
    assert line.operation == detail.pop("operation")
    assert {name: plain(value) for name, value in line.details.items()} == {
        name: value for name, value in detail.items() if value
    }


def read_signed(case: Case) -> Submission:
    submission = decode(bytes.fromhex(case["submission"]), Submission.read)
    signed = signed_bytes(Purpose.SUBMISSION, Genesis(case["genesis"]).network_id, submission.encoding[96:])
    assert verifies(submission.key, signed, submission.signature)
    return submission


@each("submissions", "transfers", "orders", folders=("", "2/"))
def test_submissions_are_read_to_their_end(case: Case) -> None:
    assert isinstance(read_signed(case).content.action, tuple) == ("transfers" in case)


@each("submissions", "transfers", "lines", folders=("",))
def test_every_field_of_a_submission_is_read(case: Case) -> None:
    content, terms = read_signed(case).content, case["terms"]
    name, after = content.name, content.after
    assert (str(content.id), content.generation) == (case["id"], bytes.fromhex(terms["generation"]))
    assert (content.not_after, content.fence) == (terms["not_after"], terms["fence"])
    assert (after and {after[0]: after[1], "id": str(after[2])}) == terms["after"]
    offsets = name and [{"first": first, "total": total} for first, total in name.offsets]
    assert (name and {"label": name.label, "job": name.job.hex(), "offsets": offsets}) == case["name"]
    assert isinstance(content.action, tuple)
    for line, published in zip(content.action, case["transfers"], strict=True):
        assert_is(line, published)


@pytest.mark.parametrize("case", vectors("signatures"), ids=lambda case: case["about"])
def test_signatures_get_the_validators_verdict(case: Case) -> None:
    key, signed, signature = (bytes.fromhex(case[field]) for field in ("key", "signed_bytes", "signature"))
    assert verifies(key, signed, signature) == case["valid"]


@each("receipts", "good")
def test_a_good_receipt_proves_its_outcomes(case: Case) -> None:
    assert_proves(case)


@each("additions", "blocks", folders=("5/", "6/"))
def test_a_receipt_of_what_version_5_adds_proves_its_outcomes(case: Case) -> None:
    assert_proves(case)


def assert_proves(case: Case) -> None:
    proved = check_receipt(Genesis(case["genesis"]), bytes.fromhex(case["receipt"]))
    assert case["proves"] == {
        "id": str(proved.submission.content.id),
        "height": proved.header.height,
        "index": proved.index,
        "outcomes": list(proved.outcomes),
        "epoch": proved.epoch.number,
        "protocol": proved.epoch.protocol,
        "signatures": proved.signatures,
    }


@each("receipts", "bad")
def test_a_bad_receipt_is_refused(case: Case) -> None:
    with pytest.raises(ProofError):
        check_receipt(Genesis(case["genesis"]), bytes.fromhex(case["receipt"]))


@each("receipts", "lines", folders=("",))
def test_a_line_receipt_proves_its_line_or_is_refused(case: Case) -> None:
    genesis, receipt, proves = Genesis(case["genesis"]), bytes.fromhex(case["receipt"]), case["proves"]
    if proves is None:
        with pytest.raises(ProofError):
            check_line_receipt(genesis, receipt)
        return
    proved = check_line_receipt(genesis, receipt)
    assert [proved.header.height, proved.index, proved.outcome] == [
        proves[field] for field in ("height", "index", "outcome")
    ]
    assert_is(proved.line, proves["line"])


@pytest.mark.parametrize(("kind", "number"), [("good", 0), ("lines", 0)])
def test_every_byte_of_a_receipt_matters(kind: str, number: int) -> None:
    genesis = Genesis(vectors("genesis")["test"]["genesis"])
    receipt = bytes.fromhex(vectors("receipts")[kind][number]["receipt"])
    check = check_line_receipt if kind == "lines" else check_receipt
    for place in range(len(receipt)):
        with pytest.raises((ProofError, NewerFormat)):
            check(genesis, receipt[:place] + bytes([receipt[place] ^ 1]) + receipt[place + 1 :])


@each("accounts", "proofs")
def test_a_proof_gives_its_account_and_no_other(case: Case) -> None:
    state = case["file"]
    epochs = Epochs(Genesis(case["genesis"]))
    for handoff in state["handoffs"]:
        epochs.extend(decode(bytes.fromhex(handoff), Handoff.read))
    header = epochs.final_header(decode(bytes.fromhex(state["finality"]), Finality.read), state["height"])
    expected = case["state"] and Account(**{**case["state"], "key": bytes.fromhex(case["state"]["key"])})
    proof = bytes.fromhex(case["proof"])
    assert check_account(header, case["account"], proof) == expected
    with pytest.raises(ProofError):
        check_account(header, case["account"] ^ 32, proof)
