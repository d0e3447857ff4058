"""A client machine's part in a run: `bench` sends the share of some members."""

import lzma
import re
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

import usage
from plan import WARM_UP_SECONDS, Run, items, sleep_until

# `bench` needs a running network, and then this long to connect and to sign ahead.
PREPARATION_SECONDS = 12
RETRY_SECONDS = 0.5
STATUS_SECONDS = 3


class Client:
    def __init__(self, run: Run, net: Path, members: list[int], saved: Path) -> None:
        """The results for `bench merge` go to the file `saved`, compressed."""
        self.run, self.saved, self.draft, self.log = run, saved, net / "saved.json", net / "log"
        self.net, self.is_first = net, 0 in members
        command = [
            str(run.binary),
            "bench",
            "--net",
            str(net),
            *run.case.load.split(),
            *items(run.case.bench),
        ]
        command += [
            "--members",
            ",".join(map(str, members)),
            "--seed",
            str(run.seed),
            "--save",
            str(self.draft),
        ]
        command += ["--start-at", str(run.sending_from * 1000), "--warm-up", str(WARM_UP_SECONDS)]
        command += ["--seconds", str(run.case.seconds)]
        sleep_until(run.sending_from - PREPARATION_SECONDS)
        self.process = self.start(command)
        # It gives up at once on a network that is still starting.
        while time.time() < run.sending_from - RETRY_SECONDS:
            time.sleep(RETRY_SECONDS)
            if self.process.poll() is not None:
                self.process = self.start(command)

    def start(self, command: list[str]) -> subprocess.Popen[bytes]:
        with self.log.open("w") as log:
            return subprocess.Popen(command, stdout=log, stderr=log)

    def stop(self) -> None:
        """Keeps what `bench` has saved, even if its check is unfinished."""
        self.process.kill()
        self.process.wait()
        if self.draft.exists() and (saved := self.draft.read_bytes()):
            self.saved.write_bytes(lzma.compress(saved, preset=4))

    def command(self, *words: str) -> str:
        command = [str(self.run.binary), *words, "--net", str(self.net)]
        ran = subprocess.run(
            command, capture_output=True, text=True, timeout=self.run.case.seconds, check=False
        )
        at = time.time() - self.run.measuring_from
        return f"exit status {ran.returncode} at {at:.0f} s: {(ran.stdout + ran.stderr)[-300:]!r}"

    def activate(self, result: dict[str, Any]) -> None:
        result["command"] = "nothing, since some validators never became ready"
        sleep_until(self.run.measuring_from + self.run.case.fault_at)
        status = [str(self.run.binary), "status", "--net", str(self.net)]
        while time.time() < self.run.measuring_until:
            shown = subprocess.run(status, capture_output=True, text=True, check=False).stdout
            if re.search(r"\b(\d+) of \1 are ready", shown):
                result["command"] = self.command("upgrade", "now", f"--to={self.run.case.activate}")
                return
            time.sleep(STATUS_SECONDS)

    def measure(self, result: dict[str, Any]) -> None:
        pid, case = self.process.pid, self.run.case
        result["seconds"] = usage.record_seconds(usage.cores, self.run.sending_from, self.run.measuring_until)
        if "clients" in items(case.profile):
            sleep_until(self.run.measuring_from - usage.PROFILE_SECONDS)
            result["profile"] = usage.profile(pid, self.net)
        if case.command and self.is_first:
            sleep_until(self.run.measuring_from + case.command_at)
            result["command"] = self.command(*items(case.command))
        if case.activate and self.is_first:
            threading.Thread(target=self.activate, args=[result], daemon=True).start()
        sleep_until(self.run.measuring_from)
        began, before = time.time(), usage.counters(pid)
        # The sending threads end with the load.
        result["resident_mb"] = usage.watch_memory(pid, self.run.measuring_until - 1)
        result["rates"] = usage.rates(before, usage.counters(pid), time.time() - began)
        result["exit"] = self.process.wait(self.run.end - time.time())
        result["spare_s"] = round(self.run.end - time.time())
