"""A follower's place, as it is stored between runs."""

from typing import NamedTuple, Self

from .chain import Header
from .encoding import uint

HASH_BYTES = 32
LANDMARK_BYTES = 16


class Landmark(NamedTuple):
    """The block that a recovery has made."""

    height: int
    hash_start: bytes

    @classmethod
    def of(cls, header: Header) -> Self:
        return cls(header.height, header.hash[:8])


class Bookmark(NamedTuple):
    """If a later recovery gives the block up, those before it show where the two chains part."""

    block: bytes
    recoveries: tuple[Landmark, ...]

    @classmethod
    def decode(cls, raw: bytes) -> Self:
        if not isinstance(raw, bytes) or len(raw) < HASH_BYTES or len(raw) % LANDMARK_BYTES:
            raise ValueError(f"{raw!r} is not a block's hash, or the `block` of a credit")
        rest = [raw[start : start + LANDMARK_BYTES] for start in range(HASH_BYTES, len(raw), LANDMARK_BYTES)]
        return cls(raw[:HASH_BYTES], tuple(Landmark(int.from_bytes(it[:8], "little"), it[8:]) for it in rest))

    def encode(self) -> bytes:
        return self.block + b"".join(uint(height, 8) + hash_start for height, hash_start in self.recoveries)
