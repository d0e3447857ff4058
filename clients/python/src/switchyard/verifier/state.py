"""Checks an account against a header's state root."""

from dataclasses import dataclass
from typing import NamedTuple, Self

from .chain import Header
from .crypto import digest
from .encoding import Reader, decode, require
from .genesis import Account

MARKER = b"\xff" * 4
EMPTY_STEP = [bytes(32)] * 3
FROZEN, HAS_RESERVE = 1, 2
NO_MEMBER = 65_535


class _LeafProof(NamedTuple):
    leaf: bytes
    path: tuple[list[bytes], ...]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.take(reader.uint(4)), reader.listed(lambda step: [step.digest() for _ in range(3)]))


@dataclass(frozen=True)
class _Table:
    cell_bytes: int
    leaf_cells: int
    depth: int = 14
    omits_empty_steps: bool = True

    def cell(self, proof: _LeafProof, root: bytes, number: int) -> Reader:
        leaf, path = proof
        if self.omits_empty_steps:
            require(path[-1:] != (EMPTY_STEP,), "the path ends with an empty step")
            path += (EMPTY_STEP,) * (self.depth - len(path))
        shape = self.cell_bytes * self.leaf_cells, self.depth
        require((len(leaf), len(path)) == shape, "the proof has the wrong shape")
        node, (position, cell) = digest("state leaf", leaf), divmod(number, self.leaf_cells)
        for siblings in path:
            position, place = divmod(position, 4)
            node = digest("state node", b"".join([*siblings[:place], node, *siblings[place:]]))
        require((node, position) == (root, 0), f"cell {number} is not in this state")
        return Reader(leaf[cell * self.cell_bytes :])


BALANCES, HOLDERS, RESERVES, KEYS = _Table(8, 32), _Table(8, 32), _Table(16, 16), _Table(48, 8)
OLD_BALANCES, OLD_HOLDERS = _Table(8, 32, 10, False), _Table(36, 16, 11, False)


def check_account(header: Header, account: int, proof: bytes) -> Account | None:
    """The account after the block of `header`, which must be final; None if it does not exist there."""
    read = _read_account if proof.startswith(MARKER) else _read_old_account
    return decode(proof.removeprefix(MARKER), lambda reader: read(reader, header, account))


def _read_summary(reader: Reader, header: Header, hashes: int) -> tuple[int, list[bytes]]:
    summary = reader.uint(4), [reader.digest() for _ in range(hashes)]
    require(digest("state", reader.since(0)) == header.state_root, "the proof is of another state")
    return summary


def _read_account(reader: Reader, header: Header, account: int) -> Account | None:
    count, (balances, holders, reserves, keys, *_) = _read_summary(reader, header, 7)
    leaves = reader.listed(_LeafProof.read)
    require(len(leaves) in ((3, 4) if account < count else (0,)), f"the proof is not of account {account}")
    if not leaves:
        return None
    balance, holder = (
        BALANCES.cell(leaves[0], balances, account).uint(8),
        HOLDERS.cell(leaves[1], holders, account),
    )
    link, member, currency, flags, held = holder.uint(4), holder.uint(2), holder.uint(1), holder.uint(1), 0
    high, member = (0, member) if member == NO_MEMBER else divmod(member, 1024)
    institution = (high << 6 | flags >> 2) or None
    require(bool(flags & HAS_RESERVE) == (len(leaves) == 4), "the proof has the wrong number of leaves")
    if flags & HAS_RESERVE:
        reserve = RESERVES.cell(leaves[2], reserves, link)
        held, link = reserve.uint(8), reserve.uint(4)
    key = KEYS.cell(leaves[-1], keys, link)
    frozen = bool(flags & FROZEN) or (not institution and member in header.frozen_members())
    return Account(member, key.take(32), balance, frozen, currency, held, key.uint(8), institution)


def _read_old_account(reader: Reader, header: Header, account: int) -> Account | None:
    count, (balances, holders, _) = _read_summary(reader, header, 3)
    require(reader.flag() == (account < count), f"the proof is not of account {account}")
    if account >= count:
        return None
    balance = OLD_BALANCES.cell(_LeafProof.read(reader), balances, account).uint(8)
    holder = OLD_HOLDERS.cell(_LeafProof.read(reader), holders, account)
    return Account(key=holder.take(32), member=holder.uint(2), frozen=holder.flag(), balance=balance)
