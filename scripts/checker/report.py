"""Prints a run's verdict, and saves it for table.py."""

from __future__ import annotations

import argparse
import json
from collections import Counter

from excuses import SLOW
from judge.verdict import Judge


def report(judge: Judge, args: argparse.Namespace) -> int:
    """The run's exit status."""
    tallies, shown = {"broken": Counter(), "known": Counter(), "slow": Counter()}, Counter()
    for ids, what, excuse in judge.broken:
        word = (
            "slow"
            if excuse == SLOW and args.patient
            else "known"
            if excuse not in (None, SLOW) and not args.strict
            else "broken"
        )
        tallies[word].update(ids.split())
        shown[key := (word, ids, what.split(":")[0].strip("0123456789"))] += 1
        if shown[key] <= (3 if word == "broken" else 1):
            print(
                f"{word.upper()} {ids}: {excuse if word == 'known' else what[: 1300 if word == 'broken' else 120]}"
            )
    errors = Counter(event["error"] for event in judge.by["harness-error"])
    for error, count in errors.most_common(5):
        print(f"HARNESS {count} times: {error}")
    lost = [
        chain.top - rollback["base"] for chain, rollback in zip(judge.chains, judge.rollbacks, strict=False)
    ]
    faults = Counter(event["fault"] for event in judge.by["fault"])
    verdict = {
        "checked": judge.checked,
        **tallies,
        "figures": judge.figures,
        "chain": judge.chains[-1].mix,
        "faults": faults,
        "lost blocks": lost,
    }
    (args.folder / "verdict.json").write_text(json.dumps(verdict))
    print(
        f"{len(tallies['broken'])} of {len(judge.checked)} promises broken in {judge.chains[-1].top} blocks; lost {lost}; {dict(judge.figures)}"
    )
    return 1 if tallies["broken"] else 2 if errors else 0
