"""Rarer requests: reserved names, formulas, later formats, threads, and issues across issuers."""

from __future__ import annotations

import asyncio
import json

import switchyard as S

from clients.users.base import User, iso
from clients.users.tries import facts, theirs
from formats.basics import SECOND
from record import wall


class Oddities(User):
    async def reserved_name(self) -> None:
        line = self.line(odd=0)
        name = line.ref + self.rng.choice(("+refused", "+rest"))
        with self.log.call("", name) as call:
            if self.by_command():
                await self.command(
                    call,
                    "transfer",
                    "--from",
                    line.frm,
                    "--to",
                    line.to,
                    "--amount",
                    1,
                    "--reference",
                    line.ref,
                    "--name",
                    name,
                )
            elif self.chance(0.5):
                await self.python(call, "pay", self.key(line.frm), theirs(line), name, refusable=True)
            else:
                await self.python(
                    call, "pay_list", [self.key(line.frm)], [theirs(line)], name, refusable=True
                )
            call.claim("unsent", "guides/paying", refs=[line.ref], ever=True)

    async def formula(self) -> None:
        since, path = wall() - SECOND, self.path()
        line = self.line(odd=0, ref=self.rng.choice("=+-@") + f"SUM({self.ref()})")
        with self.log.call("", line.ref) as call:
            await self.python(call, "pay", self.key(line.frm), theirs(line), self.ref())
            await self.command(
                call,
                "statement",
                "--account",
                line.frm,
                "--since",
                iso(since),
                "--until",
                "now",
                "--out",
                path,
            )
            if path.exists() and line.ref in (text := path.read_text()):
                call.check(
                    "guides/reading",
                    text.count(line.ref) == text.count("'" + line.ref),
                    "a formula has no apostrophe",
                )

    async def later_receipt(self) -> None:
        if self.saved:
            path = self.path(
                json.dumps({**json.loads(self.rng.choice(self.saved)[0].read_text()), "version": 99})
            )
            with self.log.call("", "") as call:
                reply = await self.command(
                    call, "verify", "--genesis", self.net / "genesis.json", path, offline=True
                )
                call.check(
                    "operations/upgrading",
                    "valid" not in reply and "release" in reply.get("message", ""),
                    "a later format is not called so",
                )

    async def threads(self) -> None:
        """Threads pay one invoice through one blocking client, which may be closed under them."""
        client, line = S.Client(S.Network.load(self.folder / "users"), None, 4), self.line(odd=0)

        def pay() -> None:
            with self.log.call("python", ("threads", line[:5])) as call:
                try:
                    x = client.pay(self.key(line.frm), theirs(line), line.ref).results[0]
                    call.claim(
                        "line",
                        "clients/python P2",
                        height=x.height,
                        index=x.index,
                        outcome=x.outcome,
                        **facts(line),
                    )
                except S.Error as error:
                    call.reply = repr(error)
                    call.check(
                        "clients/python",
                        getattr(error, "cause", None) != "conflict",
                        "a repeat is called a conflict",
                    )

        paying = asyncio.gather(*(asyncio.to_thread(pay) for _ in range(3)))
        await asyncio.sleep(self.rng.choice((0.01, 0.04, 1)))
        client.close()
        await paying
        client.close()

    async def issuing_anew(self) -> None:
        """Each rerun is signed by the issuer of its time, whom a motion may have replaced."""
        ref = self.ref()
        words = ["issue", "--to", self.account(currency=1), "--amount", 9, "--reference", ref, "--name", ref]
        for pause in 0, 3, self.rng.uniform(5, 25):
            await asyncio.sleep(pause)
            with self.log.call("", "") as call:
                if not (currencies := (await self.python(call, "currencies"))[0]):
                    continue
                x = await self.command(call, *words, "--issuer", currencies[1].issuer or self.n, kills=True)
                if x.get("transfers"):
                    call.claim(
                        "line",
                        "S6",
                        height=x["height"],
                        index=x["index"],
                        outcome=x["transfers"][0]["status"],
                        ref=ref,
                    )
