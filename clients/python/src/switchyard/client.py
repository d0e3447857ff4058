"""Signs, submits and reads, and checks every answer."""

from collections.abc import Iterator, Sequence
from functools import cache
from typing import Self
from uuid import UUID

from .crypto import SecretKey
from .encoding import ProofError, Reader, decode, require
from .epochs import Epochs
from .errors import AlreadyFinal, Refused
from .follow import Credit, follow
from .genesis import Account
from .link import ATTEMPT_SECONDS, Link
from .network import Network
from .receipt import Confirmation, check_receipt, read_outcome
from .state import check_account
from .submission import TRANSFERS_MAX, Content, Name, Submission, Transfer, new_id
from .v1 import validator_pb2 as api
from .validators import Validators


class Client:
    """For one thread. It starts with `validator`, and stays with whichever answered last."""

    def __init__(self, network: Network, validator: int = 0, timeout_seconds: float = 30.0) -> None:
        self._genesis = network.genesis
        self._epochs = (
            Epochs.from_checkpoint(self._genesis, network.checkpoint)
            if network.checkpoint
            else Epochs(self._genesis)
        )
        self._validators = Validators(network, self._epochs, validator, timeout_seconds)
        self._height_seen = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._validators.close()

    def sign(self, key: SecretKey, transfers: Sequence[Transfer], name: str | None = None) -> Submission:
        """The same transfers under the same name, at any time, get the first receipt and pay nothing."""
        job = None if name is None else Name.of_job(name, transfers)
        return Submission.sign(self._genesis.network_id, key, Content(new_id(), job, tuple(transfers)))

    def submit(self, submission: Submission) -> Confirmation:
        """Safe to repeat: a submission settles at most once, and a retry gets the first receipt."""
        content = submission.content

        def attempt(link: Link) -> Confirmation:
            request = api.SubmitRequest(submission=submission.encode(), known_epoch=self._epochs.newest())
            reply = link.call(
                lambda: link.stub.Submit(request, ATTEMPT_SECONDS), api.Question(submit=request)
            )
            confirmation = self._check_receipt(reply)
            require(content.repeats(confirmation.submission.content), "the receipt is for another submission")
            return confirmation

        try:
            return self._validators.ask(attempt)
        except Refused as refusal:
            if refusal.cause == "used" and content.name and not isinstance(content.action, bytes):
                raise self._first_use(
                    content.action[0].payer, content.name.label, content.name.part
                ) from None
            raise

    def receipt(self, payer: int, id_or_name: UUID | str, part: int = 0) -> Confirmation:
        """The receipt of a submission whose first transfer debits `payer`."""
        request = api.ReceiptRequest(account=payer, part=part)
        if isinstance(id_or_name, UUID):
            request.id = id_or_name.bytes
        else:
            request.name = id_or_name

        def attempt(link: Link) -> Confirmation:
            request.known_epoch = self._epochs.newest()
            confirmation = self._check_receipt(link.witness(api.Question(get_receipt=request)))
            content = confirmation.submission.content
            name = content.name and (content.name.label, content.name.part)
            is_payers = not isinstance(content.action, bytes) and content.action[0].payer == payer
            is_wanted = id_or_name == content.id or (id_or_name, part) == name
            require(is_payers and is_wanted, "the receipt is for another submission")
            return confirmation

        try:
            return self._validators.ask(attempt)
        except Refused as refusal:
            if refusal.cause == "pruned" and isinstance(id_or_name, str):
                raise self._first_use(payer, id_or_name, part) from None
            raise

    def account(self, number: int) -> Account:
        """The account in a certified state that is no older than any that this client has seen."""
        request = api.AccountsRequest(accounts=[number])

        def attempt(link: Link) -> Account:
            question = api.Question(get_accounts=request)
            reply = link.call(lambda: link.stub.GetAccounts(request, ATTEMPT_SECONDS), question)
            height, account = self._check_account(link, reply, number)
            require(height >= self._height_seen, f"its state is older than block {self._height_seen}")
            self._height_seen = height
            return account

        return self._validators.ask(attempt)

    def latest_account(self, number: int) -> Account:
        """The newest from more validators than can lie, so it covers every receipt that anyone holds."""
        question = api.Question(get_accounts=api.AccountsRequest(accounts=[number]))
        polled = self._validators.poll(question, lambda link, reply: self._check_account(link, reply, number))
        enough = next(answers for answers in polled if len(answers) >= self._validators.witnesses)
        height, account = max(enough, key=lambda answer: answer[0])
        self._height_seen = max(self._height_seen, height)
        return account

    def credits(
        self,
        from_height: int,
        until_height: int | None = None,
        *,
        account: int | None = None,
        member: int | None = None,
    ) -> Iterator[Credit]:
        """Each settled transfer to `account`, or to any account of `member`, as its block becomes final."""
        if (account is None) == (member is None):
            raise ValueError("give either an account or a member")

        @cache
        def member_of(payee: int) -> int:
            return (self._genesis.account(payee) or self.account(payee)).member

        for block in follow(self._validators, from_height, until_height):
            self._height_seen = max(self._height_seen, block.header.height)
            for credit in block.settled():
                payee = credit.transfer.payee
                if payee == account or (member is not None and member_of(payee) == member):
                    yield credit

    def _check_receipt(self, reply: bytes) -> Confirmation:
        confirmation = check_receipt(self._epochs, api.ReceiptReply.FromString(reply).receipt)
        self._height_seen = max(self._height_seen, confirmation.height)
        return confirmation

    def _check_account(self, link: Link, encoded: bytes, number: int) -> tuple[int, Account]:
        reply = api.AccountsReply.FromString(encoded)
        require(len(reply.accounts) == 1, "the reply is not for one account")
        if reply.height == 0:
            account = self._genesis.account(number)
        else:
            header = link.final_header(reply.finality, reply.height)
            account = check_account(header, number, reply.accounts[0].proof)
        if account is None:
            raise ProofError(f"the reply has account {number}, and its proof has not")
        return reply.height, account

    def _first_use(self, payer: int, label: str, part: int) -> AlreadyFinal:
        def check(_: Link, reply: bytes) -> tuple[int, tuple[str, ...] | None]:
            return decode(b"".join(api.NamesReply.FromString(reply).first_uses), _read_first_use)

        request = api.NamesRequest(name=label, parts=[api.NamePart(account=payer, part=part)])
        polled = self._validators.poll(api.Question(get_names=request), check)
        witnesses = self._validators.witnesses
        return AlreadyFinal(*next(use for uses in polled for use in uses if uses.count(use) >= witnesses))


def _read_first_use(reader: Reader) -> tuple[int, tuple[str, ...] | None]:
    height, _time, _job = reader.uint(8), reader.uint(8), reader.take(8)
    if not reader.flag():
        return height, None
    _id, _index = reader.take(16), reader.uint(4)
    runs = reader.listed(lambda run: (read_outcome(run), run.uint(2)))
    require(sum(count for _, count in runs) <= TRANSFERS_MAX, "there are too many outcomes")
    return height, tuple(outcome for outcome, count in runs for _ in range(count))
