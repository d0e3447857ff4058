"""Receipts that start from a checkpoint, or that one proves although their signers' keys are retired."""

import json
from pathlib import Path

import pytest
from vectors import Case, each

import switchyard
from switchyard import verifier


def saved(case: Case, folder: Path) -> Path:
    (folder / "checkpoint.json").write_text(json.dumps(case["file"]["checkpoint"]))
    return folder / "checkpoint.json"


@each("checkpoints", "good", folders=("",))
def test_a_good_receipt_holds_under_the_checkpoint(case: Case, tmp_path: Path) -> None:
    fields, receipt, path = case["file"]["genesis"], bytes.fromhex(case["receipt"]), saved(case, tmp_path)
    pure, native = verifier.Genesis(fields), switchyard.Genesis(fields)
    assert verifier.check_receipt(verifier.Epochs.from_checkpoint(pure, path), receipt).outcomes == (
        "settled",
    )
    assert (
        switchyard.check_receipt(switchyard.Epochs.from_checkpoint(native, path), receipt).receipt == receipt
    )
    if case["needs_checkpoint"]:
        with pytest.raises(verifier.NeedsCheckpoint):
            verifier.check_receipt(pure, receipt)
        with pytest.raises(switchyard.Unanswered, match="starts from a checkpoint"):
            switchyard.check_receipt(native, receipt)
    else:
        assert (
            verifier.check_receipt(pure, receipt).outcomes
            == switchyard.check_receipt(native, receipt).outcomes
        )


@each("checkpoints", "bad", folders=("",))
def test_a_bad_receipt_does_not(case: Case, tmp_path: Path) -> None:
    fields, receipt, path = case["file"]["genesis"], bytes.fromhex(case["receipt"]), saved(case, tmp_path)
    with pytest.raises(verifier.ProofError, match="older keys"):
        verifier.check_receipt(verifier.Epochs.from_checkpoint(verifier.Genesis(fields), path), receipt)
    with pytest.raises(switchyard.ProofError, match="older keys"):
        switchyard.check_receipt(switchyard.Epochs.from_checkpoint(switchyard.Genesis(fields), path), receipt)
