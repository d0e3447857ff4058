"""With --standby, member 0 runs two warm adapters behind one address, and its operator promotes one or the other."""

from __future__ import annotations

import asyncio
import contextlib
import subprocess

from cluster.disks import Disks
from cluster.probes import Probes, visit
from excuses import SLOW
from kinds import Mend
from layout import BALANCER_PORT, adapter_group
from record import now

HARMS = "none", "kill", "pause", "cut_from_validators", "cut_from_all"


async def pass_on(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            writer.write(data)
            await writer.drain()


class Standby(Disks, Probes):
    async def balance(self) -> None:
        """A new connection goes to the adapter that is meant to pay. Open ones stay where they are."""

        async def serve(near_in: asyncio.StreamReader, near_out: asyncio.StreamWriter) -> None:
            with contextlib.closing(near_out), contextlib.suppress(OSError, asyncio.CancelledError):
                far_in, far_out = await asyncio.open_connection("127.0.0.1", 8080 + self.paying)
                await asyncio.gather(pass_on(near_in, far_out), pass_on(far_in, near_out))

        await (await asyncio.start_server(serve, "127.0.0.1", BALANCER_PORT)).serve_forever()

    async def promote_adapter(self) -> bool:
        async with self.promoting:
            words = "adapter", "promote", "--dir", self.home(f"adapter-{self.paying}")
            child = await asyncio.create_subprocess_exec(
                "timeout", "7", self.args.binary, *words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            )
            return await child.wait() == 0

    async def keep_promoting(self) -> None:
        """A wiped disk, a restart that meets a promotion, or a rollback can leave the chosen adapter a standby."""
        while True:
            _, status = await visit(f"http://127.0.0.1:808{self.paying}/v1/status")
            if '"standby"' in status or '"superseded"' in status:
                await self.promote_adapter()
            await asyncio.sleep(0.5)

    async def harm_one(self, k: int, harm: str) -> Mend:
        if harm in ("kill", "pause"):
            return await getattr(self, harm)([f"adapter-{k}"])
        ports = {"none": [], "cut_from_validators": ["tcp dport 7401"], "cut_from_all": [""]}[harm]
        return self.cut([f"meta skgid {adapter_group(k)} {rule} drop" for rule in ports])

    async def fail_over(self, harm: str | None = None) -> Mend:
        """The promotion may meet other faults, so only the tour demands that it succeeds."""
        async with self.promoting:
            old, harm = self.named("fail_over", (self.paying, harm or self.rng.choice(HARMS)))
            mend, self.paying = await self.harm_one(old, harm), 2 - old
        began = now()
        self.say("promoted", (self.paying, await self.promote_adapter(), f"{now() - began:.2f} s"))
        return mend

    async def harm_adapter(self) -> Mend | None:
        if not self.args.standby:
            return await super().harm_adapter()
        if (draw := self.rng.random()) < 0.6:
            return await self.fail_over()
        if draw < 0.8:
            return await self.harm_one(*self.named("harm", (self.rng.choice((0, 2)), self.rng.choice(HARMS))))
        return await self.harm_observer(f"adapter-{self.rng.randrange(3)}")

    async def pays_alone(self) -> bool:
        """Waits until the chosen adapter pays and the other knows it. That one must then pay nothing new."""

        async def is_settled() -> bool:
            own, other = [
                await visit(f"http://127.0.0.1:808{k}/v1/status") for k in (self.paying, 2 - self.paying)
            ]
            return own[0] == 200 and ('"standby"' in other[1] or '"superseded"' in other[1])

        end = now() + self.args.patience
        while not await is_settled() and now() < end:
            await asyncio.sleep(0.2)
        if not self.check("operations/adapters", now() < end, "the standby does not take over", SLOW):
            return False
        await self.pays_nothing(2 - self.paying, "superseded", "standby")
        return True
