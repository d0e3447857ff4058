"""What calls return. Times are microseconds since 1970, in UTC."""

from dataclasses import dataclass
from uuid import UUID

from ._native import Confirmation
from .lines import Line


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
class Credit:
    """Money that an account has received. Its block and index identify it."""

    height: int
    index: int
    time_us: int
    id: UUID
    transfer: Line
    block: bytes
    """Its block's hash and the recoveries before it, which `credits` takes as `last_block`."""
