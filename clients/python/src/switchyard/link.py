"""One validator, and the checks of what it says."""

import asyncio
import os
from collections.abc import Callable
from time import monotonic
from typing import TypeVar

from google.protobuf.message import Message

from .chain import Decision, Finality, Handoff
from .channel import Channel, call
from .crypto import Purpose, digest, signed_bytes, verifies
from .encoding import ProofError, decode, require, uint
from .network import Network
from .proved import Proved
from .receipt import Sealed
from .setback import Word
from .v1 import validator_pb2 as api

R = TypeVar("R", bound=Message)
T = TypeVar("T")

# A page has 128 handoffs, and there is one for each change of keys or of the fault model.
HANDOFF_PAGES_MAX = 64
# The field of a `Question` that stands for each call.
QUESTIONS = {
    "Submit": "submit",
    "GetAccounts": "get_accounts",
    "GetBlock": "get_block",
    "GetReceipt": "get_receipt",
    "GetNames": "get_names",
    "GetOldNames": "get_old_names",
    "GetHandoffs": "get_handoffs",
}


class Link:
    def __init__(self, network: Network, validator: int, proved: Proved) -> None:
        self.validator = validator
        self.proved = proved
        self._network = network
        self.channel = Channel(network, validator)
        self._learning = asyncio.Lock()
        self._learnt_at = 0.0

    async def ask(self, method: str, request: Message, reply: type[R], signed: bool) -> R:
        """If `signed`, a reply or a refusal is under the newest key that the chain shows for it."""
        if not signed:
            return await call(self.channel, method, request, reply)
        question = api.Question(challenge=os.urandom(16))
        getattr(question, QUESTIONS[method]).CopyFrom(request)
        asked = api.WitnessRequest(question=question.SerializeToString())
        testimony = await call(self.channel, "Witness", asked, api.Testimony)
        claimed = testimony.validator
        require(claimed == self.validator, f"its address in network.toml is that of validator {claimed}")
        message = uint(self.validator, 4) + digest("question", asked.question)
        message += uint(testimony.refused, 1) + digest("answer", testimony.answer)
        signed_answer = signed_bytes(Purpose.WITNESS, self._network.genesis.network_id, message)

        def check() -> None:
            key = self.proved.epochs.current().validator_keys[self.validator]
            is_signed = len(testimony.signature) == 64 and verifies(key, signed_answer, testimony.signature)
            require(is_signed, "its answer is not signed with that validator's current key")

        if self.proved.epochs.newest() < testimony.epoch:
            await self.learn_epochs()
        await self.checked(check)
        if testimony.refused:
            raise Word.decode(testimony.answer, is_signed=True)
        return reply.FromString(testimony.answer)

    async def prove(self, finality: Finality) -> Sealed:
        return await self.checked(lambda: self.proved.seal(finality))

    async def checked(self, check: Callable[[], T]) -> T:
        """A check that fails is made again with this validator's handoffs, as the chain may have moved."""
        try:
            return check()
        except ProofError:
            await self.learn_epochs()
            return check()

    async def learn_epochs(self) -> None:
        """Takes in the handoffs that the validator holds now. Calls that wait together share one fetch."""
        wanted_at = monotonic()
        async with self._learning:
            if self._learnt_at > wanted_at:
                return
            began, (handoffs, decision) = monotonic(), await self._handoffs()
            self.proved.follow_recovery(handoffs, decision)
            for handoff in handoffs:
                if handoff.header.epoch >= self.proved.epochs.newest():
                    self.proved.extend(handoff)
            self._learnt_at = began

    async def _handoffs(self) -> tuple[list[Handoff], Decision | None]:
        handoffs: list[Handoff] = []
        known, decision = 1, None
        for _ in range(HANDOFF_PAGES_MAX):
            request = api.HandoffsRequest(known_epoch=known)
            reply = await call(self.channel, "GetHandoffs", request, api.HandoffsReply)
            handoffs += (decode(handoff, Handoff.read) for handoff in reply.handoffs)
            if reply.decision:
                decision = Decision.decode(reply.decision, reply.approvals)
            if not reply.handoffs or (known := handoffs[-1].header.epoch + 1) >= reply.epoch:
                break
        return handoffs, decision
