"""The binding's conversions against the vectors."""

from typing import Any
from uuid import UUID

import pytest
from vectors import Case, each

import switchyard
from switchyard import (
    After,
    Content,
    Deal,
    Genesis,
    Line,
    Name,
    ProofError,
    SecretKey,
    Submission,
    Terms,
    check_receipt,
)


def line_of(published: Case) -> Line:
    fields: dict[str, Any] = dict(published.get("detail", {}))
    operation, arguments = fields.pop("operation", "pay"), fields.pop("arguments", {})
    if "parties" in arguments:
        parties = {party["account"]: party["net"] for party in reversed(arguments["parties"])}
        deal = Deal(parties, arguments["until"], UUID(arguments["nonce"]))
        assert deal.id.hex() == arguments["id"]
        return (deal.join if operation == "join" else deal.cancel)(published["from"])
    fields |= {name.replace("until", "until_us"): value for name, value in arguments.items()}
    for name, read in (("tag", UUID), ("digest", bytes.fromhex), ("hold", bytes.fromhex)):
        if fields.get(name):
            fields[name] = read(fields[name])
    kind: type[Line] = getattr(switchyard, "Transfer" if operation == "pay" else operation.title())
    return kind(published["from"], published["to"], published["amount"], published["reference"], **fields)


@each("submissions", "transfers", "lines", folders=("",))
def test_lines_are_signed_byte_for_byte_and_read_back(case: Case) -> None:
    name, terms, after = case["name"], case["terms"], case["terms"]["after"]
    offsets = name and tuple((offset["first"], offset["total"]) for offset in name["offsets"])
    content = Content(
        UUID(case["id"]),
        name and Name(name["label"], bytes.fromhex(name["job"]), offsets),
        tuple(map(line_of, case["transfers"])),
        bytes.fromhex(terms["generation"]),
        Terms(terms["not_after"], after and After(UUID(after["id"]), after["account"]), terms["fence"]),
    )
    signed = Submission.sign(
        Genesis(case["genesis"]).network_id, SecretKey(bytes.fromhex(case["seed"])), content
    )
    assert signed.encode().hex() == case["submission"]
    assert Submission.decode(memoryview(signed.encode())).content == content


@each("submissions", "transfers", "orders", folders=("", "2/"))
def test_stored_bytes_come_back_unchanged_and_only_whole(case: Case) -> None:
    stored = bytes.fromhex(case["submission"])
    assert Submission.decode(stored).encode() == stored
    for damaged in (stored[:-1], stored + b"\0"):
        with pytest.raises(ProofError):
            Submission.decode(damaged)


@each("receipts", "good")
def test_a_good_receipt_proves_its_outcomes(case: Case) -> None:
    proved = check_receipt(Genesis(case["genesis"]), bytes.fromhex(case["receipt"]))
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


@each("receipts", "bad")
def test_a_bad_receipt_is_refused(case: Case) -> None:
    with pytest.raises(ProofError):
        check_receipt(Genesis(case["genesis"]), bytes.fromhex(case["receipt"]))
