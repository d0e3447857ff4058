"""What the operators check once the faults have ended."""

from __future__ import annotations

import json
import re
import shutil

from cluster.access import Access
from excuses import SLOW


class Closing(Access):
    async def lifts_restrictions(self) -> None:
        """A fault or a rollback may have cost the overseer a lift. Only the present overseer's orders count."""
        for signer in self.config.members * ("oversee" in self.args.faults):
            for member in 0, 1:
                await self.command("overseer", "lift", "--accounts-of", member, *self.signer(signer))

    async def audits(self) -> None:
        for v in self.others([self.liar]):
            reply = await self.command(
                "transfer", "--from", 1, "--to", 0, "--amount", 1, "--validator", v, timeout=20
            )
            self.check(
                "4 reference/promises",
                reply.get("status") == "settled",
                f"validator {v} settles nothing at the end: {reply}",
                SLOW,
            )
        if not self.args.prune:
            reply = await self.command("audit", timeout=40)
            self.check(
                "guides/reading",
                not reply["exit"],
                f"the audit says {reply}",
                SLOW if reply["exit"] > 2 else None,
            )
        if (
            self.liar is not None
            and not (await self.command("evidence", "export", path := self.file()))["exit"]
            and path.exists()
        ):
            status, text = await self.offline(
                "evidence", "check", "--genesis", self.net / "genesis.json", path, "--json"
            )
            self.say("evidence", text)
            named = set(re.findall(r'"validator": ?(\d+)', text))
            self.check(
                "operations/runbooks O18",
                status == 0 and named == {str(self.liar)},
                f"the evidence says {text}",
            )

    async def audits_archive(self) -> None:
        reply = await self.command("audit", "--archive", self.folder / "archive", timeout=40)
        self.check("operations/archive", not reply["exit"], f"the archive's audit says {reply}")
        if self.args.prune:
            self.check(
                "operations/archive", not reply.get("not_audited"), f"the archive lacks blocks: {reply}"
            )
        shutil.copytree(self.folder / "archive", altered := self.file())
        if objects := sorted(path for path in altered.glob("blocks/**/*") if path.is_file()):
            data = bytearray(objects[0].read_bytes())
            data[len(data) // 2] ^= 1
            objects[0].unlink()
            objects[0].write_bytes(data)
            reply = await self.command("audit", "--archive", altered, timeout=40)
            self.check(
                "operations/archive",
                self.rollbacks or (reply["exit"] and objects[0].name in str(reply)),
                f"an altered object is not named: {reply}",
            )

    async def refuses_bad_starts(self) -> None:
        config = self.home(0) / "config.toml"
        (unknown := config.with_name("unknown.toml")).write_text("no_such_setting = 1\n" + config.read_text())
        users, key = self.folder / "users", self.file()
        await self.offline("keygen", "--out", key)
        self.check("guides/keys", key.stat().st_mode & 0o77 == 0, "others can read a new key")
        key.chmod(0o644)
        for ids, word, words in [
            ("reference/configuration", "", ["node", "--config", config]),
            ("reference/configuration", "no_such_setting", ["node", "--config", unknown]),
            (
                "operations/access O19",
                "tls",
                ["observer", "--net", users, "--dir", self.file(), "--listen-api", "0.0.0.0:7501"],
            ),
            (
                "guides/adapter",
                "tls",
                ["adapter", "--net", users, "--dir", self.file(), "--member", 3, "--listen", "0.0.0.0:8089"],
            ),
            ("guides/keys", "", ["keygen", "--out", key]),
            ("guides/keys", "", ["keygen", "--show", key]),
        ]:
            status, text = await self.offline(*words)
            self.check(
                ids, status in (1, 2) and word in text.lower(), f"{words} ends with {status}: {text[-300:]}"
            )

    def reads_logs(self) -> None:
        fields = {
            "timestamp",
            "level",
            "message",
            "target",
            "client",
            "certificate",
            "from",
            "call",
            "outcome",
            "count",
        }
        for v in self.others([self.liar]):
            lines = (self.home(v) / "log").read_text(errors="replace").splitlines()
            self.check(
                "operations/monitoring",
                all(line.startswith("{") for line in lines),
                f"the log of {v} is not all JSON",
            )
            for line in lines:
                if line.endswith('"target":"access"}') and line.count('{"') == 1:
                    self.check(
                        "operations/monitoring",
                        json.loads(line).keys() <= fields,
                        f"the access log holds {line}",
                    )

    async def close(self) -> None:
        await self.lifts_restrictions()
        await self.audits()
        if self.args.archive:
            await self.audits_archive()
        await self.refuses_bad_starts()
        await self.guards_its_api()
        self.reads_logs()
