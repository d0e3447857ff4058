"""Who lives at which address, and which accounts serve which purpose."""

from __future__ import annotations

BICS = "AAAADEFF", "BBBBFRPP"
ROWS, KEY_ROWS = 32, 24  # Row 0 has the issuers. Rows 24 apart share their keys.
COMMON, FENCED, FICKLE, BANK = [*range(1, 7), *range(25, 31)], range(12, 15), range(15, 17), range(17, 23)
POOR = range(7, 8)  # These often have all their money held.
BALANCER_PORT = 8083


def adapter_group(k: int) -> int:
    """Each adapter runs in a group of its own, by which its packets can be dropped."""
    return 20_000 + k


def host(v: int) -> str:
    return f"127.0.0.{10 + v}"


def observer(k: int) -> str:
    return f"127.0.0.{100 + k}"


def bank_accounts(n: int, member: int, caller: int) -> list[int]:
    return [(2 * row + c) * n + member for row in BANK[3 * caller : 3 * caller + 3] for c in (0, 1)]


def token(caller: int) -> str:
    return f"caller-{caller}-" + "x" * 32


PRIVATE = "Zoë Müller"  # It stands in messages, and must reach no block.
