"""Fetches the accounts that a short genesis leaves out, and checks them against the network's id."""

import random
from array import array
from collections.abc import Callable, Coroutine
from time import monotonic
from typing import Any

from .encoding import require
from .genesis import Account, Genesis
from .link import Link
from .race import Race, agreed, in_tasks
from .v1 import validator_pb2 as api
from .validators import Validators

READ_ACCOUNTS_MAX = 10_000


class Founders:
    """They never change, so a client fetches them once."""

    def __init__(self, genesis: Genesis) -> None:
        self._genesis = genesis
        self._members: array[int] | None = None

    async def confirm(self, reads: Validators, member: int, claimed: range) -> None:
        """Fails unless the `claimed` accounts are all of that member's."""
        if self._members is None:
            self._members = await _founding_members(reads, self._genesis)
        members = self._members
        if not members.count(member) == members[claimed.start : claimed.stop].count(member) == len(claimed):
            number = next(n for n, its in enumerate(members) if (its == member) != (n in claimed))
            raise ValueError(f"the genesis's `by_member` is wrong about account {number}")


async def _founding_members(reads: Validators, genesis: Genesis) -> "array[int]":
    """Each founding account's member. Only if single validators' words fail the check are more asked."""
    numbers, source, waited = range(genesis.omitted_count), None, 0.0
    for is_witnessed in (False, True):
        members, encoded = array("H"), bytearray()
        for start in numbers[::READ_ACCOUNTS_MAX]:
            ask, asked_at = _asking(numbers[start : start + READ_ACCOUNTS_MAX], is_witnessed), monotonic()
            page = (
                await agreed(reads, ask)
                if is_witnessed
                else (await Race(reads, in_tasks(ask)).run(source))[-1]
            )
            members.extend(account.member for account in page)
            encoded += b"".join(account.encode() for account in page)
            # A liar may send each page as slowly as a call allows, so a source has only a turn.
            if (waited := waited + monotonic() - asked_at) > reads.timeout_seconds / 2:
                source, waited = random.choice(reads.all), 0.0
            if source is not None and source.is_suspect:
                source = None
        if genesis.has_accounts(bytes(encoded)):
            return members
    raise ValueError("the validators' founding accounts do not have the genesis's fingerprint")


def _asking(
    numbers: range, is_witnessed: bool
) -> Callable[[Link, bool], Coroutine[Any, Any, tuple[Account, ...]]]:
    request = api.AccountsRequest(accounts=numbers, height=0, without_proofs=True)

    async def attempt(link: Link, signed: bool) -> tuple[Account, ...]:
        states = (await link.ask("GetAccounts", request, api.AccountsReply, signed or is_witnessed)).accounts
        is_whole = all(state.member < 1 << 16 and len(state.key) == 32 for state in states)
        require(is_whole and len(states) == len(numbers), "the reply is not for those accounts")
        return tuple(Account(state.member, state.key, state.balance, state.frozen) for state in states)

    return attempt
