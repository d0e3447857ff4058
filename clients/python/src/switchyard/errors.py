"""How a call ends without a proved answer."""

from collections.abc import Iterable
from typing import Any

from .values import LineResult


class Error(Exception):
    """The base of the exceptions below. A bad argument raises `ValueError` instead."""

    def __reduce__(self) -> tuple[Any, ...]:
        # The constructors do not take their own messages, which is what pickling would give them.
        return _unpickle, (type(self), self.args), self.__dict__


def _unpickle(kind: type[Error], args: tuple[object, ...]) -> Error:
    return kind.__new__(kind, *args)


class ProofError(Error):
    """The bytes are malformed, or do not prove what they claim."""


class DeviceError(Error):
    """A key's device has not signed, so nothing was sent. If the trouble `may_pass`, try again later."""

    def __init__(self, detail: str, may_pass: bool) -> None:
        super().__init__(detail)
        self.may_pass = may_pass


class Refused(Error):
    """More validators have signed this cause than can lie, and asking again would not help."""

    def __init__(self, cause: str, detail: str) -> None:
        self.cause = cause
        super().__init__(f"{cause}: {detail}")


class UsedBeforeUpgrade(Refused):
    """Nothing was paid now. The name had the same contents over a week ago, under release 0.3.0.

    That release would have taken this for a new payment, so the first result is no sign of success.
    """

    def __init__(self, height: int, outcomes: tuple[str, ...] | None) -> None:
        self.height, self.outcomes = height, outcomes
        detail = f"nothing was paid now, since block {height} has this name from before the upgrade"
        super().__init__("used_before_upgrade", f"{detail}. If you mean a new payment, give it a new name")


class UnfinishedAtUpgrade(Refused):
    """An earlier release began the job, and its records do not show whether the open lines were paid."""

    def __init__(self, detail: str, open_lines: Iterable[int]) -> None:
        self.open_lines = tuple(open_lines)
        """The places of the lines without a result, counted from 0."""
        super().__init__("unfinished_at_upgrade", detail)


class AlreadyFinal(Error):
    """The name is final with these contents, but no one receipt can be had for them."""

    def __init__(self, height: int, outcomes: tuple[str, ...] | None) -> None:
        self.height = height
        self.outcomes = outcomes
        """None if release 0.3.0 ordered it, which kept no result."""
        super().__init__(f"it is final since block {height}, and nothing was done again")


class Unanswered(Error):
    """There is no final answer yet. A payment may have settled, or may yet: make the same call again."""

    def __init__(self, detail: str, cause: str | None = None) -> None:
        self.cause = cause
        """What must be mended first, such as `unauthorised`. None if the time has simply run out."""
        super().__init__(detail)


class Unfinished(Unanswered):
    """Some lines of a list have no final result. Others may have been paid."""

    def __init__(
        self, statuses: Iterable[str], results: tuple[LineResult | None, ...], stopped_by: Exception | None
    ) -> None:
        self.statuses = tuple(statuses)
        """For each line its outcome, or `unknown`, `not_sent`, `conflict` or `used`."""
        self.results, self.stopped_by = results, stopped_by
        left = [status for status, result in zip(self.statuses, results, strict=True) if result is None]
        cause = stopped_by.cause if isinstance(stopped_by, Refused | Unanswered) else left[0]
        super().__init__(f"{len(left)} of {len(results)} lines have no result: {stopped_by or cause}", cause)


class GivenUp(Error):
    """A recovery has given up blocks that were followed, or may have been.

    Undo what you took from the blocks above `kept_height`, and go on after it with `last_block=kept_block`.
    """

    def __init__(self, kept_height: int, kept_block: bytes) -> None:
        self.kept_height, self.kept_block = kept_height, kept_block
        super().__init__(f"a recovery has given up the blocks after {kept_height}, and all that they held")
