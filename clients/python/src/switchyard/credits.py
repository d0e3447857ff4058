"""Picks the settled transfers to an account or a member out of whole blocks."""

from collections import deque
from collections.abc import AsyncGenerator, Iterator
from contextlib import aclosing
from dataclasses import dataclass
from uuid import UUID

from .accounts import read_account
from .bookmark import Bookmark
from .encoding import account_number, whole
from .errors import Refused
from .follow import Block, Follower
from .founding import Founders
from .genesis import Genesis
from .standing import Said, Standing, clocks
from .submission import Transfer
from .validators import Validators


@dataclass(frozen=True)
class Credit:
    """A settled transfer. Its block and index identify it."""

    height: int
    index: int
    time_us: int
    id: UUID
    transfer: Transfer
    block: bytes
    """Its block's hash and the recoveries before it, which `credits` takes as `last_block`."""


def _while_it_holds(said: Said, credits: deque[Credit]) -> Iterator[Credit]:
    """The first answers the call that has just had the block confirmed."""
    yield credits.popleft()
    while credits and said.holds_at(clocks()):
        yield credits.popleft()


class Feed:
    def __init__(
        self,
        reads: Validators,
        standing: Standing,
        genesis: Genesis,
        founders: Founders,
        account: int | None,
        member: int | None,
    ) -> None:
        if (account is None) == (member is None):
            raise ValueError("give either an account or a member")
        if member is not None and whole(member, 16, "a member's number") >= len(genesis.validator_keys):
            raise ValueError(f"there is no member {member}")
        self._reads, self._standing, self._genesis, self._member = reads, standing, genesis, member
        self._account = None if account is None else account_number(account)
        self._claimed = None if member is None else genesis.claimed_accounts(member)
        self._founders = founders
        self._members: dict[int, int] = {}

    async def run(
        self, height: int, until: int | None, last_block: bytes | None
    ) -> AsyncGenerator[Iterator[Credit], None]:
        """Runs of credits. Each must be read to its end before the next is asked for."""
        for bound in (height, 0 if until is None else until):
            whole(bound, 64, "a height")
        last = None if last_block is None else Bookmark.decode(last_block)
        await self._check_claim()
        follower = Follower(self._reads, self._standing, height, last)
        async with aclosing(follower.blocks(until)) as blocks:
            async for block in blocks:
                try:
                    credits = deque(await self._credits_in(block))
                except Refused:
                    # A recovery may have undone a payee's account.
                    await follower.confirm(block)
                    raise
                # Looking up payees may outlast a recovery, and so may the caller's work on earlier credits.
                while credits:
                    await follower.confirm(block)
                    yield _while_it_holds(self._standing.said, credits)

    async def _credits_in(self, block: Block) -> list[Credit]:
        header, bookmark, credits = block.header, block.bookmark().encode(), []
        for entry in block.entries:
            content = entry.submission.content
            transfers = () if isinstance(content.action, bytes) else content.action
            results = zip(transfers, entry.outcomes, strict=False)
            for index, (transfer, outcome) in enumerate(results, entry.first_index):
                if outcome == "settled" and await self._is_followed(transfer.payee):
                    credits.append(
                        Credit(header.height, index, header.time_us, content.id, transfer, bookmark)
                    )
        return credits

    async def _is_followed(self, payee: int) -> bool:
        if self._member is None:
            return payee == self._account
        if self._claimed is not None and payee in self._claimed[1]:
            return payee in self._claimed[0]
        return await self._member_of(payee) == self._member

    async def _member_of(self, number: int) -> int:
        member = self._genesis.member_of(number)
        if member is None and (member := self._members.get(number)) is None:
            latest = self._standing.is_needed
            account = await read_account(self._reads, self._standing, self._genesis, number, latest)
            member = self._members[number] = account.member
        return member

    async def _check_claim(self) -> None:
        """The network's id covers the accounts and not `by_member`, so that is held against them."""
        if self._member is not None and self._claimed is not None:
            await self._founders.confirm(self._reads, self._member, self._claimed[0])
