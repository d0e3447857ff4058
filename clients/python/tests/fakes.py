"""Validators that say what a test tells them to, with true keys. They are served by grpcio."""

import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from itertools import count
from typing import Any

import grpc

from switchyard import Genesis, Network, SecretKey
from switchyard.crypto import Purpose, digest, signed_bytes
from switchyard.encoding import decode, listed, uint
from switchyard.receipt import Receipt
from switchyard.v1 import validator_pb2 as api
from switchyard.v1 import validator_pb2_grpc as rpc

Stance = bytes | str | None
"""A receipt, the cause of a refusal, or silence."""

FIRST_USE_ID = bytes(16)
FIRST_USE_HEIGHT = 12
OTHER_USE = "pruned, and it knows each name only with other contents"
NEW_PAYER = 9
"""It has used no name."""
SUBMITTED_TO: list[int] = []
"""The fakes whose streams have had a submission."""
RUNNING: list["Fake"] = []
SIFTED: list[list[str]] = []
"""The names in each `GetOldNames`. Those that begin with `new` are new, but fake 0 says the opposite."""


def validator_key(genesis: Genesis, validator: int) -> SecretKey:
    assert genesis._test is not None
    return SecretKey(digest("test key", uint(genesis._test["seed"], 8) + b"\0" + uint(validator, 2)))


class Fake(rpc.ValidatorServicer):
    def __init__(self, genesis: Genesis, validator: int, stance: Stance, ended: threading.Event) -> None:
        self._genesis, self._validator, self.stance, self._ended = genesis, validator, stance, ended

    def SubmitStream(self, request_iterator: Any, context: Any) -> Iterator[api.Answers]:
        numbers = count()
        for request in request_iterator:
            for _ in request.submissions:
                SUBMITTED_TO.append(self._validator)
                if isinstance(self.stance, bytes):
                    _, finality, inclusion = decode(self.stance, Receipt.read)
                    answer = api.Answer(number=next(numbers), inclusion=inclusion.encoding)
                    yield api.Answers(finalities=[finality.encoding], answers=[answer])
                else:
                    yield api.Answers(answers=[api.Answer(number=next(numbers), refusal=self._refusal())])

    def GetHandoffs(self, request: Any, context: Any) -> api.HandoffsReply:
        return api.HandoffsReply()

    def Witness(self, request: Any, context: Any) -> api.Testimony:
        reply: api.HandoffsReply | api.NamesReply | api.OldNamesReply | api.ReceiptReply | api.Refusal
        question = api.Question.FromString(request.question)
        if self.stance is not None and question.HasField("get_names"):
            mark = bytes(8) if self.stance == OTHER_USE else digest("job memo", question.get_names.job)[:8]
            result = b"\1" + FIRST_USE_ID + bytes(4) + listed([b"\0" + uint(1, 2)])
            first_use = uint(FIRST_USE_HEIGHT, 8) + uint(0, 8) + mark + result
            first_uses = [first_use * (part.account != NEW_PAYER) for part in question.get_names.parts]
            upgrade_height = FIRST_USE_HEIGHT + 1 if self._genesis.version == 1 else 0
            reply = api.NamesReply(first_uses=first_uses, upgrade_height=upgrade_height)
        elif self.stance is not None and question.HasField("get_old_names"):
            names = [old.name for old in question.get_old_names.names]
            SIFTED.append(names)
            is_liar = self._validator == 0
            reply = api.OldNamesReply(may_be_used=[name.startswith("new") == is_liar for name in names])
        elif self.stance is not None and question.HasField("get_handoffs"):
            reply = api.HandoffsReply(height=2**32)
        elif isinstance(self.stance, bytes):
            reply = api.ReceiptReply(receipt=self.stance)
        else:
            reply = self._refusal()
        answer, refused = reply.SerializeToString(), isinstance(reply, api.Refusal)
        message = uint(self._validator, 4) + digest("question", request.question)
        message += uint(refused, 1) + digest("answer", answer)
        signed = signed_bytes(Purpose.WITNESS, self._genesis.network_id, message)
        signature = validator_key(self._genesis, self._validator).sign(signed)
        return api.Testimony(validator=self._validator, refused=refused, answer=answer, signature=signature)

    def _refusal(self) -> api.Refusal:
        if not isinstance(self.stance, str):
            self._ended.wait()
            return api.Refusal()
        return api.Refusal(cause=api.Cause.Value(f"CAUSE_{self.stance.partition(',')[0].upper()}"))


@contextmanager
def fakes(genesis: Genesis, stances: Sequence[Stance]) -> Iterator[Network]:
    ended, addresses = threading.Event(), []
    SUBMITTED_TO.clear()
    SIFTED.clear()
    RUNNING.clear()
    with ExitStack() as servers:
        for validator, stance in enumerate(stances):
            server = grpc.server(ThreadPoolExecutor(8))
            RUNNING.append(Fake(genesis, validator, stance, ended))  # type: ignore[abstract]
            rpc.add_ValidatorServicer_to_server(RUNNING[-1], server)
            addresses.append(f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}")
            server.start()
            servers.callback(server.stop, 0)
        servers.callback(ended.set)
        yield Network(genesis, tuple(addresses))
