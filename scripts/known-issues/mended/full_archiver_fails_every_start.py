"""An archiver whose disk has filled during an outage of the archive cannot start again, so the archive is
never whole again.

The archiver prunes behind its archive, and is restarted after each exit with 1, as by systemd. CONTROL=1
ends the outage before the disk is full.
"""

import subprocess
import time

from net import CONTROL, Net, expect, need
from vault import await_archived, configure, fill, http_of, metric, miniature, observer, within

miniature()
with Net(4, "--accounts", 100, port=7400) as net:
    vault, away, folder = net.tmp / "vault", net.tmp / "away", net.tmp / "observer-0"
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1100k", "none", folder], check=True)

    def start():
        return observer(net, 0, "--archive", vault, "--prune-after-seconds", 1)

    archiver = start()
    configure(net, range(4), prune_after_seconds=1, archive=str(vault))
    for _ in range(6):
        height = fill(net)
    await_archived(archiver, height)
    vault.rename(away)
    for _ in range(0 if CONTROL else 60):
        need(
            within(100, lambda archiver=archiver: archiver.poll() is not None, lambda: fill(net)),
            "the disk never fills",
        )
        archiver = start()
    fill(net)
    away.rename(vault)
    height = fill(net)
    for _starts in range(30):
        if done := metric(archiver.http, "archive_height") >= height:
            break
        if archiver.poll() is not None:
            archiver = start()
        time.sleep(1)
    print(*[line[:300] for line in archiver.log().splitlines()][-5:], sep="\n")
    figure = f"the network is at {height}, the archive at {metric(http_of(net, 0), 'archive_height')}; the archiver's exit is {archiver.poll()}"
    expect(done, figure)
    print(figure)
