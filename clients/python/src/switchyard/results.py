"""Gets a submission's first result: its receipt if any validator has it, or else the witnesses' word."""

from collections.abc import Callable
from typing import NamedTuple

from .encoding import Reader, decode, require
from .epochs import BeforeCheckpoint
from .errors import AlreadyFinal
from .link import Link
from .race import agreed, needs_agreement
from .receipt import Confirmation, Receipt, Sealed, read_outcome
from .submission import TRANSFERS_MAX, Content
from .v1 import validator_pb2 as api
from .validators import Validators

# The client fetches handoffs when it lacks them, so it wants none in a receipt.
ALL_EPOCHS = 2**64 - 1


class Vouched(NamedTuple):
    """A receipt from before the checkpoint, which one validator has signed with its current key."""

    confirmation: Confirmation


Answer = Confirmation | Vouched


async def signed_receipt(
    link: Link,
    method: str,
    request: api.SubmitRequest | api.ReceiptRequest,
    is_wanted: Callable[[Content], bool],
) -> Answer:
    reply = await link.ask(method, request, api.ReceiptReply, signed=True)
    _, finality, inclusion = decode(reply.receipt, Receipt.read)
    require(is_wanted(inclusion.entry.submission.content), "the receipt is for another submission")
    try:
        return (await link.prove(finality)).confirm(inclusion)
    except BeforeCheckpoint:
        return Vouched(Sealed(link.proved.epochs, finality, despite_checkpoint=True).confirm(inclusion))


def witnesses_needed(answers: list[Answer], witnesses: int) -> int:
    """Old keys prove nothing, so a receipt under them takes the word of more validators than can lie."""
    if isinstance(answers[-1], Confirmation):
        return 0
    blocks = [answer.confirmation.block for answer in answers if isinstance(answer, Vouched)]
    return needs_agreement(blocks, witnesses)


def confirmation_of(answers: list[Answer]) -> Confirmation:
    last = answers[-1]
    return last if isinstance(last, Confirmation) else last.confirmation


async def first_use(reads: Validators, payer: int, label: str, part: int) -> AlreadyFinal:
    """For a name that is known to be final."""
    request = api.NamesRequest(name=label, parts=[api.NamePart(account=payer, part=part)])

    async def attempt(link: Link, _: bool) -> tuple[int, tuple[str, ...] | None]:
        reply = await link.ask("GetNames", request, api.NamesReply, signed=True)
        return decode(b"".join(reply.first_uses), _read_first_use)

    return AlreadyFinal(*await agreed(reads, attempt))


def _read_first_use(reader: Reader) -> tuple[int, tuple[str, ...] | None]:
    height, _time, _job = reader.uint(8), reader.uint(8), reader.take(8)
    if not reader.flag():
        return height, None
    _id, _index = reader.take(16), reader.uint(4)
    runs = reader.listed(lambda run: (read_outcome(run), run.uint(2)))
    require(sum(count for _, count in runs) <= TRANSFERS_MAX, "there are too many outcomes")
    return height, tuple(outcome for outcome, count in runs for _ in range(count))
