"""Signs, submits and reads, and checks every answer."""

import asyncio
import random
import time
from collections import OrderedDict
from collections.abc import AsyncGenerator, Iterable, Iterator
from contextlib import aclosing, suppress
from typing import Self
from uuid import UUID

from .accounts import read_account
from .credits import Credit, Feed
from .crypto import SecretKey
from .encoding import account_number, whole
from .errors import AlreadyFinal, MaybePruned, Refused, Unanswered, UsedBeforeUpgrade
from .follow import block_hash
from .founding import Founders
from .genesis import Account
from .network import Network
from .old_names import may_have_forgotten_names, receipt_of_old_name, require_free_at_further_payers
from .proved import Proved
from .race import Race, in_tasks
from .receipt import Confirmation
from .repeats import Parts
from .results import (
    ALL_EPOCHS,
    confirmation_of,
    first_use,
    has_lapsed,
    rerun_without_receipt,
    signed_receipt,
    witnesses_needed,
)
from .sieve import Sieve
from .standing import Standing
from .submission import (
    ID_LATE_MAX_US,
    Content,
    Name,
    Submission,
    Transfer,
    id_time_us,
    new_id,
    part_number,
    unnamed_id,
)
from .submitter import IN_FLIGHT_MAX, Submitter
from .unsent import Unsent
from .v1 import validator_pb2 as api
from .validators import Validators
from .whole_list import unless_paid_by_payer

REFUSAL_PAUSE_SECONDS = 1.0
CLOSING_TRIES = 5
# A call that has taken longer asks the witnesses even about a new submission: a recovery may have come.
RECEIPT_DELAY_MAX_SECONDS = 5.0


class AsyncClient:
    """For one event loop at a time. Any number of its calls may run at once.

    Requests start at `validator`. Without it, they start at that of the member of the first account used.
    Without `cross_check`, one validator is trusted on old names, parts, `account`, and what was undone.
    """

    def __init__(
        self,
        network: Network,
        validator: int | None = None,
        timeout_seconds: float = 30.0,
        *,
        cross_check: bool = True,
    ) -> None:
        if validator is not None and whole(validator, 16, "a validator's number") >= len(network.addresses):
            raise ValueError(f"there is no validator {validator}")
        self._network, self._genesis = network, network.genesis
        self._home, self._timeout_seconds = validator, timeout_seconds
        self._proved = Proved(network)
        self._submitter: Submitter | None = None
        self._reads: Validators | None = None
        self._standing: Standing | None = None
        self._sieve: Sieve | None = None
        self._cross_check = cross_check
        self._unsent, self._founders = Unsent(), Founders(self._genesis)
        self._parts = Parts(self._proved, self._reader, self._witnesses, self.receipt)
        self._refused_for_now: OrderedDict[UUID, str] = OrderedDict()
        self._loop: asyncio.AbstractEventLoop | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Calls that are running end as `Unanswered`. A later call opens new connections."""
        self._enter_loop()
        for validators in self._take_connections():
            await validators.close()

    def _take_connections(self) -> list[Validators]:
        used = self._submitter.validators if self._submitter else None, self._reads
        self._submitter = self._reads = self._standing = self._sieve = None
        return [validators for validators in used if validators]

    def sign(self, key: SecretKey, transfers: Iterable[Transfer], name: str | None = None) -> Submission:
        """The same transfers under the same name, at any time, get the first receipt and pay nothing."""
        action = tuple(transfers)
        job = None if name is None else Name.of_job(name, action)
        time_us, era = self._proved.time_us, self._proved.epochs.current().era
        content = Content(unnamed_id(time_us, era.id) if era and not job else new_id(time_us), job, action)
        submission = Submission.sign(self._genesis.network_id, key, content)
        self._unsent.note(content.id)
        return submission

    async def submit(self, submission: Submission) -> Confirmation:
        """Safe to repeat: a submission settles at most once, and a retry gets the first receipt."""
        content = submission.content
        try:
            first = await self._parts.noting(content, lambda: self._final_receipt(submission))
        except Refused as refusal:
            if refusal.cause == "expired" and (cause := self._refused_for_now.pop(content.id, None)):
                raise Refused(cause, "its minute has passed, so it can no longer settle") from None
            if refusal.cause == "used" and content.name and (payer := content.payer()) is not None:
                raise await rerun_without_receipt(self._reader(), payer, content.name, content.id) from None
            if refusal.cause == "conflict":
                raise await unless_paid_by_payer(self._reader(), content, refusal) from None
            if refusal.cause == "expired" and (payer := content.payer()) is not None:
                # Block time may be ahead of this machine's clock, and then the next id must be dated by it.
                with suppress(Refused, Unanswered):
                    await self.latest_account(payer)
            raise
        if (
            first.epoch.era is None
            and first.submission.content.id != content.id
            and has_lapsed(first.time_us)
        ):
            raise UsedBeforeUpgrade(first.height, first.outcomes)
        return first

    async def _final_receipt(self, submission: Submission, may_repeat: bool = True) -> Confirmation:
        try:
            return await self._standing_receipt(submission)
        except Unanswered as silence:
            if not (
                silence.cause
                and await self._note_refusal(submission.content.id, silence.cause)
                and may_repeat
            ):
                raise
        return await self._final_receipt(submission, may_repeat=False)

    async def _note_refusal(self, refused: UUID, cause: str) -> bool:
        """True after the id's minute. A later block makes it final, so an idle network is asked for one."""
        self._refused_for_now[refused] = cause
        if len(self._refused_for_now) > IN_FLIGHT_MAX:
            self._refused_for_now.popitem(last=False)
        expiry_us = id_time_us(refused) + ID_LATE_MAX_US + 1
        if is_late := expiry_us < time.time_ns() // 1000:
            request, reads = api.HeightAtRequest(time_us=expiry_us, close=True), self._reader()
            close = in_tasks(
                lambda link, _: link.ask("GetHeightAt", request, api.HeightAtReply, signed=False)
            )
            with suppress(Refused, Unanswered, TimeoutError):
                for _ in range(CLOSING_TRIES):
                    async with asyncio.timeout(REFUSAL_PAUSE_SECONDS):
                        if (await Race(reads, close).run(random.choice(reads.all)))[-1].closed:
                            break
                    await asyncio.sleep(REFUSAL_PAUSE_SECONDS)
        # A caller that sends it again at once must not flood the validators.
        await asyncio.sleep(min(REFUSAL_PAUSE_SECONDS, self._timeout_seconds))
        return is_late

    async def _first_receipt(self, submission: Submission) -> Confirmation:
        self._enter_loop()
        name, payer = submission.content.name, submission.content.payer()
        may_be_old = name is not None and may_have_forgotten_names(self._genesis, self._proved.epochs)
        if may_be_old and self._cross_check and name and payer is not None:
            sieve = self._sieve = self._sieve or Sieve(self._reader(payer))
            # The ledger takes the first payer's later part only after the one before.
            if name.part == 0 and (may_be_old := await sieve.may_be_old(payer, name.label)):
                first = await receipt_of_old_name(sieve.reads, payer, name, submission.content)
                if first is not None:
                    return first
            await require_free_at_further_payers(sieve, payer, name, submission.content)
        held_seconds = await self._parts.require_no_repeat(submission.content)
        self._submitter = self._submitter or Submitter(self._connect(payer))
        return await self._submitter.submit(submission, may_be_old, held_seconds)

    async def _standing_receipt(self, submission: Submission) -> Confirmation:
        own_id, began = submission.content.id, time.monotonic()
        is_new = self._unsent.take(own_id)
        while True:
            recovery, receipt = (
                self._proved.recovery_round,
                await self._first_receipt(submission),
            )
            is_prompt = time.monotonic() - began <= RECEIPT_DELAY_MAX_SECONDS
            if is_new and is_prompt and receipt.submission.content.id == own_id:
                return receipt
            if await self._witnesses().holds(receipt.height, recovery, began):
                return receipt

    async def receipt(self, payer: int, id_or_name: UUID | str, part: int = 0) -> Confirmation:
        """The receipt of a submission whose first transfer debits `payer`."""
        request = api.ReceiptRequest(
            account=account_number(payer), part=part_number(part), known_epoch=ALL_EPOCHS
        )
        if isinstance(id_or_name, UUID):
            request.id = id_or_name.bytes
        elif isinstance(id_or_name, str):
            request.name = id_or_name
        else:
            raise ValueError(f"{id_or_name!r} is neither a UUID nor a name")

        def is_wanted(content: Content) -> bool:
            name = content.name and (content.name.label, content.name.part)
            return content.payer() == payer and (id_or_name == content.id or (id_or_name, part) == name)

        reads = self._reader(payer)
        ask = in_tasks(lambda validator, _: signed_receipt(validator, "GetReceipt", request, is_wanted))

        async def find() -> Confirmation:
            return confirmation_of(await Race(reads, ask, witnesses_needed).run())

        try:
            return await self._witnesses().checked(find, lambda receipt: receipt.height)
        except (Refused, MaybePruned) as lack:
            if isinstance(id_or_name, str) and (isinstance(lack, MaybePruned) or lack.cause == "pruned"):
                first, _ = await first_use(reads, payer, id_or_name, part)
                raise AlreadyFinal(first.height, first.outcomes) from None
            raise

    async def account(self, number: int) -> Account:
        """As `latest_account`. Without `cross_check`, one validator's, no older than any seen so far."""
        reads = self._reader(number)
        return await read_account(reads, self._witnesses(), self._genesis, number, latest=self._cross_check)

    async def latest_account(self, number: int) -> Account:
        """The newest from more validators than can lie, so it covers every receipt that anyone holds."""
        return await read_account(self._reader(number), self._witnesses(), self._genesis, number, latest=True)

    async def block_hash(self, height: int) -> bytes:
        """That of a final block, for a feed of credits that is to start there."""
        if whole(height, 64, "a height") == 0:
            raise ValueError("the first block is block 1")
        return await block_hash(self._reader(), self._witnesses(), height)

    async def credits(
        self,
        from_height: int,
        until_height: int | None = None,
        *,
        account: int | None = None,
        member: int | None = None,
        last_block: bytes | None = None,
    ) -> AsyncGenerator[Credit, None]:
        """Each settled transfer to `account`, or to any account of `member`, as its block becomes final."""
        async with aclosing(
            self.runs_of_credits(from_height, until_height, account, member, last_block)
        ) as blocks:
            async for credits in blocks:
                for credit in credits:
                    yield credit

    async def runs_of_credits(
        self,
        from_height: int,
        until_height: int | None,
        account: int | None,
        member: int | None,
        last_block: bytes | None,
    ) -> AsyncGenerator[Iterator[Credit], None]:
        """As `credits`, for `Client`, which takes many at once. Each run must be read to its end."""
        feed = Feed(self._reader(account), self._witnesses(), self._genesis, self._founders, account, member)
        async with aclosing(feed.run(from_height, until_height, last_block)) as blocks:
            async for credits in blocks:
                yield credits

    def _enter_loop(self) -> None:
        """Connections and timers belong to the event loop that made them, and end with it."""
        if (loop := asyncio.get_running_loop()) is not self._loop:
            self._loop = loop
            for validators in self._take_connections():
                if not validators.loop.is_closed():
                    asyncio.run_coroutine_threadsafe(validators.close(), validators.loop)

    def _reader(self, account: int | None = None) -> Validators:
        self._enter_loop()
        self._reads = self._reads or self._connect(account)
        return self._reads

    def _witnesses(self) -> Standing:
        reads = self._reader()
        self._standing = self._standing or Standing(reads, self._cross_check)
        return self._standing

    def _connect(self, account: int | None) -> Validators:
        home = self._home
        if home is None and account is not None:
            home = self._genesis.likely_member(account_number(account))
        return Validators(self._network, self._proved, home, self._timeout_seconds, not self._cross_check)
