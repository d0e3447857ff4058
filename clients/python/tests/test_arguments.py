"""What is refused before anything is sent."""

from decimal import Decimal
from pathlib import Path
from typing import Any

import pytest

from switchyard import (
    Client,
    Content,
    Hold,
    Line,
    Name,
    Network,
    Reject,
    Release,
    SecretKey,
    Submission,
    Terms,
    Transfer,
    new_id,
)

KEY, LINE = SecretKey(bytes(32)), Transfer(0, 1, 1)
NO_NUMBERS = [10.5, 10.0, Decimal("10.50"), "1050", True, -1, 2**64]


@pytest.fixture
def client(silent: Path) -> Client:
    return Client(Network.load(silent), timeout_seconds=0.1)


@pytest.mark.parametrize("amount", NO_NUMBERS)
def test_an_amount_is_a_whole_number(client: Client, amount: Any) -> None:
    with pytest.raises(ValueError, match="whole minor units"):
        client.pay(KEY, Transfer(0, 1, amount), "name")


@pytest.mark.parametrize("number", NO_NUMBERS)
def test_so_is_every_account_member_line_time_and_height(client: Client, number: Any) -> None:
    calls: list[Any] = [
        lambda: client.sign(KEY, [Transfer(0, number, 1)]),
        lambda: client.sign(KEY, [Transfer(number, 0, 1)], "name"),
        lambda: client.sign(KEY, Hold(0, 1, 1, until_us=number)),
        lambda: client.pay(KEY, LINE, "name", terms=Terms(not_after_us=number)),
        lambda: client.pay_list(KEY, LINE, "name", terms=Terms(fence=number)),
        lambda: client.account(number),
        lambda: client.accounts([0, number]),
        lambda: client.latest_account(number),
        lambda: client.receipt(number, "name"),
        lambda: client.receipt(0, "name", line=number),
        lambda: next(client.credits(1, account=number)),
        lambda: next(client.credits(1, member=number)),
        lambda: next(client.credits(number, account=0)),
        lambda: next(client.credits(1, number, account=0)),
    ]
    for call in calls:
        with pytest.raises(ValueError, match="is not"):
            call()


@pytest.mark.parametrize("text", [17, b"17", True])
def test_names_and_references_are_strings(client: Client, text: Any) -> None:
    with pytest.raises(ValueError, match="not a string"):
        client.sign(KEY, [LINE], text)
    with pytest.raises(ValueError, match="not a string"):
        client.sign(KEY, [Transfer(0, 1, 1, text)])
    with pytest.raises(ValueError, match="neither"):
        client.receipt(0, text)


@pytest.mark.parametrize(
    ("lines", "name", "problem"),
    [
        ([], "name", "1 to 2000"),
        (LINE, "", "1 to 64"),
        (Transfer(0, 1, 1, "x" * 36), "name", "35 bytes"),
        (Transfer(0, 1, 1, linked=True), "name", "linked group"),
        (Line(0, 1, 1), "name", "kind of line"),
        ([(0, 1, 1)], "name", "kind of line"),
        (Reject(0, 1, 1, hold=bytes(32), reason="closed"), "name", "four"),
        (Release(0, 1, 1, hold=bytes(32)), "name", "only the ledger"),
    ],
)
def test_what_is_beyond_the_limits_is_not_signed(client: Client, lines: Any, name: str, problem: str) -> None:
    calls: list[Any] = [client.sign, client.pay, client.pay_list]
    for call in calls:
        with pytest.raises(ValueError, match=problem):
            call(KEY, lines, name)


@pytest.mark.parametrize("cut", [0, 1, range(0), range(-1, 1), range(3), range(0, 2, 2)])
def test_a_cut_is_a_range_of_the_jobs_lines_and_never_the_number_of_a_part(cut: Any) -> None:
    with pytest.raises(ValueError, match="pay_list"):
        Name.of_job("name", [LINE] * 2, cut)


def test_a_content_without_a_generation_is_not_signed() -> None:
    with pytest.raises(ValueError, match="must sign a generation"):
        Submission.sign(bytes(32), KEY, Content(new_id(), None, (LINE,)))


def test_a_client_needs_a_validator_that_exists_and_a_timeout(silent: Path) -> None:
    network = Network.load(silent)
    Client(network, 3, float("inf"))
    with pytest.raises(ValueError, match="no validator 4"):
        Client(network, 4)
    for timeout in (-1, float("nan")):
        with pytest.raises(ValueError, match="not a timeout"):
            Client(network, 0, timeout)


def test_files_that_are_missing_or_open_to_others_are_refused(tmp_path: Path) -> None:
    with pytest.raises(FileNotFoundError):
        Network.load(tmp_path)
    (tmp_path / "key").write_text("00" * 32)
    (tmp_path / "key").chmod(0o644)
    with pytest.raises(ValueError, match="chmod 600"):
        SecretKey.load(tmp_path / "key")
