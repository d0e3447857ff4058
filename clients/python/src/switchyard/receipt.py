"""Checks a receipt, knowing nothing of the protocol that ordered it."""

from dataclasses import dataclass
from typing import Self

from .chain import Epoch, Finality, Handoff, Header
from .crypto import digest
from .encoding import Reader, decode, listed, require
from .epochs import Epochs
from .genesis import Genesis
from .submission import Submission

ID_EARLY_US = 5_000_000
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


@dataclass(frozen=True)
class _Inclusion:
    height: int
    position: int
    submission: Submission
    index: int
    outcomes: tuple[str, ...]
    leaf: bytes
    path: tuple[bytes, ...]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        height, position = reader.uint(8), reader.uint(4)
        start = reader.position
        entry = Submission.read(reader), reader.uint(4), reader.listed(_read_outcome)
        return cls(
            height, position, *entry, digest("entry", reader.since(start)), reader.listed(Reader.digest)
        )

    def is_in(self, header: Header) -> bool:
        node, position, width, path = self.leaf, self.position, header.entries, list(self.path)
        while width > 1:
            if position ^ 1 < width:
                if not path:
                    return False
                sibling = path.pop(0)
                node = digest("entry node", sibling + node if position % 2 else node + sibling)
            position, width = position // 2, (width + 1) // 2
        return self.position < header.entries and not path and node == header.entries_root


def _read_outcome(reader: Reader) -> str:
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
        int.from_bytes(inclusion.submission.content.id.bytes[:6]) * 1000 <= header.time_us + ID_EARLY_US
    )
    require(is_timely, f"the submission was made after block {header.height}")
    return Confirmation(
        submission=inclusion.submission,
        outcomes=inclusion.outcomes,
        height=header.height,
        index=inclusion.index,
        time_us=header.time_us,
        epoch=epochs.epoch_of(header),
        signatures=len(finality.certificate.signatures),
        receipt=listed(epochs.proof_of(header.epoch))
        + receipt[len(listed([h.encoding for h in handoffs])) :],
    )
