"""The hash trees of entries and of the state."""

from __future__ import annotations

from blake3 import blake3

from formats.basics import H, padded, u8, u32
from formats.writer import OUTCOMES, line_bytes
from kinds import Parsed


def root_of(nodes: list[bytes]) -> bytes:
    while len(nodes) > 1:
        nodes = [
            H("entry node", *nodes[k : k + 2]) if k + 1 < len(nodes) else nodes[k]
            for k in range(0, len(nodes), 2)
        ]
    return nodes[0]


def leaf_of(entry: Parsed) -> bytes:
    if not hasattr(entry, "leaf"):
        entry.leaf = new_leaf(entry)
    return entry.leaf


def new_leaf(entry: Parsed) -> bytes:
    s = entry.sub
    if len(s.lines) < 2:
        return H("entry", entry.raw)
    salts = blake3(s.signature, key=b"switchyard 1 line salts".ljust(32, b"\0")).digest(16 * len(s.lines))
    leaves = [
        H("line", padded(salts[16 * k : 16 * k + 16], line_bytes(line), u8(OUTCOMES.index(o))))
        for k, (line, o) in enumerate(zip(s.lines, entry.outcomes, strict=False))
    ]
    return H(
        "list entry",
        padded(
            s.id,
            H("list", padded(s.raw[: s.action_at + 5])),
            u32(entry.index),
            u32(len(leaves)),
            root_of(leaves),
        ),
    )


def climb(node: bytes, position: int, width: int, path: list[bytes]) -> bytes | None:
    path = list(path)
    while width > 1:
        if position % 2:
            node = H("entry node", path.pop(0), node)
        elif position + 1 < width:
            node = H("entry node", node, path.pop(0))
        position, width = position // 2, (width + 1) // 2
    return None if path else node


def table_root(leaf: bytes, path: list[list[bytes]], position: int) -> bytes:
    node = H("state leaf", leaf)
    for step in path + [[bytes(32)] * 3] * (14 - len(path)):
        node, position = H("state node", *step[: position % 4], node, *step[position % 4 :]), position // 4
    return node
