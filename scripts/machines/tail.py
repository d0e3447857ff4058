"""Which transfers make the p99: when and whose they were, and what the machines were doing then."""

import json
import lzma
import math
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

from phases import mean_ms
from usage import Figures

Record = dict[str, Any]
# Transfers by their wait in ms.
Waits = Counter[float]

STAGES = ("credit", "door", "intake", "proposal", "certificate", "execute", "fsync")
ROBBED_CORES_MIN = 2.5
FETCHES_MIN = 100
ROWS_MAX = 40
EVENTS = "the view has changed|made way|much slower|link is full|line is full|broke the rules"


def percentile(waits: Waits, share: float) -> float:
    left = share * waits.total()
    for wait in sorted(waits):
        if (left := left - waits[wait]) <= 0:
            return wait
    return math.nan


def read_waits(saved: list[Path]) -> tuple[dict[int, dict[int, Waits]], Record]:
    """By the second in which they were due, and by member. Also returns the run's description."""
    seconds: dict[int, dict[int, Waits]] = defaultdict(dict)
    for path in saved:
        tally = json.loads(lzma.decompress(path.read_bytes()))
        for member, its in tally.get("members_seconds", {}).items():
            for second, waits in its.items():
                answered = {int(micros) / 1000: count for micros, count in waits["answered"].items()}
                seconds[int(second)][int(member)] = +Counter(answered | {math.inf: waits["endless"]})
    return seconds, tally["run"]


def in_second(parts: list[Record], role: str, second: int) -> dict[int, Figures]:
    own = (part for part in parts if part["role"] == role)
    return {part["number"]: part.get("seconds", {}).get(str(second), {}) for part in own}


def highest(machines: dict[int, Figures], name: str, least: float, digits: int) -> str:
    found = sorted(((its.get(name, 0.0), number) for number, its in machines.items()), reverse=True)
    return " ".join(f"{number}:{value:.{digits}f}" for value, number in found[:4] if value >= least)


def row(parts: list[Record], second: int, members: dict[int, Waits], slow: Counter[int]) -> Iterator[str]:
    validators, clients = in_second(parts, "validator", second), in_second(parts, "client", second)
    waits = sum(members.values(), Waits())
    yield f"{second}"
    yield f"{percentile(waits, 0.5):.0f}; {percentile(waits, 0.99):.0f}"
    yield " ".join(f"{member}:{count}" for member, count in slow.most_common(3) if count)
    worst = slow.most_common(1)[0][0] if slow.total() else max(members, key=lambda it: members[it].total())
    times = (mean_ms(defaultdict(float, validators.get(worst, {})), stage) for stage in STAGES)
    yield f"{worst}: " + " ".join("-" if math.isnan(ms) else f"{ms:.0f}" for ms in times)
    yield highest(validators, "proposals_total", 0.5, 0)

    def usual(name: str) -> float:
        return statistics.median(its.get(name, 0.0) for its in validators.values())

    spare = usual('wasted_bytes_total{cause="spare_piece"}')
    yield f"{usual('narrow_quorums_total'):.0f}"
    yield f"{usual('received_bytes_total') / 1e6:.1f}; {spare / 1e6:.1f}"
    yield highest(validators, "cores stolen", ROBBED_CORES_MIN, 1)
    yield highest(clients, "cores stolen", ROBBED_CORES_MIN / 2, 1)
    yield highest(validators, "batches_fetched_total", FETCHES_MIN, 0)


def events(parts: list[Record], began: float) -> Iterator[str]:
    """What the validators have logged about leaders and slowness, by the second."""
    said: dict[tuple[int, str], list[int]] = defaultdict(list)
    for part in (part for part in parts if part["role"] == "validator"):
        for line in part["log"].splitlines():
            if line.startswith('{"timestamp"') and line.endswith("}") and re.search(EVENTS, line):
                entry = json.loads(line)
                second = math.floor(datetime.fromisoformat(entry["timestamp"]).timestamp() - began)
                leader = f" (new leader {entry['new_leader']})" if "new_leader" in entry else ""
                said[second, entry["message"] + leader].append(part["number"])
    for (second, message), who in sorted(said.items()):
        names = f"{len(who)} validators" if len(who) > 5 else ", ".join(map(str, sorted(who)))
        yield f"  second {second}, {names}: {message}"


def print_tail(parts: list[Record], saved: list[Path], p99_ms: float) -> None:
    seconds, run = read_waits(saved)
    window = range(run["window"]["start"]["secs"], run["window"]["end"]["secs"])
    slow = {
        second: Counter(
            {member: sum(n for ms, n in its.items() if ms >= p99_ms) for member, its in members.items()}
        )
        for second, members in seconds.items()
    }
    whose = sum((slow[second] for second in window if second in slow), Counter[int]())
    shares = (
        f"{100 * count // whose.total()}% of member {member}"
        for member, count in whose.most_common(4)
        if count
    )
    print(
        f"\n  The transfers of {p99_ms:.0f} ms or more are {', '.join(shares)}."
        f" The warm-up ends at second {window.start}.\n"
    )
    names = [
        "Second",
        "p50; p99",
        "Slow transfers by member",
        f"That member's ms: {' '.join(STAGES)}",
        "Proposals",
    ]
    names += ["Narrow", "MB in; spare", "Cores stolen", "From clients", "Batches fetched"]
    print(f"| {' | '.join(names)} |\n{'|---' * len(names)}|")
    for second in sorted(sorted(slow, key=lambda it: -slow[it].total())[:ROWS_MAX]):
        print(f"| {' | '.join(row(parts, second, seconds[second], slow[second]))} |")
    print("", *list(events(parts, run["start_unix_ms"] / 1000))[: 2 * ROWS_MAX], sep="\n")
