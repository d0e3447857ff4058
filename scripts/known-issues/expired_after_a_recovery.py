"""After a recovery under 7,000 transfers a second, a client learns within 10 s which payments expired.

Other work shares its processors for 15 s from the recovery.
"""

import os
import re
import subprocess
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from net import CONTROL, expect

with TemporaryDirectory() as out:
    settings = {**os.environ, "OUT": out, "SEED": "961296620"}
    four = ",".join(map(str, sorted(os.sched_getaffinity(0))[:4]))
    drill = subprocess.Popen(
        ["taskset", "-c", four, "scripts/drills.sh", "^small/banking-snapshots$"], env=settings
    )
    path = Path(out, "small-banking-snapshots.txt")
    while drill.poll() is None and not (path.exists() and "Recovered" in path.read_text()):
        time.sleep(0.1)
    spin = ["taskset", "-c", four, "timeout", "15", "sh", "-c", "while :; do :; done"]
    for process in [drill, *(subprocess.Popen(spin) for _ in range(0 if CONTROL else 12))]:
        process.wait()
    report = path.read_text()
    broken = re.findall(r"^BROKEN +(\S+)", report, re.M)
    assert broken == ["progress"] * bool(drill.returncode), report
    expect(not broken, " ".join(re.search(r"^\S+ +progress.*\n.*", report, re.M)[0].split()))
