"""One of four live validators lies, with true proofs or none. The client starts at it."""

import asyncio
import time
from contextlib import aclosing
from itertools import repeat
from types import SimpleNamespace
from typing import Any

import grpc
import pytest
from fronts import Hooks, Messages, fronted, refusing
from networks import OPENING_BALANCE, pay

from switchyard import AsyncClient, Client, Network, Transfer, Unanswered
from switchyard.founding import Founders
from switchyard.genesis import Model
from switchyard.race import Race
from switchyard.standing import attesters_of
from switchyard.v1 import validator_pb2 as api

LIAR, HONEST = 0, (1, 2, 3)
PATIENCE_SECONDS = 60


def test_a_liar_cannot_have_the_opening_state_taken_for_the_latest(network: Network, client: Client) -> None:
    assert client.submit(pay(client, network, Transfer(1, 2, 5)))
    opening = api.AccountsReply(height=0, accounts=[api.AccountState()]).SerializeToString()
    with (
        fronted(network, {LIAR: {"GetAccounts": lambda *_: iter([opening])}}) as misled,
        Client(misled, LIAR) as reader,
    ):
        assert reader.account(2).balance == OPENING_BALANCE + 5


def test_no_block_is_shown_that_only_the_liar_says_stands(network: Network, client: Client) -> None:
    hooks: dict[int, Hooks] = {validator: {} for validator in HONEST}
    with fronted(network, hooks) as misled, Client(misled, LIAR, timeout_seconds=3) as reader:
        heights = [client.submit(pay(client, network, Transfer(3, 4, 1))).height]
        feed = reader.credits(1, account=4)
        assert next(feed).height == heights[0]
        heights.append(client.submit(pay(client, network, Transfer(3, 4, 1))).height)
        for its_hooks in hooks.values():
            its_hooks["Witness"] = refusing(api.CAUSE_BEHIND)
        time.sleep(1.1)
        with pytest.raises(Unanswered):
            next(feed)
        with pytest.raises(Unanswered):
            reader.block_hash(heights[0])


def test_only_its_first_sending_spares_a_submission_the_witnesses(network: Network) -> None:
    hooks: dict[int, Hooks] = {validator: {} for validator in HONEST}
    with fronted(network, hooks) as misled, Client(misled, LIAR, timeout_seconds=3) as payer:
        payment = pay(payer, network, Transfer(12, 13, 1))
        assert payer.submit(payment)
        for its_hooks in hooks.values():
            its_hooks["Witness"] = refusing(api.CAUSE_BEHIND)
        with pytest.raises(Unanswered):
            payer.submit(payment)


def test_a_word_without_a_promise_serves_no_further_credit(
    network: Network, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Validators that have been given a decision to recover answer as they do here."""
    request = api.HandoffsRequest
    monkeypatch.setattr(api, "HandoffsRequest", lambda **fields: request(**fields | {"asks_promise": False}))
    payment = client.sign(network.genesis.test_account_key(40), [Transfer(40, 41, 1)] * 2)
    height = client.submit(payment).height
    hooks: dict[int, Hooks] = {validator: {} for validator in HONEST}
    with fronted(network, hooks) as misled, Client(misled, LIAR, timeout_seconds=3) as reader:
        feed = reader.credits(height, account=41)
        next(feed)
        for its_hooks in hooks.values():
            its_hooks["Witness"] = refusing(api.CAUSE_BEHIND)
        with pytest.raises(Unanswered):
            next(feed)


def test_the_rest_of_a_blocks_credits_are_not_handed_out_on_an_old_word(
    network: Network, client: Client
) -> None:
    height = client.submit(
        client.sign(network.genesis.test_account_key(10), [Transfer(10, 11, 1)] * 2)
    ).height
    hooks: dict[int, Hooks] = {validator: {} for validator in HONEST}
    with fronted(network, hooks) as misled, Client(misled, LIAR, timeout_seconds=3) as reader:
        feed = reader.credits(height, account=11)
        next(feed)
        for its_hooks in hooks.values():
            its_hooks["Witness"] = refusing(api.CAUSE_BEHIND)
        time.sleep(1.1)
        with pytest.raises(Unanswered):
            next(feed)


def test_the_wait_for_the_witnesses_does_not_count_against_a_blocks_source(
    network: Network, client: Client
) -> None:
    height = client.submit(pay(client, network, Transfer(42, 43, 1))).height

    def late(replies: Messages, _: grpc.ServicerContext) -> Messages:
        time.sleep(2.1)
        yield from replies

    hooks: dict[int, Hooks] = {v: {"GetBlock": refusing(api.CAUSE_BUSY), "Witness": late} for v in HONEST}
    with (
        fronted(network, {**hooks, 0: {"GetBlock": late}}) as far,
        Client(far, 0, timeout_seconds=4) as reader,
    ):
        assert next(reader.credits(height, account=43)).height == height


def test_the_witnesses_include_a_sealer_of_any_recovery() -> None:
    assert [attesters_of(size, Model.CRASH) for size in (4, 5, 49)] == [2, 3, 25]
    assert [attesters_of(size, Model.BYZANTINE) for size in (4, 49)] == [3, 33]


@pytest.mark.parametrize(
    "seconds",
    [
        1.05,
        pytest.param(2.05, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue")),
    ],
)
def test_one_slow_answer_of_the_witnesses_serves_many_credits(
    network: Network, client: Client, monkeypatch: pytest.MonkeyPatch, seconds: float
) -> None:
    """The witnesses' answers take so long by the client's clocks, which otherwise stand still."""
    height = client.submit(
        client.sign(network.genesis.test_account_key(44), [Transfer(44, 45, 1)] * 5)
    ).height
    now, questions, run = [time.monotonic() + 3600], [], Race.run

    class SlowRace(Race[Any]):
        async def run(self, *arguments: Any, **options: Any) -> list[Any]:
            answers = await run(self, *arguments, **options)
            now[0] += seconds
            questions.append(now[0])
            return answers

    def monotonic() -> float:
        now[0] += 1e-6
        return now[0]

    monkeypatch.setattr("switchyard.standing.Race", SlowRace)
    monkeypatch.setattr("switchyard.standing.time", SimpleNamespace(monotonic=monotonic, time=lambda: 0.0))
    assert len(list(client.credits(height, height, account=45))) == 5
    assert len(questions) == 1


def test_a_follower_leaves_a_validator_that_drips_true_blocks(network: Network, client: Client) -> None:
    heights = [client.submit(pay(client, network, Transfer(5, 6, 1))).height for _ in range(200)]

    def drip(blocks: Messages, _: grpc.ServicerContext) -> Messages:
        for block in blocks:
            yield block
            time.sleep(0.6)

    async def follow(misled: Network) -> list[int]:
        # The liar alone would take two minutes.
        async with asyncio.timeout(PATIENCE_SECONDS), AsyncClient(misled, LIAR) as reader:
            return [credit.height async for credit in reader.credits(heights[0], heights[-1], account=6)]

    with fronted(network, {LIAR: {"FollowBlocks": drip}}) as misled:
        assert asyncio.run(follow(misled)) == heights


def test_a_follower_asks_those_again_that_have_failed_once(network: Network, client: Client) -> None:
    height = client.submit(pay(client, network, Transfer(7, 8, 1))).height
    no_block: Hooks = {
        "GetBlock": refusing(api.CAUSE_BEHIND),
        "GetAccounts": lambda *_: iter([b""]),
        "FollowBlocks": lambda *_: iter(()),
    }

    async def follow(misled: Network) -> int:
        async with asyncio.timeout(PATIENCE_SECONDS), AsyncClient(misled, LIAR) as reader:
            reads = reader._reader()
            for validator in reads.all:
                if validator.validator != LIAR:
                    reads.suspect(validator)
            async with aclosing(reader.credits(height, account=8)) as feed:
                return (await anext(feed)).height

    with fronted(network, {LIAR: no_block}) as misled:
        assert asyncio.run(follow(misled)) == height


@pytest.mark.parametrize("answers", [0, 1000])
def test_a_stream_that_floods_is_ended(network: Network, answers: int) -> None:
    ended: list[bool] = []

    def flood(_: Messages, context: grpc.ServicerContext) -> Messages:
        context.add_callback(lambda: ended.append(True))
        return repeat(api.Answers(answers=[api.Answer(number=2**40)] * answers).SerializeToString())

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

    hooks = {validator: {"SubmitStream": refusing(api.CAUSE_BUSY)} for validator in HONEST}
    with fronted(network, {**hooks, LIAR: {"SubmitStream": trickle}}) as misled, pytest.raises(Unanswered):
        asyncio.run(submit(misled))


def test_a_short_read_does_not_wait_for_a_reply_that_keeps_coming(
    network: Network, monkeypatch: pytest.MonkeyPatch
) -> None:
    def never_end(_: Messages, context: grpc.ServicerContext) -> Messages:
        while context.is_active():
            time.sleep(0.05)
        return iter(())

    async def read(misled: Network) -> int:
        async with (
            asyncio.timeout(PATIENCE_SECONDS),
            AsyncClient(misled, LIAR, timeout_seconds=600) as reader,
        ):
            # gRPC's server sends only whole messages, so this stands for the liar's bytes.
            monkeypatch.setattr(reader._reader().home, "delivering_until", lambda *_: time.monotonic() + 1)
            return (await reader.account(20)).balance

    with fronted(network, {LIAR: {"Witness": never_end}}) as misled:
        assert asyncio.run(read(misled)) == OPENING_BALANCE


@pytest.mark.parametrize("cause", [api.CAUSE_BUSY, None])
def test_junk_at_the_rate_of_a_slow_line_prolongs_no_wait(
    network: Network, monkeypatch: pytest.MonkeyPatch, cause: api.Cause.ValueType | None
) -> None:
    def never_end(_: Messages, context: grpc.ServicerContext) -> Messages:
        while context.is_active():
            time.sleep(0.05)
        return iter(())

    async def read(misled: Network) -> None:
        async with asyncio.timeout(PATIENCE_SECONDS), AsyncClient(misled, LIAR, timeout_seconds=1) as reader:
            # gRPC's server sends only whole messages, so this stands for the liar's bytes.
            monkeypatch.setattr(reader._reader().home, "delivering_until", lambda *_: time.monotonic() + 1)
            await reader.block_hash(1)

    failing: Hooks = dict.fromkeys(["GetBlock", "Witness"], refusing(cause) if cause else never_end)
    hooks: dict[int, Hooks] = {**dict.fromkeys(HONEST, failing), LIAR: {"GetBlock": never_end}}
    with fronted(network, hooks) as misled, pytest.raises(Unanswered):
        asyncio.run(read(misled))


def test_a_liar_that_drips_the_founding_accounts_is_left(
    network: Network, monkeypatch: pytest.MonkeyPatch
) -> None:
    dripped: list[bool] = []

    def drip(page: Messages, _: grpc.ServicerContext) -> Messages:
        dripped.append(True)
        time.sleep(0.5)
        return page

    async def fetch(misled: Network) -> None:
        async with AsyncClient(misled, LIAR, timeout_seconds=4) as reader:
            monkeypatch.setattr(reader._reader().home, "delivering_until", lambda *_: time.monotonic() + 1)
            # A test network has no short genesis.
            short: Any = SimpleNamespace(omitted_count=100, has_accounts=lambda _: True)
            await Founders(short).confirm(reader._reader(), 4, range(0))

    monkeypatch.setattr("switchyard.founding.READ_ACCOUNTS_MAX", 1)
    with fronted(network, {LIAR: {"GetAccounts": drip}}) as misled:
        asyncio.run(fetch(misled))
    assert len(dripped) < 90
