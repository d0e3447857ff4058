"""Checks a receipt, knowing nothing of the protocol that ordered it."""

import json
import os
import shutil
from dataclasses import dataclass
from pathlib import Path
from struct import Struct
from tempfile import TemporaryDirectory
from typing import NamedTuple, Self

from blake3 import blake3

from .chain import Epoch, Finality, Handoff, Header
from .crypto import digest, hash_key
from .encoding import ProofError, Reader, decode, listed
from .epochs import Epochs
from .genesis import Genesis
from .submission import ID_EARLY_US, Submission

INCLUSION_PLACE = Struct("<QI")
NODE_KEY = hash_key("entry node")
FILE_KIND = {"format": "switchyard receipt", "version": 1}
ONE_SETTLED, ONE_SETTLED_ENCODING = ("settled",), listed([b"\0"])
SUCCESSES = frozenset({"settled", "opened"})
OUTCOMES = (
    "settled",
    "insufficient_funds",
    "unknown_account",
    "frozen",
    "zero_amount",
    "opened",
    "weak_key",
    "not_held",
    "ledger_full",
    "not_approved",
    "lapsed",
    "unsuitable_protocol",
    "height_passed",
    "switch_pending",
    "no_such_switch",
    "too_soon",
)


@dataclass(frozen=True)
class Confirmation:
    """What a checked receipt proves."""

    submission: Submission
    outcomes: tuple[str, ...]
    """One for each transfer, such as `settled` or `insufficient_funds`."""
    height: int
    index: int
    time_us: int
    epoch: Epoch
    signatures: int
    receipt: bytes
    """The whole `Receipt`, which anyone can check from the genesis."""
    block: bytes
    """The hash of its block."""

    def __bool__(self) -> bool:
        """True only if all in it succeeded, so that `if client.submit(...)` means "if it is paid"."""
        return SUCCESSES.issuperset(self.outcomes)

    def save(self, path: Path) -> None:
        """Writes the file that `switchyard verify` checks. It replaces no file but another receipt."""
        if path.exists() and path.stat().st_size > 0:
            try:
                _read_file(path)
            except ValueError:
                raise FileExistsError(f"{path} is not a receipt, so it is not replaced") from None
        with TemporaryDirectory(dir=path.parent) as folder, open(Path(folder, "draft"), "w") as draft:
            print(json.dumps({**FILE_KIND, "receipt": self.receipt.hex()}, indent=2), file=draft, flush=True)
            os.fsync(draft.fileno())
            if path.exists():
                shutil.copymode(path, draft.name)
            os.replace(draft.name, path)


class Entry(NamedTuple):
    submission: Submission
    first_index: int
    outcomes: tuple[str, ...]
    leaf: bytes

    @classmethod
    def read(cls, reader: Reader, expected: Submission | None = None) -> Self:
        """If the entry holds the very bytes of `expected`, they are not decoded again."""
        start = reader.position
        submission = expected if expected and reader.skip(expected.encode()) else Submission.read(reader)
        index = reader.uint(4)
        outcomes = ONE_SETTLED if reader.skip(ONE_SETTLED_ENCODING) else reader.listed(read_outcome)
        return cls(submission, index, outcomes, digest("entry", reader.since(start)))


Trail = dict[int, tuple[bytes, int, bytes, bytes]]
"""By the width of a level of a tree: a block's hash, a position, the node there and the rest of its path."""


class Inclusion(NamedTuple):
    height: int
    position: int
    entry: Entry
    path: bytes
    encoding: bytes

    @classmethod
    def read(cls, reader: Reader, expected: Submission | None = None) -> Self:
        start = reader.position
        height, position = INCLUSION_PLACE.unpack(reader.take(INCLUSION_PLACE.size))
        entry = Entry.read(reader, expected)
        return cls(height, position, entry, reader.take(32 * reader.uint(4)), reader.since(start))

    def is_in(self, header: Header, trail: Trail) -> bool:
        """`trail` holds the paths last proved. Neighbours' paths soon meet, and are then equal to the end."""
        node, position, width, path = self.entry.leaf, self.position, header.entries, self.path
        if position >= width:
            return False
        steps = []
        while width > 1:
            step = header.hash, position, node, path
            if trail.get(width) == step:
                break
            steps.append((width, step))
            if position ^ 1 < width:
                if len(path) < 32:
                    return False
                node = blake3(path[:32] + node if position & 1 else node + path[:32], key=NODE_KEY).digest()
                path = path[32:]
            position, width = position >> 1, (width + 1) >> 1
        else:
            if path or node != header.entries_root:
                return False
        trail.update(steps)
        return True


class Receipt(NamedTuple):
    handoffs: tuple[Handoff, ...]
    finality: Finality
    inclusion: Inclusion

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.listed(Handoff.read), Finality.read(reader), Inclusion.read(reader))


class Sealed:
    """Headers whose certificate has been checked, and what the receipts of their blocks have in common."""

    def __init__(self, epochs: Epochs, finality: Finality, *, despite_checkpoint: bool = False) -> None:
        epochs.check_finality(finality, despite_checkpoint=despite_checkpoint)
        last = finality.headers[-1]
        self.headers = {header.height: header for header in finality.headers}
        self._trail: Trail = {}
        self._epoch = epochs.epoch_of(last)
        self._signatures = len(finality.certificate.signatures)
        self._proof = listed(epochs.proof_of(last.epoch)) + finality.encoding

    def header(self, height: int) -> Header:
        if height not in self.headers:
            raise ProofError(f"the proof has no block {height}")
        return self.headers[height]

    def confirm(self, inclusion: Inclusion) -> Confirmation:
        header, entry = self.header(inclusion.height), inclusion.entry
        if not inclusion.is_in(header, self._trail):
            raise ProofError(f"the submission and its outcomes are not in block {header.height}")
        if (entry.submission.content.id.int >> 80) * 1000 > header.time_us + ID_EARLY_US:
            raise ProofError(f"the submission was made after block {header.height}")
        place = header.height, entry.first_index, header.time_us
        receipt = self._proof + inclusion.encoding
        return Confirmation(
            entry.submission, entry.outcomes, *place, self._epoch, self._signatures, receipt, header.hash
        )


def read_outcome(reader: Reader) -> str:
    outcome = OUTCOMES[reader.variant(len(OUTCOMES))]
    if outcome == "opened":
        reader.uint(4)
    return outcome


def check_receipt(known: Genesis | Epochs, receipt: bytes) -> Confirmation:
    """Raises `ProofError` unless the receipt follows from the genesis, or from `Epochs`, which learn from it.

    It needs no network.
    """
    handoffs, finality, inclusion = decode(receipt, Receipt.read)
    epochs = Epochs(known) if isinstance(known, Genesis) else known
    for handoff in handoffs:
        epochs.extend(handoff)
    return Sealed(epochs, finality).confirm(inclusion)


def check_receipt_file(known: Genesis | Epochs, path: Path) -> Confirmation:
    """Checks a file from `Confirmation.save`, or from a command's `--receipt`."""
    return check_receipt(known, _read_file(path))


def _read_file(path: Path) -> bytes:
    match json.loads(path.read_bytes()):
        case {"receipt": str(receipt), **kind} if kind == FILE_KIND:
            return bytes.fromhex(receipt)
    raise ValueError(f"{path} is not a switchyard receipt of version 1")
