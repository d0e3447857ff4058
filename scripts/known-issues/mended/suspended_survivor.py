"""A validator's machine is suspended while the others accept the loss of a payment. It is then asked alone.

The suspend is a pause that a preloaded library takes off the monotonic clock, as Linux does.
"""

import os
import shutil
import signal
import struct
import subprocess
import time

from net import CONTROL, Net, expect, need

OTHERS = [1, 2, 3]
LOOK_UP = ("receipt", "--from", 0, "--name", "undone", "--validator", 0)
LIBRARY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static int (*real)(clockid_t, struct timespec *);
static volatile long *asleep;
__attribute__((constructor)) static void begin(void) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    asleep = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("ASLEEP"), O_RDONLY), 0);
}
int clock_gettime(clockid_t id, struct timespec *time) {
    if (!real) begin();
    int result = real(id, time);
    if (id == CLOCK_MONOTONIC) time->tv_sec -= *asleep;
    return result;
}"""

with Net(4, "--accounts", 200, port=21100) as net:
    library, asleep, decision = net.tmp / "clock.so", net.file("asleep", "\0" * 8), net.tmp / "decision.json"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"], input=LIBRARY, text=True, check=True
    )
    net.settle()
    net.kill([0, *OTHERS])
    for other in OTHERS:
        shutil.copytree(net.data(other), net.tmp / f"backup-{other}")
    net.restart(OTHERS)
    preloaded = {**os.environ, "LD_PRELOAD": str(library), "ASLEEP": str(asleep)}
    net.spawn("node", "--config", net.home(0) / "config.toml", env=preloaded, stderr=subprocess.DEVNULL)
    net.voters(4)
    net.until(30, "no payment", "transfer", "--from", 0, "--to", 5, "--amount", 500, "--name", "undone")
    net.until(30, "no receipt", *LOOK_UP)

    net.send(signal.SIGSTOP, [0])
    suspended = time.monotonic()
    net.kill(OTHERS)
    for other in OTHERS:
        shutil.rmtree(net.data(other))
        (net.tmp / f"backup-{other}").rename(net.data(other))
    net.restart(OTHERS)
    net.until(40, "no decision", "recover", "propose", decision, "--accept-loss")
    for member in OTHERS:
        net.until(40, "no approval", "recover", "approve", decision, "--accept-risk", "--member", member)
    net.until(40, "no recovery", "recover", "submit", decision)
    need(net.gained(5) == 0, "the payment was not undone")
    net.kill(OTHERS)

    answer = net.begin(*LOOK_UP, "--timeout", 3)
    if not CONTROL:
        with asleep.open("r+b") as file:
            file.write(struct.pack("q", int(time.monotonic() - suspended)))
    net.send(signal.SIGCONT, [0])
    answer = answer()
    need(answer["exit"] in (0, 3), answer)
    expect(answer["exit"] == 3, f"an undone payment is called {answer.get('status')}")
