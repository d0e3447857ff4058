"""Asks validators in turn until one gives an answer that checks."""

import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import Any, Self, TypeVar

import grpc
from google.protobuf.message import DecodeError

from .chain import Finality, Handoff
from .crypto import SecretKey
from .encoding import ProofError, decode, require
from .epochs import Epochs
from .genesis import Account, liars_max
from .network import Network
from .receipt import Confirmation, check_receipt
from .state import check_account
from .submission import Content, Name, Submission, Transfer, new_id
from .v1 import validator_pb2 as api
from .v1.validator_pb2_grpc import ValidatorStub

T = TypeVar("T")

ATTEMPT_SECONDS = 3.0
PAUSE_SECONDS = 0.05
PASSING_CAUSES = (api.CAUSE_BUSY, api.CAUSE_BEHIND, api.CAUSE_PRUNED, api.CAUSE_OUTCOME_UNKNOWN)


class Refused(Exception):
    """So many validators gave this cause that one of them is honest."""

    def __init__(self, refusal: api.Refusal) -> None:
        self.cause = api.Cause.Name(refusal.cause).removeprefix("CAUSE_").lower()
        super().__init__(f"{self.cause}: {refusal.detail}")


class Unanswered(Exception):
    """The time ran out. A submission may still settle: submit it again to find out."""


class Client:
    """For one thread. It starts with `validator`, and stays with whichever answered last."""

    def __init__(self, network: Network, validator: int = 0, timeout_seconds: float = 30.0) -> None:
        self._genesis = network.genesis
        self._channels = [network.channel(validator) for validator in range(len(network.addresses))]
        self._epochs = Epochs(network.genesis)
        self._validator = validator
        self._timeout_seconds = timeout_seconds

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for channel in self._channels:
            channel.close()

    def sign(self, key: SecretKey, transfers: Sequence[Transfer], name: str | None = None) -> Submission:
        """The same transfers under the same name, at any time, get the first receipt and pay nothing."""
        job = None if name is None else Name.of_job(name, transfers)
        return Submission.sign(self._genesis.network_id, key, Content(new_id(), job, tuple(transfers)))

    def submit(self, submission: Submission) -> Confirmation:
        """Safe to repeat: a submission settles at most once, and a retry gets the first receipt."""

        def attempt(validator: ValidatorStub) -> Confirmation:
            reply = validator.Submit(api.SubmitRequest(submission=submission.encode()), ATTEMPT_SECONDS)
            confirmation = check_receipt(self._genesis, reply.receipt)
            is_ours = submission.content.repeats(confirmation.submission.content)
            require(is_ours, "the receipt is for another submission")
            return confirmation

        return self._ask(attempt)

    def account(self, number: int) -> Account:
        """The account in a certified state. That this state is the latest is the validator's word."""

        def attempt(validator: ValidatorStub) -> Account:
            reply = validator.GetAccounts(api.AccountsRequest(accounts=[number]), ATTEMPT_SECONDS)
            require(len(reply.accounts) == 1, "the reply is not for one account")
            if reply.height == 0:
                account = self._genesis.account(number)
            else:
                finality = decode(reply.finality, Finality.read)
                self._learn_epochs(validator, max((header.epoch for header in finality.headers), default=0))
                header = self._epochs.final_header(finality, reply.height)
                account = check_account(header, number, reply.accounts[0].proof)
            if account is None:
                raise ProofError(f"the reply has account {number}, and its proof has not")
            return account

        return self._ask(attempt)

    def _learn_epochs(self, validator: ValidatorStub, needed: int) -> None:
        while (known := self._epochs.newest()) < needed:
            reply = validator.GetHandoffs(api.HandoffsRequest(known_epoch=known), ATTEMPT_SECONDS)
            for handoff in reply.handoffs:
                self._epochs.extend(decode(handoff, Handoff.read))
            require(self._epochs.newest() > known, f"the validator does not prove epoch {needed}")

    def _ask(self, attempt: Callable[[ValidatorStub], T]) -> T:
        deadline = time.monotonic() + self._timeout_seconds
        witnesses: defaultdict[int, set[int]] = defaultdict(set)
        while True:
            try:
                return attempt(ValidatorStub(self._channels[self._validator]))
            except (grpc.RpcError, ProofError) as error:
                refusal = _refusal(error) if isinstance(error, grpc.RpcError) else None
                if refusal is not None and refusal.cause not in PASSING_CAUSES:
                    witnesses[refusal.cause].add(self._validator)
                    if len(witnesses[refusal.cause]) > liars_max(len(self._channels)):
                        raise Refused(refusal) from None
                if time.monotonic() >= deadline:
                    raise Unanswered(f"no answer within {self._timeout_seconds} s") from error
            self._validator = (self._validator + 1) % len(self._channels)
            time.sleep(PAUSE_SECONDS)


def _refusal(error: grpc.RpcError) -> api.Refusal | None:
    """None unless the call ended in a refusal that this client understands."""
    trailers: Any = error.trailing_metadata()
    for key, value in trailers or ():
        if key == "switchyard-refusal-bin" and isinstance(value, bytes):
            try:
                refusal = api.Refusal.FromString(value)
            except DecodeError:
                return None
            return refusal if refusal.cause in api.Cause.values() else None
    return None
