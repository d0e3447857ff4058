"""The binary encoding of all that is signed or hashed."""

from collections.abc import Callable, Sequence
from typing import TypeVar

T = TypeVar("T")


class ProofError(Exception):
    """The bytes are malformed, or do not prove what they claim."""


class NewerFormat(Exception):
    """The bytes may well be sound, but only a later release can tell."""

    def __init__(self, novelty: str) -> None:
        super().__init__(f"upgrade this verifier, which has met {novelty}")


def require(condition: bool, problem: str) -> None:
    if not condition:
        raise ProofError(problem)


def uint(value: int, size: int) -> bytes:
    return value.to_bytes(size, "little")


def string(text: str) -> bytes:
    encoded = text.encode()
    return uint(len(encoded), 4) + encoded


def listed(items: Sequence[bytes]) -> bytes:
    return uint(len(items), 4) + b"".join(items)


def optional(item: bytes | None) -> bytes:
    return b"\0" if item is None else b"\1" + item


class Reader:
    """Takes values off the front of bytes from an untrusted source."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self.position = 0

    def take(self, size: int) -> bytes:
        start = self.position
        self.position = end = start + size
        if end > len(self._data):
            raise ProofError("the bytes end too soon")
        return self._data[start:end]

    def since(self, start: int) -> bytes:
        """The encoding of all that was read from position `start` on."""
        return self._data[start : self.position]

    def digest(self) -> bytes:
        return self.take(32)

    def uint(self, size: int) -> int:
        return int.from_bytes(self.take(size), "little")

    def variant(self, count: int) -> int:
        number = self.uint(1)
        if number >= count:
            raise NewerFormat(f"the unknown variant {number}")
        return number

    def flag(self) -> bool:
        require((byte := self.uint(1)) < 2, "a flag is neither 0 nor 1")
        return byte == 1

    def flags(self, count: int) -> list[bool]:
        if (bits := self.uint(1)) >> count:
            raise NewerFormat("an unknown flag")
        return [bool(bits >> bit & 1) for bit in range(count)]

    def string(self) -> str:
        try:
            return self.take(self.uint(4)).decode()
        except UnicodeDecodeError as error:
            raise ProofError("a string is not UTF-8") from error

    def listed(self, item: Callable[["Reader"], T]) -> tuple[T, ...]:
        return tuple([item(self) for _ in range(self.uint(4))])

    def optional(self, item: Callable[["Reader"], T]) -> T | None:
        return item(self) if self.flag() else None


def decode(data: bytes, item: Callable[[Reader], T]) -> T:
    reader = Reader(data)
    value = item(reader)
    require(reader.position == len(data), "bytes are left over")
    return value
