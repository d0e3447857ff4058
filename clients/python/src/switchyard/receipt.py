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
from .submission import Submission

ID_EARLY_US = 5_000_000
INCLUSION_PLACE = Struct("<QI")
FILE_KIND = {"format": "switchyard receipt", "version": 1}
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

    def __bool__(self) -> bool:
        """True only if all in it succeeded, so that `if client.submit(...)` means "if it is paid"."""
        return all(outcome in ("settled", "opened") for outcome in self.outcomes)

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
        index, outcomes = reader.uint(4), reader.listed(read_outcome)
        return cls(submission, index, outcomes, digest("entry", reader.since(start)))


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

    def is_in(self, header: Header) -> bool:
        node, position, width, path, used = self.entry.leaf, self.position, header.entries, self.path, 0
        key = hash_key("entry node")
        while width > 1:
            if position ^ 1 < width:
                sibling = path[used : used + 32]
                node = blake3(sibling + node if position & 1 else node + sibling, key=key).digest()
                used += 32
            position, width = position >> 1, (width + 1) >> 1
        return self.position < header.entries and used == len(path) and node == header.entries_root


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
        self._epoch = epochs.epoch_of(last)
        self._signatures = len(finality.certificate.signatures)
        self._proof = listed(epochs.proof_of(last.epoch)) + finality.encoding

    def header(self, height: int) -> Header:
        if height not in self.headers:
            raise ProofError(f"the proof has no block {height}")
        return self.headers[height]

    def confirm(self, inclusion: Inclusion) -> Confirmation:
        header, entry = self.header(inclusion.height), inclusion.entry
        if not inclusion.is_in(header):
            raise ProofError(f"the submission and its outcomes are not in block {header.height}")
        if (entry.submission.content.id.int >> 80) * 1000 > header.time_us + ID_EARLY_US:
            raise ProofError(f"the submission was made after block {header.height}")
        return Confirmation(
            submission=entry.submission,
            outcomes=entry.outcomes,
            height=header.height,
            index=entry.first_index,
            time_us=header.time_us,
            epoch=self._epoch,
            signatures=self._signatures,
            receipt=self._proof + inclusion.encoding,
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
