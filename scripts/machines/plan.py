"""The runs on separate machines, and their times. Every machine works out the same plan."""

import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, fields, replace
from pathlib import Path

WARM_UP_SECONDS = 5
# Between two runs, for stopping the processes and removing their data.
PAUSE_SECONDS = 4
FAULTS = ("kill", "freeze", "stall", "stutter", "rob", "restart", "drain", "stop", "wipe", "retire")


@dataclass(frozen=True)
class Case:
    """Times are in seconds. A list is joined by `+`."""

    # The options of `bench` that make the case, and a list of further ones.
    load: str = "--rate 20000"
    bench: str = ""
    # A list of further options for `testnet`, and one of NAME=VALUE for the validators' environment.
    testnet: str = ""
    env: str = ""
    accounts: int = 2_000_000
    # With 0, each account has its own.
    keys: int = 0
    # With 0, history is kept whole.
    prune: int = 0
    # These are added to the loss and to the round trips of the validators' links.
    loss_percent: float = 0.0
    added_ms: int = 0
    # With 1, even machines behave as shared hosts do. See roughness.py.
    rough: int = 0
    # For the validators to start and `bench` to sign ahead; for measuring; for checking the answers.
    lead: int = 22
    seconds: int = 30
    tail: int = 22
    # One of FAULTS, which strikes so long after the warm-up.
    fault: str = ""
    fault_at: int = 10
    # A list of validators' numbers, `all`, `leader`, or `region` for the leader's whole region.
    victims: str = "leader"
    # A victim starts again with this list of NAME=VALUE added.
    later_env: str = ""
    # Another build founds the network, and runs each validator until it is struck.
    first_build: str = ""
    # Unless 0, the first client has this version activated once every validator is ready for it.
    activate: int = 0
    # Unless negative, the last validator is no founder, and is admitted so long after the warm-up.
    admit_at: int = -1
    # The victims, which must be given by number, tell this kind of lie. Their members send nothing.
    liar: str = ""
    # A list of the words of a command that the first client runs so long after the warm-up.
    command: str = ""
    command_at: int = 10
    # A list like `victims`, or with `clients`, of those that take a profile with `perf` as the warm-up ends.
    profile: str = ""

    def lies(self, validator: int) -> bool:
        return bool(self.liar) and str(validator) in items(self.victims)


SIXTEEN = "+".join(map(str, range(2, 49, 3)))
NIGHT = Case(load="--night", accounts=300_000_000, keys=1_000, lead=75, tail=75)
LIARS = replace(NIGHT, liar="scheme", victims=SIXTEEN, bench="--busy-members=3-4")
# By then every validator has a snapshot, and no longer starts from the genesis.
RESTART = replace(NIGHT, fault="restart", fault_at=55, seconds=75)
# Everybody runs `switchyard stop` at once, and so waits for its turn.
ROLLING = replace(RESTART, fault="stop", victims="all", seconds=150, prune=60)
CASES = {
    "reference": Case(),
    "burst": Case(load="--rate 20000 --burst 10", tail=40),
    "night": NIGHT,
    "step": replace(NIGHT, load="--night --step"),
    "flood": replace(NIGHT, load="--night --read-flood"),
    "plain": replace(NIGHT, load="--night --plain"),
    "peak": replace(NIGHT, load="--night --plain", bench="--rate=450000"),
    # These two need `bench=--capacity=RATE`.
    "overload-2": replace(NIGHT, load="--night --plain --overload 2"),
    "overload-10": replace(NIGHT, load="--night --plain --overload 10"),
    "long": replace(NIGHT, seconds=1800, prune=60, tail=180),
    "kill-leader": replace(NIGHT, fault="kill"),
    "freeze-leader": replace(NIGHT, fault="freeze"),
    "lose-region": replace(NIGHT, fault="freeze", victims="region"),
    "down-region": replace(NIGHT, fault="kill", fault_at=0, victims="region"),
    "down-16": replace(NIGHT, fault="kill", fault_at=0, victims=SIXTEEN, bench="--busy-members=3-4"),
    "loss": replace(NIGHT, loss_percent=1.0),
    "stall": replace(NIGHT, fault="stall", victims="all"),
    "stall-far": replace(NIGHT, fault="stall", victims="all", added_ms=150),
    "rob": replace(NIGHT, fault="rob", fault_at=0, victims="0+1+2+3+4"),
    "stutter": replace(NIGHT, fault="stutter", fault_at=0, victims="0+1+2+3+4"),
    "restart": replace(RESTART, victims="3"),
    "restart-16": replace(RESTART, victims=SIXTEEN),
    # These are planned restarts, by SIGTERM.
    "drain": replace(RESTART, fault="drain", victims="leader"),
    "drain-16": replace(RESTART, fault="drain", victims=SIXTEEN),
    # This needs `switchyard-drill` beside the build, as BUILD-drill.
    "liars": LIARS,
    # These are for small_night.sh, since separate machines are rough enough.
    "rough": replace(NIGHT, rough=1),
    "rough-liars": replace(LIARS, rough=1),
    # For hundreds of small machines: the leader dies, and then the protocol changes.
    "crowd": Case(
        load="--rate 1000",
        accounts=100_000,
        keys=1_000,
        lead=90,
        seconds=70,
        tail=70,
        fault="kill",
        command="switch+now+--to=pbft+--in-blocks=60+--timeout=45",
        command_at=22,
    ),
    "members": replace(NIGHT, admit_at=5, fault="retire", victims="7", fault_at=30, seconds=45),
    "rolling": ROLLING,
    # This needs a build with the feature `trial-release`.
    "upgrade": replace(ROLLING, later_env="SWITCHYARD_TRIAL_RELEASE=1", activate=6),
    # This needs the last release beside the build, as `old`. That does not bear the whole night.
    "upgrade-old": replace(ROLLING, load="--night --rate 50000", first_build="old", activate=5, seconds=170),
    # By then the first blocks are pruned, so the victim needs a snapshot.
    "wipe": replace(NIGHT, fault="wipe", victims="3", fault_at=70, seconds=150, prune=20),
}


def parse_case(text: str) -> Case:
    """Reads `NAME,field=value,...`."""
    name, *changes = text.split(",")
    if name not in CASES:
        raise ValueError(f"there is no case {name!r}, only {', '.join(CASES)}")
    case = CASES[name]
    for change in changes:
        field, _, value = change.partition("=")
        if field not in (known.name for known in fields(Case)):
            raise ValueError(f"a case has no field {field!r}")
        case = replace(case, **{field: type(getattr(case, field))(value)})
    if case.fault not in ("", *FAULTS):
        raise ValueError(f"there is no fault {case.fault!r}, only {', '.join(FAULTS)}")
    for word in items(case.victims) + items(case.profile):
        if word not in ("all", "leader", "region", "clients") and not word.isdigit():
            raise ValueError(f"{word!r} is not a validator's number, `all`, `leader`, `region` or `clients`")
    if "--overload" in case.load and "--capacity" not in case.load + case.bench:
        raise ValueError(f"{name} needs bench=--capacity=RATE")
    return case


def items(joined: str) -> list[str]:
    return [item for item in joined.split("+") if item]


@dataclass(frozen=True)
class Run:
    """One case with one build, on a new network. Its moments are Unix times."""

    title: str
    builds: Path
    binary: Path
    case: Case
    seed: int
    start: int

    @property
    def first_binary(self) -> Path:
        return self.builds / self.case.first_build if self.case.first_build else self.binary

    @property
    def sending_from(self) -> int:
        return self.start + self.case.lead

    @property
    def measuring_from(self) -> int:
        return self.sending_from + WARM_UP_SECONDS

    @property
    def measuring_until(self) -> int:
        return self.measuring_from + self.case.seconds

    @property
    def end(self) -> int:
        return self.measuring_until + self.case.tail


def schedule(titles: list[str], builds: Path, first_start: int) -> Iterator[Run]:
    """A title is `BUILD:CASE`. Each repetition of one has a new seed, which all builds share."""
    start, repetitions = first_start, Counter[str]()
    for title in titles:
        build, _, case = title.partition(":")
        seed = first_start + repetitions[title]
        run = Run(title, builds.resolve(), (builds / build).resolve(), parse_case(case), seed, start)
        for binary in (run.binary, run.first_binary):
            if not binary.is_file():
                raise ValueError(f"there is no build {binary}")
        yield run
        repetitions[title] += 1
        start = run.end + PAUSE_SECONDS


def in_turn(hosts: list[str], regions: int) -> list[str]:
    """Reorders hosts that are listed region by region, so that number i is in region i % regions."""
    places = sorted(range(len(hosts)), key=lambda place: place % regions)
    return [host for _, host in sorted(zip(places, hosts, strict=True))]


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))
