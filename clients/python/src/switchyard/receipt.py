"""Checks a receipt, knowing nothing of the protocol that ordered it."""

import json
import os
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Self

from .chain import Epoch, Finality, Handoff, Header
from .crypto import digest
from .encoding import Reader, decode, listed, require
from .epochs import Epochs
from .genesis import Genesis
from .submission import Submission

ID_EARLY_US = 5_000_000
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
            os.replace(draft.name, path)


@dataclass(frozen=True)
class Entry:
    submission: Submission
    index: int
    outcomes: tuple[str, ...]
    leaf: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.position
        entry = Submission.read(reader), reader.uint(4), reader.listed(read_outcome)
        return cls(*entry, digest("entry", reader.since(start)))


@dataclass(frozen=True)
class _Inclusion:
    height: int
    position: int
    entry: Entry
    path: tuple[bytes, ...]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.uint(8), reader.uint(4), Entry.read(reader), reader.listed(Reader.digest))

    def is_in(self, header: Header) -> bool:
        node, position, width, path = self.entry.leaf, self.position, header.entries, list(self.path)
        while width > 1:
            if position ^ 1 < width:
                if not path:
                    return False
                sibling = path.pop(0)
                node = digest("entry node", sibling + node if position % 2 else node + sibling)
            position, width = position // 2, (width + 1) // 2
        return self.position < header.entries and not path and node == header.entries_root


def read_outcome(reader: Reader) -> str:
    outcome = OUTCOMES[reader.variant(len(OUTCOMES))]
    if outcome == "opened":
        reader.uint(4)
    return outcome


def check_receipt(known: Genesis | Epochs, receipt: bytes) -> Confirmation:
    """Raises `ProofError` unless the receipt follows from the genesis, or from `Epochs`, which learn from it.

    It needs no network.
    """
    handoffs, finality, inclusion = decode(
        receipt, lambda reader: (reader.listed(Handoff.read), Finality.read(reader), _Inclusion.read(reader))
    )
    epochs = Epochs(known) if isinstance(known, Genesis) else known
    for handoff in handoffs:
        epochs.extend(handoff)
    header = epochs.final_header(finality, inclusion.height)
    require(inclusion.is_in(header), f"the submission and its outcomes are not in block {header.height}")
    is_timely = (
        int.from_bytes(inclusion.entry.submission.content.id.bytes[:6]) * 1000 <= header.time_us + ID_EARLY_US
    )
    require(is_timely, f"the submission was made after block {header.height}")
    return Confirmation(
        submission=inclusion.entry.submission,
        outcomes=inclusion.entry.outcomes,
        height=header.height,
        index=inclusion.entry.index,
        time_us=header.time_us,
        epoch=epochs.epoch_of(header),
        signatures=len(finality.certificate.signatures),
        receipt=listed(epochs.proof_of(header.epoch))
        + receipt[len(listed([h.encoding for h in handoffs])) :],
    )


def check_receipt_file(known: Genesis | Epochs, path: Path) -> Confirmation:
    """Checks a file from `Confirmation.save`, or from a command's `--receipt`."""
    return check_receipt(known, _read_file(path))


def _read_file(path: Path) -> bytes:
    match json.loads(path.read_bytes()):
        case {"receipt": str(receipt), **kind} if kind == FILE_KIND:
            return bytes.fromhex(receipt)
    raise ValueError(f"{path} is not a switchyard receipt of version 1")
