"""The bytes of versions 3 to 5, from crates/types/README.md."""

from formats.basics import SECOND, H, many, padded, pair_of, quorum, sign, string, u8, u16, u32, u64, verify
from formats.genesis import Genesis
from formats.reader import Reader, parse
from formats.trees import climb, leaf_of, root_of, table_root
from formats.writer import (
    GOOD,
    OUTCOMES,
    Deal,
    Line,
    action_of,
    actor,
    claim_labels,
    deal_id,
    hold_id,
    id_time,
    name_of,
    new_id,
    submission,
    transfer_bytes,
)

__all__ = [
    "GOOD",
    "OUTCOMES",
    "SECOND",
    "Deal",
    "Genesis",
    "H",
    "Line",
    "Reader",
    "action_of",
    "actor",
    "claim_labels",
    "climb",
    "deal_id",
    "hold_id",
    "id_time",
    "leaf_of",
    "many",
    "name_of",
    "new_id",
    "padded",
    "pair_of",
    "parse",
    "quorum",
    "root_of",
    "sign",
    "string",
    "submission",
    "table_root",
    "transfer_bytes",
    "u8",
    "u16",
    "u32",
    "u64",
    "verify",
]
