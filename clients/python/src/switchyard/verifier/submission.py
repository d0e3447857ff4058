"""What a payer signs."""

import os
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import cache
from itertools import count
from struct import Struct
from typing import Self
from uuid import UUID

from .crypto import Purpose, SecretKey, digest, signed_bytes
from .encoding import Reader, account_number, decode, listed, optional, string, uint, whole
from .genesis import Model

ID_EARLY_US = 5_000_000
ID_LATE_MAX_US = 60_000_000
TRANSFERS_MAX = 2_000
REFERENCE_BYTES_MAX = 35
LABEL_BYTES_MAX = 64
UUID_KIND_MASK, UUID_VERSION_7 = 0xF << 76 | 0b11 << 62, 7 << 76 | 0b10 << 62
TIED = bytes.fromhex("8e7ab1")
TRANSFER_NUMBERS = Struct("<IIQ")


def new_id(block_time_us: int = 0) -> UUID:
    """A UUIDv7, dated now or by a block that is later. Its submission must be ordered within 60 seconds."""
    raw = max(time.time_ns() // 1000, block_time_us) // 1000 << 80 | int.from_bytes(os.urandom(10))
    return UUID(int=raw & ~UUID_KIND_MASK | UUID_VERSION_7)


def unnamed_id(block_time_us: int, era: bytes) -> UUID:
    """An accepted loss outdates ids by the clocks. One that is dated ahead of them is tied to its era."""
    if block_time_us - time.time_ns() // 1000 <= ID_EARLY_US:
        return new_id(block_time_us)
    serial = next(_serials(os.getpid())) % 2**32
    return UUID(bytes=(block_time_us // 1000).to_bytes(6) + TIED + era[:3] + serial.to_bytes(4))


@cache
def _serials(_process: int) -> Iterator[int]:
    """Many tied ids have one time, and too few bits to be drawn singly. Each process counts on its own."""
    return count(int.from_bytes(os.urandom(4)))


def id_time_us(id: UUID) -> int:
    return (id.int >> 80) * 1000


@dataclass(frozen=True)
class Transfer:
    payer: int
    payee: int
    amount: int
    """Whole minor units."""
    reference: str = ""

    @classmethod
    def read(cls, reader: Reader) -> Self:
        payer, payee, amount = TRANSFER_NUMBERS.unpack(reader.take(TRANSFER_NUMBERS.size))
        return cls(payer, payee, amount, reader.string())

    def encode(self) -> bytes:
        amount = whole(self.amount, 64, "an amount in whole minor units: 10.50 is written 1050")
        numbers = TRANSFER_NUMBERS.pack(account_number(self.payer), account_number(self.payee), amount)
        return numbers + string(self.reference)


def part_number(value: int) -> int:
    return whole(value, 32, "the number of a part")


@dataclass(frozen=True)
class Name:
    label: str
    part: int
    job: bytes

    @classmethod
    def of_job(cls, label: str, transfers: Sequence[Transfer], part: int = 0) -> Self:
        """`transfers` are those of the whole job, in all its parts."""
        return cls(label, part, digest("job", _encode_transfers(transfers))[:16])

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.string(), reader.uint(4), reader.take(16))

    def encode(self) -> bytes:
        return string(self.label) + uint(part_number(self.part), 4) + self.job


@dataclass(frozen=True)
class Content:
    id: UUID
    name: Name | None
    action: tuple[Transfer, ...] | bytes
    """Transfers, or the encoding of a member's order."""

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(UUID(bytes=reader.take(16)), reader.optional(Name.read), _read_action(reader))

    def encode(self) -> bytes:
        action = self.action if isinstance(self.action, bytes) else _encode_transfers(self.action)
        return self.id.bytes + optional(self.name.encode() if self.name else None) + action

    def check_limits(self) -> None:
        if self.name and not (1 <= len(self.name.label.encode()) <= LABEL_BYTES_MAX):
            raise ValueError(f"a name has 1 to {LABEL_BYTES_MAX} bytes")
        if isinstance(self.action, bytes):
            return
        if not 1 <= len(self.action) <= TRANSFERS_MAX:
            raise ValueError(f"a submission holds 1 to {TRANSFERS_MAX} transfers")
        for transfer in self.action:
            if len(transfer.reference.encode()) > REFERENCE_BYTES_MAX:
                raise ValueError(f"a reference has up to {REFERENCE_BYTES_MAX} bytes")

    def payer(self) -> int | None:
        """The first account debited, to which its id and its name belong."""
        return None if isinstance(self.action, bytes) or not self.action else self.action[0].payer

    def repeats(self, first: "Content") -> bool:
        """Whether the receipt of `first` answers this content."""
        same_job = self.id == first.id or self.name is not None
        return same_job and (self.name, self.action) == (first.name, first.action)


@dataclass(frozen=True)
class Submission:
    key: bytes
    signature: bytes
    content: Content
    _encoded: bytes = field(default=b"", init=False, repr=False, compare=False)

    @classmethod
    def sign(cls, network_id: bytes, key: SecretKey, content: Content) -> Self:
        encoded = content.encode()
        content.check_limits()
        signature = key.sign(signed_bytes(Purpose.SUBMISSION, network_id, encoded))
        submission = cls(key.public_key, signature, content)
        object.__setattr__(submission, "_encoded", key.public_key + signature + encoded)
        return submission

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.take(32), reader.take(64), Content.read(reader))

    @classmethod
    def decode(cls, encoded: bytes) -> Self:
        """The submission whose `encode()` was stored."""
        return decode(bytes(encoded), cls.read)

    def encode(self) -> bytes:
        return self._encoded or self.key + self.signature + self.content.encode()


def _encode_transfers(transfers: Sequence[Transfer]) -> bytes:
    return b"\0" + listed([transfer.encode() for transfer in transfers])


def read_switch(reader: Reader) -> tuple[str, Model, int]:
    return reader.string(), Model.read(reader), reader.uint(8)


def read_rejoin(reader: Reader) -> tuple[int, int]:
    return reader.uint(2), reader.uint(16)


def _read_action(reader: Reader) -> tuple[Transfer, ...] | bytes:
    start = reader.position
    match reader.variant(4):
        case 0:
            return reader.listed(Transfer.read)
        case 1:
            reader.uint(2)
            _skip_order(reader)
        case 2:
            read_rejoin(reader)
        case _:
            reader.take(2 + 1)
    return reader.since(start)


def _skip_order(reader: Reader) -> None:
    match reader.variant(7):
        case 0:
            reader.take(32)
        case 1:
            reader.uint(4)
            reader.flag()
        case 2:
            reader.take(4 + 32)
        case 3 | 6:
            reader.take(32 + 64)
        case 4:
            reader.uint(8)
            read_switch(reader)
            reader.flag()
            _skip_approvals(reader)
        case _:
            reader.take(8 + 2 + 32)
            _skip_approvals(reader)


def _skip_approvals(reader: Reader) -> None:
    reader.listed(lambda approval: approval.take(2 + 64))
