"""Checks an account against a header's state root."""

from dataclasses import dataclass

from .chain import Header
from .crypto import digest
from .encoding import Reader, decode, require
from .genesis import Account


@dataclass(frozen=True)
class _Table:
    cell_bytes: int
    leaf_cells: int
    depth: int

    def proved_cell(self, reader: Reader, root: bytes, account: int) -> Reader:
        leaf = reader.take(reader.uint(4))
        path = reader.listed(lambda step: [step.digest() for _ in range(3)])
        shape = self.cell_bytes * self.leaf_cells, self.depth
        require((len(leaf), len(path)) == shape, "the proof has the wrong shape")
        node = digest("state leaf", leaf)
        position, cell = divmod(account, self.leaf_cells)
        for children in path:
            children.insert(position % 4, node)
            node, position = digest("state node", b"".join(children)), position // 4
        require(node == root, f"account {account} is not in this state")
        return Reader(leaf[cell * self.cell_bytes :])


BALANCES = _Table(cell_bytes=8, leaf_cells=32, depth=10)
HOLDERS = _Table(cell_bytes=36, leaf_cells=16, depth=11)


def check_account(header: Header, account: int, proof: bytes) -> Account | None:
    """The account after the block of `header`, which must be final; None if it does not exist there."""

    def read(reader: Reader) -> Account | None:
        count, balances, holders, _rest = reader.uint(4), reader.digest(), reader.digest(), reader.digest()
        require(digest("state", reader.since(0)) == header.state_root, "the proof is of another state")
        require(reader.flag() == (account < count), f"the proof is not of account {account}")
        if account >= count:
            return None
        balance = BALANCES.proved_cell(reader, balances, account).uint(8)
        holder = HOLDERS.proved_cell(reader, holders, account)
        return Account(key=holder.take(32), member=holder.uint(2), frozen=holder.flag(), balance=balance)

    return decode(proof, read)
