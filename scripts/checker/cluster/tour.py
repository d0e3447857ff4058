"""The short run: a fixed tour of the four protocols. It waits for events, and never for a time to pass."""

from __future__ import annotations

import asyncio

from cluster.rounds import Cluster
from excuses import SLOW
from record import now

STOPS = [("raft", "kill"), ("pbft", "isolate"), ("hotstuff", "pause"), ("panel", "wipe")]
RECORD_BYTES_MIN = 30_000  # What each process of clients must add to its record at every stage


class Tour(Cluster):
    def height(self) -> float:
        return max(self.samples[v]["height"] for v in self.members())

    def record_sizes(self) -> list[int]:
        return [path.stat().st_size if path.exists() else 0 for path in self.records]

    async def works(self) -> bool:
        """Waits until the chain has grown, and all clients have been at work."""
        height, sizes, end = self.height(), self.record_sizes(), now() + self.args.patience
        while now() < end:
            grown = min(new - old for old, new in zip(sizes, self.record_sizes(), strict=True))
            if self.height() >= height + 30 and grown >= RECORD_BYTES_MIN:
                break
            await asyncio.sleep(0.1)
        return self.check("4 reference/promises", now() < end, "the chain has stopped", SLOW)

    async def switches_to(self, protocol: str) -> bool:
        end = now() + self.args.patience
        while self.config.protocol != protocol and now() < end:
            await self.command("switch", "now", "--to", protocol, "--in-blocks", 60)
            await asyncio.gather(self.learn(), asyncio.sleep(0.1))
        return self.check("O1 reference/promises", now() < end, f"no switch to {protocol}", SLOW)

    async def run(self) -> bool:
        if not await self.works():
            return False
        for protocol, fault in STOPS:
            if not await self.switches_to(protocol):
                return False
            mend = await (self.kill([self.leader()]) if fault == "kill" else getattr(self, fault)())
            is_working = await self.works()
            mend()
            if not is_working or not await self.ready():
                return False
            await self.readiness(self.leader())
        await self.takes_over()
        (await self.kill_all())()
        return (
            await self.ready()
            and await self.works()
            and await self.disaster("lose_blocks")
            and await self.works()
        )
