"""Keeps a name that release 0.3.0 has paid and forgotten from paying again.

The ledger does not know such a name, so only the validator that is given its rerun refuses that, and a liar
could have it ordered. It is therefore not sent.
"""

from contextlib import suppress

from .crypto import digest
from .epochs import Epochs
from .errors import MaybePruned, Refused, Unanswered
from .genesis import Genesis
from .race import Race, in_tasks
from .receipt import Confirmation
from .results import (
    ALL_EPOCHS,
    VERSION_1_NAME_LIFETIME_US,
    confirmation_of,
    name_use,
    rerun_without_receipt,
    signed_receipt,
    witnesses_needed,
)
from .sieve import Sieve
from .submission import Content
from .v1 import validator_pb2 as api


def may_have_forgotten_names(genesis: Genesis, epochs: Epochs) -> bool:
    if genesis.version != 1:
        return False
    last = epochs.upgrade()
    return last is None or last.time_us > genesis.time_us + VERSION_1_NAME_LIFETIME_US


async def receipt_of_old_name(sieve: Sieve, content: Content) -> Confirmation | None:
    """None if it is safe to send. A later part is, since the ledger takes it only after the one before."""
    name, payer, reads = content.name, content.payer(), sieve.reads
    if name is None or name.part > 0 or payer is None or not await sieve.may_be_old(payer, name.label):
        return None

    async def find(request: api.ReceiptRequest) -> Confirmation:
        request.account, request.known_epoch = payer, ALL_EPOCHS
        ask = in_tasks(lambda validator, _: signed_receipt(validator, "GetReceipt", request, content.repeats))
        return confirmation_of(await Race(reads, ask, witnesses_needed).run())

    try:
        first, is_old = await name_use(reads, payer, name.label, 0, name.job)
    except (Refused, MaybePruned) as doubt:
        # Too few have a record, but a receipt needs only one.
        with suppress(Refused, Unanswered):
            return await find(api.ReceiptRequest(name=name.label))
        raise Unanswered(f"this call has sent nothing: {doubt}") from None
    # An old use without a result is the ledger's own record.
    if first is None or first.id is None or not is_old:
        return None
    if first.job_mark == digest("job memo", name.job)[:8]:
        with suppress(Refused, MaybePruned):
            return await find(api.ReceiptRequest(id=first.id.bytes))
    raise await rerun_without_receipt(reads, payer, name, content.id)
