"""Follows whole blocks, so that no validator can hide a transfer."""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, Self
from uuid import UUID

import grpc

from .chain import Header
from .crypto import digest
from .encoding import Reader, decode, require
from .link import ATTEMPT_SECONDS, Link
from .receipt import Entry
from .submission import Transfer
from .v1 import validator_pb2 as api
from .validators import SETBACKS, Validators


@dataclass(frozen=True)
class Credit:
    """A settled transfer. Its height and index identify it."""

    height: int
    index: int
    time_us: int
    id: UUID
    transfer: Transfer


@dataclass(frozen=True)
class Block:
    header: Header
    entries: tuple[Entry, ...]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(Header.read(reader), reader.listed(Entry.read))

    def is_whole(self) -> bool:
        level = [entry.leaf for entry in self.entries]
        while len(level) > 1:
            pairs = [level[place : place + 2] for place in range(0, len(level), 2)]
            level = [digest("entry node", b"".join(pair)) if len(pair) == 2 else pair[0] for pair in pairs]
        return len(self.entries) == self.header.entries and level in ([], [self.header.entries_root])

    def settled(self) -> Iterator[Credit]:
        for entry in self.entries:
            content = entry.submission.content
            transfers = () if isinstance(content.action, bytes) else content.action
            for index, (transfer, outcome) in enumerate(
                zip(transfers, entry.outcomes, strict=False), entry.index
            ):
                if outcome == "settled":
                    yield Credit(self.header.height, index, self.header.time_us, content.id, transfer)


def follow(validators: Validators, height: int, until: int | None) -> Iterator[Block]:
    """Every block from `height` on. It soon leaves each stream, since a quiet one may hold blocks back."""
    height = max(height, 1)
    while until is None or height <= until:
        link, replies, block = validators.ask(partial(_open, height=height, until=until))
        try:
            while block is not None:
                yield block
                block, height = None, height + 1
                with suppress(*SETBACKS):
                    block = _receive(link, replies, height) if until is None or height <= until else None
        finally:
            replies.cancel()
        validators.move_on()


def _open(link: Link, height: int, until: int | None) -> tuple[Link, Any, Block | None]:
    """A stream with its first block, or with None if the network seems idle."""
    replies = link.stub.FollowBlocks(api.Span(from_height=height, until_height=until), ATTEMPT_SECONDS)
    try:
        return link, replies, _receive(link, replies, height)
    except grpc.RpcError as error:
        if error.code() != grpc.StatusCode.DEADLINE_EXCEEDED:
            raise
    # This fails unless the validator is in touch with a quorum.
    link.stub.GetAccounts(api.AccountsRequest(without_proofs=True), ATTEMPT_SECONDS)
    return link, replies, None


def _receive(link: Link, replies: Iterator[api.BlockReply], height: int) -> Block:
    reply = next(replies, api.BlockReply())
    block = decode(reply.block, Block.read)
    is_final = block.header == link.final_header(reply.finality, height)
    require(is_final and block.is_whole(), f"block {height} differs from what is certified")
    return block
