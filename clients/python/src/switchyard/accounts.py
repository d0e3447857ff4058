"""Reads accounts, and checks them against certified states."""

from typing import NamedTuple

from .chain import Finality
from .encoding import ProofError, account_number, decode, require
from .genesis import Account, Genesis
from .link import Link
from .race import Race, agreed, in_tasks
from .standing import Standing
from .state import check_account
from .v1 import validator_pb2 as api
from .validators import Validators


class Reading(NamedTuple):
    place: tuple[int, int]
    account: Account | None
    """None at block 0, which has no state root."""


async def read_account(
    reads: Validators, standing: Standing, genesis: Genesis, number: int, latest: bool
) -> Account:
    """If `latest`, the newest from more validators than can lie, and otherwise one validator's."""
    newest = await standing.checked(lambda: _newest(reads, number, latest), lambda reading: reading.place[1])
    return newest.account or genesis.account(number) or await _opening(reads, number)


async def _newest(reads: Validators, number: int, latest: bool) -> Reading:
    request = api.AccountsRequest(accounts=[account_number(number)])
    seen, width = reads.home.proved.furthest, reads.witnesses if latest else 1

    async def attempt(link: Link, signed: bool) -> Reading:
        reply = await link.ask("GetAccounts", request, api.AccountsReply, signed or latest)
        reading = await _check(link, reply, number)
        if not latest:
            problem = f"its state is older than block {seen[1]}"
            await link.checked(lambda: require(reading.place >= min(seen, link.proved.furthest), problem))
        return reading

    race = Race(reads, in_tasks(attempt), lambda heard, _: max(0, width - len(heard)), is_short=True)
    readings = await race.run(width=width)
    return max(readings, key=lambda reading: reading.place)


async def _check(link: Link, reply: api.AccountsReply, number: int) -> Reading:
    require(len(reply.accounts) == 1, "the reply is not for one account")
    if reply.height == 0:
        return Reading((0, 0), None)
    header = (await link.prove(decode(reply.finality, Finality.read))).header(reply.height)
    account = check_account(header, number, reply.accounts[0].proof)
    if account is None:
        raise ProofError(f"the reply has account {number}, and its proof has not")
    return Reading(header.place(), account)


async def _opening(reads: Validators, number: int) -> Account:
    """The state at block 0 of an account that this copy of the genesis does not list."""
    request = api.AccountsRequest(accounts=[number], height=0, without_proofs=True)

    async def attempt(link: Link, _: bool) -> Account:
        states = (await link.ask("GetAccounts", request, api.AccountsReply, signed=True)).accounts
        require(len(states) == 1, "the reply is not for one account")
        return Account(states[0].member, states[0].key, states[0].balance, states[0].frozen)

    return await agreed(reads, attempt)
