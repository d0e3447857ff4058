"""Follows whole blocks, each the child of the one before, so that no validator can hide a transfer.

A liar may send true blocks as slowly as it likes. So a validator that sends old blocks has only a turn, and
the next is drawn by chance.
"""

import asyncio
import random
from collections.abc import AsyncGenerator
from contextlib import suppress
from dataclasses import dataclass, replace
from time import monotonic, time_ns
from typing import Self

from .bookmark import Bookmark, Landmark
from .chain import Finality, Header
from .channel import Call
from .crypto import digest
from .encoding import ProofError, Reader, decode, require
from .epochs import BeforeCheckpoint
from .errors import GivenUp
from .link import Link
from .race import Begun, Race, in_tasks
from .receipt import Entry
from .setback import SETBACKS, Word
from .standing import Standing
from .v1 import validator_pb2 as api
from .validators import Validator, Validators

# A quiet stream may be an idle network, or a validator that is frozen or holds blocks back.
SILENCE_MAX_SECONDS = 1.0
REOPEN_PAUSE_SECONDS = 0.05
HEIGHT_MAX = 2**64 - 1
BLOCK_UNSEEN_BYTES = 32 << 10
TURN_MAX_SECONDS = 30.0
# A turn ends sooner once a stream has kept the follower waiting this long, beyond what a slow line explains.
IDLING_MAX_SECONDS = 2.0
# A line that is full brings bytes this often.
BUSY_LINE_GAP_MAX_SECONDS = 0.1
SLOW_LINE_BYTES_PER_SECOND = 16_000
# The wait for a block that is no older is the network's doing, and not its source's.
NEW_BLOCK_AGE_MAX_US = 1_000_000


@dataclass(frozen=True)
class Block:
    header: Header
    entries: tuple[Entry, ...]
    recoveries: tuple[Landmark, ...] = ()
    """Those up to it."""

    def bookmark(self) -> Bookmark:
        return Bookmark(self.header.hash, self.recoveries)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(Header.read(reader), reader.listed(Entry.read))

    def is_whole(self) -> bool:
        level = [entry.leaf for entry in self.entries]
        while len(level) > 1:
            pairs = [level[place : place + 2] for place in range(0, len(level), 2)]
            level = [digest("entry node", b"".join(pair)) if len(pair) == 2 else pair[0] for pair in pairs]
        return len(self.entries) == self.header.entries and level in ([], [self.header.entries_root])


Served = tuple[Validator, Block | None]
"""The block is None if the validator is in touch with a quorum and has no further one."""


class Follower:
    """`last` is block `height` or the one before, as an earlier follower saw it."""

    def __init__(self, reads: Validators, standing: Standing, height: int, last: Bookmark | None) -> None:
        self._reads, self._standing, self._proved = reads, standing, reads.home.proved
        self._height, self._last_block = max(height, 1), last.block if last else None
        self._since, self._has_begun = monotonic(), False
        self._waited = self._idled = 0.0
        """For the stream's blocks since it last sent a new one."""
        self._passed = last.recoveries if last else ()
        """The recoveries that are known to lie before the blocks followed."""

    async def blocks(self, until: int | None) -> AsyncGenerator[Block, None]:
        """Raises `GivenUp` once the chain that stands may not hold what was followed."""
        until, first = HEIGHT_MAX if until is None else until, self._reads.favourite
        while self._height <= until:
            recovery, (source, block) = self._proved.recovery_round, await self._fetch(first)
            if block:
                if not await self._stands(recovery):
                    continue
                yield self._advance(block)
            if self._height > until:
                return
            call = Call(source.channel, "FollowBlocks", api.BlockReply)
            try:
                with suppress(*SETBACKS, TimeoutError):
                    async with asyncio.timeout(SILENCE_MAX_SECONDS):
                        await call.open(api.Span(from_height=self._height, until_height=until))
                    server, self._waited, self._idled = source, 0.0, 0.0
                    while server is source and self._height <= until and self._has_turn():
                        server, block = await self._receive(source, call)
                        if block is None or not await self._stands(recovery):
                            break
                        yield self._advance(block)
            finally:
                call.close()
            if self._height <= until:
                await asyncio.sleep(REOPEN_PAUSE_SECONDS)
                # Suspects too, since nothing else would ask them again, and only a liar might be left.
                first = random.choice(self._reads.all)

    async def confirm(self, block: Block) -> None:
        """Raises `GivenUp` if the block that was yielded last no longer stands."""
        while True:
            recovery = self._proved.recovery_round
            await self._require_kept(block.header.height)
            if await self._standing.holds(block.header.height, recovery, self._since):
                return

    async def _stands(self, recovery: int) -> bool:
        """Of the next block. It is no part of an attempt, or its wait would pass for the source's silence."""
        return await self._standing.holds(self._height, recovery, self._since)

    def _has_turn(self) -> bool:
        return self._idled < IDLING_MAX_SECONDS and self._waited < TURN_MAX_SECONDS

    def _advance(self, block: Block) -> Block:
        header = block.header
        self._height, self._last_block, self._has_begun = header.height + 1, header.hash, True
        self._passed = block.recoveries
        return block

    async def _receive(self, source: Validator, call: Call[api.BlockReply]) -> Served:
        asked_at, is_busy = monotonic(), True

        async def checked() -> Served:
            reply = await call.receive()
            waited, block = monotonic() - asked_at, await self._check(source, reply, signed=False)
            explained = is_busy * (len(reply.block) + len(reply.finality)) / SLOW_LINE_BYTES_PER_SECOND
            self._waited += waited
            self._idled += max(0.0, waited - explained)
            if abs(time_ns() // 1000 - block.header.time_us) <= NEW_BLOCK_AGE_MAX_US:
                self._waited = self._idled = 0.0
            return source, block

        receiving = asyncio.create_task(checked())
        try:
            if not (await asyncio.wait([receiving], timeout=BUSY_LINE_GAP_MAX_SECONDS))[0]:
                is_busy = source.channel.heard_at > asked_at
                await asyncio.wait([receiving], timeout=SILENCE_MAX_SECONDS - BUSY_LINE_GAP_MAX_SECONDS)
            if receiving.done():
                return receiving.result()
            if not source.channel.arriving:
                raise TimeoutError
            # A race waits while the bytes keep coming, and is not held up for long by a liar's trickle.
            return await self._fetch(source, (receiving, asked_at))
        finally:
            receiving.cancel()

    async def _fetch(self, first: Validator, begun: Begun[Served] | None = None) -> Served:
        pruners: set[Validator] = set()
        idlers: set[Validator] = set()

        async def attempt(validator: Validator, signed: bool) -> Served:
            """Once one has called the block pruned, another's word that there is none is not enough."""
            try:
                _, block = await self._attempt(validator, signed)
            except Word as word:
                if word.cause == "pruned":
                    pruners.add(validator)
                raise
            if block is None:
                idlers.add(validator)
                if pruners and len(idlers) < self._reads.witnesses:
                    raise Word("behind", f"it has no block {self._height}", is_signed=False)
            return validator, block

        race = Race(self._reads, in_tasks(attempt), unseen_bytes=BLOCK_UNSEEN_BYTES)
        return (await race.run(first, begun=begun))[-1]

    async def _attempt(self, validator: Validator, signed: bool) -> Served:
        try:
            reply = await validator.ask(
                "GetBlock", api.BlockRequest(height=self._height), api.BlockReply, signed
            )
            return validator, await self._check(validator, reply, signed)
        except Word as word:
            if word.cause != "behind":
                raise
        # This fails unless the validator is in touch with a quorum.
        latest = await validator.ask("GetAccounts", api.AccountsRequest(), api.AccountsReply, signed=False)
        if 0 < latest.height < self._height:
            # The chain may have gone back to before the checkpoint, where its newest block proves nothing.
            with suppress(BeforeCheckpoint):
                sealed = await validator.prove(decode(latest.finality, Finality.read))
                if sealed.header(latest.height).hash == self._last_block:
                    return validator, None
            await self._look_for_recovery(validator)
        return validator, None

    async def _check(self, link: Link, reply: api.BlockReply, signed: bool) -> Block:
        height, recovery = self._height, self._proved.recovery_round
        header, block = await _final_header(link, reply, height, signed), decode(reply.block, Block.read)
        require(block.header == header and block.is_whole(), f"block {height} differs from what is certified")
        if header.next_epoch and not header.entries:
            # It may itself be the block of a recovery.
            await link.learn_epochs()
        if self._last_block is None:
            # A bare height does not say on which chain it was reached.
            if height > 1:
                await self._look_for_recovery(link)
        elif self._last_block != header.parent and (self._has_begun or self._last_block != header.hash):
            await self._look_for_recovery(link)
            raise ProofError(f"block {height} does not follow block {self._last_block.hex()}")
        if recovery != self._proved.recovery_round:
            return await self._check(link, reply, signed)
        passed = (r.header for r in self._proved.epochs.recoveries() if r.header.height <= height)
        return replace(block, recoveries=tuple(map(Landmark.of, passed)))

    async def _look_for_recovery(self, link: Link) -> None:
        await link.learn_epochs()
        await self._require_kept(self._height)

    async def _require_kept(self, height: int) -> None:
        """The two chains part at the first recovery that only one of them has."""
        standing = {Landmark.of(r.header): r.header.parent for r in self._proved.epochs.recoveries()}
        if set(standing) <= set(self._passed):
            return
        if (parting := min(set(standing) ^ set(self._passed))).height <= height:
            kept = standing.get(parting) or await block_hash(self._reads, self._standing, parting.height - 1)
            passed = tuple(own for own in self._passed if own.height < parting.height)
            raise GivenUp(parting.height - 1, Bookmark(kept, passed).encode())


async def block_hash(reads: Validators, standing: Standing, height: int) -> bytes:
    request = api.BlockRequest(height=height)

    async def attempt(link: Link, signed: bool) -> Header:
        reply = await link.ask("GetBlock", request, api.BlockReply, signed)
        return await _final_header(link, reply, height, signed)

    async def find() -> Header:
        return (await Race(reads, in_tasks(attempt), unseen_bytes=BLOCK_UNSEEN_BYTES).run())[-1]

    return (await standing.checked(find, lambda _: height)).hash


async def _final_header(link: Link, reply: api.BlockReply, height: int, signed: bool) -> Header:
    try:
        return (await link.prove(decode(reply.finality, Finality.read))).header(height)
    except BeforeCheckpoint as error:
        raise Word("pruned", str(error), signed) from None
