"""What operators see of a healthy network, and of one that has no quorum."""

from __future__ import annotations

import asyncio
from typing import Any

import aiohttp
import grpc

from api import Message
from cluster.operators import Operators
from excuses import SLOW
from layout import bank_accounts, host, observer, token
from record import now


async def visit(url: str, method: str = "GET", **more: Any) -> tuple[int, str]:
    try:
        async with aiohttp.request(method, url, timeout=aiohttp.ClientTimeout(6), **more) as reply:
            return reply.status, await reply.text()
    except (aiohttp.ClientError, TimeoutError):
        return 599, ""


class Probes(Operators):
    async def readiness(self, v: int) -> None:
        """The three verdicts are read one after another, so they must agree only once in several tries."""
        for _ in range(5):
            code, _ = await visit(f"http://{host(v)}:7402/readyz")
            _, metrics = await visit(f"http://{host(v)}:7402/metrics")
            try:
                health = Message(
                    await self.channels[v].channel.unary_unary("/grpc.health.v1.Health/Check")(b"", timeout=2)
                )
            except grpc.aio.AioRpcError:
                return
            verdicts = code == 200, "\nswitchyard_ready 1" in metrics, health.int(1) == 1
            if len(set(verdicts)) == 1:
                break
            await asyncio.sleep(0.3)
        self.check(
            "operations/monitoring",
            len(set(verdicts)) == 1,
            f"/readyz, the metric and gRPC health of {v} say {verdicts}",
            SLOW,
        )
        code, _ = await visit(
            f"http://{host(v)}:7402/status.json", self.rng.choice(("POST", "PUT", "DELETE"))
        )
        self.check("operations/monitoring", code >= 400, f"the HTTP port answers a write with {code}")

    async def pays_despite(self, fault: str) -> None:
        ids = {
            "no_udp": " crates/consensus/engine operations/running",
            "other_release": " O11 operations/upgrading",
            "harm_observer": " R7",
        }.get(fault, " crates/consensus/engine")
        reply = await self.command("transfer", "--from", 1, "--to", 0, "--amount", 1, timeout=25)
        self.check(
            "4 reference/promises guides/rust-client" + ids,
            "status" in reply,
            f"no payment for 25 s under a fault that is tolerated: {reply}",
            SLOW,
        )
        if fault == "harm_observer":
            reply = await self.command("balance", 1, net=self.folder / "preferring")
            self.check("R7", not reply["exit"], f"an observer holds up a read: {reply}", SLOW)

    async def without_a_quorum(self) -> None:
        await asyncio.sleep(0.5)
        began = now()
        requests = ("status",), ("balance", 1), ("transfer", "--from", 1, "--to", 0, "--amount", 1)
        replies = await asyncio.gather(*(self.command(*words, timeout=2) for words in requests))
        self.check(
            "reference/promises reference/commands crates/consensus/engine",
            all(reply["exit"] in (3, 4) for reply in replies),
            f"answers without a quorum: {replies}",
        )
        self.check(
            "crates/client",
            now() - began < 10,
            f"calls with a timeout of 2 s take {now() - began:.1f} s",
            SLOW,
        )
        await asyncio.sleep(began + 4 - now())
        for k in 0, 1:
            if f"observer-{k}" in self.processes.keys() - self.paused:
                code, _ = await visit(f"http://{observer(k)}:7402/readyz")
                self.check(
                    "operations/observers", code != 200, f"observer {k} is ready without a quorum", SLOW
                )

    async def pays_nothing(self, adapter: int, word: str, *other_words: str) -> None:
        ref = f"h-{self.file().name}"
        body = {
            "from": bank_accounts(self.n, adapter % 2, 0)[0],
            "to": 1,
            "amount": "0.01",
            "currency": "EUR",
            "reference": ref,
        }
        with self.log.call("http", ref) as call:
            for _ in range(6):  # An adapter that is still catching up asks for the same request again.
                call.reply = await visit(
                    f"http://127.0.0.1:808{adapter}/v1/payments/{ref}",
                    "PUT",
                    json=body,
                    headers={"authorization": f"Bearer {token(0)}"},
                )
                if call.reply[0] != 504 or word == "superseded":
                    break
            is_unpaid = any(its in call.reply[1] for its in (word, *other_words))
            if is_unpaid or word == "superseded":
                call.claim("unsent", "guides/adapter", refs=[ref], ever=True)
            call.check("S11 guides/adapter", call.reply[0] != 200, "it pays")
            call.check("guides/adapter", is_unpaid, f"it does not say {word}", SLOW)

    async def waits_for_its_operator(self) -> None:
        """Everybody has resumed after a rollback, but this adapter's gap is still open."""
        member, end = int(self.unattended[-1]), now() + 25
        while now() < end and "undone" not in (await visit(f"http://127.0.0.1:808{member}/v1/status"))[1]:
            await asyncio.sleep(0.3)
        await self.pays_nothing(member, "history_missing", *["standby", "superseded"] * self.args.standby)
        self.unattended = None

    async def takes_over(self) -> None:
        """Once the standby pays, the first adapter must pay nothing new."""
        if (await visit("http://127.0.0.1:8080/v1/status"))[0] != 200:
            return
        self.start("adapter-2")
        end = now() + 15
        while (code := (await visit("http://127.0.0.1:8082/v1/status"))[0]) != 200 and now() < end:
            await asyncio.sleep(0.2)
        if self.check("guides/adapter", code == 200, "the standby does not take over", SLOW):
            await self.pays_nothing(0, "superseded")
        self.stop("adapter-0", "adapter-2")
        self.forgot[0] = now()
        self.start("adapter-0")
