"""Keeps a name that release 0.3.0 has paid and forgotten from paying again.

The ledger does not know such a name, so only the validator that is given its rerun refuses that, and a liar
could have it ordered. It is therefore not sent.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from itertools import compress

from .epochs import Epochs
from .errors import MaybePruned, Refused, Unanswered
from .genesis import Genesis
from .link import Link
from .race import Race, in_tasks
from .receipt import Confirmation
from .results import (
    ALL_EPOCHS,
    VERSION_1_NAME_LIFETIME_US,
    Answer,
    FirstUse,
    confirmation_of,
    name_use,
    rerun_without_receipt,
    signed_receipt,
    use_known_to,
    witnesses_needed,
)
from .setback import Word
from .sieve import Sieve
from .submission import Content, Name
from .v1 import validator_pb2 as api
from .validators import Validators


def may_have_forgotten_names(genesis: Genesis, epochs: Epochs) -> bool:
    if genesis.version != 1:
        return False
    last = epochs.upgrade()
    return last is None or last.time_us > genesis.time_us + VERSION_1_NAME_LIFETIME_US


async def receipt_of_old_name(
    reads: Validators, payer: int, name: Name, content: Content
) -> Confirmation | None:
    """None if it is safe to send."""

    async def find(request: api.ReceiptRequest, is_sought: Callable[[Content], bool]) -> Confirmation:
        request.account, request.known_epoch = payer, ALL_EPOCHS
        ask = in_tasks(lambda validator, _: signed_receipt(validator, "GetReceipt", request, is_sought))
        return confirmation_of(await Race(reads, ask, witnesses_needed, may_be_old=True).run())

    try:
        first, is_old = await name_use(reads, payer, name.label, 0, name.job)
    except (Refused, MaybePruned) as doubt:
        # Too few have a record, but a receipt needs only one.
        with suppress(Refused, Unanswered):
            return await find(api.ReceiptRequest(name=name.label), content.repeats)
        raise Unanswered(f"this call has sent nothing: {doubt}") from None
    # An old use without a result is the ledger's own record.
    if first is None or first.id is None or not is_old:
        return None
    if not first.is_by(name.job):
        return await _receipt_of_lost_use(reads, payer, name, content, first)
    # A job that was sent payer by payer has only that payer's lines here.
    lines = () if isinstance(content.action, bytes) else content.action
    conflict = Refused("conflict", f"the name is in block {first.height} with other contents")
    if any(line.payer != payer for line in lines) and len(first.outcomes or ()) < len(lines):
        raise conflict
    request = api.ReceiptRequest(id=first.id.bytes)
    try:
        found = await find(request, lambda its: its.id == first.id or content.repeats(its))
    except (Refused, MaybePruned):
        raise await rerun_without_receipt(reads, payer, name, content.id) from None
    if not content.repeats(found.submission.content):
        raise conflict
    return found


async def require_free_at_further_payers(sieve: Sieve, payer: int, name: Name, content: Content) -> None:
    lines = () if isinstance(content.action, bytes) else content.action
    places = sorted({(line.payer, part) for line in lines if line.payer != payer for part in (0, name.part)})
    sifted = await asyncio.gather(*(sieve.may_be_old(other, name.label, part) for other, part in places))
    doubtful = list(compress(places, sifted))
    if not doubtful:
        return
    try:
        # An earlier release may have paid it despite a further payer's use. A rerun must get that receipt.
        own, _ = await name_use(sieve.reads, payer, name.label, name.part, name.job)
        if own is not None and own.is_by(name.job):
            return
        for other, part in doubtful:
            first, is_old = await name_use(sieve.reads, other, name.label, part, name.job)
            if first is not None and is_old and (part == name.part or not first.is_by(name.job)):
                break
        else:
            return
    except (Refused, MaybePruned) as doubt:
        raise Unanswered(f"this call has sent nothing: {doubt}") from None
    raise Refused("conflict", f"a further payer has used this name, in block {first.height}")


async def _receipt_of_lost_use(
    reads: Validators, payer: int, name: Name, content: Content, other: FirstUse
) -> Confirmation:
    """Version 1 let a name be used several times. All but one validator may know only the `other` use."""

    async def attempt(link: Link, _: bool) -> Answer:
        first, _ = await use_known_to(link, payer, name.label, 0, name.job)
        if first is None or not first.is_by(name.job):
            raise Word("conflict", f"the name is in block {other.height} with other contents", is_signed=True)
        if first.id is None:
            raise Word("pruned", "it has no receipt of that use", is_signed=True)
        request = api.ReceiptRequest(account=payer, id=first.id.bytes, known_epoch=ALL_EPOCHS)
        return await signed_receipt(link, "GetReceipt", request, content.repeats)

    return confirmation_of(await Race(reads, in_tasks(attempt), witnesses_needed, may_be_old=True).run())
