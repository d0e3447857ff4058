#!/usr/bin/env python3
"""Reports on the runs of run.py: their waits, each thread's and stage's time, and the worst repetition."""

import argparse
import json
import lzma
import re
import statistics
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from operator import itemgetter
from pathlib import Path
from typing import Any

from phases import print_phases
from tail import print_tail
from usage import Figures

# One machine's result of one run, or the summary from `bench merge`.
Record = dict[str, Any]

# The figures of `bench` that are shown, each with the function that picks the worst of several.
FIGURES = {
    **dict.fromkeys(("receipts_per_s", "payments_per_s", "reads_per_s"), min),
    **dict.fromkeys(("p50_ms", "p99_ms", "max_ms", "worst_member_p99_ms", "held_p99_ms", "read_p99_ms"), max),
    **dict.fromkeys(("first_p99_ms", "last_p99_ms", "longest_gap_ms"), max),
    **dict.fromkeys(("send_delay_p99_ms", "read_delay_p99_ms"), max),
    **dict.fromkeys(("surge.offered_per_s", "surge.reads_per_s", "surge.committed_share"), min),
    **dict.fromkeys(("surge.p99_before_ms", "surge.p99_ms", "surge.normal_after_ms"), max),
    **dict.fromkeys(("surge.light_refused_share", "surge.light_p99_ms"), max),
}
FAILURES = (
    "wrong",
    "refused",
    "unanswered",
    "declined",
    "reads_unanswered",
    "read_failure",
    "problems",
    "message",
)
# A thread that takes less of a core is not shown.
CORES_MIN = 0.01


def merge(binary: Path, saved: list[Path]) -> Record:
    """Each build reads its own files."""
    if not saved:
        return {"message": "no client has saved its results"}
    with tempfile.TemporaryDirectory() as folder:
        plain = [Path(folder, path.stem) for path in saved]
        for packed, path in zip(saved, plain, strict=True):
            path.write_bytes(lzma.decompress(packed.read_bytes()))
        merged = subprocess.run(
            [binary, "bench", "merge", *plain, "--json"], capture_output=True, check=False
        )
    summary: Record = json.loads(merged.stdout)
    return summary | {f"surge.{name}": value for name, value in (summary.get("surge") or {}).items()}


def troubles(summary: Record, parts: list[Record], clients_saved: int) -> Iterator[str]:
    """All that makes the run's figures doubtful."""
    yield from (f"{name}: {summary[name]}" for name in FAILURES if summary.get(name))
    if not summary.get("checked"):
        yield "the answers were not all checked"
    if summary.get("kept_schedule") is False:
        yield "bench fell behind its schedule"
    if len(parts) < parts[0]["machines"] or clients_saved < sum(part["role"] == "client" for part in parts):
        yield "the results of some machines are missing"
    if parts[0]["fault"] and not any(part.get("victim") for part in parts):
        yield "the fault has struck nobody"
    for part in parts:
        who = f"{part['role']} {part['number']}"
        if part["late_s"] > 1:
            yield f"{who} began {part['late_s']} s late"
        if part.get("ready_after_s", 0) is None:
            yield f"{who} was not ready when the load began"
        if "error" in part or part.get("exit") in (2, 3):
            yield f"{who}: {part.get('error', '')} {part['log'][-300:]!r}"


def stages(rates: Figures) -> Figures:
    """The mean of each stage, and the edge of the bucket that holds its p99."""
    found = {}
    for name, count in rates.items():
        if (stage := re.fullmatch(r'stage_seconds_count\{stage="(\w+)"\}', name)) and count:
            found[f"ms {stage[1]} mean"] = 1000 * rates[name.replace("_count", "_sum")] / count
            full = (
                key
                for key, within in rates.items()
                if f'stage="{stage[1]}"' in key and within >= 0.99 * count
            )
            edges = (float(edge[1]) for key in full if (edge := re.search(r'le="([^"]+)"', key)))
            found[f"ms {stage[1]} p99 under"] = 1000 * min(edges, default=float("inf"))
    return found


def figures_of(part: Record) -> Figures:
    found = {name: rate for name, rate in part["rates"].items() if not name.startswith("stage_")}
    sixth = len(part["resident_mb"]) // 6
    found["MB in the first sixth"] = max(part["resident_mb"][:sixth])
    found["MB in the last sixth"] = max(part["resident_mb"][-sixth:])
    found["MB at the peak"] = part.get("peak_mb", 0)
    found["MB of disk free"] = part.get("disk_free_mb", 0)
    return found | stages(part["rates"])


def print_table(role: str, parts: list[Record]) -> None:
    """Counters are given for each second, and so threads in cores."""
    measured = {
        part["number"]: figures_of(part) for part in parts if part["role"] == role and "rates" in part
    }
    leader = next((part["number"] for part in parts if part["role"] == role and part.get("leads")), None)
    print(
        f"  {role + 's':<52}{'median':>10}{'highest':>10}{'at':>4}"
        + f"{f'leader {leader}':>11}" * (leader is not None)
    )
    for name in sorted({name for figures in measured.values() for name in figures}):
        column = {number: figures.get(name, 0.0) for number, figures in measured.items()}
        highest = max(column, key=column.__getitem__)
        if column[highest] > (CORES_MIN if name.startswith(("thread", "queued", "kernel", "cores")) else 0):
            median, top = short(statistics.median(column.values())), short(column[highest])
            row = f"    {name:<50}{median:>10}{top:>10}{highest:>4}"
            print(row if leader is None else f"{row}{short(column[leader]):>11}")
    for part in (part for part in parts if part["role"] == role and "profile" in part):
        print(f"  profile of {role} {part['number']}", *part["profile"], sep="\n    ")


def print_waste(parts: list[Record]) -> None:
    """Gives the mean of the validators that were neither harmed nor lying."""
    rates = [
        part["rates"]
        for part in parts
        if part["role"] == "validator" and "rates" in part and not part.get("lies")
    ]

    def total(name: str) -> float:
        return float(sum(its.get(name, 0.0) for its in rates))

    def by_label(family: str, scale: float) -> str:
        names = sorted({name for its in rates for name in its if name.startswith(family + "{") and its[name]})
        return " ".join(name.split('"')[1] + "=" + short(total(name) * scale) for name in names)

    if lines := total("transfers_total"):
        received, wasted = total("received_bytes_total") / lines, by_label("wasted_bytes_total", 1 / lines)
        print(
            f"  bytes received for each committed line: {short(received)}; wasted: {wasted or 'not counted'}"
        )
        minutes = 60 / len(rates)
        changes = short(total("view_changes_total") * minutes)
        print(f"  view changes a minute: {changes} {by_label('view_change_reasons_total', minutes)}")


def fate_of(victim: Record) -> str:
    fate = f", was gone after {victim['gone_after_s']} s" if "gone_after_s" in victim else ""
    if "back_after_s" in victim:
        back = victim["back_after_s"]
        fate += ", and did not come back" if back is None else f", and was ready {back} s after its start"
    if "received_mb" in victim:
        fate += f"; it received {victim['received_mb']} MB, and fetched {victim['fetched_mb']}"
    return fate


def short(number: float) -> str:
    return "endless" if number >= 1e9 else f"{number:.0f}" if number >= 100 else f"{number:.3g}"


def worst_of(summaries: list[Record]) -> str:
    columns = {name: [one[name] for one in summaries if one.get(name) is not None] for name in FIGURES}
    return " ".join(f"{name}={short(FIGURES[name](column))}" for name, column in columns.items() if column)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="a folder with every machine's results, at any depth")
    parser.add_argument("--builds", type=Path, required=True, help="the folder with the binaries")
    parser.add_argument(
        "--tables", action="store_true", help="also show threads, stages, memory and counters"
    )
    parser.add_argument("--phases", action="store_true", help="also show where the time went, in Markdown")
    parser.add_argument(
        "--tail", action="store_true", help="also show when and whose the slowest transfers were"
    )
    options = parser.parse_args()
    files = {path.name: path for path in options.results.rglob("[0-9]*-*")}
    runs: dict[tuple[int, str], list[Record]] = defaultdict(list)
    for part in (json.loads(path.read_text()) for path in files.values() if path.suffix == ".json"):
        runs[part["start"], part["title"]].append(part)
    if not runs:
        parser.error(f"{options.results} holds no results")

    repeated: dict[str, list[Record]] = defaultdict(list)
    for (start, title), parts in sorted(runs.items()):
        saved = [
            path for name, path in files.items() if name.startswith(f"{start}-") and path.suffix == ".xz"
        ]
        summary = merge((options.builds / title.partition(":")[0]).resolve(), saved)
        found = list(troubles(summary, parts, len(saved)))
        repeated[title].append(summary | {"is_troubled": bool(found)})
        print(f"{title} seed={summary.get('seed')} {worst_of([summary])}")
        for part in sorted((part for part in parts if part.get("victim")), key=itemgetter("number")):
            print(f"  validator {part['number']} suffered the {part['fault']}{fate_of(part)}")
        for part in (part for part in parts if "command" in part):
            print(f"  the command ended with {part['command']}")
        print_waste(parts)
        for trouble in found:
            print(f"  TROUBLE {trouble}")
        for role in ("validator", "client") if options.tables else ():
            print_table(role, parts)
        if options.tail and summary.get("p99_ms") is not None:
            print_tail(parts, saved, summary["p99_ms"])
        if options.phases:
            print_phases(parts)
    print()
    for title, summaries in repeated.items():
        troubled = sum(summary["is_troubled"] for summary in summaries)
        print(f"{title}, the worst of {len(summaries)} with {troubled} in trouble: {worst_of(summaries)}")


if __name__ == "__main__":
    main()
