"""What version 5 asks of a key's fence, and of a key that an account gets back."""

from __future__ import annotations

import formats as F
from formats.basics import SECOND
from kinds import Parsed
from model.state import State


class Keys(State):
    def is_retired(self, key: bytes) -> bool:
        """Whether its fence has been raised, and no account has it any more."""
        return (
            self.config.version >= 5
            and bool(self.state.get(("fence", key)))
            and not any(type(a) is int and x and x.key == key for a, x in self.state.items())
        )

    def raise_fence(self, key: bytes, number: int) -> str:
        old = self.state.get(("fence", key)) or 0
        is_guarded = self.config.version >= 5 and 2**52 <= old < 2**53
        if number <= old + 1_250_000 * is_guarded:
            return "lapsed"
        self.put(("version of fence", key), self.config.version)
        return self.put(("fence", key), number) or "settled"

    def rekey(self, a: int, key: bytes) -> str:
        old = self.account(a).key
        if self.config.version >= 5 and key != old:
            returns = (a, key) in self.given_up
            may_return = returns or (self.state.get(("version of fence", key)) or 0) < 5
            if self.is_retired(key) or (may_return and self.state.get(("fence", key))):
                return "weak_key"
            self.given_up[a, old] = self.time
            if returns or (self.genesis.config.version < 5 and self.state.get(("fence", key))):
                self.returned[a, key] = self.time
                self.mix["keys that return"] += 1
        self.standing.append((self.time, (a, "key"), key))
        return self.change(a, key=key) or "settled"

    def may_sign(self, s: Parsed, a: int) -> None:
        if (returned := self.returned.get((a, s.key))) is not None:
            self.expect(
                "S10 crates/settlement/ledger",
                F.id_time(s.id) >= max(returned, self.given_up.get((a, s.key), 0) + 5 * SECOND + 1),
                f"a key that has returned to account {a} revives a submission",
            )
