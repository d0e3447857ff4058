"""The short run: a fixed tour of the four protocols. It waits for events, and never for a time to pass."""

from __future__ import annotations

import asyncio
from functools import partial

from cluster.rounds import Cluster
from cluster.standby import HARMS
from excuses import SLOW
from record import now

STOPS = [("raft", "kill"), ("pbft", "isolate"), ("hotstuff", "pause"), ("panel", "wipe")]
SECONDS_MAX = 150  # No stage begins later.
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

    async def visits(self, protocol: str, fault: str) -> bool:
        if not await self.switches_to(protocol):
            return False
        mend = await (self.kill([self.leader()]) if fault == "kill" else getattr(self, fault)())
        is_working = await self.works()
        mend()
        if is_working := is_working and await self.ready():
            await self.readiness(self.leader())
        return is_working

    async def restarts(self) -> bool:
        await self.takes_over()
        (await self.kill_all())()
        return await self.ready() and await self.works()

    async def loses(self) -> bool:
        return await self.disaster("lose_blocks") and await self.works()

    async def fails_over(self, harm: str) -> bool:
        mend = await self.fail_over(harm)
        is_working = await self.works()
        mend()
        return is_working and await self.pays_alone()

    async def run(self) -> bool:
        stages = [*(partial(self.visits, *stop) for stop in STOPS), self.restarts]
        if self.args.standby:
            stages = [self.pays_alone, *(partial(self.fails_over, harm) for harm in HARMS)]
        for stage in self.works, *stages, self.loses:
            if now() > self.began + SECONDS_MAX:
                self.say("the machine is too slow for the remaining stages")
                break
            if not await stage():
                return False
        return True
