"""The one file from which every proof starts."""

import json
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path
from typing import Any, Self

from .blake3_tree import CHUNK_BYTES, hash_from_left_edge
from .crypto import digest, hash_key
from .encoding import NewerFormat, Reader, listed, optional, string, uint

VERSIONS = (1, 2, 3, 4, 5, 6)


class Model(IntEnum):
    """Which faults an epoch survives, ordered by the size of its quorum."""

    CRASH = 0
    BYZANTINE = 1

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.variant(len(cls)))

    def quorum(self, validators: int) -> int:
        return (validators + (liars_max(validators) if self is Model.BYZANTINE else 0)) // 2 + 1


def liars_max(validators: int) -> int:
    return (validators - 1) // 3


@dataclass(frozen=True)
class Account:
    member: int
    key: bytes
    balance: int
    frozen: bool = False
    currency: int = 0
    held: int = 0
    fence: int = 0
    """Its key's. Once its institution is open, that has a fence which counts instead."""
    institution: int | None = None

    def encode(self) -> bytes:
        """Its bytes in a genesis."""
        return (
            uint(self.member, 2) + self.key + uint(self.balance, 8) + uint(2 * self.currency + self.frozen, 1)
        )


class Genesis:
    def __init__(self, fields: dict[str, Any]) -> None:
        self.version: int = fields["version"]
        if self.version not in VERSIONS:
            raise NewerFormat(f"a genesis of version {self.version}")
        self.time_us: int = fields["time"]
        self.protocol: str = fields["protocol"]
        self.model = Model[fields["model"].upper()]
        self.validator_keys = tuple(bytes.fromhex(member["validator_key"]) for member in fields["members"])
        self.operator_keys = tuple(bytes.fromhex(member["operator_key"]) for member in fields["members"])
        self._test: dict[str, int] | None = fields.get("test")
        self.is_short = "omitted" in fields
        """It leaves out the founding accounts, and still gives the network's id."""
        self._accounts: list[Account] = []
        self._head = self._encode_head(fields)
        if self.is_short:
            self.network_id = self._read_omitted(fields)
        else:
            self._accounts = [
                Account(**{**a, "key": bytes.fromhex(a["key"])}) for a in fields.get("accounts", [])
            ]
            self.network_id = digest("genesis", self._head + self._encode_accounts())

    @classmethod
    def load(cls, path: Path) -> Self:
        return cls(json.loads(path.read_text(encoding="utf-8-sig")))

    def _read_omitted(self, fields: dict[str, Any]) -> bytes:
        omitted = fields["omitted"]
        start = self._head + uint(omitted["accounts"], 4) + bytes.fromhex(omitted["next_bytes"])
        subtrees = [bytes.fromhex(subtree) for subtree in omitted["subtrees"]]
        is_subtree = len(start) >= CHUNK_BYTES and len(start).bit_count() == 1
        is_edge = is_subtree and {len(subtree) for subtree in subtrees} == {32}
        if not is_edge or self._test is not None or fields.get("accounts"):
            raise ValueError("the genesis's `omitted` does not stand for its accounts")
        return hash_from_left_edge(hash_key("genesis"), start, subtrees)

    def _encode_head(self, fields: dict[str, Any]) -> bytes:
        members = [
            string(member["name"]) + bytes.fromhex(member["validator_key"] + member["operator_key"])
            for member in fields["members"]
        ]
        head = uint(self.version, 4) + string(fields["name"]) + uint(self.time_us, 8)
        head += string(self.protocol) + uint(self.model, 1) + listed(members)
        currencies = [
            string(currency["code"]) + uint(currency["exponent"], 1) + _optional_u32(currency.get("issuer"))
            for currency in fields.get("currencies", [])
        ]
        return head + self._since_version_3(listed(currencies))

    def _since_version_3(self, encoded: bytes) -> bytes:
        if self.version < 3 and any(encoded):
            raise ValueError("the genesis has a field that the id of its version does not cover")
        return encoded if self.version >= 3 else b""

    def _encode_accounts(self) -> bytes:
        test = None
        if self._test is not None:
            sizes = {"seed": 8, "accounts": 4, "opening_balance": 8}
            test = b"".join(uint(self._test[field], size) for field, size in sizes.items())
            test += self._since_version_3(_optional_u32(self._test.get("account_keys")))
        return listed([account.encode() for account in self._accounts]) + optional(test)


def _optional_u32(number: int | None) -> bytes:
    return optional(None if number is None else uint(number, 4))
