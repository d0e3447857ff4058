"""Hashes and signatures, each of which names its purpose."""

from enum import IntEnum
from functools import cache, lru_cache
from pathlib import Path
from typing import Self

from blake3 import blake3
from nacl.bindings import crypto_sign, crypto_sign_seed_keypair
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from . import zip215

# The clients of one process get the same certificates at about the same time.
SIGNATURES_KEPT = 1024


class Purpose(IntEnum):
    SUBMISSION = 1
    STATEMENT = 2
    DECISION = 8
    WITNESS = 32


@cache
def hash_key(label: str) -> bytes:
    return f"switchyard 1 {label}".encode().ljust(32, b"\0")


def digest(label: str, data: bytes) -> bytes:
    return blake3(data, key=hash_key(label)).digest()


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


class SecretKey:
    def __init__(self, seed: bytes) -> None:
        self.public_key, self._key = crypto_sign_seed_keypair(seed)

    @classmethod
    def load(cls, path: Path) -> Self:
        """Reads a key file, as `switchyard keygen` writes it."""
        if path.stat().st_mode & 0o077:
            raise PermissionError(f"other users can read or change {path}: run `chmod 600` on it")
        return cls(bytes.fromhex(path.read_text()))

    def sign(self, signed: bytes) -> bytes:
        return crypto_sign(signed, self._key)[:64]
