"""Reads what a payer has signed."""

from dataclasses import dataclass
from typing import Any, Self
from uuid import UUID

from .encoding import NewerFormat, Reader, require
from .genesis import Model

OPERATIONS = ("pay", "hold", "accept", "reject", "release", "join", "cancel", "issue", "redeem")
PLAIN_DETAIL = bytes(2)


@dataclass(frozen=True)
class Line:
    payer: int
    payee: int
    amount: int
    reference: str
    operation: str
    details: dict[str, Any]
    """Its flags and its operation's fields, under the names that the formats page gives them."""
    encoding: bytes
    signed_size: int
    """A plain transfer takes fewer bytes in its submission than as a line."""

    @classmethod
    def read_transfer(cls, reader: Reader) -> Self:
        start = reader.position
        return cls(
            *_read_transfer(reader), "pay", {}, reader.since(start) + PLAIN_DETAIL, reader.position - start
        )

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start, transfer = reader.position, _read_transfer(reader)
        has_tag, has_digest, linked, is_return = reader.flags(4)
        flagged = {
            "tag": has_tag and reader.take(16),
            "digest": has_digest and reader.digest(),
            "linked": linked,
            "is_return": is_return,
        }
        operation = OPERATIONS[reader.variant(len(OPERATIONS))]
        details = {name: value for name, value in flagged.items() if value} | _read_fields(reader, operation)
        return cls(*transfer, operation, details, reader.since(start), reader.position - start)


def _read_transfer(reader: Reader) -> tuple[int, int, int, str]:
    return reader.uint(4), reader.uint(4), reader.uint(8), reader.string()


def _read_fields(reader: Reader, operation: str) -> dict[str, Any]:
    match operation:
        case "hold":
            return {"until": reader.uint(8)}
        case "accept":
            return {"hold": reader.digest(), "held": reader.uint(8)}
        case "reject":
            return {"hold": reader.digest(), "reason": reader.take(4).decode("latin-1")}
        case "release":
            return {"hold": reader.digest()}
        case "join" | "cancel":
            return {"nonce": reader.take(16), "until": reader.uint(8), "parties": reader.listed(_read_party)}
    return {}


def _read_party(reader: Reader) -> tuple[int, int]:
    return reader.uint(4), int.from_bytes(reader.take(16), "little", signed=True)


@dataclass(frozen=True)
class Name:
    label: str
    job: bytes
    offsets: tuple[tuple[int, int], ...] = ()
    part: int | None = None
    """Versions 1 and 2 have this in place of offsets."""

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.string(), reader.take(16), reader.listed(lambda it: (it.uint(4), it.uint(4))))

    @classmethod
    def read_old(cls, reader: Reader) -> Self:
        return cls(label=reader.string(), part=reader.uint(4), job=reader.take(16))


@dataclass(frozen=True)
class Content:
    id: UUID
    name: Name | None
    action: tuple[Line, ...] | bytes
    """Lines, or the encoding of an order."""
    generation: bytes | None = None
    """Versions 1 and 2 have none, and none of the conditions below."""
    after: tuple[str, int, UUID] | None = None
    not_after: int | None = None
    fence: int | None = None

    @classmethod
    def read(cls, reader: Reader) -> Self:
        id, version = UUID(bytes=reader.take(16)), reader.uint(1)
        if version < 2:
            return cls(id, Name.read_old(reader) if version else None, _read_action(reader, is_old=True))
        if version > 3:
            raise NewerFormat(f"a submission of version {version}")
        require(version == 3, "a submission of version 2 does not give its version")
        generation, (has_name, has_after, has_deadline, has_fence) = reader.take(8), reader.flags(4)
        name = Name.read(reader) if has_name else None
        after = (*_read_scope(reader), UUID(bytes=reader.take(16))) if has_after else None
        not_after, fence = (reader.uint(8) if is_there else None for is_there in (has_deadline, has_fence))
        return cls(id, name, _read_action(reader, is_old=False), generation, after, not_after, fence)


@dataclass(frozen=True)
class Submission:
    key: bytes
    signature: bytes
    content: Content
    encoding: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.position
        return cls(reader.take(32), reader.take(64), Content.read(reader), reader.since(start))


def read_switch(reader: Reader) -> tuple[str, Model, int]:
    return reader.string(), Model.read(reader), reader.uint(8)


def read_rejoin(reader: Reader) -> tuple[int, int]:
    return reader.uint(2), reader.uint(16)


def _read_scope(reader: Reader) -> tuple[str, int]:
    return ("member", reader.uint(2)) if reader.flag() else ("account", reader.uint(4))


def _read_action(reader: Reader, is_old: bool) -> tuple[Line, ...] | bytes:
    start = reader.position
    match reader.variant(4 if is_old else 7):
        case 0:
            return reader.listed(Line.read_transfer)
        case 1:
            reader.uint(2)
            _skip_order(reader, is_old)
        case 2:
            read_rejoin(reader)
        case 3:
            reader.take(2 + 1)
        case 4:
            return reader.listed(Line.read)
        case 5:
            reader.uint(4)
            reader.take(0 if reader.variant(2) else 8)
        case 6:
            reader.uint(2)
            if reader.variant(2):
                reader.listed(lambda old_name: old_name.take(14 + 8 + 8 + 8 + 8))
            reader.digest()
    return reader.since(start)


def _skip_order(reader: Reader, is_old: bool) -> None:
    match order := reader.variant(7 if is_old else 13):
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
        case 5:
            reader.take(8 + 2 + 32)
        case 7:
            reader.take(32 + 1 + 4)
        case 8:
            reader.take(8 + 1)
            reader.string()
            reader.take(1 + 2 + 32)
        case 9:
            reader.take(8 + 32)
            reader.optional(lambda gap: gap.take(8 + 8))
        case 10:
            reader.take(8 + 1)
            reader.optional(lambda threshold: threshold.variant(2))
        case 11:
            reader.take(8 + 2)
            if reader.variant(2):
                reader.optional(lambda successor: successor.uint(2))
            else:
                reader.string()
                reader.take(32 + 32)
                _skip_contact(reader)
                reader.take(64 + 64)
        case 12:
            _skip_contact(reader)
    if order in (4, 5, 8, 9, 10, 11):
        reader.listed(lambda approval: approval.take(2 + 64))


def _skip_contact(reader: Reader) -> None:
    for _address in range(2):
        reader.optional(Reader.string)
    for _certificates in range(2):
        reader.optional(lambda fingerprints: fingerprints.listed(Reader.digest))
