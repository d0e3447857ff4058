"""Balances, outcomes, receipts and statements."""

from __future__ import annotations

import json
import os
import shutil
from pathlib import Path
from uuid import UUID

import formats as F
from clients.users.base import User, iso, parts_of
from excuses import SLOW
from formats.basics import SECOND
from layout import FICKLE
from record import Call, wall


def headers_in(receipt: Path) -> int:
    return F.Reader(parts_of(bytes.fromhex(json.loads(receipt.read_text())["receipt"]))["finality"]).u32()


def claim_outcome(
    call: Call, query: tuple[int, bytes], proved: bool, state: str | None, found: tuple
) -> None:
    ids, (scope, id) = "R1" if proved else "R3", query
    if state == "final":
        call.claim("final", ids, scope=scope, id=id, height=found[0], index=found[1], outcomes=found[2])
    elif state == "pending":
        call.claim("pending", ids, scope=scope, id=id)
    elif state == "expired":
        call.claim("never", "R2", scope=scope, id=id)


class Reading(User):
    async def balance(self) -> None:
        a = self.account(FICKLE) if self.chance(0.2) else self.account()
        height = self.rng.randint(0, self.top) if self.chance(0.3) else None
        proved = self.chance(0.7)
        proved = proved or self.board["liar"] == a % self.n
        ids = (
            "3 reference/promises crates/api"
            if height is not None
            else "P7 reference/promises R5"
            if proved
            else "P7 R3"
        )
        with self.log.call("", (a, height, proved)) as call:
            if self.by_command():
                if "balance" in (
                    x := await self.command(
                        call,
                        "balance",
                        a,
                        *(["--height", height] if height is not None else ["--unproved"] * (not proved)),
                    )
                ):
                    call.claim("fresh", ids, height=x["height"]) if height is None else call.check(
                        ids, height == x["height"], "another height"
                    )
                    call.claim(
                        "account",
                        ids,
                        number=a,
                        height=x["height"],
                        key=bytes.fromhex(x["key"]),
                        **{k: x[k] for k in ("balance", "held", "frozen", "fence", "member")},
                    )
            elif x := (await self.python(call, "account", a, height, proved=proved or height is not None))[0]:
                call.claim(
                    "account",
                    ids,
                    number=a,
                    height=height,
                    **{
                        k: getattr(x, k)
                        for k in ("balance", "held", "frozen", "fence", "member", "key", "currency")
                    },
                )

    async def supply(self) -> None:
        with self.log.call("", "") as call:
            for k, x in enumerate((await self.python(call, "currencies"))[0] or ()):
                call.claim("currency", "S8 S9", number=k, value=(x.code, x.issuer, x.supply, x.paused))

    async def status(self) -> None:
        with self.log.call("", "") as call:
            if height := (await self.python(call, "height"))[0]:
                call.claim("fresh", "P7", height=height)

    async def outcome(self) -> None:
        a, id = (
            self.recent(self.ids)
            if self.ids and self.chance(0.85)
            else (self.account(), F.new_id(self.rng, wall() - self.rng.choice((1, 59, 61, 70)) * SECOND))
        )
        with self.log.call(
            "", (a, id.hex(), proved := self.chance(0.6) or self.board["liar"] == a % self.n)
        ) as call:
            if self.by_command():
                x = await self.command(
                    call, "outcome", "--from", a, "--id", UUID(bytes=id), *["--unproved"] * (not proved)
                )
                state = "final" if x.get("height") else x.get("status") or x.get("error")
                found = (x.get("height"), x.get("index"), x.get("outcomes"))
                call.check(
                    "guides/paying",
                    x["exit"] == {"pending": 4, "pruned": 4, "expired": 1}.get(state, x["exit"]),
                    "a wrong exit status",
                )
            else:
                x, _ = await self.python(call, "payment_status", a, UUID(bytes=id), proved=proved)
                state, found = (None, None) if x is None else (x.state, (x.height, x.index, x.outcomes))
            claim_outcome(call, (a, id), proved, state, found)

    async def outcomes(self) -> None:
        """The list is long enough for witnesses, should the member's validator be away."""
        member = self.rng.randrange(self.n)
        proved = self.chance(0.2) or self.board["liar"] == member
        asked = [(a, id) for a, id in self.ids if a % self.n == member][-20:]
        judged = len(asked) + 2
        asked += [(self.account(member=member), F.new_id(self.rng, wall())) for _ in range(130)]
        with self.log.call("", (member, proved)) as call:
            queries = [(a, UUID(bytes=id)) for a, id in asked]
            answers, _ = await self.python(call, "payment_statuses", queries, proved=proved)
            call.reply = call.reply[:judged]
            for query, x in zip(asked[:judged], answers or (), strict=False):
                claim_outcome(call, query, proved, x.state, (x.height, x.index, x.outcomes))

    async def balances(self) -> None:
        member = self.rng.randrange(self.n)
        proved = self.chance(0.5) or self.board["liar"] == member
        numbers = [self.account(member=member) for _ in range(8)]
        with self.log.call("", (numbers, proved)) as call:
            amounts, _ = await self.python(call, "balances", numbers, proved=proved)
            for a, amount in zip(numbers, amounts or (), strict=False):
                call.claim("account", "P7" if proved else "P7 R3", number=a, balance=amount)

    async def look_up(self) -> None:
        if not self.jobs or len((job := self.recent(self.jobs))[1]) > 1:
            return
        name, a, path = job[0], job[1][0].frm, self.path()
        with self.log.call("", (a, name)) as call:
            if self.by_command():
                x = await self.command(call, "receipt", "--from", a, "--name", name, "--receipt", path)
                if (cause := x.get("error")) is None and x.get("transfers"):
                    call.claim(
                        "line",
                        "guides/paying concepts/paying-once",
                        height=x["height"],
                        index=x["index"],
                        outcome=x["transfers"][0]["status"],
                        name=name,
                        frm=a,
                    )
                    call.check(
                        "guides/paying", (x["exit"] == 0) == (x["status"] == "settled"), "a wrong exit status"
                    )
                    if path.exists():
                        self.receipt(
                            call, bytes.fromhex(json.loads(path.read_text())["receipt"]), x["height"]
                        )
            else:
                c, error = await self.python(call, "receipt", a, name)
                cause = getattr(error, "cause", None)
                self.confirmed(call, c)
                if c is not None:
                    call.claim(
                        "line",
                        "concepts/paying-once",
                        height=c.height,
                        index=c.index,
                        outcome=c.outcomes[0],
                        name=name,
                        frm=a,
                    )
            if cause == "not_found":
                call.claim("unnamed", "reference/promises P7", actor=a, label=name)
        if path.exists() and not (self.folder / "users" / "checkpoint.json").exists():
            with self.log.call("", "") as call:
                y = await self.command(
                    call, "verify", "--genesis", self.net / "genesis.json", path, offline=True
                )
                call.check(
                    "guides/paying",
                    y.get("valid") and (y["exit"], y["height"]) == (x["exit"], x["height"]),
                    "a saved receipt does not verify",
                )
        if path.exists() and x.get("transfers"):
            self.saved.append((path, x))

    async def renew(self) -> None:
        """A saved receipt is renewed under a new checkpoint. One that a recovery has undone must neither be renewed nor verify."""
        if not self.saved:
            return
        (path, x), net = self.rng.choice(self.saved), self.path()
        shutil.copytree(
            self.folder / "users", net, ignore=lambda _, names: set(names) - {"genesis.json", "network.toml"}
        )
        with self.log.call("", "") as call:
            if (await self.command(call, "checkpoint", "--out", net / "checkpoint.json"))["exit"]:
                return
            await self.command(
                call,
                "receipt",
                "--renew",
                path,
                "--receipt",
                net / "new",
                "--net",
                net,
                "--timeout",
                4,
                offline=True,
            )
            for file in filter(os.path.exists, (path, net / "new")):
                y = await self.command(
                    call,
                    "verify",
                    "--genesis",
                    net / "genesis.json",
                    "--checkpoint",
                    net / "checkpoint.json",
                    file,
                    offline=True,
                )
                if y.get("valid"):
                    call.claim(
                        "line",
                        "operations/switching P15 P4",
                        height=x["height"],
                        index=x["index"],
                        id=UUID(x["id"]).bytes,
                        outcome=x["transfers"][0]["status"],
                    )
                if file != path:
                    call.check("operations/switching", y.get("valid"), "a renewed receipt does not verify")
        if (net / "new").exists() and not self.board["has_old_release"]:
            with self.log.call("command", "the size of a renewed receipt") as call:
                call.check(
                    "P15",
                    (size := (net / "new").stat().st_size) < 16384,
                    f"it has {size} bytes",
                    # A laggard's commits stay long if no peer has given it certificates in time.
                    SLOW if headers_in(net / "new") > 12 else None,
                )

    async def statement(self) -> None:
        holder = ("account", self.account()) if self.chance(0.8) else ("member", self.rng.randrange(3))
        until = self.rng.choice(
            (None, wall() - int(self.rng.uniform(-0.2, 1) * self.rng.choice((1, 60)) * SECOND))
        )
        since = (until or wall()) - self.rng.choice((2, 40) if holder[0] == "account" else (1, 3)) * SECOND
        archived = bool(until and self.board["archive"] and self.chance(0.5))
        with self.log.call("", (holder, since, until)) as call:
            if archived or self.by_command():
                if "rows" not in (
                    x := await self.command(
                        call,
                        "statement",
                        f"--{holder[0]}",
                        holder[1],
                        "--since",
                        iso(since),
                        "--until",
                        iso(until) if until else "now",
                        *["--archive", "archive", "--net", "users"] * archived,
                        offline=archived,
                    )
                ):
                    return
                first = x["opening_height"]
                last = x["closing_height"]
                rows = [
                    tuple(r[k] for k in ("height", "index", "account", "kind", "amount")) for r in x["rows"]
                ]
                call.claim("cells", "P9 guides/reading", holder=holder, rows=x["rows"])
                totals = {("EUR", "USD").index(t["currency"]): t for t in x["currencies"]}
            elif x := (await self.python(call, "statement", since, until, **{holder[0]: holder[1]}))[0]:
                first = x.opening_height
                last = x.closing_height
                rows = [(r.height, r.index, r.account, r.kind, r.amount) for r in x.rows]
                totals = {
                    k: {
                        f"{end}_{part}": getattr(t, f"{end}_{part}")
                        for end in ("opening", "closing")
                        for part in ("balance", "held")
                    }
                    for k, t in x.totals.items()
                }
            else:
                return
            call.reply = first, last, len(rows)
            call.claim(
                "rows",
                "P9 guides/reading " + ("operations/archive" if archived else "R5"),
                holder=holder,
                first=first + 1,
                last=last,
                rows=rows,
            )
            call.claim("height_at", "P9 guides/reading", time=since, height=first, closed=bool(until))
            call.claim(
                "height_at", "P9 guides/reading", time=until, height=last, closed=True
            ) if until else call.claim("fresh", "guides/reading", height=last)
            for k, t in totals.items():
                for end, height in ("opening", first), ("closing", last):
                    call.claim(
                        "total",
                        "guides/reading",
                        holder=holder,
                        height=height,
                        currency=k,
                        balance=t[end + "_balance"],
                        held=t[end + "_held"],
                    )
