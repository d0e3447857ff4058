"""Paying exactly once, against live validators."""

import asyncio
import subprocess
from contextlib import suppress
from dataclasses import replace
from itertools import permutations
from pathlib import Path

import pytest
from networks import OPENING_BALANCE, Cluster, command, in_seconds

from switchyard import (
    After,
    AlreadyFinal,
    AsyncClient,
    Client,
    Confirmation,
    Network,
    Refused,
    Submission,
    Terms,
    Transfer,
    Unanswered,
    Unfinished,
    verifier,
)


def test_an_invoice_is_paid_once_and_says_when_it_is_a_repeat(network: Network, client: Client) -> None:
    key, line = network.genesis.test_account_key(0), Transfer(0, 1, 5)
    assert client.payment(line, "rent") is None
    first, second = client.pay(key, line, "rent"), client.pay(key, [line], "rent")
    assert [(bool(paid), paid.outcome, paid.repeat) for paid in (first, second)] == [
        (True, "settled", False),
        (True, "settled", True),
    ]
    assert first.confirmation == second.confirmation == client.receipt(0, first.results[0].id)
    assert client.payment(line, "rent") == replace(second, confirmation=None)
    with pytest.raises(Refused, match="conflict"):
        client.pay(key, replace(line, amount=6), "rent")
    assert client.account(1).balance == OPENING_BALANCE + 5


def test_a_refused_line_is_retried_once_it_has_funds(network: Network, client: Client) -> None:
    keys = [network.genesis.test_account_key(payer) for payer in (2, 3, 4)]
    large = Transfer(2, 5, OPENING_BALANCE + 1)
    lines = [replace(large, payer=3), Transfer(4, 5, 1)]
    refused = client.pay(keys[0], large, "large"), client.pay_list(keys, lines, "list")
    assert [(bool(paid), paid.outcome) for paid in refused] == [(False, "insufficient_funds")] * 2
    assert client.pay(keys[2], [Transfer(4, 2, 1), Transfer(4, 3, 1)], "funds")
    for repeat in (False, True):
        retried = client.retry(keys[0], large, "large"), client.retry_list(keys, lines, "list")
        assert [(bool(paid), paid.repeat) for paid in retried] == [(True, repeat)] * 2
    assert client.account(5).balance == 3 * OPENING_BALANCE + 3


def test_a_long_list_that_two_senders_pay_at_once_is_paid_once(cluster: Cluster) -> None:
    network, lines = cluster.network, [Transfer(number % 3, 9, number + 1) for number in range(7_000)]
    keys = [network.genesis.test_account_key(payer) for payer in range(3)]

    async def scenario() -> None:
        async with AsyncClient(network, 0) as one, AsyncClient(network, 1) as other:
            with pytest.raises(ValueError, match="no key for account 2"):
                await one.pay_list(keys[:2], lines, "wages")
            both = await asyncio.gather(*(client.pay_list(keys, lines, "wages") for client in (one, other)))
            assert all(both)
            for own, its in zip(*(paid.results for paid in both), strict=True):
                assert replace(own, repeat=not own.repeat) == its
            assert (await one.account(9)).balance == 10**9 + sum(line.amount for line in lines)

    asyncio.run(scenario())


@pytest.mark.parametrize("sizes", list(permutations([1, 2, 4], 2)))
def test_senders_that_cut_a_list_differently_pay_no_line_twice(
    network: Network, client: Client, sizes: tuple[int, int]
) -> None:
    """The first sender stops after one cut, and the second sends all of its own. The lines are alike."""
    key, lines, name = network.genesis.test_account_key(6), [Transfer(6, 7, 1)] * 4, f"cuts of {sizes}"
    before = client.account(7).balance
    assert client.submit(client.sign(key, lines, name, cut=range(sizes[0])))
    with Client(network, timeout_seconds=1) as other:
        for first in range(0, 4, sizes[1]):
            with suppress(AlreadyFinal, Unanswered):
                other.submit(other.sign(key, lines, name, cut=range(first, first + sizes[1])))
    assert client.pay_list(key, lines, name)
    assert client.account(7).balance == before + 4


def test_what_has_signed_its_order_keeps_it_whatever_the_order_of_the_calls(network: Network) -> None:
    key, lines = network.genesis.test_account_key(8), [Transfer(8, 9, 1)] * 4

    async def backwards() -> list[Confirmation]:
        async with AsyncClient(network) as client:
            signed = [client.sign(key, lines, "backwards", cut=range(line, line + 1)) for line in range(4)]
            signed.append(client.sign(key, lines[0], terms=Terms(after=After(signed[-1].content.id, 8))))
            return await asyncio.gather(*map(client.submit, reversed(signed)))

    places = [(paid.height, paid.index) for paid in asyncio.run(backwards())]
    assert places == sorted(places, reverse=True)


def test_a_job_past_its_deadline_is_unpaid_and_can_be_paid_under_another(
    network: Network, client: Client
) -> None:
    key, lines, late = network.genesis.test_account_key(10), [Transfer(10, 11, 1)] * 2, Terms(in_seconds(-10))
    assert client.submit(client.sign(key, lines, "begun", cut=range(1)))
    with pytest.raises(Refused, match="expired"):
        client.pay(key, lines, "late", terms=late)
    with pytest.raises(Unfinished) as stop:
        client.pay_list(key, lines, "begun", terms=late)
    assert (stop.value.statuses, stop.value.cause) == (("settled", "not_sent"), "expired")
    assert client.pay_list(key, lines, "begun", terms=Terms(in_seconds(60)))
    assert client.account(11).balance == OPENING_BALANCE + 2


def test_an_unnamed_payment_leaves_only_once_it_is_stored(network: Network, client: Client) -> None:
    key, line, signings = network.genesis.test_account_key(12), Transfer(12, 13, 1), list[Submission]()
    with pytest.raises(ZeroDivisionError):
        client.pay_unnamed(key, line, [], lambda _: 1 / 0)
    with pytest.raises(TypeError, match="cannot be async"):
        asyncio.run(AsyncClient(network).pay_unnamed(key, line, [], lambda _: asyncio.Future()))
    first = asyncio.run(AsyncClient(network).pay_unnamed(key, line, signings, signings.append))
    assert client.pay_unnamed(key, line, signings, signings.append) == first
    assert (signings, client.account(13).balance) == ([first.submission], OPENING_BALANCE + 1)


def test_the_receipt_of_one_line_shows_no_other(folder: Path, network: Network, client: Client) -> None:
    lines = [Transfer(14, 15, 1, reference) for reference in ("secret", "secret", "yours")]
    paid, file = client.submit(client.sign(network.genesis.test_account_key(14), lines)), folder / "line.json"
    paid.save(file, line=2)
    assert b"secret".hex() not in file.read_text()
    subprocess.run(command("verify", "--genesis", folder / "genesis.json", file), check=True)
    proved = verifier.check_receipt_file(verifier.Genesis.load(folder / "genesis.json"), file)
    assert isinstance(proved, verifier.ProvedLine)
    assert (proved.line.reference, proved.outcome, proved.index) == ("yours", "settled", paid.index + 2)
    with pytest.raises(ValueError, match="no such line"):
        paid.save(file, line=3)
