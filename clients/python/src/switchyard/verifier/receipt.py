"""Checks a receipt, knowing nothing of the protocol that ordered it."""

import json
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, Self
from uuid import UUID

from .chain import Epoch, Finality, Handoff, Header
from .crypto import digest
from .encoding import Reader, decode, require, uint
from .epochs import Epochs, NeedsCheckpoint
from .genesis import Genesis
from .submission import Line, Submission

ID_EARLY_US = 5_000_000
SALT_BYTES = 16
BLOCK_BYTES = 64
OUTCOMES = """
    settled insufficient_funds unknown_account frozen zero_amount opened weak_key not_held ledger_full
    not_approved lapsed unsuitable_protocol height_passed switch_pending no_such_switch too_soon held released
    linked_failed wrong_currency unknown_currency unknown_hold duplicate_hold already_accepted
    already_rejected deadline_passed deadline_too_far too_many_holds already_joined already_settled
    already_cancelled unbalanced not_issuer supply_full paused
""".split()  # noqa: SIM905


@dataclass(frozen=True)
class _Proved:
    header: Header
    epoch: Epoch
    signatures: int
    index: int
    """The place in the block of the first line that the receipt shows."""


@dataclass(frozen=True)
class ProvedSubmission(_Proved):
    submission: Submission
    outcomes: tuple[str, ...]


@dataclass(frozen=True)
class ProvedLine(_Proved):
    id: UUID
    line: Line
    outcome: str


class _Outcome(NamedTuple):
    name: str
    encoding: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start, name = reader.position, OUTCOMES[reader.variant(len(OUTCOMES))]
        if name == "opened":
            reader.uint(4)
        return cls(name, reader.since(start))


def check_receipt(known: Genesis | Epochs, receipt: bytes) -> ProvedSubmission:
    """Raises `ProofError` unless the receipt follows from what is `known`. `Epochs` learn its handoffs."""

    def read(reader: Reader) -> ProvedSubmission:
        block, position = _final_block(known, reader), reader.uint(4)
        start = reader.position
        submission, index, outcomes = Submission.read(reader), reader.uint(4), reader.listed(_Outcome.read)
        leaf = _list_leaf(submission, index, outcomes) or digest("entry", reader.since(start))
        _require_in(block[0], submission.content.id, leaf, position, reader.listed(Reader.digest))
        return ProvedSubmission(*block, index, submission, tuple(outcome.name for outcome in outcomes))

    return decode(receipt, read)


def check_line_receipt(known: Genesis | Epochs, receipt: bytes) -> ProvedLine:
    """The same for the receipt of one line among several."""

    def read(reader: Reader) -> ProvedLine:
        block, position, path = _final_block(known, reader), reader.uint(4), reader.listed(Reader.digest)
        start, id, _submission = reader.position, UUID(bytes=reader.take(16)), reader.digest()
        index, lines, lines_root = reader.uint(4), reader.uint(4), reader.digest()
        _require_in(block[0], id, _padded_digest("list entry", reader.since(start)), position, path)
        number, line_path, salt = reader.uint(4), reader.listed(Reader.digest), reader.take(SALT_BYTES)
        line, outcome = Line.read(reader), _Outcome.read(reader)
        root = _climb(_line_leaf(salt, line, outcome), number, lines, line_path)
        require(root == lines_root, "the line and its outcome are not in the submission")
        return ProvedLine(*block, index + number, id, line, outcome.name)

    return decode(receipt, read)


def check_receipt_file(known: Genesis | Epochs, path: Path) -> ProvedSubmission | ProvedLine:
    match json.loads(path.read_bytes()):
        case {"format": "switchyard receipt", "version": 1, "receipt": str(receipt), **rest} if not rest:
            return check_receipt(known, bytes.fromhex(receipt))
        case {"format": "switchyard line receipt", "version": 1, "receipt": str(receipt), **rest} if not rest:
            return check_line_receipt(known, bytes.fromhex(receipt))
    raise ValueError(f"{path} is not a switchyard receipt of version 1")


def _final_block(known: Genesis | Epochs, reader: Reader) -> tuple[Header, Epoch, int]:
    """Both kinds of receipt begin with handoffs, a finality and a height."""
    epochs = Epochs(known) if isinstance(known, Genesis) else known
    handoffs, finality = reader.listed(Handoff.read), Finality.read(reader)
    if (finality.starts_in or 0) > epochs.current().number:
        raise NeedsCheckpoint(f"it needs a checkpoint that was taken in epoch {finality.starts_in} or later")
    for handoff in handoffs:
        epochs.extend(handoff)
    header = epochs.final_header(finality, reader.uint(8))
    return header, epochs.epoch_of(header), len(finality.certificate.signatures)


def _require_in(header: Header, id: UUID, leaf: bytes, position: int, path: Sequence[bytes]) -> None:
    root = _climb(leaf, position, header.entries, path)
    require(root == header.entries_root, f"the submission and its outcomes are not in block {header.height}")
    made_us = (id.int >> 80) * 1000
    require(made_us <= header.time_us + ID_EARLY_US, f"the submission was made after block {header.height}")


def _climb(node: bytes, position: int, width: int, path: Sequence[bytes]) -> bytes:
    require(position < width, "the position lies outside the tree")
    siblings = list(reversed(path))
    while width > 1:
        if position ^ 1 < width:
            require(bool(siblings), "the path is too short")
            node = digest("entry node", siblings.pop() + node if position & 1 else node + siblings.pop())
        position, width = position // 2, (width + 1) // 2
    require(not siblings, "the path is too long")
    return node


def _padded_digest(label: str, data: bytes) -> bytes:
    return digest(label, data + bytes(-len(data) % BLOCK_BYTES))


def _line_leaf(salt: bytes, line: Line, outcome: _Outcome) -> bytes:
    return _padded_digest("line", salt + line.encoding + outcome.encoding)


def _list_leaf(submission: Submission, index: int, outcomes: Sequence[_Outcome]) -> bytes | None:
    """None unless the submission is of version 3 and has several lines."""
    content, lines = submission.content, submission.content.action
    if content.generation is None or isinstance(lines, bytes) or len(lines) < 2:
        return None
    require(len(outcomes) == len(lines), "the entry has not one outcome for each line")
    salts = Reader(digest("line salts", submission.signature, SALT_BYTES * len(lines)))
    level = [_line_leaf(salts.take(SALT_BYTES), *pair) for pair in zip(lines, outcomes, strict=True)]
    while len(level) > 1:
        pairs = (level[place : place + 2] for place in range(0, len(level), 2))
        level = [digest("entry node", b"".join(pair)) if len(pair) == 2 else pair[0] for pair in pairs]
    start = _padded_digest("list", submission.encoding[: -sum(line.signed_size for line in lines)])
    return _padded_digest(
        "list entry", content.id.bytes + start + uint(index, 4) + uint(len(lines), 4) + level[0]
    )
