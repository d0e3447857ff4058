"""A member's adapter as a process, called in JSON, and a wall clock that a script can move on."""

import http.client
import json
import os
import signal
import struct
import subprocess
import time

from net import need

DAY = 86400
FLAGS = ("--accounts", 200, "--account-keys", 8, "--currencies", "EUR")


class Bank:
    def __init__(self, net, member, port, *flags, name=None, settings="", callers=None):
        self.net, self.member, self.port, self.flags = net, member, port, flags
        self.dir = net.tmp / (name or f"bank-{port}")
        self.dir.mkdir(exist_ok=True)
        self.configure(settings, callers)

    def configure(self, settings="", callers=None):
        """`callers` gives each caller's accounts by its name."""
        for name, accounts in (callers or {}).items():
            (self.dir / f"{name}.token").write_text(name.ljust(32, "0"))
            settings += f'\n[[callers]]\ntoken_file = "{name}.token"\naccounts = "{accounts}"\n'
        (self.dir / "adapter.toml").write_text(settings)

    def launch(self):
        log = (self.dir / "log").open("a")
        self.process = self.net.spawn(
            "adapter", "--net", self.net.dir, "--member", self.member, "--dir", self.dir,
            "--listen", f"127.0.0.1:{self.port}", *self.flags, stdout=log, stderr=log,
        )  # fmt: skip
        return self

    def is_ready_within(self, seconds):
        deadline = time.time() + seconds
        while self.get("/v1/status")["http"] != 200:
            if time.time() > deadline or self.process.poll() is not None:
                return False
            time.sleep(0.1)
        return True

    def start(self):
        need(self.launch().is_ready_within(60), f"the adapter never got ready: {self.log()[-400:]}")
        return self

    def stop(self, how=signal.SIGTERM):
        self.process.send_signal(how)
        self.process.wait()

    def log(self):
        return (self.dir / "log").read_text()

    def call(self, method, path, body=None, caller=None, timeout=70):
        """The answer's JSON, with its HTTP status under 'http'. That is 0 if no answer came."""
        headers = {"content-type": "application/json"}
        if caller:
            headers["authorization"] = "Bearer " + caller.ljust(32, "0")
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)
        try:
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            reply = connection.getresponse()
            return {"http": reply.status, **json.loads(reply.read() or "{}")}
        except (OSError, http.client.HTTPException) as error:
            return {"http": 0, "message": repr(error)}
        finally:
            connection.close()

    def get(self, path, **how):
        return self.call("GET", path, **how)

    def pay(self, key, payer, payee, amount, caller=None, timeout=70, **more):
        body = {"from": payer, "to": payee, "amount": amount, "currency": "EUR", **more}
        return self.call("PUT", f"/v1/payments/{key}", body, caller, timeout)

    def feed(self, cursor=None, **how):
        """All entries after the cursor, and the last page or error."""
        entries = []
        while True:
            page = self.get("/v1/feed" + (f"?after={cursor}" if cursor else ""), **how)
            entries += page.get("entries", [])
            if not page.get("more"):
                return entries, page
            cursor = page["cursor"]


SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec *t) {
    static int (*real)(clockid_t, struct timespec *);
    static volatile long *ahead;
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    if (!ahead) ahead = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CALENDAR_FILE"), O_RDONLY), 0);
    int result = real(id, t);
    if (id == CLOCK_REALTIME) t->tv_sec += *ahead;
    return result;
}"""


class Calendar:
    """All programs that start afterwards share a wall clock which `advance` moves on. The machine's own is left alone."""

    def __init__(self):
        folder = os.environ["TMPDIR"]
        self.file, self.ahead, library = f"{folder}/calendar", 0, f"{folder}/calendar.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"], input=SHIM, text=True, check=True
        )
        with open(self.file, "wb") as file:
            file.write(bytes(8))
        os.environ.update(LD_PRELOAD=library, CALENDAR_FILE=self.file)

    def advance(self, seconds):
        self.ahead += int(seconds)
        with open(self.file, "r+b") as file:
            file.write(struct.pack("q", self.ahead))


def short(reply):
    keys = (
        "http",
        "error",
        "status",
        "cause",
        "repeat",
        "from",
        "to",
        "amount",
        "settled_amount",
        "height",
        "message",
    )
    return {key: reply[key] for key in keys if key in reply}


def pay_until_pruned(net, height):
    """Has members 2 and 3 pay each other until no validator holds the block at `height`."""
    filler, deadline = net.file("filler.csv", "from,to,amount\n" + "6,7,1\n" * 300_000), time.time() + 400
    while not all(
        net.ask("block", height, "--validator", v).get("error") == "pruned" for v in range(net.size)
    ):
        need(time.time() < deadline, "nothing was pruned")
        net.ask("submit", filler, "--name", time.time(), "--results", net.tmp / "results.csv")
        (net.tmp / "results.csv").unlink(missing_ok=True)
        time.sleep(12)
