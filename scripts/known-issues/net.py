"""A test network of real processes."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BINARY = os.path.join(os.environ["BIN"], "switchyard")
STILL_SHOWS = 3
CONTROL = bool(os.environ.get("CONTROL"))
START = 10**9


def need(holds, figure):
    if not holds:
        sys.exit(str(figure))


def expect(is_right, figure):
    """As `need`, but for the bug itself."""
    if not is_right:
        print(figure)
        sys.exit(STILL_SHOWS)


class Net:
    def __init__(self, validators, *flags, port, binary=BINARY):
        self.size, self.binary, self.children = validators, binary, []
        self.flags = (*flags, "--base-port", port)
        self.tmp = Path(tempfile.mkdtemp(prefix="issue-"))
        self.dir = self.tmp / "net"

    def __enter__(self):
        log = self.tmp / "testnet.log"
        self.spawn(
            "testnet",
            "--dir",
            self.dir,
            "--validators",
            self.size,
            *self.flags,
            stdout=log.open("w"),
            stderr=subprocess.STDOUT,
        )
        deadline = time.time() + 120
        while not any(line.startswith("ready") for line in log.read_text().splitlines()):
            if time.time() > deadline or self.children[0].poll() is not None:
                tail = log.read_text()[-300:]
                self.__exit__()
                sys.exit(f"testnet never got ready: {tail!r}")
            time.sleep(0.2)
        return self

    def __exit__(self, *_):
        for child in self.children:
            if child.poll() is not None:
                continue  # its id may be another process's by now
            try:
                os.killpg(child.pid, signal.SIGCONT)
                os.killpg(child.pid, signal.SIGTERM)
                child.wait(20)
            except subprocess.TimeoutExpired:
                os.killpg(child.pid, signal.SIGKILL)
            except ProcessLookupError:
                pass
        if os.environ.get("KEEP"):
            print("kept", self.tmp)
        else:
            shutil.rmtree(self.tmp, ignore_errors=True)

    def spawn(self, *args, **how):
        self.children.append(
            subprocess.Popen([self.binary, *map(str, args)], start_new_session=True, text=True, **how)
        )
        return self.children[-1]

    def begin(self, *args, net=None):
        """Starts a command. The result waits for its JSON, which has the exit status under 'exit'."""
        child = self.spawn(
            *args, "--net", net or self.dir, "--json", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )
        return lambda: {**json.loads(child.communicate()[0] or "{}"), "exit": child.returncode}

    def ask(self, *args, **how):
        return self.begin(*args, **how)()

    def offline(self, *args):
        done = subprocess.run([self.binary, *map(str, args), "--json"], capture_output=True, text=True)
        return {**json.loads(done.stdout or "{}"), "exit": done.returncode}

    def pay(self, *more):
        return self.ask("transfer", "--from", 0, "--to", 1, "--amount", 1, *more)

    def gained(self, account, *more):
        return self.until(30, "no balance", "balance", account, *more)["balance"] - START

    def file(self, name, text):
        (self.tmp / name).write_text(text)
        return self.tmp / name

    def home(self, validator):
        return self.dir / f"validator-{validator}"

    def data(self, validator):
        return self.home(validator) / "data"

    def log(self, validator):
        return (self.home(validator) / "log").read_text()

    def send(self, what, validators):
        for v in validators:
            pid = int((self.home(v) / "pid").read_text())
            command = Path(f"/proc/{pid}/cmdline")
            if (
                command.exists() and str(self.tmp) in command.read_text()
            ):  # or the id is no longer this validator's
                os.kill(pid, what)

    def kill(self, validators):
        self.send(signal.SIGKILL, validators)
        time.sleep(0.4)

    def restart(self, validators):
        return [
            self.spawn(
                "node",
                "--config",
                self.home(v) / "config.toml",
                stdout=subprocess.DEVNULL,
                stderr=(self.home(v) / "log").open("a"),
            )
            for v in validators
        ]

    def until(self, seconds, what, *args):
        """Repeats a command until it succeeds."""
        deadline = time.time() + seconds
        while (reply := self.ask(*args))["exit"]:
            need(time.time() < deadline, f"{what}: {reply}")
            time.sleep(0.3)
        return reply

    def voters(self, count, seconds=60):
        deadline = time.time() + seconds
        while (status := self.ask("status")).get("voters") != count:
            need(time.time() < deadline, f"never {count} voters: {status}")
            time.sleep(0.3)
        return status

    def settle(self):
        return self.until(
            60, "no payment", "transfer", "--from", 98, "--to", 99, "--amount", 1, "--timeout", 5
        )

    def recover(self, name="decision.json"):
        """The runbook's four steps. Returns what `propose` and `submit` said."""
        path = self.tmp / name
        proposed = self.until(30, "no decision", "recover", "propose", path, "--accept-loss")
        for member in range(self.size):
            self.ask("recover", "approve", path, "--member", member)
        return proposed, self.ask("recover", "submit", path)


def brief(reply, *keys):
    keys = keys or (
        "exit",
        "status",
        "error",
        "repeat",
        "height",
        "settled",
        "refused",
        "unknown",
        "not_sent",
        "repeats",
        "settled_total",
        "message",
    )
    return {key: reply[key] for key in keys if key in reply}
