"""What a client signs: lines that move money, orders, and the conditions on either."""

import os
import time
from collections.abc import Iterable, Mapping
from dataclasses import KW_ONLY, dataclass, field
from typing import TypeAlias
from uuid import UUID

from . import _native

_UUID_KIND_MASK, _UUID_VERSION_7 = 0xF << 76 | 0b11 << 62, 7 << 76 | 0b10 << 62


@dataclass(frozen=True, slots=True)
class Line:
    """What all operations on money have. Use one of the kinds below."""

    payer: int
    payee: int
    amount: int
    """Whole minor units."""
    reference: str = ""
    _: KW_ONLY
    linked: bool = False
    """It settles together with the next line, or not at all."""
    tag: UUID | None = None
    """The payment's identity outside the ledger, such as a UETR."""
    digest: bytes | None = None
    """The salted digest of the payment's message, in 32 bytes."""
    is_return: bool = False
    """It returns the payment that has the same tag."""


@dataclass(frozen=True, slots=True)
class Transfer(Line):
    """Pays the amount at once."""


@dataclass(frozen=True, slots=True, kw_only=True)
class Hold(Line):
    """Reserves the amount for the payee, who can accept it until `until_us`."""

    until_us: int


@dataclass(frozen=True, slots=True, kw_only=True)
class Accept(Line):
    """The payee takes `amount` out of the `held` amount, and frees the rest.

    Like a `Reject`, it must repeat the hold's `tag`, `digest` and `is_return`, or it is `unknown_hold`."""

    hold: bytes
    held: int


@dataclass(frozen=True, slots=True, kw_only=True)
class Reject(Line):
    """The payee frees the whole hold. The reason is four capitals or digits, as in ISO 20022."""

    hold: bytes
    reason: str


@dataclass(frozen=True, slots=True, kw_only=True)
class Release(Line):
    """The ledger itself frees an expired hold, or a share of a failed deal. Only feeds have it."""

    hold: bytes


@dataclass(frozen=True, slots=True, kw_only=True)
class Join(Line):
    """A party holds its debit, and the last party settles the deal. `Deal.join` makes one."""

    deal: "Deal"


@dataclass(frozen=True, slots=True, kw_only=True)
class Cancel(Line):
    """A party ends a deal that has not settled. `Deal.cancel` makes one."""

    deal: "Deal"


@dataclass(frozen=True, slots=True)
class Issue(Line):
    """The issuer's account, as the payer, creates the amount for the payee."""


@dataclass(frozen=True, slots=True)
class Redeem(Line):
    """The issuer's account, as both payer and payee, destroys the amount out of its own balance."""


@dataclass(frozen=True, slots=True)
class Notice(Line):
    """An order has changed the accounts from `payer` up to `payee`, and moved nothing. Only rows have it."""

    operation: str = ""
    """`open_accounts`, `resume_currency`, or `raise_fence` with the fence's number as the reference."""


@dataclass(frozen=True, init=False)
class Deal:
    """Payments among several accounts that settle together, once every party has joined."""

    parties: tuple[tuple[int, int], ...]
    """Each account with what it gains, which is negative if it pays."""
    until_us: int
    nonce: UUID
    """It tells two deals with the same amounts apart. `make_deal` draws it."""

    def __init__(
        self, parties: Mapping[int, int] | Iterable[tuple[int, int]], until_us: int, nonce: UUID
    ) -> None:
        pairs = parties.items() if isinstance(parties, Mapping) else parties
        self.__dict__.update(parties=tuple(sorted(pairs)), until_us=until_us, nonce=nonce)

    @property
    def id(self) -> bytes:
        return _native.deal_id(self)

    def join(self, account: int, reference: str = "") -> Join:
        return Join(account, account, max(0, -dict(self.parties).get(account, 0)), reference, deal=self)

    def cancel(self, account: int, reference: str = "") -> Cancel:
        return Cancel(account, account, 0, reference, deal=self)


class Order:
    """A change that moves no money. Use one of the kinds below."""


@dataclass(frozen=True)
class OpenAccounts(Order):
    """Opens `count` accounts under one public key. The member's operator key signs it."""

    member: int
    key: bytes
    count: int = 1
    currency: int = 0


@dataclass(frozen=True)
class FreezeAccount(Order):
    member: int
    account: int
    frozen: bool = True


@dataclass(frozen=True)
class RekeyAccount(Order):
    member: int
    account: int
    key: bytes


@dataclass(frozen=True)
class CurrencyMotion:
    """Makes a new account of the member `issuer` the one that issues a currency. See `propose_currency`."""

    generation: bytes
    number: int
    """The motion lapses once the members have carried another, or at a recovery."""
    currency: int
    code: str
    exponent: int
    issuer: int
    key: bytes

    def approve(self, operator: "_native.SecretKey") -> bytes:
        """A member's approval. It needs no network."""
        return _native.approve_currency(self, operator)


@dataclass(frozen=True)
class SetCurrency(Order):
    """Carries a motion that a quorum of members have approved. Any member's operator key signs it."""

    member: int
    motion: CurrencyMotion
    approvals: Mapping[int, bytes]


Lines: TypeAlias = Line | Iterable[Line] | Order


@dataclass(frozen=True)
class After:
    """An earlier submission, by its id and the account or the member that has signed it."""

    id: UUID
    account: int | None = None
    member: int | None = None


@dataclass(frozen=True)
class Terms:
    """Signed conditions. They are no part of a job's contents, so a rerun may have others."""

    not_after_us: int | None = None
    """No block with a later time includes it."""
    after: After | None = None
    """No block includes it before that submission, which must be less than a minute old."""
    fence: int | None = None
    """From `raise_fence`. No block includes it after a later raise, or after an accepted rollback."""


@dataclass(frozen=True)
class Name:
    label: str
    job: bytes
    offsets: tuple[tuple[int, int], ...]
    """For each account that acts, how many of its lines come before these, and how many it has in all."""

    @staticmethod
    def of_job(label: str, transfers: Lines, cut: range | None = None) -> "Name":
        """`transfers` are the whole job, of which the submission holds those in `cut`."""
        return _native.name_of_job(label, transfers, cut)


@dataclass(frozen=True)
class Content:
    id: UUID
    name: Name | None
    action: tuple[Line, ...] | bytes
    """Lines, or the encoding of an order."""
    generation: bytes | None = None
    """Only submissions from before release 0.7.0 have none."""
    terms: Terms = field(default_factory=Terms)


def new_id(block_time_us: int = 0) -> UUID:
    """A UUIDv7, dated now or by a block that is later. Its submission must be included within 60 seconds."""
    raw = max(time.time_ns() // 1000, block_time_us) // 1000 << 80 | int.from_bytes(os.urandom(10))
    return UUID(int=raw & ~_UUID_KIND_MASK | _UUID_VERSION_7)
