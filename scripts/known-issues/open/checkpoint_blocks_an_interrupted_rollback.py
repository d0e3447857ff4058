"""No decision passes once a rollback to backups that hold a half-sealed rollback is interrupted, if the validators have the newer checkpoint.

The backups are from between two tries at a first rollback. Two disks hang at the first try of a second rollback, and restart.
CONTROL=1 gives the validators no checkpoint."""

import os
import shutil
import subprocess
import time

from lost_blocks import back_up
from net import CONTROL, Net, expect, need

HANG = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) { while (!access(getenv("FLAG"), F_OK)) sleep(1); return syscall(SYS_fdatasync, fd); }"""
ALL = range(4)

with Net(4, "--accounts", 100, port=7400) as net:
    shim, checkpoint = net.tmp / "hang.so", net.tmp / "checkpoint.json"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=HANG, text=True, check=True)

    def restart(validators, from_backups=False):
        net.kill(validators)
        for v in validators:
            (flag := net.home(v) / "hang").unlink(missing_ok=True)
            if from_backups:
                shutil.rmtree(net.data(v))
                shutil.copytree(net.home(v) / "backup", net.data(v))
            os.environ.update(LD_PRELOAD=str(shim), FLAG=str(flag))
            net.restart([v])
            del os.environ["LD_PRELOAD"]
        time.sleep(4)

    def decide(name, hung=()):
        path = net.tmp / name
        net.until(30, "no decision", "recover", "propose", path, "--accept-loss", "--next-account", 100000)
        for member in ALL:
            net.ask("recover", "approve", path, "--accept-risk", "--member", member)
        for v in hung:
            (net.home(v) / "hang").touch()
        checkpoint.unlink(missing_ok=True)
        done = net.ask("recover", "submit", path, "--checkpoint", checkpoint, "--timeout", 4 if hung else 10)
        if hung:
            need(done["exit"], "it was not interrupted")
            restart(hung)
        return done

    net.settle()
    time.sleep(0.5)
    back_up(net)
    net.settle()
    restart(ALL, from_backups=True)
    decide("first.json", hung=[0, 2])
    back_up(net)
    need(decide("second.json")["exit"] == 0, "no first rollback")
    net.resume()
    if not CONTROL:
        shutil.copy(checkpoint, net.dir / "checkpoint.json")  # the validators of a test network read this one
    net.settle()
    time.sleep(1)
    restart(ALL, from_backups=True)
    decide("third.json", hung=[1, 3])
    done = decide("fourth.json")
    expect(done["exit"] == 0, f"all four validators run, and the decision ends in {done.get('error')}")
    net.resume()
    net.settle()
    print("it recovers")
