"""One of four live validators lies, with true proofs or none. The client starts at it."""

import asyncio
import time
from contextlib import aclosing
from itertools import repeat

import grpc
import pytest
from fronts import BEHIND, BUSY, Hooks, Messages, fronted, refusing
from networks import pay

from switchyard import AsyncClient, Client, Network, Transfer, Unanswered

LIAR, HONEST = 0, (1, 2, 3)
PATIENCE_SECONDS = 60
# This is one item of `Answers.answers`, with the number 2^40.
ANSWER_TO_NOTHING = bytes.fromhex("1207 08 808080808020")


def test_requests_start_at_the_validator_that_is_given(network: Network) -> None:
    asked: list[bool] = []

    def note(replies: Messages, _: grpc.ServicerContext) -> Messages:
        asked.append(True)
        return replies

    with (
        fronted(network, {2: {"GetAccounts": note, "SubmitStream": note}}) as watched,
        Client(watched, 2) as client,
    ):
        client.account(1)
        assert len(asked) == 1
        assert client.submit(pay(client, network, Transfer(1, 1, 1)))
        assert len(asked) == 2


def test_the_feed_of_an_account_fetches_no_other_accounts_lines(network: Network, client: Client) -> None:
    key, received = network.genesis.test_account_key(20), list[int]()
    others = [client.submit(client.sign(key, [Transfer(20, 20, 1, "x" * 35)] * 2_000)) for _ in range(5)]
    own = client.submit(client.sign(key, Transfer(20, 21, 1)))

    def count(replies: Messages, _: grpc.ServicerContext) -> Messages:
        for reply in replies:
            received.append(len(reply))
            yield reply

    counting: Hooks = dict.fromkeys(
        ["FollowBlocks", "FollowMovements", "GetAccounts", "GetBlock", "Witness"], count
    )
    with fronted(network, dict.fromkeys((LIAR, *HONEST), counting)) as watched, Client(watched) as reader:
        assert [row.height for row in reader.feed(others[0].height, own.height, account=21)] == [own.height]
    assert 0 < sum(received) < len(others[0].receipt) / 2


def test_no_credit_is_handed_out_on_the_proof_of_an_earlier_call(network: Network, client: Client) -> None:
    payment = client.sign(network.genesis.test_account_key(40), [Transfer(40, 41, 1)] * 2)
    height = client.submit(payment).height
    hooks: Hooks = {}

    async def follow(misled: Network) -> None:
        async with AsyncClient(misled, LIAR, 3) as reader:
            feed = reader.credits(height, account=41)
            await anext(feed)
            hooks["GetFreshness"] = refusing(BEHIND)
            with pytest.raises(Unanswered):
                await anext(feed)

    with fronted(network, dict.fromkeys((LIAR, *HONEST), hooks)) as misled, Client(misled, LIAR, 3) as reader:
        feed = reader.credits(height, account=41)
        next(feed)
        hooks["GetFreshness"] = refusing(BEHIND)
        with pytest.raises(Unanswered):
            next(feed)
        hooks.clear()
        asyncio.run(follow(misled))


@pytest.mark.parametrize("cross_check", [False, True])
def test_one_slow_proof_serves_many_credits(network: Network, client: Client, cross_check: bool) -> None:
    payment = client.sign(network.genesis.test_account_key(44), [Transfer(44, 45, 1)] * 5)
    height = client.submit(payment).height
    asked: list[bool] = []

    def late(replies: Messages, _: grpc.ServicerContext) -> Messages:
        asked.append(True)
        time.sleep(2.05)
        return replies

    with (
        fronted(network, {validator: {"GetFreshness": late} for validator in (LIAR, *HONEST)}) as far,
        Client(far, 0, cross_check=cross_check) as reader,
    ):
        assert [len(run) for run in reader.credit_runs(height, height, account=45)] == [5]
    # A client that may ask others sends them copies of a slow request, so its proofs cannot be counted here.
    assert cross_check or len(asked) == 1


def test_a_follower_asks_those_again_that_have_failed_once(network: Network, client: Client) -> None:
    height = client.submit(pay(client, network, Transfer(7, 8, 1))).height
    no_block: Hooks = {
        "GetBlock": refusing(BEHIND),
        "Witness": refusing(BEHIND),
        "GetAccounts": lambda *_: iter([b""]),
        "FollowBlocks": lambda *_: iter(()),
    }

    failing: Hooks = dict.fromkeys(["GetBlock", "Witness"], lambda *_: iter(()))

    async def follow(misled: Network) -> int:
        async with asyncio.timeout(PATIENCE_SECONDS), AsyncClient(misled, LIAR, 3) as reader:
            with pytest.raises(Unanswered):
                await reader.block_hash(height)
            failing.clear()
            async with aclosing(reader.credits(height, account=8)) as feed:
                return (await anext(feed)).height

    with fronted(network, {**dict.fromkeys(HONEST, failing), LIAR: no_block}) as misled:
        assert asyncio.run(follow(misled)) == height


@pytest.mark.parametrize("answers", [0, 1000])
def test_a_stream_that_floods_is_ended(network: Network, answers: int) -> None:
    ended: list[bool] = []

    def flood(_: Messages, context: grpc.ServicerContext) -> Messages:
        context.add_callback(lambda: ended.append(True))
        return repeat(ANSWER_TO_NOTHING * answers)

    with fronted(network, {LIAR: {"SubmitStream": flood}}) as misled, Client(misled, LIAR) as payer:
        assert payer.submit(pay(payer, network, Transfer(9, 9, 1)))
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not ended:
            assert time.monotonic() < deadline
            time.sleep(0.01)


def test_empty_messages_do_not_hold_a_submission_past_its_timeout(network: Network) -> None:
    def trickle(_: Messages, context: grpc.ServicerContext) -> Messages:
        while context.is_active():
            yield b""
            time.sleep(0.2)

    async def submit(misled: Network) -> None:
        async with asyncio.timeout(PATIENCE_SECONDS), AsyncClient(misled, LIAR, timeout_seconds=1) as payer:
            await payer.submit(pay(payer, network, Transfer(9, 9, 1)))

    hooks = {validator: {"SubmitStream": refusing(BUSY)} for validator in HONEST}
    with fronted(network, {**hooks, LIAR: {"SubmitStream": trickle}}) as misled, pytest.raises(Unanswered):
        asyncio.run(submit(misled))
