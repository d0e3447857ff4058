"""The one file from which every proof starts."""

import json
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path
from typing import Any, Self

from .crypto import SecretKey, digest
from .encoding import Reader, listed, optional, string, uint

VERSIONS = (1, 2)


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

    def encode(self) -> bytes:
        return uint(self.member, 2) + self.key + uint(self.balance, 8) + uint(self.frozen, 1)


class Genesis:
    def __init__(self, fields: dict[str, Any]) -> None:
        self.version: int = fields["version"]
        if self.version not in VERSIONS:
            raise ValueError(f"the genesis has version {self.version}, and this client reads {VERSIONS}")
        self.time_us: int = fields["time"]
        self.protocol: str = fields["protocol"]
        self.model = Model[fields["model"].upper()]
        self.validator_keys = tuple(bytes.fromhex(member["validator_key"]) for member in fields["members"])
        self.operator_keys = tuple(bytes.fromhex(member["operator_key"]) for member in fields["members"])
        self._accounts = [Account(**{**a, "key": bytes.fromhex(a["key"])}) for a in fields["accounts"]]
        self._test: dict[str, int] | None = fields.get("test")
        self.network_id = digest("genesis", self._encode(fields))

    @classmethod
    def load(cls, path: Path) -> Self:
        return cls(json.loads(path.read_text(encoding="utf-8")))

    def account(self, number: int) -> Account | None:
        """The account's opening state."""
        if self._test is None:
            return self._accounts[number] if number < len(self._accounts) else None
        if number >= self._test["accounts"]:
            return None
        key = self.test_account_key(number).public_key
        return Account(number % len(self.validator_keys), key, self._test["opening_balance"])

    def test_account_key(self, number: int) -> SecretKey:
        if self._test is None:
            raise ValueError("only a test network's keys can be derived")
        return SecretKey(digest("test key", uint(self._test["seed"], 8) + b"\2" + uint(number, 4)))

    def _encode(self, fields: dict[str, Any]) -> bytes:
        members = [
            string(member["name"]) + bytes.fromhex(member["validator_key"] + member["operator_key"])
            for member in fields["members"]
        ]
        test = None
        if self._test is not None:
            sizes = {"seed": 8, "accounts": 4, "opening_balance": 8}
            test = b"".join(uint(self._test[field], size) for field, size in sizes.items())
        head = uint(self.version, 4) + string(fields["name"]) + uint(self.time_us, 8)
        accounts = listed([account.encode() for account in self._accounts])
        return (
            head + string(self.protocol) + uint(self.model, 1) + listed(members) + accounts + optional(test)
        )
