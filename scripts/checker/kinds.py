"""The types that all parts share."""

from __future__ import annotations

from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

Json = dict[str, Any]
Parsed = SimpleNamespace  # A structure of the formats page, with its fields as attributes
Pair = tuple[bytes, bytes]  # A public key and its secret key
Name = tuple[str, bytes, list[tuple[int, int]]]  # A label, its job, and each payer's offset and total
Scope = int | tuple[str, int]  # An account, a member or a validator
Row = tuple[int, int, int, str, int | None]  # Height, index, account, kind and amount
Holder = tuple[str, Any]  # An account, a member or a list of accounts
Who = tuple[int, int]  # A member and one caller of its adapter
Node = int | str  # A validator's number, or the name of an observer or an adapter
Mend = Callable[[], object]  # Ends a fault.
