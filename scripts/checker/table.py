#!/usr/bin/env python3
"""table.py RUN... prints, for every promise that was checked, what the runs' verdicts say of it."""

from __future__ import annotations

import json
import sys
from pathlib import Path


def print_table(runs: list[Path]) -> None:
    verdicts = [json.loads((run / "verdict.json").read_text()) for run in runs]
    print("| Promise | Runs | Checks | Failed | Failed by a known issue |\n|---|---|---|---|---|")
    for id in sorted({id for verdict in verdicts for id in verdict["checked"]}):
        checks, broken, known = (
            [v[key][id] for v in verdicts if id in v[key]] for key in ("checked", "broken", "known")
        )
        print(f"| {id} | {len(checks)} | {sum(checks):,} | {sum(broken) or ''} | {sum(known) or ''} |")


if __name__ == "__main__":
    print_table(list(map(Path, sys.argv[1:])))
