"""How a request ends without a proved answer."""


class Refused(Exception):
    """More validators signed this cause than can lie, and asking again would not help."""

    def __init__(self, cause: str, detail: str) -> None:
        self.cause = cause
        super().__init__(f"{cause}: {detail}")


class AlreadyFinal(Exception):
    """An earlier submission with this name and these contents is final, and its receipt is pruned."""

    def __init__(self, height: int, outcomes: tuple[str, ...] | None) -> None:
        self.height = height
        self.outcomes = outcomes
        """None if release 0.3.0 ordered it, which kept no result."""
        super().__init__(f"it is final since block {height}, and nothing was done again")


class UsedBeforeUpgrade(Refused):
    """Nothing was paid now. The name had the same contents over a week ago, under release 0.3.0.

    That release would have taken this for a new payment, so the first result is no sign of success.
    """

    def __init__(self, height: int, outcomes: tuple[str, ...] | None) -> None:
        self.height, self.outcomes = height, outcomes
        detail = f"nothing was paid now, since block {height} has this name from before the upgrade"
        super().__init__("used_before_upgrade", f"{detail}. If you mean a new payment, give it a new name")


class Unanswered(Exception):
    """There is no final answer yet. A submission may still settle: submit it again to find out."""

    def __init__(self, detail: str, cause: str | None = None) -> None:
        self.cause = cause
        """`unauthorised` or `unknown_payer` if that holds for now. Otherwise the time has run out."""
        super().__init__(detail)


class MaybePruned(Unanswered):
    """More validators have pruned it than can lie, but one that gives no answer now may hold it."""


class GivenUp(Exception):
    """A recovery has given up blocks that were followed, or may have been.

    Undo the credits above `kept_height`, and go on with `credits(kept_height + 1, last_block=kept_block)`.
    """

    def __init__(self, kept_height: int, kept_block: bytes) -> None:
        self.kept_height, self.kept_block = kept_height, kept_block
        super().__init__(
            f"a recovery has given up the blocks after {kept_height}, and their credits with them"
        )
