"""The followers that collect every copy of the chain."""

from __future__ import annotations

import asyncio
import json
from collections.abc import Awaitable, Iterable

import grpc

import formats as F
from api import Failure, Message, encode, failure
from clients.bare.base import Caller
from excuses import SLOW
from kinds import Parsed
from layout import host, observer
from record import now

UNCHECKED = [("switchyard-checks-freshness", "1")]


class Collector(Caller):
    """Follows every validator and observer without waiting for proofs of freshness, and follows once more as a careful user would."""

    PATIENCE = None  # It follows until the operators have finished, however long they take.

    def loops(self) -> Iterable[Awaitable[None]]:
        self.have, self.certified, self.reached = set(), set(), {}
        return [self.collect(name) for name in [*map(host, range(self.n + 6)), observer(0), observer(1)]] + [
            self.follow(),
            self.tell(),
        ]

    async def tell(self) -> None:
        """Lets the operators see how far each copy has been recorded."""
        while True:
            (self.folder / "reached.new").write_text(json.dumps(self.reached))
            (self.folder / "reached.new").rename(self.folder / "reached.json")
            await asyncio.sleep(0.05)

    def keep(self, name: str, reply: Message) -> Parsed:
        header = F.Reader(reply.bytes(2)).header()
        if header.hash not in self.have:
            self.have.add(header.hash)
            self.log.add("block", data=reply.bytes(2))
        if (digest := F.H("finality", reply.bytes(3))) not in self.certified:
            self.certified.add(digest)
            self.log.add("finality", data=reply.bytes(3))
        self.log.add("saw", who=name, height=header.height, hash=header.hash)
        self.reached[name] = header.height
        return header

    async def collect(self, name: str) -> None:
        height = 1
        while True:
            while name not in [*map(host, self.board["honest"]), observer(0), observer(1)]:
                await asyncio.sleep(0.3)
            status = await self.to(name).call("GetStatus", b"", 1)
            if not isinstance(status, Failure):
                height = max(min(height, status.int(4)), status.int(5), 1)
                try:
                    async for data in (
                        stream := self.to(name).follow(
                            "FollowBlocks", encode((1, height), (2, 2**40)), 8, UNCHECKED
                        )
                    ):
                        header = self.keep(name, Message(data))
                        height = header.height + 1
                        if header.height > max(1, status.int(5)) and header.parent not in self.have:
                            height = max(1, height - 100)
                            stream.cancel()
                            break
                except grpc.aio.AioRpcError as error:
                    height = max(height, got.height) if (got := failure(error)).cause == "pruned" else height
            await asyncio.sleep(0.05)

    async def follow(self) -> None:
        hashes = [None]
        while True:
            name, t0 = self.reader(), now()
            try:
                async for data in self.to(name).follow(
                    "FollowBlocks", encode((1, len(hashes)), (3, hashes[-1])), 3
                ):
                    with self.log.call("grpc", ("FollowBlocks", name)) as call:
                        header, call.t0 = F.Reader(Message(data).bytes(2)).header(), t0
                        call.check(
                            "P8",
                            header.height == len(hashes) and hashes[-1] in (None, header.parent),
                            f"block {header.height} does not follow {len(hashes) - 1}",
                        )
                        call.claim("block", self.via(name, "P8"), height=header.height, hash=header.hash)
                        hashes.append(header.hash)
            except grpc.aio.AioRpcError as error:
                if (got := failure(error)).cause == "given_up":
                    with self.log.call("grpc", ("FollowBlocks", name, len(hashes))) as call:
                        call.t0, call.reply = t0, got
                        call.claim(
                            "given_up", "P4 P8", kept=got.height - 1, height=len(hashes) - 1, hash=hashes[-1]
                        )
                    del hashes[min(got.height, len(hashes) - 1) :]
                await asyncio.sleep(0.05)

    async def finish(self) -> None:
        """Every validator must hold the whole chain again, unless it prunes."""

        async def read_back(name: str) -> None:
            height, end = 1, now() + 60
            while isinstance(got := await self.to(name).call("GetStatus", b"", 5), Failure) and now() < end:
                await asyncio.sleep(0.3)
            top = None if isinstance(got, Failure) else got.int(4)
            while top and height <= top and now() < end:
                try:
                    async for data in self.to(name).follow("FollowBlocks", encode((1, height), (2, top)), 30):
                        height = self.keep(name, Message(data)).height + 1
                except grpc.aio.AioRpcError as error:
                    got = failure(error)
                    height = (
                        max(height + 1, got.height)
                        if got.cause == "pruned" and self.board["prunes"]
                        else height
                    )
                    await asyncio.sleep(0.3)
            with self.log.call("grpc", ("whole chain", name)) as call:
                call.check(
                    self.via(name, "O8 crates/consensus/store"),
                    top is not None and height > top,
                    f"it gives no status: {got}"
                    if top is None
                    else f"it lacks block {height} of {top}: {got}",
                    SLOW,
                )

        self.refresh()
        await asyncio.gather(
            *map(
                read_back,
                [
                    *map(host, set(self.board["honest"]) & set(self.board["members"])),
                    observer(0),
                    observer(1),
                ],
            )
        )
        while not (self.folder / "end").exists():
            await asyncio.sleep(0.1)
