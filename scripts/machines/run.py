#!/usr/bin/env python3
"""Times builds in turn on separate machines. Every machine runs the same command but for --me, and only the
clock keeps them in step. plan.py lists the cases, and report.py reads the results.
"""

import argparse
import json
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import usage
from client import Client
from plan import Case, Run, in_turn, items, schedule, sleep_until
from validator import Validator

HTTP_PORT_OFFSET = 2
LOG_CHARACTERS_MAX = 30_000


@dataclass(frozen=True)
class Machine:
    """Hosts are listed by the number of their validator or client."""

    me: str
    validators: list[str]
    clients: list[str]
    regions: int
    port: int
    work: Path
    results: Path

    def founders(self, run: Run) -> list[str]:
        return self.validators if run.case.admit_at < 0 else self.validators[:-1]

    def write_network(self, run: Run, written: dict[tuple[str, ...], Path]) -> Path:
        """Runs that need the same network share one template, since deriving the keys takes long."""
        founders = self.founders(run)
        case, hosts = run.case, self.work / f"hosts-{len(founders)}"
        command: tuple[str, ...]
        command = (str(run.first_binary), "testnet", "--hosts", str(hosts), "--accounts", str(case.accounts))
        command += ("--account-keys", str(case.keys)) if case.keys else ()
        command += ("--prune-after-seconds", str(case.prune)) if case.prune else ()
        command += tuple(self.with_weather(case))
        if command not in written:
            hosts.write_text("".join(f"{socket.gethostbyname(host)}:{self.port}\n" for host in founders))
            written[command] = self.work / f"template-{len(written)}"
            subprocess.run([*command, "--dir", written[command]], check=True, stdout=subprocess.DEVNULL)
        return written[command]

    def with_weather(self, case: Case) -> list[str]:
        """The case's options for `testnet`, with a map that has its loss and its added delay."""
        options = items(case.testnet)
        if not case.loss_percent and not case.added_ms:
            return options
        round_trips = [[0] * self.regions] * self.regions
        for given in [option for option in options if option.startswith("--wan=")]:
            round_trips = tomllib.loads(Path(given.removeprefix("--wan=")).read_text())["round_trip_ms"]
            options.remove(given)
        rows = [
            [ms + case.added_ms * (a != b) for b, ms in enumerate(row)] for a, row in enumerate(round_trips)
        ]
        text = f"regions = {[str(n) for n in range(len(rows))]}\nround_trip_ms = {rows}\n"
        wan = self.work / f"wan-{case.loss_percent}-{case.added_ms}.toml"
        wan.write_text(f"{text}loss_percent = {case.loss_percent}\n")
        return [*options, f"--wan={wan}"]

    def begin(self, run: Run, net: Path) -> Validator | Client:
        if self.me in self.validators:
            http_address = f"{self.me}:{self.port + HTTP_PORT_OFFSET}"
            validator = Validator(run, net, self.validators, self.me, self.regions, http_address)
            if self.me in self.founders(run):
                validator.start(run.first_binary, run.case.env)
                validator.roughen(len(self.validators))
            else:
                validator.newcomer_at = f"{socket.gethostbyname(self.me)}:{self.port}"
            return validator
        members = range(self.clients.index(self.me), len(self.founders(run)), len(self.clients))
        honest = [member for member in members if not run.case.lies(member)]
        return Client(run, net, honest, self.results / f"{run.start}-{self.me}.saved.xz")

    def take_part(self, run: Run, template: Path) -> dict[str, Any]:
        role, hosts = (
            ("validator", self.validators) if self.me in self.validators else ("client", self.clients)
        )
        net = shutil.copytree(template, self.work / "net")
        result: dict[str, Any] = {
            "title": run.title,
            "start": run.start,
            "role": role,
            "fault": run.case.fault,
            "processor": usage.processor(),
        }
        result |= {"number": hosts.index(self.me), "machines": len(self.validators + self.clients)}
        result["late_s"] = round(max(0.0, time.time() - run.start), 1)
        sleep_until(run.start)
        part = self.begin(run, net)
        try:
            try:
                part.measure(result)
            except (OSError, subprocess.SubprocessError) as error:
                result["error"] = repr(error)[-300:]
            # Other machines may still be checking their answers.
            sleep_until(run.end if role == "validator" else 0)
        finally:
            part.stop()
        lines = part.log.read_text().splitlines(keepends=True)
        result["log"] = "".join(line for line in lines if not is_routine(line))[-LOG_CHARACTERS_MAX:]
        shutil.rmtree(net)
        return result


def is_routine(line: str) -> bool:
    return '"target":"access"' in line or '"message":"link up"' in line


def arguments() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add(
        "--validators",
        nargs="+",
        required=True,
        metavar="HOST",
        help="region by region, the larger regions first",
    )
    add("--clients", nargs="+", required=True, metavar="HOST", help="region by region, equally many in each")
    add("--regions", type=int, default=5)
    add("--me", required=True, metavar="HOST", help="this machine, as it is listed")
    add("--port", type=int, default=7400, help="the first of a validator's three")
    add("--builds", type=Path, required=True, help="the folder with the binaries")
    add("--work", type=Path, required=True, help="a folder on the disk that validators are to use")
    add("--results", type=Path, required=True, help="a folder for what report.py reads")
    add(
        "--start",
        type=int,
        required=True,
        metavar="UNIX_SECONDS",
        help="leave half a minute for deriving keys",
    )
    add("--repeat", type=int, default=1, help="how many times to go through the runs")
    add("runs", nargs="+", metavar="BUILD:CASE[,FIELD=VALUE...]")
    return parser


def main() -> None:
    parser = arguments()
    options = parser.parse_args()
    if (options.validators + options.clients).count(options.me) != 1:
        parser.error("--me must be listed exactly once")
    if options.regions < 1 or len(options.clients) % options.regions:
        parser.error("each region needs equally many clients")
    try:
        runs = list(schedule(options.runs * options.repeat, options.builds, options.start))
    except ValueError as error:
        parser.error(str(error))
    if options.start < time.time():
        parser.error("--start has passed")
    # An exception, unlike the signal's own effect, stops the child process and removes its data.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    for folder in (options.work, options.results):
        folder.mkdir(parents=True, exist_ok=True)
    print(f"{len(runs)} runs, which end at {time.ctime(runs[-1].end)}", flush=True)
    with tempfile.TemporaryDirectory(dir=options.work) as work:
        validators, clients = (
            in_turn(hosts, options.regions) for hosts in (options.validators, options.clients)
        )
        machine = Machine(
            options.me, validators, clients, options.regions, options.port, Path(work), options.results
        )
        written: dict[tuple[str, ...], Path] = {}
        for run, template in [(run, machine.write_network(run, written)) for run in runs]:
            result = machine.take_part(run, template)
            (machine.results / f"{run.start}-{machine.me}.json").write_text(json.dumps(result))
            print(run.title, result.get("error", "done"), flush=True)
    print("finished")


if __name__ == "__main__":
    main()
