"""Gets a submission's first result: its receipt if any validator has it, or else the witnesses' word."""

import time
from collections.abc import Callable
from typing import NamedTuple, Self
from uuid import UUID

from .crypto import digest
from .encoding import Reader, decode, require
from .epochs import BeforeCheckpoint
from .errors import AlreadyFinal, Refused, Unanswered, UsedBeforeUpgrade
from .link import Link
from .race import agreed, needs_agreement
from .receipt import Confirmation, Receipt, Sealed, read_outcome
from .submission import TRANSFERS_MAX, Content, Name
from .v1 import validator_pb2 as api
from .validators import Validators

# The client fetches handoffs when it lacks them, so it wants none in a receipt.
ALL_EPOCHS = 2**64 - 1
ANY_JOB = bytes(16)
VERSION_1_NAME_LIFETIME_US = 7 * 86_400 * 1_000_000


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


def has_lapsed(used_at_us: int) -> bool:
    """Whether version 1 would have let a name from that time pay again."""
    return time.time_ns() // 1000 > used_at_us + VERSION_1_NAME_LIFETIME_US


class FirstUse(NamedTuple):
    height: int
    time_us: int
    job_mark: bytes
    id: UUID | None
    outcomes: tuple[str, ...] | None

    def is_by(self, job: bytes) -> bool:
        return self.job_mark == digest("job memo", job)[:8]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        use = reader.uint(8), reader.uint(8), reader.take(8)
        if not reader.flag():
            return cls(*use, None, None)
        first_id, _index = UUID(bytes=reader.take(16)), reader.uint(4)
        runs = reader.listed(lambda run: (read_outcome(run), run.uint(2)))
        require(sum(count for _, count in runs) <= TRANSFERS_MAX, "there are too many outcomes")
        return cls(*use, first_id, tuple(outcome for outcome, count in runs for _ in range(count)))


async def use_known_to(
    link: Link, payer: int, label: str, part: int, job: bytes
) -> tuple[FirstUse | None, bool]:
    """A name's first use, if it has one, and whether that is in a block of version 1."""
    request = api.NamesRequest(name=label, parts=[api.NamePart(account=payer, part=part)], job=job)
    reply = await link.ask("GetNames", request, api.NamesReply, signed=True)
    if list(reply.first_uses) == [b""]:
        return None, False
    first = decode(b"".join(reply.first_uses), FirstUse.read)
    return first, first.height < reply.upgrade_height


async def name_use(
    reads: Validators, payer: int, label: str, part: int, job: bytes
) -> tuple[FirstUse | None, bool]:
    """The same from more validators than can lie."""
    return await agreed(reads, lambda link, _: use_known_to(link, payer, label, part, job))


async def first_use(
    reads: Validators, payer: int, label: str, part: int, job: bytes = ANY_JOB
) -> tuple[FirstUse, bool]:
    """The same for a name that has been called final."""
    first, is_old = await name_use(reads, payer, label, part, job)
    if first is None:
        raise Unanswered("the validators no longer have a use of this name")
    return first, is_old


async def rerun_without_receipt(reads: Validators, payer: int, name: Name, rerun_id: UUID) -> Exception:
    """What a rerun comes to when the witnesses have called its name `used`."""
    first, is_old = await first_use(reads, payer, name.label, name.part, name.job)
    if not first.is_by(name.job):
        if is_old:
            return Unanswered(
                "the validators differ on whether release 0.3.0 had these contents under the name"
            )
        return Refused("conflict", f"the name is in block {first.height} with other contents")
    if is_old and has_lapsed(first.time_us) and first.id != rerun_id:
        return UsedBeforeUpgrade(first.height, first.outcomes)
    return AlreadyFinal(first.height, first.outcomes)
