"""While the disk of its `mark_folder` hangs, a validator votes on and saves no snapshot, and nothing warns of it.

A preloaded library holds up the syncs of its mark. CONTROL=1 lets them pass.
"""

import os
import subprocess
import time

from net import CONTROL, Net, expect, need
from vault import fill, miniature, within

SHIM = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int sync_once_free(long call, int file) {
    char link[32], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/validator-3/mark"))
        while (!access(getenv("HANG_FILE"), F_OK)) usleep(50000);
    return syscall(call, file);
}
int fsync(int file) { return sync_once_free(SYS_fsync, file); }
int fdatasync(int file) { return sync_once_free(SYS_fdatasync, file); }
"""

miniature()
net = Net(4, "--accounts", 100, port=7400)
library, hang = net.tmp / "hang.so", net.tmp / "hang"
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIM, text=True, check=True)
os.environ.update(LD_PRELOAD=str(library), HANG_FILE=str(hang))


def saved(validator):
    files = (file for file in net.data(validator).iterdir() if file.suffix in (".delta", ".snapshot"))
    return max((int(file.stem.split("-")[-1]) for file in files), default=0)


def is_noticed():
    status = net.ask("status")
    return status.get("voters") != 4 or any(3 in whose for whose in status["warnings"].values())


with net:
    need(within(90, lambda: saved(3), lambda: fill(net)), "it never saves its ledger")
    if not CONTROL:
        hang.touch()
    fill(net)
    time.sleep(1)
    height = fill(net)
    need(within(90, lambda: saved(2) > height, lambda: fill(net)), "its peer never saves its ledger")
    is_right = within(15, lambda: saved(3) > height or is_noticed(), lambda: fill(net))
    figure = f"it votes with no warning, and has saved its ledger up to block {saved(3)}, where a peer has {saved(2)}"
    hang.unlink(missing_ok=True)
    expect(is_right, figure)
