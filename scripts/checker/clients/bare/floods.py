"""Short floods of submissions and of reads, beside a client that asks for little."""

from __future__ import annotations

import asyncio
import contextlib
from typing import ClassVar

import grpc

import formats as F
from api import Failure, Message, Validator, encode, refusal
from clients.bare.base import Caller
from excuses import SLOW
from formats.writer import Line
from layout import KEY_ROWS
from record import wall


class Floods(Caller):
    MIX: ClassVar[dict[str, float]] = {"flood_writes": 1, "flood_reads": 1}

    async def flood_writes(self) -> None:
        account, name = self.account([KEY_ROWS - 1], member=3), self.validator()
        action = b"\0" + F.many([F.transfer_bytes(Line("pay", account, account, 1))] * 2000)
        generation = bytes.fromhex(self.board["generation"])
        ids = [F.new_id(self.rng, wall()) for _ in range(240)]
        requests = [
            encode((1, F.submission(self.genesis.id, self.key(account), id, generation, action)))
            for id in ids
        ]
        flooder, modest = Validator(f"{name}:7401"), None
        with (
            self.log.call("grpc", ("a flood of submissions", name)) as call,
            contextlib.suppress(grpc.aio.AioRpcError),
        ):
            async for data in flooder.submit_stream(requests, 15):
                for x in map(Message, Message(data).all(2)):
                    if 3 in x and refusal(x.bytes(3)).cause == "busy":
                        call.claim("never", "P12 P13 P6", scope=account, id=ids[x.int(1)])
                        modest = modest or self.spawn(self.submit(self.sign([self.line()]), name))
        await flooder.channel.close()

    async def flood_reads(self) -> None:
        flooder = Validator(f"{(name := self.validator())}:7401")
        flood = asyncio.gather(*(flooder.call("GetHeightAt", encode((1, 1))) for _ in range(2500)))
        await asyncio.sleep(0.3)
        with self.log.call("grpc", ("a read beside a flood of reads", name)) as call:
            _, cause = await self.ask(call, name, "GetAccounts", (1, 1), (3, True))
            if any(isinstance(got, Failure) and got.cause == "busy" for got in await flood):
                call.check("R4 crates/api", cause != "busy", "another connection is refused too", SLOW)
        await flooder.channel.close()
