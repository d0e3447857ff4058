"""The record. A call is kept with its reply, and with the claims that the reply makes."""

from __future__ import annotations

import pickle
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from kinds import Json

now = time.monotonic


def wall() -> int:
    return time.time_ns() // 1000


class Writer:
    def __init__(self, folder: Path, name: str) -> None:
        self.file = (folder / f"{name}.rec").open("ab", 0)

    def add(self, op: str, **fields: Any) -> None:
        self.file.write(pickle.dumps({"op": op, "t": now(), **fields}))

    def call(self, door: str, asked: object) -> Call:
        return Call(self, door, asked)


class Call:
    def __init__(self, log: Writer, door: str, asked: object) -> None:
        self.log = log
        self.door = door
        self.asked = asked
        self.claims = []
        self.reply = None
        self.t0 = now()
        self.w0 = wall()

    def claim(self, kind: str, ids: str, **fields: Any) -> None:
        self.claims.append({"kind": kind, "ids": ids, **fields})

    def check(self, ids: str, holds: object, what: str, excuse: str | None = None) -> None:
        self.claim("fact", ids, holds=bool(holds), what=what, excuse=excuse)

    def __enter__(self) -> Call:
        return self

    def __exit__(self, *_: object) -> None:
        self.log.add(
            "call",
            door=self.door,
            asked=str(self.asked)[:500],
            reply=str(self.reply)[:700],
            claims=self.claims,
            t0=self.t0,
            w0=self.w0,
            w1=wall(),
        )


def load(folder: Path) -> Iterator[Json]:
    """Load only records that you made: they are pickles."""
    for path in sorted(folder.glob("*.rec")):
        with open(path, "rb") as file:
            while file.peek(1):
                yield pickle.load(file)


def append(path: Path, line: object) -> None:
    with open(path, "a") as file:
        print(line, file=file)
