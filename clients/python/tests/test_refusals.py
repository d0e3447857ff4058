"""What is refused before it is sent, and when a validator's refusal stands."""

from decimal import Decimal
from typing import Any
from unittest.mock import Mock

import pytest

from switchyard import Refused, Transfer, Unanswered
from switchyard.link import SignedRefusal
from switchyard.v1 import validator_pb2 as api
from switchyard.validators import _Tally


@pytest.mark.parametrize("amount", [10.5, 10.0, Decimal("10.50"), "1050", True, -1, 2**64])
def test_an_amount_is_a_whole_number(amount: Any) -> None:
    with pytest.raises(ValueError, match="whole minor units"):
        Transfer(0, 1, amount).encode()


def hear_pruned(validators: int) -> _Tally:
    tally = _Tally(4, timeout_seconds=0)
    for validator in range(validators):
        with tally.recording(Mock(validator=validator)):
            raise SignedRefusal(api.Refusal(cause=api.CAUSE_PRUNED))
    return tally


def test_pruned_stands_once_all_say_so_or_the_witnesses_do_and_time_is_up() -> None:
    with pytest.raises(Refused, match="pruned"):
        hear_pruned(4)
    all_but_one = hear_pruned(3)
    with pytest.raises(Refused, match="pruned"):
        all_but_one.pause()
    with pytest.raises(Unanswered):
        hear_pruned(1).pause()
