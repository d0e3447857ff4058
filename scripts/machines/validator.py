"""A validator's part in a run: it starts, may be harmed, and has its threads and metrics recorded."""

import os
import shutil
import signal
import subprocess
import time
import urllib.request
from contextlib import suppress
from pathlib import Path
from typing import Any

import roughness
import usage
from plan import Run, items, sleep_until

# All machines ask who leads at this time before a fault, so that none sees its effects.
LOOK_AHEAD_SECONDS = 0.5
STUTTER_STOPPED_SECONDS, STUTTER_RUNNING_SECONDS = 0.02, 0.04
STALL_SECONDS = 3
# The counters that are recorded for every second.
EACH_SECOND = (
    "cores",
    "stage_seconds_sum",
    "stage_seconds_count",
    "view_change",
    "proposals",
    "narrow",
    "batches_fetched",
    "parcels_missed",
    "limited",
    "sent_bytes",
    "received_bytes",
    "wasted",
    "network Udp:Rcvbuf",
)
READY_POLL_SECONDS = 0.2


class Validator:
    def __init__(
        self, run: Run, net: Path, hosts: list[str], me: str, regions: int, http_address: str
    ) -> None:
        number = hosts.index(me)
        self.run, self.number, self.regions, self.http_address = run, number, regions, http_address
        self.folder = net / f"validator-{number}"
        self.log = net / "log"
        self.process = self.start(run.case.env)
        self.thief = roughness.Thief(lambda sent: self.process.send_signal(sent), number, run.seed)
        roughness.set_line(number, bool(run.case.rough))
        if run.case.rough:
            self.thief.begin(roughness.share_of(number, len(hosts), run.seed), run.start, run.measuring_until)

    def start(self, variables: str) -> subprocess.Popen[bytes]:
        case, command = self.run.case, [str(self.run.binary), "node"]
        if case.lies(self.number):
            command = [f"{self.run.binary}-drill", "liar", "--kind", case.liar]
            command += ["--accomplices", ",".join(items(case.victims))]
        command += ["--config", str(self.folder / "config.toml")]
        environment = os.environ | dict(pair.split("=", 1) for pair in items(variables))
        with self.log.open("a") as log:
            return subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()

    def page(self, path: str) -> str:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.http_address}/{path}", timeout=3) as reply:
            return str(reply.read(), "utf-8")

    def metrics(self) -> usage.Figures:
        lines = (
            line for line in self.page("metrics").splitlines() if line[:1] != "#" and "peer=" not in line
        )
        pairs = (line.removeprefix("switchyard_").rsplit(" ", 1) for line in lines)
        return {name: float(value) for name, value in pairs}

    def counters(self) -> usage.Figures:
        growing = {
            name: value for name, value in self.metrics().items() if "_total" in name or "stage_" in name
        }
        counters = usage.counters(self.process.pid) | growing
        counters["cores stolen"] += self.thief.stolen_seconds * roughness.CORES
        return counters

    def sample(self) -> usage.Figures:
        return {name: value for name, value in self.counters().items() if name.startswith(EACH_SECOND)}

    def is_among(self, listed: str) -> bool:
        leader = self.metrics()["leader"]
        roles = {
            "all": True,
            "leader": leader == self.number,
            "region": leader >= 0 and leader % self.regions == self.number % self.regions,
        }
        return any(word == str(self.number) or roles.get(word) for word in items(listed))

    def measure(self, result: dict[str, Any]) -> None:
        """In a run with a fault, the figures start with the fault."""
        run, case, pid = self.run, self.run.case, self.process.pid
        result["ready_after_s"] = self.await_ready(run.sending_from)
        result["seconds"] = usage.record_seconds(self.sample, run.sending_from, run.measuring_until)
        if case.profile:
            sleep_until(run.measuring_from - usage.PROFILE_SECONDS)
            if self.is_among(case.profile):
                result["profile"] = usage.profile(pid, self.folder)
        if case.fault:
            strikes_at = run.measuring_from + case.fault_at + case.stagger * self.number
            sleep_until(strikes_at - LOOK_AHEAD_SECONDS)
            result["victim"] = self.is_among(case.victims)
            sleep_until(strikes_at)
            if result["victim"]:
                return self.suffer(result)
        sleep_until(run.measuring_from)
        began, before = time.time(), self.counters()
        result["resident_mb"] = usage.watch_memory(pid, run.measuring_until)
        result["rates"] = usage.rates(before, self.counters(), time.time() - began)
        result["peak_mb"] = usage.memory_mb(pid, "VmHWM")
        result["disk_free_mb"] = shutil.disk_usage(self.folder).free // 10**6
        result["lies"] = case.lies(self.number)
        result["leads"] = self.is_among("leader")

    def suffer(self, result: dict[str, Any]) -> None:
        fault = self.run.case.fault
        if fault == "freeze":
            self.process.send_signal(signal.SIGSTOP)
        elif fault == "stall":
            self.process.send_signal(signal.SIGSTOP)
            time.sleep(STALL_SECONDS)
            self.process.send_signal(signal.SIGCONT)
        elif fault == "rob":
            self.thief.begin(roughness.WORST_SHARE, time.time(), self.run.measuring_until)
        elif fault == "stutter":
            while time.time() < self.run.measuring_until:
                self.process.send_signal(signal.SIGSTOP)
                time.sleep(STUTTER_STOPPED_SECONDS)
                self.process.send_signal(signal.SIGCONT)
                time.sleep(STUTTER_RUNNING_SECONDS)
        elif fault == "drain":
            self.process.terminate()
            self.process.wait()
        else:
            self.stop()
        if fault == "wipe":
            shutil.rmtree(self.folder / "data")
        if fault in ("restart", "drain", "wipe"):
            self.process = self.start(f"{self.run.case.env}+{self.run.case.later_env}")
            result["back_after_s"] = self.await_ready(self.run.measuring_until)

    def await_ready(self, until: float) -> float | None:
        """How long it took until the validator was voting and up to date. None if it was not by `until`."""
        began = time.time()
        while time.time() < until:
            with suppress(OSError):
                self.page("readyz")
                return round(time.time() - began, 1)
            time.sleep(READY_POLL_SECONDS)
        return None
