"""Hashes and signatures, each of which names its purpose."""

from enum import IntEnum
from functools import cache, lru_cache

from blake3 import blake3
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from . import zip215

# Receipts share their handoffs, and those of one block share its certificate.
SIGNATURES_KEPT = 1024


class Purpose(IntEnum):
    SUBMISSION = 1
    STATEMENT = 2
    FRESHNESS = 33


@cache
def hash_key(label: str) -> bytes:
    return f"switchyard 1 {label}".encode().ljust(32, b"\0")


def digest(label: str, data: bytes, size: int = 32) -> bytes:
    return blake3(data, key=hash_key(label)).digest(size)


def signed_bytes(purpose: Purpose, scope: bytes, message: bytes) -> bytes:
    return b"\x25SWY1" + bytes([purpose]) + scope + message


@lru_cache(maxsize=SIGNATURES_KEPT)
def verifies(key: bytes, signed: bytes, signature: bytes) -> bool:
    """All that libsodium accepts passes ZIP-215, so the slow check runs only on what it refuses."""
    try:
        VerifyKey(key).verify(signed, signature)
    except BadSignatureError:
        return zip215.verifies(key, signed, signature)
    return True
