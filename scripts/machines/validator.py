"""A validator's part in a run: it starts, may be harmed, and has its threads and metrics recorded."""

import fcntl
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
        self.net, self.log = net, net / "log"
        self.log.touch()
        # The address at which it is to be admitted, if it is no founder.
        self.newcomer_at = ""
        self.process: subprocess.Popen[bytes]
        self.thief = roughness.Thief(lambda sent: self.process.send_signal(sent), number, run.seed)
        roughness.set_line(number, bool(run.case.rough))

    def roughen(self, validators: int) -> None:
        run = self.run
        if run.case.rough:
            self.thief.begin(
                roughness.share_of(self.number, validators, run.seed), run.start, run.measuring_until
            )

    def start(self, binary: Path, variables: str) -> None:
        case, command = self.run.case, [str(binary), "node"]
        if case.lies(self.number):
            command = [f"{self.run.binary}-drill", "liar", "--kind", case.liar]
            command += ["--accomplices", ",".join(items(case.victims))]
        command += ["--config", str(self.folder / "config.toml")]
        environment = os.environ | dict(pair.split("=", 1) for pair in items(variables))
        with self.log.open("a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def stop(self) -> None:
        if hasattr(self, "process"):
            self.process.kill()
            self.process.wait()

    def command(self, *words: str) -> None:
        """Runs a command of the product, which must succeed before the run ends."""
        with self.log.open("a") as log:
            left = self.run.measuring_until - time.time()
            subprocess.run([self.run.binary, *words], stdout=log, stderr=log, timeout=left, check=True)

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
        leader = self.metrics().get("leader", -1)
        roles = {
            "all": True,
            "leader": leader == self.number,
            "region": leader >= 0 and leader % self.regions == self.number % self.regions,
        }
        return any(word == str(self.number) or roles.get(word) for word in items(listed))

    def measure(self, result: dict[str, Any]) -> None:
        """In a run with a fault, the figures start with the fault."""
        if self.newcomer_at:
            return self.join(result)
        run, case, pid = self.run, self.run.case, self.process.pid
        result["ready_after_s"] = self.await_ready(run.sending_from)
        result["seconds"] = usage.record_seconds(self.sample, run.sending_from, run.measuring_until)
        if case.profile:
            sleep_until(run.measuring_from - usage.PROFILE_SECONDS)
            if self.is_among(case.profile):
                result["profile"] = usage.profile(pid, self.folder)
        if case.fault:
            strikes_at = run.measuring_from + case.fault_at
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
        run, fault, struck = self.run, self.run.case.fault, time.time()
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
        elif fault == "stop":
            self.command("stop", "--config", str(self.folder / "config.toml"))
            self.process.wait()
        elif fault == "retire":
            self.command("member", "now", f"--retire={self.number}", "--successor=0", f"--net={self.net}")
            self.process.wait(run.measuring_until - time.time())
        else:
            self.stop()
        if fault in ("drain", "stop", "retire"):
            result["gone_after_s"] = round(time.time() - struck, 1)
        if fault == "wipe":
            shutil.rmtree(self.folder / "data")
        if fault in ("restart", "drain", "stop", "wipe"):
            self.start(run.binary, f"{run.case.env}+{run.case.later_env}")
            self.await_return(result)

    def join(self, result: dict[str, Any]) -> None:
        run, result["victim"], result["fault"] = self.run, True, "admission"
        sleep_until(run.measuring_from + run.case.admit_at)
        command = [str(run.binary), "member", "now", "--admit=newcomer", f"--address={self.newcomer_at}"]
        # On loopback, the command would start the validator itself unless the network's folder is locked.
        folder = os.open(self.net, os.O_RDONLY)
        fcntl.flock(folder, fcntl.LOCK_EX)
        with self.log.open("a") as log:
            admission = subprocess.Popen([*command, f"--net={self.net}"], stdout=log, stderr=log)
        try:
            while admission.poll() is None and not (self.folder / "config.toml").exists():
                time.sleep(READY_POLL_SECONDS)
            time.sleep(READY_POLL_SECONDS)
            self.start(run.binary, run.case.env)
            self.await_return(result)
        finally:
            admission.kill()
            admission.wait()
            os.close(folder)

    def await_return(self, result: dict[str, Any]) -> None:
        """Also notes what the new process is sent until the end, and how much of that it must fetch."""
        result["back_after_s"] = self.await_ready(self.run.measuring_until)
        sleep_until(self.run.measuring_until)
        metrics = self.metrics()
        result["received_mb"] = round(metrics.get("received_bytes_total", 0) / 1e6)
        result["fetched_mb"] = round(metrics.get('wasted_bytes_total{cause="fetched"}', 0) / 1e6)

    def await_ready(self, until: float) -> float | None:
        """How long it took until the validator was voting and up to date. None if it was not by `until`."""
        began = time.time()
        while time.time() < until:
            with suppress(OSError):
                self.page("readyz")
                return round(time.time() - began, 1)
            time.sleep(READY_POLL_SECONDS)
        return None
