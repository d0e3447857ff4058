"""The checker's short run, as a test for scripts/known-issues/run.

It exits with 3 for a wrong answer or lost data. Slowness only makes it longer, up to a stall of five minutes.
DOCTOR=1 takes a confirmed payment's amount in the record for one more than it was, so the run must then fail.
"""

from __future__ import annotations

import os
import pickle
import subprocess
import sys
import tempfile
from pathlib import Path

from record import load


def check(folder: Path) -> int:
    return subprocess.run([sys.executable, Path(__file__).with_name("run.py"), folder, "--short"]).returncode


def doctor(folder: Path) -> None:
    calls = [event for event in load(folder) if event["op"] == "call"]
    call, claim = next(
        (call, x) for call in calls for x in call["claims"] if x["kind"] == "line" and "amount" in x
    )
    claim["amount"] += 1
    (folder / "doctored.rec").write_bytes(pickle.dumps(call))


with tempfile.TemporaryDirectory() as parent:
    status = check(folder := Path(parent) / "record")
    if not status and os.environ.get("DOCTOR"):
        doctor(folder)
        status = check(folder)
sys.exit(3 if status == 1 else status)
