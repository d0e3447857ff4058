"""Finishes a keyed BLAKE3 hash from the start of its input and the subtrees that follow.

The `blake3` package shows no chaining values, so this has the compression function of the BLAKE3 paper.
"""

from collections.abc import Sequence
from struct import pack, unpack

CHUNK_BYTES = 1024
BLOCK_BYTES = 64
CHUNK_START, CHUNK_END, PARENT, ROOT, KEYED_HASH = 1, 2, 4, 8, 16
IV = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A)
PERMUTATION = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
COLUMNS = ((0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15))
DIAGONALS = ((0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14))
ROUNDS = 7
WORD = 0xFFFFFFFF


def hash_from_left_edge(key: bytes, start: bytes, subtrees: Sequence[bytes]) -> bytes:
    """`start` is a power of two of whole chunks. Each subtree is the sibling of all that is before it."""
    node = chaining_value(key, start, 0)
    for place, subtree in enumerate(subtrees, 1):
        node = _compress(key, node + subtree, 0, PARENT | ROOT if place == len(subtrees) else PARENT)
    return node


def chaining_value(key: bytes, data: bytes, first_chunk: int) -> bytes:
    """That of a subtree of a power of two of whole chunks."""
    if len(data) > CHUNK_BYTES:
        half = len(data) // 2
        left = chaining_value(key, data[:half], first_chunk)
        return _compress(
            key, left + chaining_value(key, data[half:], first_chunk + half // CHUNK_BYTES), 0, PARENT
        )
    value = key
    for start in range(0, CHUNK_BYTES, BLOCK_BYTES):
        flags = CHUNK_START * (start == 0) | CHUNK_END * (start == CHUNK_BYTES - BLOCK_BYTES)
        value = _compress(value, data[start : start + BLOCK_BYTES], first_chunk, flags)
    return value


def _compress(value: bytes, block: bytes, counter: int, flags: int) -> bytes:
    state = [*unpack("<8I", value), *IV, counter & WORD, counter >> 32, BLOCK_BYTES, flags | KEYED_HASH]
    message = list(unpack("<16I", block))
    for _ in range(ROUNDS):
        words = iter(message)
        for a, b, c, d in COLUMNS + DIAGONALS:
            for first_turn, second_turn in ((16, 12), (8, 7)):
                state[a] = (state[a] + state[b] + next(words)) & WORD
                state[d] = _rotate(state[d] ^ state[a], first_turn)
                state[c] = (state[c] + state[d]) & WORD
                state[b] = _rotate(state[b] ^ state[c], second_turn)
        message = [message[place] for place in PERMUTATION]
    return pack("<8I", *(state[place] ^ state[place + 8] for place in range(8)))


def _rotate(word: int, bits: int) -> int:
    return (word >> bits | word << (32 - bits)) & WORD
