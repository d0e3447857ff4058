"""The one file from which every proof starts."""

import json
from bisect import bisect_right
from dataclasses import dataclass
from enum import IntEnum
from itertools import accumulate
from pathlib import Path
from typing import Any, Self

from .blake3_tree import CHUNK_BYTES, hash_from_left_edge
from .crypto import SecretKey, digest, hash_key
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
        self._test: dict[str, int] | None = fields.get("test")
        self.is_short = "omitted" in fields
        """It leaves out the founding accounts, and still gives the network's id."""
        self._accounts: list[Account] = []
        self._member_ends: list[int] = []
        self._head = self._encode_head(fields)
        self.omitted_count: int = fields["omitted"]["accounts"] if self.is_short else 0
        """How many founding accounts it leaves out."""
        if self.is_short:
            self.network_id = self._read_omitted(fields)
        else:
            self._accounts = [Account(**{**a, "key": bytes.fromhex(a["key"])}) for a in fields["accounts"]]
            self.network_id = digest("genesis", self._head + self._encode_accounts())

    @classmethod
    def load(cls, path: Path) -> Self:
        return cls(json.loads(path.read_text(encoding="utf-8-sig")))

    def account(self, number: int) -> Account | None:
        """The account's opening state. A short genesis has none."""
        if self._test is None:
            return self._accounts[number] if number < len(self._accounts) else None
        if number >= self._test["accounts"]:
            return None
        key = self.test_account_key(number).public_key
        return Account(number % len(self.validator_keys), key, self._test["opening_balance"])

    def likely_member(self, number: int) -> int | None:
        """The member that holds a founding account. A short genesis says so without proof."""
        if self.is_short:
            member = bisect_right(self._member_ends, number)
            return member if member < len(self._member_ends) else None
        return self.member_of(number)

    def member_of(self, number: int) -> int | None:
        """The member that holds a founding account, if the network's id covers that."""
        if self._test is not None:
            return number % len(self.validator_keys) if number < self._test["accounts"] else None
        return self._accounts[number].member if number < len(self._accounts) else None

    def claimed_accounts(self, member: int) -> tuple[range, range] | None:
        """What a short genesis says, without proof, are the member's founding accounts and everybody's."""
        if not self._member_ends:
            return None
        bounds = [0, *self._member_ends]
        return range(bounds[member], bounds[member + 1]), range(bounds[-1])

    def has_accounts(self, encoded: bytes) -> bool:
        """Whether these, each encoded, are the accounts that a short genesis leaves out."""
        return (
            digest("genesis", self._head + uint(self.omitted_count, 4) + encoded + optional(None))
            == self.network_id
        )

    def test_account_key(self, number: int) -> SecretKey:
        if self._test is None:
            raise ValueError("only a test network's keys can be derived")
        return SecretKey(digest("test key", uint(self._test["seed"], 8) + b"\2" + uint(number, 4)))

    def _read_omitted(self, fields: dict[str, Any]) -> bytes:
        omitted = fields["omitted"]
        start = self._head + uint(omitted["accounts"], 4) + bytes.fromhex(omitted["next_bytes"])
        subtrees = [bytes.fromhex(subtree) for subtree in omitted["subtrees"]]
        is_subtree = len(start) >= CHUNK_BYTES and len(start).bit_count() == 1
        is_edge = is_subtree and {len(subtree) for subtree in subtrees} == {32}
        if not is_edge or self._test is not None or fields.get("accounts"):
            raise ValueError("the genesis's `omitted` does not stand for its accounts")
        if (counts := omitted.get("by_member")) is not None:
            if (
                len(counts) != len(self.validator_keys)
                or min(counts) < 0
                or sum(counts) != omitted["accounts"]
            ):
                raise ValueError("the genesis's `by_member` does not add up to its accounts")
            self._member_ends = list(accumulate(counts))
        return hash_from_left_edge(hash_key("genesis"), start, subtrees)

    def _encode_head(self, fields: dict[str, Any]) -> bytes:
        members = [
            string(member["name"]) + bytes.fromhex(member["validator_key"] + member["operator_key"])
            for member in fields["members"]
        ]
        head = uint(self.version, 4) + string(fields["name"]) + uint(self.time_us, 8)
        return head + string(self.protocol) + uint(self.model, 1) + listed(members)

    def _encode_accounts(self) -> bytes:
        test = None
        if self._test is not None:
            sizes = {"seed": 8, "accounts": 4, "opening_balance": 8}
            test = b"".join(uint(self._test[field], size) for field, size in sizes.items())
        return listed([account.encode() for account in self._accounts]) + optional(test)
