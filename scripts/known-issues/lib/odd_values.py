"""Seeded boundary values, and what the chain is known to hold."""

import collections
import random
from typing import Any

from raw_api import (
    U16,
    U32,
    U64,
    u8,
    u32,
    u64,
)

ACCOUNTS, KEYS = 200, 8
FLAGS = ("--accounts", ACCOUNTS, "--account-keys", KEYS, "--currencies", "EUR,JPY:0", "--institutions")
BICS = "AAAADEFF", "BBBBFRPP"
TEXTS = [
    "",
    "a",
    "r" * 35,
    "\0",
    "a\x01b",
    "\x1b[2J",
    "\ufffe\uffff",
    "<&>\"']]>",
    "=1+1",
    'a,b\n"c\r',
    " ",
    "\t x ",
    "é" * 17,
    "😀" * 8,
    "\u202e",
    "\x85\u2028",
    "\\",
    "%00",
    "-",
]
ADDRESSES = [
    ":::1",
    "[:1",
    "]:1",
    "[]:1",
    "[[::1]]:1",
    "[::1]:65535",
    "127.0.0.1:1",
    "127.0.0.1:0001",
    "127.0.0.1:1:1",
    "127.0.0.1:" + "0" * 244 + "1",
    "[::1:1",
]
URLS = [
    "http://%",
    "https://[",
    "http://:",
    "http:///",
    "http://127.0.0.1:99999",
    'http://127.0.0.1:1/"<>{}|\\^`',
    "http://@",
    "https://#",
    "http://?",
    "http://127.0.0.1:1",
    "https://127.0.0.1:1/".ljust(255, "a"),
]


class Dice(random.Random):
    def near(self, *marks: int, top: int = U64) -> int:
        """A boundary of the type, or one of the `marks` give or take one."""
        if marks and self.random() < 0.75:
            return min(top, max(0, self.choice(marks) + self.choice([-1, 0, 0, 0, 1])))
        edges = [
            0,
            1,
            2,
            127,
            128,
            255,
            256,
            1023,
            1024,
            U16,
            U16 + 1,
            2**29 - 1,
            2**29,
            2**31 - 1,
            2**31,
            U32 - 1,
            U32,
            U32 + 1,
            2**53,
            2**63 - 1,
            2**63,
            U64 - 1,
            U64,
        ]
        return self.choice([its for its in edges if its <= top])

    def seldom(self, value: Any, share: float = 0.2) -> Any:
        return value if self.random() < share else None

    def mangle(self, data: bytes) -> bytes:
        data = bytearray(data)
        for _ in range(self.choice([1, 1, 1, 2, 4])):
            at, how = self.randrange(len(data) + 1), self.randrange(6)
            if how == 0:
                del data[at:]
            elif how == 1:
                data[at : at + 1] = u8(self.near(top=255))
            elif how == 2:
                data[at : at + 4] = u32(self.near(top=U32))
            elif how == 3:
                data[at : at + 8] = u64(self.near())
            elif how == 4:
                data[at : at + 1] = u8(self.randrange(16))
            else:
                data[at:at] = data[at : at + self.choice([1, 4, 32, 66])]
        return bytes(data)


class Facts:
    """What the chain is known to hold."""

    def __init__(self) -> None:
        self.accounts, self.motions, self.heights, self.oldest = ACCOUNTS, 0, [1], 1
        self.ids, self.names, self.holds, self.deals, self.places, self.sent, self.ends = (
            [],
            [],
            [],
            [],
            [(1, 1)],
            [],
            [1],
        )
        self.issuers, self.institutions, self.owner = [0, 4], 2, {}
        self.pending = b""
        self.counts = collections.Counter()
