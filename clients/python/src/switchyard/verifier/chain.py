"""Headers and certificates, as they are encoded."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

from .crypto import digest
from .encoding import Reader, decode, listed, optional, require, string, uint
from .genesis import Genesis, Model
from .submission import read_rejoin, read_switch

SEAL = 0
BLOCK_CLAIM = 2
NAMES_PROTOCOL = 2
FIRST_DECIDED_ROUND = 2**63
FIRST_RANKED_ROUND = 2**63 + 2**62


@dataclass(frozen=True)
class Era:
    """A run of epochs with the same keys and fault model."""

    first: int
    id: bytes

    @classmethod
    def beginning(
        cls, parent: bytes, first: int, model: Model, validators: Sequence[bytes], operators: Sequence[bytes]
    ) -> Self:
        keys = listed(validators) + listed(operators)
        return cls(first, digest("era", parent + uint(first, 8) + uint(model, 1) + keys))


@dataclass(frozen=True)
class Epoch:
    number: int
    protocol: str
    model: Model
    validator_keys: tuple[bytes, ...]
    operator_keys: tuple[bytes, ...]
    era: Era | None
    """None in version 1, where each epoch is an era of its own."""

    @classmethod
    def read(cls, reader: Reader) -> Self:
        number = reader.uint(8)
        is_version_1 = number != 0
        if not is_version_1:
            require(reader.uint(1) == 2, "the epoch has an unknown version")
            number = reader.uint(8)
        epoch = number, reader.string(), Model.read(reader), reader.listed(Reader.digest)
        _first_leader, _rejoined = reader.uint(2), reader.listed(read_rejoin)
        if is_version_1:
            return cls(*epoch, (), None)
        return cls(*epoch, reader.listed(Reader.digest), Era(reader.uint(8), reader.digest()))

    def own_era(self, parent: bytes) -> Era:
        """The era that this epoch would begin after a header whose parent is `parent`."""
        return Era.beginning(parent, self.number, self.model, self.validator_keys, self.operator_keys)

    def has_signers_of(self, other: "Epoch") -> bool:
        return (self.model, self.validator_keys, self.operator_keys) == (
            other.model,
            other.validator_keys,
            other.operator_keys,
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
    next_epoch: Epoch | None
    hash: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.position
        height, parent, epoch, time_us = reader.uint(8), reader.digest(), reader.uint(8), reader.uint(8)
        _sequence, _part, entries, _transfers = reader.uint(8), reader.uint(4), reader.uint(4), reader.uint(4)
        roots = reader.digest(), reader.digest()
        _motions, _pending_switch, flags = reader.uint(8), reader.optional(read_switch), reader.variant(4)
        protocol = reader.string() if flags & NAMES_PROTOCOL else None
        next_epoch = reader.optional(Epoch.read)
        block_hash = digest("header", reader.since(start))
        return cls(height, parent, epoch, time_us, entries, *roots, protocol, next_epoch, block_hash)

    @classmethod
    def of_genesis(cls, genesis: Genesis) -> Self:
        first_epoch = uint(1, 8) + string(genesis.protocol) + uint(genesis.model, 1)
        first_epoch += listed(genesis.validator_keys) + uint(0, 2) + listed([])
        if genesis.version > 1:
            keys = genesis.validator_keys, genesis.operator_keys
            era = uint(1, 8) + Era.beginning(genesis.network_id, 1, genesis.model, *keys).id
            first_epoch = uint(0, 8) + uint(2, 1) + first_epoch + listed(genesis.operator_keys) + era
        head = uint(0, 8) + genesis.network_id + uint(0, 8) + uint(genesis.time_us, 8)
        return decode(head + bytes(8 + 4 + 4 + 4 + 32 + 32 + 8 + 1 + 1) + optional(first_epoch), cls.read)

    def place(self) -> tuple[int, int]:
        """It grows along the chain, and also across a recovery that goes back to a lower height."""
        return (self.next_epoch.number if self.next_epoch else self.epoch), self.height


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


@dataclass(frozen=True)
class Handoff:
    header: Header
    certificate: Certificate
    encoding: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.position
        return cls(Header.read(reader), Certificate.read(reader), reader.since(start))

    def is_recovery(self) -> bool:
        """Whether it gives up every other block from its own height on. A later one has a higher round."""
        epoch = self.header.next_epoch
        return epoch is not None and epoch.begins_era() and self.certificate.round >= FIRST_DECIDED_ROUND


@dataclass(frozen=True)
class Decision:
    """The members' decision to recover, with its approvals, which are unchecked."""

    round: int
    validator_keys: tuple[bytes, ...]
    encoding: bytes
    approvals: dict[int, bytes]

    @classmethod
    def decode(cls, encoding: bytes, approvals: bytes) -> Self:
        start = Reader(encoding)
        signed = decode(approvals, read_signatures)
        return cls(FIRST_RANKED_ROUND | start.uint(8), start.listed(Reader.digest), encoding, dict(signed))


@dataclass(frozen=True)
class Finality:
    headers: tuple[Header, ...]
    certificate: Certificate
    encoding: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.position
        return cls(reader.listed(Header.read), Certificate.read(reader), reader.since(start))
