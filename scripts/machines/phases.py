"""Where a run's time went: in which stage, on which machines, and what those were doing."""

import math
import re
from collections import Counter
from collections.abc import Iterator
from statistics import mean
from typing import Any

from usage import Figures

# `credit` times a stream. The next five follow each other, and the others lie within two of those.
STAGES = ("credit", "door", "intake", "proposal", "certificate", "receipt", "check", "execute", "fsync")
SERIAL_THREADS = ("consensus", "preparer", "executor", "hasher", "log")
# The long tail begins at this share of the machines.
TAIL = 0.9

Record = dict[str, Any]


def mean_ms(rates: Figures, stage: str) -> float:
    """NaN if the stage never ended on that machine."""
    count = rates.get(f'stage_seconds_count{{stage="{stage}"}}', 0.0)
    return 1000 * rates[f'stage_seconds_sum{{stage="{stage}"}}'] / count if count else math.nan


def quantile_ms(machines: list[Figures], stage: str, share: float) -> float:
    """The edge of the bucket that holds this share of all machines' samples."""
    buckets: dict[float, float] = {}
    for name, count in (item for rates in machines for item in rates.items()):
        if f'stage="{stage}"' in name and (edge := re.search(r'le="([^"]+)"', name)):
            buckets[float(edge[1])] = buckets.get(float(edge[1]), 0.0) + count
    return 1000 * min(edge for edge, count in buckets.items() if count >= share * max(buckets.values()))


def ranked(parts: list[Record], stage: str) -> list[Record]:
    timed = (part for part in parts if not math.isnan(mean_ms(part["rates"], stage)))
    return sorted(timed, key=lambda part: mean_ms(part["rates"], stage))


def stage_rows(parts: list[Record]) -> Iterator[str]:
    yield "| Stage, in ms | Half of the machines | 90% | The last | Which | Median batch | Slowest 1% |"
    yield "|---|---|---|---|---|---|---|"
    for stage in STAGES:
        if order := ranked(parts, stage):
            places = (order[math.ceil(share * len(order)) - 1] for share in (0.5, TAIL, 1.0))
            means = " | ".join(f"{mean_ms(part['rates'], stage):.1f}" for part in places)
            median, slowest = (quantile_ms([it["rates"] for it in order], stage, q) for q in (0.5, 0.99))
            yield f"| {stage} | {means} | {order[-1]['number']} | {median:.1f} | {slowest:.0f} |"


def use_row(title: str, parts: list[Record]) -> str:
    def of(name: str) -> float:
        return float(mean(part["rates"].get(name, 0.0) for part in parts))

    cores = [of("cores machine") - of("cores kernel"), *(of(f"cores {it}") for it in ("kernel", "iowait"))]
    cores += [of("cores stolen"), of("cores idle")]
    cells = [f"{100 * some / sum(cores):.0f}%" for some in cores]
    cells += [f"{100 * of(f'thread {it}'):.0f}% + {100 * of(f'queued {it}'):.0f}%" for it in SERIAL_THREADS]
    cells += [f"{of('sent_bytes_total') / 1e6:.0f}", f"{of('batches_fetched_total'):.0f}"]
    return f"| {title} | {' | '.join(cells)} |"


def use_rows(parts: list[Record]) -> Iterator[str]:
    """A serial thread's cell has the share of the time in which it ran, and in which it waited for a core."""
    names = ["Machines", "Computing", "Kernel", "Disk", "Stolen", "Idle", *SERIAL_THREADS]
    names += ["MB/s sent", "Batches fetched a second"]
    yield f"| {' | '.join(names)} |"
    yield "|---" * len(names) + "|"
    order = ranked([part for part in parts if part["role"] == "validator"], "ordering")
    quick = math.ceil(TAIL * len(order))
    yield use_row(f"The quickest {quick} validators", order[:quick])
    for part in order[quick:]:
        yield use_row(f"Validator {part['number']}, at {mean_ms(part['rates'], 'ordering'):.0f} ms", [part])
    for part in sorted((part for part in parts if part["role"] == "client"), key=lambda it: it["number"]):
        yield use_row(f"Client {part['number']}", [part])


def print_phases(parts: list[Record]) -> None:
    measured = [part for part in parts if "rates" in part]
    validators = [part for part in measured if part["role"] == "validator"]
    if ranked(validators, "ordering"):
        processors = Counter(part["processor"] for part in parts)
        print(*(f"{count} of {name}" for name, count in processors.most_common()), sep="; ")
        print("", *stage_rows(validators), "", *use_rows(measured), "", sep="\n")
