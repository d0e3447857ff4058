"""A list with several payers can be paid as one submission, or payer by payer, as `switchyard submit` does.

The two share a name and a job, but no contents, so the ledger calls the one a conflict of the other.
"""

from collections import Counter

from .encoding import decode, require
from .errors import AlreadyFinal, Refused, Unanswered, UsedBeforeUpgrade
from .link import Link
from .race import agreed
from .results import FirstUse, has_lapsed
from .submission import Content, Name
from .v1 import validator_pb2 as api
from .validators import Validators


async def unless_paid_by_payer(reads: Validators, content: Content, conflict: Refused) -> Exception:
    """Keeps a `conflict` from telling a program that a list is unpaid when that very list may be paid."""
    name, transfers = content.name, () if isinstance(content.action, bytes) else content.action
    lines = Counter(transfer.payer for transfer in transfers)
    if name is None or len(lines) < 2 or name != Name.of_job(name.label, transfers):
        return conflict
    parts = [api.NamePart(account=payer) for payer in lines]
    request = api.NamesRequest(name=name.label, parts=parts, job=name.job)

    async def attempt(link: Link, _: bool) -> tuple[tuple[FirstUse | None, ...], bool]:
        reply = await link.ask("GetNames", request, api.NamesReply, signed=True)
        require(len(reply.first_uses) == len(parts), "it answers another question")
        found = tuple(decode(use, FirstUse.read) if use else None for use in reply.first_uses)
        return found, any(use and use.height < reply.upgrade_height for use in found)

    found, is_old = await agreed(reads, attempt)
    uses = zip(lines, found, strict=True)
    own = {payer: use for payer, use in uses if use and use.is_by(name.job)}
    if not own:
        return conflict
    if {payer: len(use.outcomes or ()) for payer, use in own.items()} != dict(lines):
        return Unanswered(
            "this list has been begun as a file under this name: `switchyard submit` finishes it"
        )
    outcomes = {payer: iter(use.outcomes or ()) for payer, use in own.items()}
    height = max(use.height for use in own.values())
    is_lapsed = is_old and has_lapsed(min(use.time_us for use in own.values()))
    verdict = UsedBeforeUpgrade if is_lapsed else AlreadyFinal
    return verdict(height, tuple(next(outcomes[transfer.payer]) for transfer in transfers))
