"""Why one validator's answer to one attempt is of no use."""

from typing import Self

from google.protobuf.message import DecodeError

from .encoding import ProofError
from .v1 import validator_pb2 as api

DETAIL_CHARS_MAX = 300
# Every honest validator would give these, and asking again now would not help.
FINAL_CAUSES = frozenset(
    {
        "not_found",
        "malformed",
        "too_large",
        "bad_signature",
        "conflict",
        "expired",
        "unknown_payer",
        "unauthorised",
        "out_of_names",
    }
)
# These are final for the validator that says them, but another may still hold the block.
LACKING_CAUSES = frozenset({"pruned", "used"})
# These are no fault of the validator's, and pass with time.
PASSING_CAUSES = frozenset({"busy", "full", "early", "out_of_order"})


class Setback(Exception):
    pass


class Unreachable(Setback):
    """The call failed in transport."""


class Hearsay(Setback):
    """The answer has no proof, so it counts only once the validator has signed it."""


class Word(Setback):
    """One validator's refusal."""

    def __init__(self, cause: str, detail: str, is_signed: bool) -> None:
        self.cause, self.is_signed = cause, is_signed
        self.detail = "".join(c if c.isprintable() else " " for c in detail[:DETAIL_CHARS_MAX])
        self.is_last = cause in FINAL_CAUSES or cause in LACKING_CAUSES
        """Asking this validator again would not help."""
        super().__init__(f"{cause}: {self.detail}")

    @classmethod
    def of(cls, refusal: api.Refusal, is_signed: bool) -> Self:
        name = api.Cause.Name(refusal.cause) if refusal.cause in api.Cause.values() else "CAUSE_UNSPECIFIED"
        return cls(name.removeprefix("CAUSE_").lower(), refusal.detail, is_signed)

    @classmethod
    def decode(cls, encoded: bytes, is_signed: bool) -> Self:
        return cls.of(api.Refusal.FromString(encoded), is_signed)


SETBACKS = (Setback, ProofError, DecodeError)
