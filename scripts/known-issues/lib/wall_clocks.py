"""Wall clocks that a script can step, one for each machine. The monotonic clock, and the host's own, are
left alone."""

import os
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

HOUR, DAY = 3600, 86400

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>
static long error(void) {
    static volatile long *seconds;
    if (!seconds) seconds = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_ERROR_FILE"), O_RDONLY), 0);
    return *seconds;
}
int clock_gettime(clockid_t id, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(id, time);
    if (id == CLOCK_REALTIME) time->tv_sec += error();
    return result;
}
/* The kernel dates datagrams by the wall clock too. */
int recvmmsg(int fd, struct mmsghdr *all, unsigned count, int flags, struct timespec *wait) {
    static int (*real)(int, struct mmsghdr *, unsigned, int, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "recvmmsg");
    int result = real(fd, all, count, flags, wait);
    for (int n = 0; n < result; n++)
        for (struct cmsghdr *c = CMSG_FIRSTHDR(&all[n].msg_hdr); c; c = CMSG_NXTHDR(&all[n].msg_hdr, c))
            if (c->cmsg_level == SOL_SOCKET && (c->cmsg_type == SCM_TIMESTAMPNS || c->cmsg_type == SCM_TIMESTAMP))
                *(long *)CMSG_DATA(c) += error();
    return result;
}"""


class Clock:
    def __init__(self, name):
        folder = Path(tempfile.gettempdir())
        self.file, library = folder / f"{name}.clock", folder / "clocks.so"
        if not library.exists():
            command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"]
            subprocess.run(command, input=SOURCE, text=True, check=True)
        if not self.file.exists():
            self.file.write_bytes(bytes(8))
        self.env = {**os.environ, "LD_PRELOAD": str(library), "CLOCK_ERROR_FILE": str(self.file)}

    def set(self, seconds_fast):
        with self.file.open("r+b") as file:
            file.write(struct.pack("q", seconds_fast))


def own_clock():
    """Starts this script again under a clock of its own, which the programs that it starts then share."""
    clock = Clock("own")
    if os.environ.get("CLOCK_ERROR_FILE") != str(clock.file):
        os.execve(sys.executable, [sys.executable, *sys.argv], clock.env)
    return clock


class Machines:
    """Starts the validators of a test network again, each under its own clock."""

    def __init__(self, net):
        self.net, self.all, self.nodes = net, range(net.size), {}
        self.clocks = [Clock(f"{net.tmp.name}-{v}") for v in self.all]
        net.kill(self.all)
        self.start(self.all)
        net.voters(net.size)

    def start(self, validators):
        for v in validators:
            home = self.net.home(v)
            output = {"stdout": subprocess.DEVNULL, "stderr": (home / "log").open("a")}
            self.nodes[v] = self.net.spawn(
                "node", "--config", home / "config.toml", env=self.clocks[v].env, **output
            )

    def kill(self, validators):
        for v in validators:
            self.nodes[v].kill()
        for v in validators:
            self.nodes[v].wait()

    def set(self, validators, seconds_fast):
        for v in validators:
            self.clocks[v].set(seconds_fast)
