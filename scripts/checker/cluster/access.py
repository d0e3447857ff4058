"""An observer behind mutual TLS, and a client that it admits, shuts out and admits again."""

from __future__ import annotations

import asyncio
import shutil
from pathlib import Path

from cluster.operators import Operators
from excuses import SLOW
from layout import observer
from record import now


class Access(Operators):
    async def guards_its_api(self) -> None:
        home, net, address = self.home("observer-2"), self.file(), f"{observer(2)}:7401"
        shutil.copytree(self.folder / "users", net)
        await self.offline("keygen", "--observer-tls", home, "--host", observer(2))
        await self.offline("keygen", "--client-tls", net)
        shutil.copy(home / "api.pem", net / "api-ca.pem")

        async def is_served(through: Path) -> bool:
            return not (await self.command("balance", 1, "--observer", address, net=through, timeout=1))[
                "exit"
            ]

        async def comes_to(served: bool) -> bool:
            end = now() + self.args.patience
            while await is_served(net) != served and now() < end:
                await asyncio.sleep(0.1)
            return now() < end

        self.start("observer-2")
        for name in "clients.pem", "readers.pem":
            shutil.copy(net / "client.pem", home / name)
            self.check("O19", await comes_to(True), f"a client in {name} is not served", SLOW)
            self.check(
                "O19 operations/access",
                not await is_served(self.folder / "users"),
                "a client without TLS is served",
            )
            (home / name).write_text("")
            self.check("O20 operations/access", await comes_to(False), f"an empty {name} admits a client")
        self.stop("observer-2")
