"""Fetches the accounts that a short genesis leaves out, and checks them against the network's id."""

from collections.abc import Callable, Coroutine
from typing import Any

from .encoding import require
from .genesis import Account, Genesis
from .link import Link
from .race import Race, agreed, in_tasks
from .v1 import validator_pb2 as api
from .validators import Validators

READ_ACCOUNTS_MAX = 10_000


async def founding_members(reads: Validators, genesis: Genesis) -> list[int]:
    """Each founding account's member. Only if one validator's word fails the check are more asked."""
    numbers = range(genesis.omitted_count)
    for is_witnessed in (False, True):
        members: list[int] = []
        encoded = bytearray()
        for start in numbers[::READ_ACCOUNTS_MAX]:
            ask = _asking(numbers[start : start + READ_ACCOUNTS_MAX], is_witnessed)
            page = await agreed(reads, ask) if is_witnessed else (await Race(reads, in_tasks(ask)).run())[-1]
            members.extend(account.member for account in page)
            encoded += b"".join(account.encode() for account in page)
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
