"""The members' machines, as folders and processes of one machine."""

import json
import os
import random
import shlex
import socket
import subprocess
import time
from collections.abc import Callable
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any

Json = dict[str, Any]

# Only a run that has gone wrong waits this long.
PATIENCE_SECONDS = 180
PORTS = 33


class Failed(Exception):
    pass


def expect(what: str, found: object, wanted: object) -> None:
    if found != wanted:
        raise Failed(f"{what} is {found}, not {wanted}")


def first_free_port() -> int:
    while True:
        first = random.randrange(10_000, 15_000)
        try:
            for port in range(first, first + PORTS):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return first


class Folder:
    """A place in which commands are run. They find the network in its `client` folder."""

    def __init__(self, world: "World", name: str) -> None:
        self.world, self.name, self.path = world, name, world.path / name
        self.path.mkdir()
        self.environment = {"SWITCHYARD_NET": "client", "SWITCHYARD_MINIATURE_HISTORY": "1"}

    def __truediv__(self, name: str) -> Path:
        return self.path / name

    def attempt(self, line: str) -> tuple[int, Json]:
        command = [str(self.world.binary), *shlex.split(line), "--json"]
        ran = subprocess.run(command, cwd=self.path, env=self.environment, capture_output=True, text=True)
        return ran.returncode, json.loads(ran.stdout) if ran.stdout else {"message": ran.stderr}

    def run(self, line: str) -> Json:
        status, answer = self.attempt(line)
        if status != 0:
            raise Failed(f"at {self.name}, `{line}` exited with {status}: {answer}")
        return answer

    def error_of(self, line: str) -> str | None:
        return self.attempt(line)[1].get("error")

    def keygen(self, file: str) -> str:
        return str(self.run(f"keygen --out {file}")["public_key"])

    def install_next_release(self) -> None:
        self.environment["SWITCHYARD_TRIAL_RELEASE"] = "1"


class Machine(Folder):
    """A folder with an address, and a validator or an observer."""

    def __init__(self, world: "World", name: str) -> None:
        super().__init__(world, name)
        self.port = next(world.ports)
        self.service = "node --config config.toml"

    def address(self, offset: int = 0) -> str:
        return f"127.0.0.1:{self.port + offset}"

    def observer(self) -> str:
        return f"observer --dir observer --listen-api {self.address(1)} --listen-http {self.address(2)}"

    def start(self, line: str | None = None) -> None:
        command = [str(self.world.binary), *shlex.split(line or self.service)]
        with (self / "log").open("a") as log:
            process = subprocess.Popen(command, cwd=self.path, env=self.environment, stdout=log, stderr=log)
        self.world.running[self] = process

    def stop(self) -> None:
        self.world.running[self].terminate()
        self.await_exit()

    def await_exit(self) -> None:
        expect(f"{self.name}'s exit status", self.world.running[self].wait(PATIENCE_SECONDS), 0)
        del self.world.running[self]

    def crash(self) -> None:
        process = self.world.running.pop(self)
        process.kill()
        process.wait()

    def get(self, path: str) -> str | None:
        connection = HTTPConnection(self.address(2), timeout=PATIENCE_SECONDS)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read().decode() if response.status == 200 else None
        except (OSError, HTTPException):
            return None
        finally:
            connection.close()

    def metric(self, name: str) -> float:
        """It is NaN, for which no bound holds, while the machine does not answer."""
        rows = (line.split() for line in (self.get("/metrics") or "").splitlines())
        return next((float(row[1]) for row in rows if row[:1] == [f"switchyard_{name}"]), float("nan"))

    def await_ready(self) -> None:
        self.world.wait_until(f"{self.name} is ready", lambda: self.get("/readyz") is not None)


class World:
    def __init__(self, binary: Path, path: Path) -> None:
        self.binary, self.path = binary.resolve(), path
        first = int(os.environ.get("BASE_PORT") or first_free_port())
        self.ports = iter(range(first, first + PORTS, 3))
        self.running: dict[Machine, subprocess.Popen[bytes]] = {}

    def wait_until(self, what: str, holds: Callable[[], bool]) -> None:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not holds():
            for machine, process in self.running.items():
                if process.poll():
                    raise Failed(f"{machine.name} exited with {process.returncode}")
            if time.monotonic() > deadline:
                raise Failed(f"it never came about that {what}")
            time.sleep(0.2)

    def crash_all(self) -> None:
        for machine in list(self.running):
            machine.crash()
