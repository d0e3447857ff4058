"""One validator, and the checks of what it says."""

import os
from collections.abc import Callable
from typing import Any

import grpc
from google.protobuf.message import DecodeError

from .chain import Finality, Handoff, Header
from .crypto import Purpose, digest, signed_bytes, verifies
from .encoding import decode, require, uint
from .epochs import Epochs
from .network import Network
from .v1 import validator_pb2 as api
from .v1.validator_pb2_grpc import ValidatorStub

ATTEMPT_SECONDS = 3.0
# Every honest validator would give these, and asking again would not help. After any other, a submission may
# yet settle.
FINAL_CAUSES = (
    api.CAUSE_NOT_FOUND,
    api.CAUSE_MALFORMED,
    api.CAUSE_TOO_LARGE,
    api.CAUSE_BAD_SIGNATURE,
    api.CAUSE_CONFLICT,
    api.CAUSE_EXPIRED,
    api.CAUSE_UNKNOWN_PAYER,
    api.CAUSE_UNAUTHORISED,
    api.CAUSE_USED,
    api.CAUSE_OUT_OF_NAMES,
)


class SignedRefusal(Exception):
    """One validator's word."""

    def __init__(self, refusal: api.Refusal) -> None:
        self.is_final = refusal.cause in FINAL_CAUSES
        name = api.Cause.Name(refusal.cause) if refusal.cause in api.Cause.values() else "CAUSE_UNSPECIFIED"
        self.cause, self.detail = name.removeprefix("CAUSE_").lower(), refusal.detail
        super().__init__(f"{self.cause}: {self.detail}")


class Link:
    def __init__(self, network: Network, validator: int, epochs: Epochs) -> None:
        self.validator = validator
        self._network = network
        self._epochs = epochs
        self._channel: grpc.Channel | None = None

    @property
    def stub(self) -> ValidatorStub:
        if self._channel is None:
            self._channel = self._network.channel(self.validator)
        return ValidatorStub(self._channel)

    def close(self) -> None:
        """The next call connects afresh."""
        if self._channel is not None:
            self._channel.close()
            self._channel = None

    def call(self, plain: Callable[[], Any], question: api.Question) -> bytes:
        """The encoded reply to `plain`. A final refusal is asked for again, signed, as `question`."""
        try:
            reply: bytes = plain().SerializeToString()
        except grpc.RpcError as error:
            if _cause(error) not in FINAL_CAUSES:
                raise
            return self.witness(question)
        return reply

    def witness(self, question: api.Question) -> bytes:
        """The encoded reply, signed under the newest key that the chain shows for this validator."""
        request = challenge(question)
        return self.check_testimony(request, self.stub.Witness(request, ATTEMPT_SECONDS))

    def check_testimony(self, request: api.WitnessRequest, testimony: api.Testimony) -> bytes:
        claimed = testimony.validator
        require(claimed == self.validator, f"its address in network.toml is that of validator {claimed}")
        self.learn_epochs(testimony.epoch)
        key = self._epochs.get(self._epochs.newest())[1].validator_keys[self.validator]
        message = uint(self.validator, 4) + digest("question", request.question)
        message += uint(testimony.refused, 1) + digest("answer", testimony.answer)
        signed = signed_bytes(Purpose.WITNESS, self._network.genesis.network_id, message)
        is_signed = len(testimony.signature) == 64 and verifies(key, signed, testimony.signature)
        require(is_signed, "its answer is not signed with that validator's current key")
        if testimony.refused:
            raise SignedRefusal(api.Refusal.FromString(testimony.answer))
        return testimony.answer

    def final_header(self, finality: bytes, height: int) -> Header:
        proof = decode(finality, Finality.read)
        self.learn_epochs(max((header.epoch for header in proof.headers), default=0))
        return self._epochs.final_header(proof, height)

    def learn_epochs(self, needed: int) -> None:
        while (known := self._epochs.newest()) < needed:
            reply = self.stub.GetHandoffs(api.HandoffsRequest(known_epoch=known), ATTEMPT_SECONDS)
            for handoff in reply.handoffs:
                self._epochs.extend(decode(handoff, Handoff.read))
            require(self._epochs.newest() > known, f"the validator does not prove epoch {needed}")


def challenge(question: api.Question) -> api.WitnessRequest:
    question.challenge = os.urandom(16)
    return api.WitnessRequest(question=question.SerializeToString())


def _cause(error: grpc.RpcError) -> int | None:
    trailers: Any = error.trailing_metadata()
    for key, value in trailers or ():
        if key == "switchyard-refusal-bin" and isinstance(value, bytes):
            try:
                return api.Refusal.FromString(value).cause
            except DecodeError:
                return None
    return None
