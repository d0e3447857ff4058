"""What a machine and one of its processes use, from Linux's counters."""

import os
import re
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

Figures = dict[str, float]

TICKS = os.sysconf("SC_CLK_TCK")
SAMPLES_MAX = 30
PROFILE_SECONDS = 3
PROFILE_LINES_MAX = 250
NETWORK_COUNTERS = {
    "Tcp:": ("OutSegs", "RetransSegs"),
    "Udp:": ("OutDatagrams", "InDatagrams", "RcvbufErrors", "SndbufErrors"),
}


def cores() -> Figures:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, idle, on_disk, interrupts, deferred, stolen = (int(n) / TICKS for n in ticks)
    found = {"cores machine": user + nice + system + interrupts + deferred, "cores stolen": stolen}
    return found | {
        "cores kernel": system + interrupts + deferred,
        "cores idle": idle,
        "cores iowait": on_disk,
    }


def counters(pid: int) -> Figures:
    """All that only grows. The name of a thread's counter ends in `#` and the thread's id."""
    found = cores()
    found["page faults"] = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[7])
    tables = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    for names, values in zip(tables[::2], tables[1::2], strict=True):
        for name in NETWORK_COUNTERS.get(names[0], ()):
            found[f"network {names[0]}{name}"] = int(values[names.index(name)])
    for task in Path(f"/proc/{pid}/task").iterdir():
        # A thread may end at any moment.
        with suppress(OSError):
            name = re.sub(r"[-_ ]?\d*$", "", (task / "comm").read_text().strip())
            running, queued, _ = (task / "schedstat").read_text().split()
            found[f"thread {name}#{task.name}"] = int(running) / 1e9
            found[f"queued {name}#{task.name}"] = int(queued) / 1e9
            in_kernel = (task / "stat").read_text().rpartition(")")[2].split()[12]
            found[f"kernel {name}#{task.name}"] = int(in_kernel) / TICKS
    return found


def processor() -> str:
    """Its model, and whether it has the instructions that make signatures cheap."""
    info = Path("/proc/cpuinfo").read_text()
    model = re.search(r"model name\s*: (.*)", info)
    return f"{model[1] if model else 'unknown'}, {'with' if 'avx512ifma' in info else 'without'} IFMA"


def rates(before: Figures, after: Figures, seconds: float) -> Figures:
    """The growth of each counter in a second. Threads of one name are added up."""
    growth: Figures = defaultdict(float)
    for name, value in after.items():
        growth[name.partition("#")[0]] += (value - before.get(name, 0)) / seconds
    return dict(growth)


def record_seconds(sample: Callable[[], Figures], first: int, until: int) -> dict[int, Figures]:
    """Returns a table that a thread fills with each second's growth. It has gaps where `sample` fails."""
    seconds: dict[int, Figures] = {}

    def record() -> None:
        before, since = None, 0.0
        for moment in range(first, until + 1):
            time.sleep(max(0.0, moment - time.time()))
            try:
                after, now = sample(), time.time()
            except OSError:
                before = None
                continue
            if before is not None:
                growth = rates(before, after, now - since).items()
                seconds[moment - first - 1] = {name: round(rate, 4) for name, rate in growth if rate > 0}
            before, since = after, now

    threading.Thread(target=record, daemon=True).start()
    return seconds


def memory_mb(pid: int, field: str) -> int:
    """Zero for a process that has exited."""
    found = re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(found[1]) * 1024 // 10**6 if found else 0


def watch_memory(pid: int, until: float) -> list[int]:
    """Samples the resident memory at even intervals, and returns at the Unix time `until`."""
    samples = []
    for left in range(SAMPLES_MAX, 0, -1):
        time.sleep(max(0.0, until - time.time()) / left)
        samples.append(memory_mb(pid, "VmRSS"))
    return samples


def profile(pid: int, folder: Path) -> list[str]:
    """The functions in which the process spends the most time."""
    data = str(folder / "perf.data")
    record = ["perf", "record", "-e", "cpu-clock", "-F", "999", "-p", str(pid), "-o", data]
    subprocess.run([*record, "--", "sleep", str(PROFILE_SECONDS)], capture_output=True, check=True)
    report = ["perf", "report", "-i", data, "--stdio", "--quiet", "--sort", "comm,sym"]
    lines = subprocess.run(report, capture_output=True, text=True, check=True).stdout.splitlines()
    return [" ".join(line.split())[:170] for line in lines if line.strip()][:PROFILE_LINES_MAX]
