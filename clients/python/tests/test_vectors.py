"""The published vectors, which the Rust tests check too."""

import json
import random
from itertools import product
from pathlib import Path
from typing import Any
from uuid import UUID

import pytest

from switchyard import (
    Account,
    Content,
    Epochs,
    Genesis,
    Name,
    ProofError,
    SecretKey,
    Submission,
    Transfer,
    check_receipt,
)
from switchyard.blake3_tree import chaining_value, hash_from_left_edge
from switchyard.chain import Finality, Handoff, Header
from switchyard.crypto import Purpose, digest, hash_key, signed_bytes, verifies
from switchyard.encoding import decode
from switchyard.state import check_account

Case = dict[str, Any]


def vectors(name: str) -> Any:
    return json.loads((Path(__file__).parents[3] / f"vectors/{name}.json").read_text(encoding="utf-8"))


def each(cases: list[Case]) -> pytest.MarkDecorator:
    assert cases
    return pytest.mark.parametrize("case", cases, ids=[case["about"] for case in cases])


GENESIS = Genesis(vectors("genesis")["test"]["genesis"])


@pytest.mark.parametrize(
    ("file", "kind"), [*product(["genesis", "1/genesis"], ["test", "founded"]), ("genesis", "short")]
)
def test_a_genesis_gives_its_ids(file: str, kind: str) -> None:
    case = vectors(file)[kind]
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


@each(vectors("submissions")["transfers"])
def test_transfers_are_signed_byte_for_byte(case: Case) -> None:
    name = case["name"] and Name(
        case["name"]["label"], case["name"]["part"], bytes.fromhex(case["name"]["job"])
    )
    transfers = tuple(Transfer(t["from"], t["to"], t["amount"], t["reference"]) for t in case["transfers"])
    content = Content(UUID(case["id"]), name, transfers)
    key = SecretKey(bytes.fromhex(case["seed"]))
    assert key.public_key == GENESIS.test_account_key(transfers[0].payer).public_key
    assert (
        signed_bytes(Purpose.SUBMISSION, GENESIS.network_id, content.encode()).hex() == case["signed_bytes"]
    )
    assert Submission.sign(GENESIS.network_id, key, content).encode().hex() == case["submission"]


@each(vectors("submissions")["orders"])
def test_orders_are_read_to_their_end(case: Case) -> None:
    submission = decode(bytes.fromhex(case["submission"]), Submission.read)
    signed = signed_bytes(Purpose.SUBMISSION, GENESIS.network_id, submission.content.encode())
    assert verifies(submission.key, signed, submission.signature)


@each(vectors("signatures"))
def test_signatures_get_the_validators_verdict(case: Case) -> None:
    key, signed, signature = (bytes.fromhex(case[field]) for field in ("key", "signed_bytes", "signature"))
    assert verifies(key, signed, signature) == case["valid"]


def receipts(kind: str) -> list[Case]:
    """Those of the newest version, and those that release 0.3 published."""
    return [
        {
            **case,
            "about": folder + case["about"],
            "genesis": Genesis(vectors(folder + "genesis")["test"]["genesis"]),
        }
        for folder in ("", "1/")
        for case in vectors(folder + "receipts")[kind]
    ]


@each(receipts("good"))
def test_a_good_receipt_proves_its_outcomes(case: Case) -> None:
    proved = check_receipt(case["genesis"], bytes.fromhex(case["receipt"]))
    assert proved.receipt.hex() == case["receipt"]
    assert case["proves"] == {
        "id": str(proved.submission.content.id),
        "height": proved.height,
        "index": proved.index,
        "outcomes": list(proved.outcomes),
        "epoch": proved.epoch.number,
        "protocol": proved.epoch.protocol,
        "signatures": proved.signatures,
    }


@each(receipts("bad"))
def test_a_bad_receipt_is_refused(case: Case) -> None:
    with pytest.raises(ProofError):
        check_receipt(case["genesis"], bytes.fromhex(case["receipt"]))


def test_every_byte_of_a_receipt_matters() -> None:
    receipt = bytes.fromhex(vectors("receipts")["good"][0]["receipt"])
    for place in range(len(receipt)):
        with pytest.raises(ProofError):
            check_receipt(GENESIS, receipt[:place] + bytes([receipt[place] ^ 1]) + receipt[place + 1 :])


@each(vectors("accounts")["proofs"])
def test_a_proof_gives_its_account_and_no_other(case: Case) -> None:
    state = vectors("accounts")
    epochs = Epochs(GENESIS)
    for handoff in state["handoffs"]:
        epochs.extend(decode(bytes.fromhex(handoff), Handoff.read))
    header = epochs.final_header(decode(bytes.fromhex(state["finality"]), Finality.read), state["height"])
    expected = case["state"] and Account(**{**case["state"], "key": bytes.fromhex(case["state"]["key"])})
    proof = bytes.fromhex(case["proof"])
    assert check_account(header, case["account"], proof) == expected
    with pytest.raises(ProofError):
        check_account(header, case["account"] ^ 32, proof)
