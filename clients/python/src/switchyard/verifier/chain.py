"""Headers and certificates, as they are encoded."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Self

from .crypto import digest
from .encoding import Reader, decode, listed, optional, require, string, uint
from .genesis import Genesis, Model
from .submission import read_rejoin, read_switch

SEAL = 0
BLOCK_CLAIM = 2
RETIRED_EXTENSION = 1
RECOVERY_EXTENSION = 2
ROSTER_EXTENSION = 8
SEALED_BLOCKS_EXTENSION = 12
INSTITUTIONS_EXTENSION = 13
LONG_SET = b"switchyard: a longer set follows"
FIRST_OLD_RECOVERY_ROUND = 2**63
FIRST_RECOVERY_ROUND = 2**63 + 2**62 + 2**61


def read_extensions(reader: Reader) -> dict[int, bytes]:
    pairs = reader.listed(lambda item: (item.uint(2), item.take(item.uint(4))))
    require(all(a < b for (a, _), (b, _) in pairwise(pairs)), "the extensions do not ascend")
    return dict(pairs)


def read_members(reader: Reader) -> frozenset[int]:
    first = reader.take(32)
    bits = reader.uint(128) if first == LONG_SET else int.from_bytes(first, "little")
    return frozenset(member for member in range(bits.bit_length()) if bits >> member & 1)


@dataclass(frozen=True)
class Era:
    """A run of epochs with the same members, keys and fault model."""

    first: int
    id: bytes

    @classmethod
    def beginning(
        cls,
        parent: bytes,
        first: int,
        model: Model,
        validators: Sequence[bytes],
        operators: Sequence[bytes],
        retired: bytes = b"",
    ) -> Self:
        keys = listed(validators) + listed(operators) + retired
        return cls(first, digest("era", parent + uint(first, 8) + uint(model, 1) + keys))


@dataclass(frozen=True)
class Epoch:
    version: int
    number: int
    protocol: str
    model: Model
    validator_keys: tuple[bytes, ...]
    operator_keys: tuple[bytes, ...] = ()
    era: Era | None = None
    """None in version 1, where each epoch is an era of its own."""
    generation: bytes | None = None
    extensions: dict[int, bytes] = field(default_factory=dict)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        version, number = 1, reader.uint(8)
        if number == 0:
            version = reader.uint(1)
            require(version > 1, "an epoch of version 1 does not give its version")
            number = reader.uint(8)
        epoch = version, number, reader.string(), Model.read(reader), reader.listed(Reader.digest)
        _first_leader, _rejoined = reader.uint(2), reader.listed(read_rejoin)
        if version == 1:
            return cls(*epoch)
        era = reader.listed(Reader.digest), Era(reader.uint(8), reader.digest())
        if version == 2:
            return cls(*epoch, *era)
        return cls(*epoch, *era, reader.digest(), read_extensions(reader))

    def is_after_recovery(self) -> bool:
        return RECOVERY_EXTENSION in self.extensions

    def sealed_blocks(self) -> tuple[dict[int, bytes], range]:
        """The hashes that its rollback lists, by height, and the heights of sealed blocks that it omits."""
        if SEALED_BLOCKS_EXTENSION not in self.extensions:
            return {}, range(0)
        certified, block, unlisted, hashes = decode(
            self.extensions[SEALED_BLOCKS_EXTENSION],
            lambda reader: (reader.uint(8), reader.digest(), reader.uint(4), reader.listed(Reader.digest)),
        )
        left_out = range(certified + 1, certified + 1 + unlisted)
        return {certified: block} | dict(enumerate(hashes, left_out.stop)), left_out

    def own_era(self, parent: bytes) -> Era:
        """The era that this epoch would begin after a header whose parent is `parent`."""
        if self.is_after_recovery():
            parent = digest("recovery", parent + self.extensions[RECOVERY_EXTENSION])
        keys, retired = (self.validator_keys, self.operator_keys), self.extensions.get(RETIRED_EXTENSION, b"")
        return Era.beginning(parent, self.number, self.model, *keys, retired)

    def members(self) -> frozenset[int]:
        """Those that have a seat. A retired member's keys stay in the lists, and count for nothing."""
        retired = decode(self.extensions.get(RETIRED_EXTENSION, bytes(32)), read_members)
        numbers = frozenset(range(len(self.validator_keys)))
        require(retired < numbers, f"no network can have the members of epoch {self.number}")
        return numbers - retired

    def require_signers(self, signers: Sequence[int]) -> None:
        is_sound = all(a < b for a, b in pairwise(signers)) and self.members().issuperset(signers)
        require(is_sound, "the signers are repeated, unknown, retired or out of order")

    def has_signers_of(self, other: "Epoch") -> bool:
        return (self.model, self.validator_keys, self.operator_keys, self.members()) == (
            other.model,
            other.validator_keys,
            other.operator_keys,
            other.members(),
        )

    def begins_era(self) -> bool:
        return self.era is None or self.era.first == self.number


@dataclass(frozen=True)
class Header:
    height: int
    parent: bytes
    epoch: int
    time_us: int
    entries: int
    entries_root: bytes
    state_root: bytes
    protocol: str | None
    generation: bytes | None
    extensions: dict[int, bytes]
    next_epoch: Epoch | None
    hash: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.position
        height, parent, epoch, time_us = reader.uint(8), reader.digest(), reader.uint(8), reader.uint(8)
        _sequence, _part, entries, _transfers = reader.uint(8), reader.uint(4), reader.uint(4), reader.uint(4)
        roots = reader.digest(), reader.digest()
        _motions, _pending_switch = reader.uint(8), reader.optional(read_switch)
        _epoch_ending, has_protocol, has_generation = reader.flags(3)
        protocol = reader.string() if has_protocol else None
        generation, extensions = (reader.digest(), read_extensions(reader)) if has_generation else (None, {})
        rest = *roots, protocol, generation, extensions, reader.optional(Epoch.read)
        return cls(height, parent, epoch, time_us, entries, *rest, digest("header", reader.since(start)))

    def frozen_members(self) -> tuple[int, ...]:
        """Those that have retired without a successor, so that all their accounts are frozen."""
        mark = self.extensions.get(ROSTER_EXTENSION, bytes(32) + listed([]))
        return decode(mark[32:], lambda reader: reader.listed(lambda item: item.uint(2)))

    @classmethod
    def of_genesis(cls, genesis: Genesis) -> Self:
        first_epoch = uint(1, 8) + string(genesis.protocol) + uint(genesis.model, 1)
        first_epoch += listed(genesis.validator_keys) + uint(0, 2) + listed([])
        if genesis.version > 1:
            keys = genesis.validator_keys, genesis.operator_keys
            era = uint(1, 8) + Era.beginning(genesis.network_id, 1, genesis.model, *keys).id
            first_epoch = (
                uint(0, 8) + uint(genesis.version, 1) + first_epoch + listed(genesis.operator_keys) + era
            )
        if genesis.version > 2:
            first_epoch += genesis.network_id + listed([])
        head = uint(0, 8) + genesis.network_id + uint(0, 8) + uint(genesis.time_us, 8)
        return decode(head + bytes(8 + 4 + 4 + 4 + 32 + 32 + 8 + 1 + 1) + optional(first_epoch), cls.read)


def read_signatures(reader: Reader) -> tuple[tuple[int, bytes], ...]:
    return reader.listed(lambda item: (item.uint(2), item.take(64)))


@dataclass(frozen=True)
class Certificate:
    statement: bytes
    round: int
    height: int
    block_hash: bytes
    needs: Model
    signatures: tuple[tuple[int, bytes], ...]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.position
        kind, round, _sequence, _subject = reader.uint(1), reader.uint(8), reader.uint(8), reader.digest()
        require((kind, reader.uint(1)) == (SEAL, BLOCK_CLAIM), "the statement seals no block")
        claim = reader.uint(8), reader.digest(), Model.read(reader)
        statement = reader.since(start)
        return cls(statement, round, *claim, read_signatures(reader))

    def is_of_old_recovery(self) -> bool:
        return FIRST_OLD_RECOVERY_ROUND <= self.round < FIRST_RECOVERY_ROUND

    def gives_up_crash_epoch(self) -> bool:
        return self.round >= FIRST_RECOVERY_ROUND and self.round % 2 == 1


@dataclass(frozen=True)
class Handoff:
    header: Header
    certificate: Certificate

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(Header.read(reader), Certificate.read(reader))


@dataclass(frozen=True)
class Finality:
    headers: tuple[Header, ...]
    certificate: Certificate
    starts_in: int | None = None
    """The receipt leaves out the handoffs that lead to this epoch."""
    ancestry: tuple[bytes, ...] = ()

    @classmethod
    def read(cls, reader: Reader) -> Self:
        if headers := reader.listed(Header.read):
            return cls(headers, Certificate.read(reader))
        tie = reader.optional(lambda item: item.uint(8)), reader.listed(Reader.digest)
        require(tie != (None, ()), "the tie to a checkpoint is empty")
        return cls(reader.listed(Header.read), Certificate.read(reader), *tie)
