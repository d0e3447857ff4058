"""Headers, certificates, and the chain of epochs that says whose signatures count."""

from dataclasses import dataclass
from itertools import pairwise
from typing import Self

from .crypto import Purpose, digest, signed_bytes, verifies
from .encoding import ProofError, Reader, decode, listed, optional, require, string, uint
from .genesis import Genesis, Model
from .submission import read_rejoin, read_switch

SEAL = 0
BLOCK_CLAIM = 2


@dataclass(frozen=True)
class Epoch:
    number: int
    protocol: str
    model: Model
    validator_keys: tuple[bytes, ...]
    operator_keys: tuple[bytes, ...]
    era: bytes | None
    """None in version 1."""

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
        return cls(*epoch, reader.listed(Reader.digest), reader.digest())


@dataclass(frozen=True)
class Header:
    height: int
    parent: bytes
    epoch: int
    time_us: int
    entries: int
    entries_root: bytes
    state_root: bytes
    next_epoch: Epoch | None
    hash: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.position
        height, parent, epoch, time_us = reader.uint(8), reader.digest(), reader.uint(8), reader.uint(8)
        _sequence, _part, entries, _transfers = reader.uint(8), reader.uint(4), reader.uint(4), reader.uint(4)
        roots = reader.digest(), reader.digest()
        _motions, _pending_switch, _ending = reader.uint(8), reader.optional(read_switch), reader.flag()
        next_epoch = reader.optional(Epoch.read)
        block_hash = digest("header", reader.since(start))
        return cls(height, parent, epoch, time_us, entries, *roots, next_epoch, block_hash)

    @classmethod
    def of_genesis(cls, genesis: Genesis) -> Self:
        first_epoch = uint(1, 8) + string(genesis.protocol) + uint(genesis.model, 1)
        first_epoch += listed(genesis.validator_keys) + uint(0, 2) + listed([])
        if genesis.version > 1:
            keys = listed(genesis.validator_keys) + listed(genesis.operator_keys)
            era = digest("era", genesis.network_id + uint(1, 8) + uint(genesis.model, 1) + keys)
            first_epoch = uint(0, 8) + uint(2, 1) + first_epoch + listed(genesis.operator_keys) + era
        head = uint(0, 8) + genesis.network_id + uint(0, 8) + uint(genesis.time_us, 8)
        return decode(head + bytes(8 + 4 + 4 + 4 + 32 + 32 + 8 + 1 + 1) + optional(first_epoch), cls.read)


@dataclass(frozen=True)
class Certificate:
    statement: bytes
    height: int
    block_hash: bytes
    needs: Model
    signatures: tuple[tuple[int, bytes], ...]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.position
        kind, _round, _sequence, _subject = reader.uint(1), reader.uint(8), reader.uint(8), reader.digest()
        require((kind, reader.uint(1)) == (SEAL, BLOCK_CLAIM), "the statement seals no block")
        claim = reader.uint(8), reader.digest(), Model.read(reader)
        return cls(reader.since(start), *claim, reader.listed(lambda item: (item.uint(2), item.take(64))))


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

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.listed(Header.read), Certificate.read(reader))


class Epochs:
    """Every epoch proved so far, each by the one before."""

    def __init__(self, genesis: Genesis) -> None:
        self._validators = len(genesis.validator_keys)
        self._known: dict[int, tuple[bytes, Epoch]] = {}
        self._add_after(Header.of_genesis(genesis))

    def newest(self) -> int:
        return len(self._known)

    def get(self, number: int) -> tuple[bytes, Epoch]:
        """The epoch's id and its configuration."""
        require(number in self._known, f"epoch {number} is not proved from this genesis")
        return self._known[number]

    def extend(self, handoff: Handoff) -> None:
        self._check(handoff.header, handoff.certificate)
        self._add_after(handoff.header)

    def final_header(self, finality: Finality, height: int) -> Header:
        headers = finality.headers
        header = next((header for header in headers if header.height == height), None)
        if header is None:
            raise ProofError(f"the proof has no block {height}")
        linked = all(
            (child.parent, child.epoch) == (parent.hash, parent.epoch) for parent, child in pairwise(headers)
        )
        require(linked, "the headers do not form a chain")
        self._check(headers[-1], finality.certificate)
        return header

    def _add_after(self, last: Header) -> None:
        epoch = last.next_epoch
        if epoch is None or (epoch.number, len(epoch.validator_keys)) != (last.epoch + 1, self._validators):
            raise ProofError(f"block {last.height} does not end its epoch")
        proved = digest("epoch", last.hash), epoch
        require(
            self._known.setdefault(epoch.number, proved) == proved, f"epoch {last.epoch} ends in two ways"
        )

    def _check(self, header: Header, certificate: Certificate) -> None:
        epoch_id, epoch = self.get(header.epoch)
        needs = max(epoch.model, (header.next_epoch or epoch).model)
        claim = certificate.height, certificate.block_hash, certificate.needs
        require(claim == (header.height, header.hash, needs), f"block {header.height} is not what is sealed")
        signers = [signer for signer, _ in certificate.signatures]
        ascending = all(a < b for a, b in pairwise([*signers, self._validators]))
        require(ascending, "the signers are repeated, unknown or out of order")
        require(len(signers) >= needs.quorum(self._validators), "the certificate has too few signatures")
        scope = digest("epoch scope", epoch.era + uint(epoch.number, 8)) if epoch.era else epoch_id
        signed = signed_bytes(Purpose.STATEMENT, scope, certificate.statement)
        for signer, signature in certificate.signatures:
            require(verifies(epoch.validator_keys[signer], signed, signature), f"signature {signer} is wrong")
