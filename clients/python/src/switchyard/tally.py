"""Counts the setbacks of one request, and says what they amount to."""

from math import inf

from .errors import MaybePruned, Refused, Unanswered
from .setback import LACKING_CAUSES, Word

# Once a name is known to be final, this is how long the other validators have to bring its receipt.
RECEIPT_WAIT_SECONDS = 3.0


class Tally:
    def __init__(self, validators: int, witnesses: int, may_be_old: bool) -> None:
        # Version 1 let a name be used several times. A validator may have lost the use with these contents.
        self._outranked = LACKING_CAUSES | {"conflict"} if may_be_old else LACKING_CAUSES
        self._validators, self._witnesses = validators, witnesses
        self.last_words: dict[int, Word | None] = {}
        """Signed refusals that asking again would not change. None stands for a good answer."""
        self.ends_at = inf
        self._laggards: set[int] = set()
        self._spent: set[int] = set()
        self._last_setback: str | None = None

    def record(self, validator: int, setback: Exception | None, now: float) -> int:
        """Raises `Refused` once a refusal stands, and otherwise says how many validators to be asking."""
        self._spent.add(validator)
        if setback is not None:
            self._last_setback = f"validator {validator}: {str(setback)!r}"
        if isinstance(setback, Word) and setback.cause == "behind":
            self._laggards.add(validator)
        word = setback if isinstance(setback, Word) and setback.is_signed and setback.is_last else None
        if word is None and setback is not None:
            return 1
        self.last_words[validator] = word
        agreeing = len(self._saying(word.cause)) if word else 0
        if word and word.cause not in self._outranked and agreeing >= self._witnesses:
            if word.cause in ("unauthorised", "unknown_payer"):
                # A copy may be held up, or held back, until the key or the account is there.
                raise Unanswered(f"{word}. It can still settle if that changes within its minute", word.cause)
            raise Refused(word.cause, word.detail)
        if lacking := self._lacking():
            # A receipt outranks refusals, and any one validator may still hold what the others have pruned.
            if self._possible_holder(lacking) is None:
                raise Refused(lacking.cause, lacking.detail)
            if lacking.cause == "used":
                self.ends_at = min(self.ends_at, now + RECEIPT_WAIT_SECONDS)
            return max(1, self._validators - len(self.last_words))
        # The first refusal may be a lone liar's.
        return 1 if agreeing <= 1 else self._witnesses - agreeing

    def has_hope(self) -> bool:
        """Whether an honest validator may yet answer: it is not too early, and more are left than can lie."""
        return len(self._laggards) < self._witnesses <= self._validators - len(self._spent)

    def refusers(self) -> list[int]:
        """Those whose refusal no honest validator gives if another has the answer."""
        words = self.last_words.items()
        return [validator for validator, word in words if word and word.cause not in self._outranked]

    def give_up(self, timeout_seconds: float, silent: int | None) -> Exception:
        if lacking := self._lacking():
            other = self._possible_holder(lacking)
            if lacking.cause == "pruned":
                return MaybePruned(f"{lacking}. Validator {other} may still hold it, and cannot say now")
            if lacking.cause == "conflict":
                return Unanswered(
                    "release 0.3.0 let this name be used several times. The others know it only with other "
                    f"contents, but validator {other} may hold a use with these, and cannot say now"
                )
            return Refused(lacking.cause, f"{lacking.detail}; no validator that answers has more")
        otherwise = "the validators' answers differ" if silent is None else f"validator {silent} is silent"
        return Unanswered(f"no answer within {timeout_seconds} s; {self._last_setback or otherwise}")

    def _possible_holder(self, lacking: Word) -> int | None:
        """Whoever does not call an old name a conflict may know it with these contents."""
        words = self.last_words.items()
        heard = {v for v, word in words if lacking.cause != "conflict" or (word and word.cause == "conflict")}
        return min(set(range(self._validators)) - heard, default=None)

    def _saying(self, cause: str) -> list[Word]:
        return [word for word in self.last_words.values() if word and word.cause == cause]

    def _lacking(self) -> Word | None:
        agreed = (
            words[0]
            for words in map(self._saying, sorted(self._outranked, reverse=True))
            if len(words) >= self._witnesses
        )
        return next(agreed, None)
