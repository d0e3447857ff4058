"""What calls return. Times are microseconds since 1970, in UTC."""

from dataclasses import dataclass
from typing import Literal
from uuid import UUID

from ._native import Confirmation
from .lines import Line, Transfer


@dataclass(frozen=True, slots=True)
class Account:
    member: int
    key: bytes
    balance: int
    """What it can spend, which leaves out `held`."""
    frozen: bool = False
    currency: int = 0
    held: int = 0
    """What its open holds and deals have reserved."""
    fence: int = 0
    institution: int | None = None
    """The number of its institution. Once that is open, its fence counts in place of the key's."""


@dataclass(frozen=True, slots=True)
class Epoch:
    number: int
    protocol: str


@dataclass(frozen=True, slots=True)
class LineResult:
    """The ledger's final word on one line or order. It is true only if that has succeeded."""

    outcome: str
    is_success: bool
    repeat: bool
    """An earlier call, or another sender, had it included. This call has moved no money for it."""
    height: int
    index: int
    time_us: int
    id: UUID
    """The id of its submission."""
    hold: bytes | None
    """The id of the hold that it has placed."""
    account: int | None
    """The first account that it has opened."""

    def __bool__(self) -> bool:
        return self.is_success


@dataclass(frozen=True, slots=True)
class Payment:
    """A job whose lines are all final. It is true only if they have all succeeded."""

    outcome: str
    """The cause of its first refusal, or else the outcome of its first line."""
    repeat: bool
    """It was final before this call, which has moved no money."""
    results: tuple[LineResult, ...]
    confirmation: Confirmation | None
    """Its receipt, if the call has come by one. `receipt` fetches any other."""

    def __bool__(self) -> bool:
        return all(self.results)


@dataclass(frozen=True, slots=True)
class PaymentStatus:
    """What has become of a submission. It has no truth value, since a `pending` one may still settle."""

    state: Literal["final", "pending", "expired"]
    is_success: bool
    """It is final, and all its lines have succeeded."""
    outcomes: tuple[str, ...]
    height: int | None
    index: int | None

    def __bool__(self) -> bool:
        raise TypeError("a payment that is pending is neither paid nor unpaid: look at `state`")


@dataclass(frozen=True, slots=True)
class Answered:
    """The result of answering a hold or a deal. It is true if what was asked has happened, now or before."""

    outcome: str
    is_success: bool
    repeat: bool
    confirmation: Confirmation | None

    def __bool__(self) -> bool:
        return self.is_success


@dataclass(frozen=True, slots=True)
class HoldStatus:
    id: bytes
    payer: int
    payee: int
    amount: int
    until_us: int
    state: Literal["open", "accepted", "rejected", "expired"]
    """Only this says whether it has expired. No clock does."""
    accepted_amount: int
    reason: str | None
    placed_height: int
    ended_height: int | None


@dataclass(frozen=True, slots=True)
class DealStatus:
    state: Literal["open", "settled", "cancelled", "expired"]
    joined: tuple[int, ...]
    """The accounts that have joined, while it is open."""
    ended_height: int | None


@dataclass(frozen=True, slots=True)
class Currency:
    code: str
    exponent: int
    """How many decimal places a minor unit has."""
    issuer: int | None
    supply: int
    paused: bool


@dataclass(frozen=True, slots=True)
class Institution:
    """The record of a bank that runs no validator."""

    number: int
    bics: tuple[str, ...]
    """Each has 11 characters. The first is its permanent id, and the last is today's."""
    clearing_ids: tuple[str, ...]
    member: int
    """The member that its accounts have for life."""
    sponsor: int
    accounts: tuple[int, ...]
    """Today's settlement accounts, of which it has one in each currency."""
    adapter: str
    is_open: bool
    is_signed_off: bool


@dataclass(frozen=True, slots=True)
class Credit:
    """Money that an account has gained for good. Its block, its index and its payee identify it."""

    height: int
    index: int
    time_us: int
    id: UUID
    transfer: Transfer
    """Who has gained what. A deal has no single payer, so its transfer names the payee twice."""
    block: bytes
    """Its block's hash and the recoveries before it, which a feed takes as `last_block`."""
    line: Line
    """What was signed: the transfer itself, an `Accept`, an `Issue`, or the last `Join` of a deal."""


@dataclass(frozen=True, slots=True)
class Row:
    """One effect of a line on one account. Its block, index, account and kind identify it."""

    height: int
    index: int
    time_us: int
    id: UUID
    account: int
    kind: Literal["debit", "credit", "held", "released", "notice", "refused"]
    amount: int
    """What has moved, which can differ from the amount of the line."""
    line: Line
    outcome: str
    hold: bytes | None
    """The id of the line's hold or deal."""


@dataclass(frozen=True, slots=True)
class FeedRow(Row):
    block: bytes
    """As in a `Credit`."""


@dataclass(frozen=True, slots=True)
class StatementRow(Row):
    currency: int
    balance: int
    """After this row, in all the holder's accounts in that currency."""
    held: int


@dataclass(frozen=True, slots=True)
class Totals:
    """All of a holder's accounts in one currency, over a statement's period."""

    code: str
    opening_balance: int
    opening_held: int
    debited: int
    credited: int
    closing_balance: int
    closing_held: int


@dataclass(frozen=True, slots=True)
class Statement:
    since_us: int
    until_us: int
    opening_height: int
    closing_height: int
    totals: dict[int, Totals]
    """By the number of the currency."""
    rows: tuple[StatementRow, ...]
