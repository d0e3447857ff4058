"""The binary encoding of all that is signed or hashed."""

from collections.abc import Callable, Sequence
from typing import TypeVar

T = TypeVar("T")


class ProofError(Exception):
    """The bytes are malformed, or do not prove what they claim."""


def require(condition: bool, problem: str) -> None:
    if not condition:
        raise ProofError(problem)


def whole(value: int, bits: int, meaning: str) -> int:
    """A caller's number. Python would take `True` for 1, and "7" would equal no account."""
    if not isinstance(value, int) or isinstance(value, bool) or value < 0 or value >> bits:
        raise ValueError(f"{value!r} is not {meaning}")
    return value


def account_number(value: int) -> int:
    return whole(value, 32, "the number of an account")


def uint(value: int, size: int) -> bytes:
    return value.to_bytes(size, "little")


def string(text: str) -> bytes:
    if not isinstance(text, str):
        raise ValueError(f"{text!r} is not a string")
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

    def skip(self, expected: bytes) -> bool:
        """Takes `expected` if that comes next."""
        is_next = self._data.startswith(expected, self.position)
        self.position += is_next * len(expected)
        return is_next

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
            raise ProofError(f"there is no variant {number}")
        return number

    def flag(self) -> bool:
        return self.variant(2) == 1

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
