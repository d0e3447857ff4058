"""Among 16 scheming liars of 49 under `pbft`, 99 of 100 transfers settle within a second."""

import os
import re
import subprocess
from pathlib import Path
from tempfile import TemporaryDirectory

from net import expect

with TemporaryDirectory() as out:
    settings = {**os.environ, "OUT": out, "SEED": "3248586112"}
    drill = subprocess.run(["scripts/drills.sh", "^full/pbft-liars-scheming$"], env=settings)
    report = Path(out, "full-pbft-liars-scheming.txt").read_text()
    broken = re.findall(r"^BROKEN +(\S+)", report, re.M)
    assert broken == ["progress"] * bool(drill.returncode), report
    expect(not broken, re.search(r"^waits.*", report, re.M)[0])
