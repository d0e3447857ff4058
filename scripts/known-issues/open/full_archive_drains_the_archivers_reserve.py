"""An archive that can be read but not written (its disk is full) uses up the archiver's reserve. The archiver then never starts again.

The archiver prunes, and is restarted after each exit with 1, as by systemd. With CONTROL=1 the archive is out of reach instead,
for just as many starts.
"""

import shutil
import subprocess
import time

from net import CONTROL, Net, expect, need
from vault import await_archived, fill, metric, miniature, observer, within

miniature()
with Net(4, "--accounts", 100, port=7400) as net:
    disk, folder = net.tmp / "disk", net.tmp / "observer-0"
    vault, reserve = disk / "vault", folder / "data" / "reserve"
    for place, size in ((folder, "1100k"), (disk, "1g")):
        place.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", place], check=True)

    def resize(size):
        subprocess.run(["mount", "-o", f"remount,size={size}", disk], check=True)

    def start():
        return observer(net, 0, "--archive", vault, "--prune-after-seconds", 1)

    archiver, sizes = start(), []
    for _ in range(6):
        height = fill(net)
    await_archived(archiver, height)
    vault.rename(disk / "away") if CONTROL else resize(shutil.disk_usage(disk).used)
    for _ in range(50):
        need(
            within(100, lambda its=archiver: its.poll() is not None, lambda: fill(net)),
            "the disk never fills",
        )
        sizes.append(reserve.stat().st_size if reserve.exists() else 0)
        archiver = start()
    print("the reserve after each start:", sizes)
    (disk / "away").rename(vault) if CONTROL else resize("1g")
    height = fill(net)
    for _ in range(40):
        if done := metric(archiver.http, "archive_height") >= height:
            break
        if archiver.poll() is not None:
            archiver = start()
        time.sleep(1)
    print(*[line[:300] for line in archiver.log().splitlines()][-4:], sep="\n")
    figure = f"the archive is whole again, and {'has' if done else 'never gets'} block {height}; the archiver's exit is {archiver.poll()}"
    expect(done, figure)
    print(figure)
