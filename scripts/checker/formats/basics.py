"""Numbers, hashes, signatures and quorums."""

from __future__ import annotations

import struct
from functools import lru_cache

from blake3 import blake3
from nacl import bindings, exceptions

from kinds import Pair

SECOND = 10**6


def H(label: str, *parts: bytes) -> bytes:
    return blake3(b"".join(parts), key=f"switchyard 1 {label}".encode().ljust(32, b"\0")).digest()


def padded(*parts: bytes) -> bytes:
    return (data := b"".join(parts)) + bytes(-len(data) % 64)


def u8(n: int) -> bytes:
    return bytes([n])


def u16(n: int) -> bytes:
    return struct.pack("<H", n)


def u32(n: int) -> bytes:
    return struct.pack("<I", n)


def u64(n: int) -> bytes:
    return struct.pack("<Q", n)


def string(s: str) -> bytes:
    return u32(len(s.encode())) + s.encode()


def many(items: list[bytes]) -> bytes:
    return u32(len(items)) + b"".join(items)


def sign(pair: Pair, purpose: int, scope: bytes, message: bytes) -> bytes:
    return bindings.crypto_sign(b"\x25SWY1" + u8(purpose) + scope + message, pair[1])[:64]


@lru_cache(None)
def pair_of(seed: bytes) -> Pair:
    return bindings.crypto_sign_seed_keypair(seed)


@lru_cache(None)
def verify(key: bytes, signature: bytes, purpose: int, scope: bytes, message: bytes) -> bool:
    try:
        return (
            bindings.crypto_sign_open(signature + b"\x25SWY1" + u8(purpose) + scope + message, key)
            is not None
        )
    except exceptions.BadSignatureError:
        return False


def quorum(n: int, kind: str) -> int:
    f = (n - 1) // 3
    return {
        "crash": n // 2 + 1,
        "byzantine": (n + f) // 2 + 1,
        "exit": max(n + f - n // 2, (n + f) // 2 + 1),
    }[kind]
