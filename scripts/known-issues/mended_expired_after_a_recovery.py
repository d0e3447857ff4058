"""After a recovery under 7,000 transfers a second, a client learns within 10 s which payments expired."""

import os
import re
import subprocess
from pathlib import Path
from tempfile import TemporaryDirectory

from net import expect

with TemporaryDirectory() as out:
    settings = {**os.environ, "OUT": out, "SEED": "961296620"}
    four = ",".join(map(str, sorted(os.sched_getaffinity(0))[:4]))
    drill = subprocess.run(
        ["taskset", "-c", four, "scripts/drills.sh", "^small/banking-snapshots$"], env=settings
    )
    report = Path(out, "small-banking-snapshots.txt").read_text()
    broken = re.findall(r"^BROKEN +(\S+)", report, re.M)
    assert broken == ["progress"] * bool(drill.returncode), report
    expect(not broken, re.search(r"^\S+ +progress.*", report, re.M)[0])
