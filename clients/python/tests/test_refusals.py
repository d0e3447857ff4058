"""What is refused before it is sent, and when a validator's answer stands."""

import asyncio
import json
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from decimal import Decimal
from pathlib import Path
from typing import Any

import pytest
from fakes import FIRST_USE_HEIGHT, NEW_PAYER, OTHER_USE, RUNNING, SIFTED, SUBMITTED_TO, Stance, fakes
from test_vectors import GENESIS, vectors

from switchyard import (
    AlreadyFinal,
    AsyncClient,
    Client,
    Content,
    Genesis,
    Name,
    Network,
    Refused,
    Submission,
    Transfer,
    Unanswered,
    UsedBeforeUpgrade,
    check_receipt,
    new_id,
)
from switchyard.encoding import decode
from switchyard.race import CLOSED
from switchyard.receipt import Receipt

KEY = GENESIS.test_account_key(0)
RECEIPT, AFTER_THE_PILOT = (bytes.fromhex(case["receipt"]) for case in vectors("receipts")["good"][1:3])
PAID = check_receipt(GENESIS, RECEIPT).submission
PAYER = PAID.content.payer() or 0
NO_NUMBERS = [10.5, 10.0, Decimal("10.50"), "1050", True, -1, 2**64]


@contextmanager
def hearing(
    *stances: Stance, checkpoint: Path | None = None, timeout_seconds: float = 20
) -> Iterator[Client]:
    """A client that starts at the first of them."""
    with (
        fakes(GENESIS, stances) as network,
        Client(replace(network, checkpoint=checkpoint), 0, timeout_seconds) as client,
    ):
        yield client


@pytest.mark.parametrize("amount", NO_NUMBERS)
def test_an_amount_is_a_whole_number(amount: Any) -> None:
    with pytest.raises(ValueError, match="whole minor units"):
        Transfer(0, 1, amount).encode()


@pytest.mark.parametrize("number", NO_NUMBERS)
def test_so_is_every_account_member_part_and_height(number: Any) -> None:
    with hearing(None, None, None, None) as client:
        calls: list[Any] = [
            lambda: client.sign(KEY, [Transfer(0, number, 1)]),
            lambda: client.sign(KEY, [Transfer(number, 0, 1)], "name"),
            lambda: Name.of_job("name", [Transfer(0, 1, 1)], number).encode(),
            lambda: client.account(number),
            lambda: client.latest_account(number),
            lambda: client.receipt(number, "name"),
            lambda: client.receipt(0, "name", number),
            lambda: next(client.credits(1, account=number)),
            lambda: next(client.credits(1, member=number)),
            lambda: next(client.credits(number, account=0)),
            lambda: next(client.credits(1, number, account=0)),
        ]
        for call in calls:
            with pytest.raises(ValueError, match="is not"):
                call()


@pytest.mark.parametrize("text", [17, b"17", True])
def test_names_and_references_are_strings(text: Any) -> None:
    with hearing(None, None, None, None) as client:
        with pytest.raises(ValueError, match="not a string"):
            client.sign(KEY, [Transfer(0, 1, 1)], text)
        with pytest.raises(ValueError, match="not a string"):
            client.sign(KEY, [Transfer(0, 1, 1, text)])
        with pytest.raises(ValueError, match="neither"):
            client.receipt(0, text)


def test_pruned_stands_only_once_all_say_so() -> None:
    with hearing(*["pruned"] * 4) as client, pytest.raises(Refused, match=r"pruned: $"):
        client.receipt(PAYER, PAID.content.id)
    with (
        hearing(*["pruned"] * 3, None, timeout_seconds=2) as client,
        pytest.raises(Unanswered, match="Validator 3 may still hold it"),
    ):
        client.receipt(PAYER, PAID.content.id)
    with hearing("pruned", None, None, None, timeout_seconds=1) as client, pytest.raises(Unanswered):
        client.receipt(PAYER, PAID.content.id)


@pytest.mark.parametrize("holder", [1, 2, 3])
@pytest.mark.parametrize("cause", ["used", "pruned"])
def test_one_validators_receipt_outranks_the_refusals_of_all_that_lack_its_block(
    cause: str, holder: int
) -> None:
    with hearing(*(RECEIPT if validator == holder else cause for validator in range(4))) as client:
        assert client.submit(PAID).submission == client.receipt(PAYER, PAID.content.id).submission == PAID


def test_a_name_gets_its_first_result_although_a_silent_validator_may_hold_its_receipt() -> None:
    with hearing(*["pruned"] * 3, None, timeout_seconds=2) as client, pytest.raises(AlreadyFinal):
        client.receipt(PAYER, "rent")


def test_a_validator_whose_signed_refusal_a_receipt_belies_is_left() -> None:
    with hearing("expired", RECEIPT, RECEIPT, RECEIPT) as client:
        for _ in range(200):
            client.submit(PAID)
    assert SUBMITTED_TO.count(0) < 100


@pytest.mark.parametrize("last", ["used", None])
def test_a_name_whose_block_nobody_has_gets_its_first_result(last: Stance) -> None:
    with hearing("used", "used", "used", last) as client, pytest.raises(AlreadyFinal) as final:
        client.submit(client.sign(KEY, [Transfer(0, 1, 1)], "rent"))
    assert (final.value.height, final.value.outcomes) == (FIRST_USE_HEIGHT, ("settled",))


@pytest.mark.parametrize("days", [6, 8])
def test_a_name_from_version_1_is_found_and_is_no_success_after_a_week(
    days: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    genesis = Genesis(vectors("1/genesis")["test"]["genesis"])
    old = check_receipt(genesis, bytes.fromhex(vectors("1/receipts")["good"][2]["receipt"]))
    monkeypatch.setattr(time, "time_ns", lambda: (old.time_us + days * 86_400 * 10**6) * 1000)
    rerun = replace(old.submission, content=replace(old.submission.content, id=new_id()))
    with (
        fakes(genesis, ["conflict", "conflict", "conflict", old.receipt]) as network,
        Client(network, 0) as client,
    ):
        # The fakes serve no handoffs.
        check_receipt(client._client._proved.epochs, old.receipt)
        assert client.submit(old.submission) == old
        if days < 7:
            assert client.submit(rerun) == old
        else:
            with pytest.raises(UsedBeforeUpgrade) as refusal:
                client.submit(rerun)
            assert (refusal.value.height, refusal.value.outcomes) == (old.height, old.outcomes)
    with fakes(genesis, ["used"] * 4) as network, Client(network) as client, pytest.raises(UsedBeforeUpgrade):
        client.submit(rerun)
    assert not SUBMITTED_TO, "a liar could have had it ordered"


@pytest.mark.parametrize("stance", [RECEIPT, "pruned"], ids=["kept", "pruned"])
def test_a_list_that_version_1_paid_payer_by_payer_gets_every_payers_result(
    stance: Stance, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The fakes say that each payer has paid one line, at time 0."""
    genesis = Genesis(vectors("1/genesis")["test"]["genesis"])
    key, lines = genesis.test_account_key(1), [Transfer(1, 3, 5), Transfer(2, 3, 7)]
    with fakes(genesis, [stance] * 4) as network, Client(network, 0) as client:
        with pytest.raises(UsedBeforeUpgrade) as lapsed:
            client.submit(client.sign(key, lines, "wages"))
        with pytest.raises(Unanswered, match="begun as a file"):
            client.submit(client.sign(key, [*lines, Transfer(2, 4, 1)], "wages"))
        monkeypatch.setattr(time, "time_ns", lambda: 86_400 * 10**9)
        with pytest.raises(AlreadyFinal) as final:
            client.submit(client.sign(key, lines, "wages"))
    assert lapsed.value.outcomes == final.value.outcomes == ("settled", "settled")
    assert not SUBMITTED_TO


def test_another_cut_of_a_list_that_version_1_paid_is_a_conflict(monkeypatch: pytest.MonkeyPatch) -> None:
    genesis = Genesis(vectors("1/genesis")["test"]["genesis"])
    old = check_receipt(genesis, bytes.fromhex(vectors("1/receipts")["good"][2]["receipt"]))
    first = old.submission.content
    assert not isinstance(first.action, bytes)
    monkeypatch.setattr(sys.modules[fakes.__module__], "FIRST_USE_ID", first.id.bytes)
    other = replace(old.submission, content=Content(new_id(), first.name, (first.action[0],) * 9))
    with fakes(genesis, [old.receipt] * 4) as network, Client(network, 0, timeout_seconds=5) as client:
        # The fakes serve no handoffs.
        check_receipt(client._client._proved.epochs, old.receipt)
        with pytest.raises(Refused) as refusal:
            client.submit(other)
    assert (SUBMITTED_TO, refusal.value.cause) == ([], "conflict")


@pytest.mark.parametrize("part", [0, 1])
def test_no_liar_is_given_a_list_whose_further_payer_has_used_the_name_in_version_1(part: int) -> None:
    genesis = Genesis(vectors("1/genesis")["test"]["genesis"])
    content = Content(
        new_id(), Name("wages", part, bytes(16)), (Transfer(NEW_PAYER, 3, 5), Transfer(2, 3, 7))
    )
    submission = Submission.sign(genesis.network_id, genesis.test_account_key(2), content)
    with fakes(genesis, ["expired"] * 4) as network, Client(network, 0) as client:
        with pytest.raises(Refused) as refusal:
            client.submit(submission)
        assert (SUBMITTED_TO, refusal.value.cause) == ([], "conflict")


def test_names_share_their_question_and_each_gets_its_own_answer() -> None:
    genesis = Genesis(vectors("1/genesis")["test"]["genesis"])
    names = ["new 1", "new 2", "old", "new 3"]

    async def causes(network: Network) -> list[str]:
        async with AsyncClient(network, 0) as client:
            signed = [client.sign(genesis.test_account_key(1), [Transfer(1, 2, 3)], name) for name in names]
            ends = await asyncio.gather(*map(client.submit, signed), return_exceptions=True)
            return [end.cause for end in ends if isinstance(end, Refused)]

    with fakes(genesis, ["expired"] * 4) as network:
        # Only those that were sent get the fakes' refusal.
        assert asyncio.run(causes(network)) == ["expired", "expired", "used_before_upgrade", "expired"]
    assert SIFTED in ([names] * 3, [names] * 4)


def test_an_old_receipt_stands_only_if_more_say_so_than_can_lie(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(time, "time_ns", lambda: check_receipt(GENESIS, RECEIPT).time_us * 1000 + 10**11)
    with fakes(GENESIS, [RECEIPT, None, None, None]) as network:
        with Client(network, 0, timeout_seconds=1) as client:
            with pytest.raises(Unanswered):
                client.submit(PAID)
            with pytest.raises(Unanswered):
                client.receipt(PAYER, PAID.content.id)
        with Client(network, 0, cross_check=False) as client:
            assert client.submit(PAID).receipt == RECEIPT


def test_a_receipt_that_was_held_back_through_a_long_call_needs_the_witnesses(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    made_ns = check_receipt(GENESIS, RECEIPT).time_us * 1000
    monkeypatch.setattr(time, "time_ns", lambda: made_ns + 20 * 10**9 * len(SUBMITTED_TO))
    with hearing(RECEIPT, None, None, None, timeout_seconds=1) as client, pytest.raises(Unanswered):
        client.submit(PAID)


def test_no_call_rests_on_what_the_witnesses_said_before_it_began() -> None:
    with hearing(*[RECEIPT] * 4, timeout_seconds=2) as client:
        client.submit(PAID)
        for fake in RUNNING[1:]:
            fake.stance = None
        with pytest.raises(Unanswered):
            client.receipt(PAYER, PAID.content.id)


def test_a_refusal_for_now_is_final_once_its_submission_has_expired() -> None:
    with fakes(GENESIS, ["unauthorised"] * 4) as network, Client(network) as client:
        with pytest.raises(Unanswered):
            client.submit(PAID)
        for fake in RUNNING:
            fake.stance = "expired"
        with pytest.raises(Refused, match="unauthorised"):
            client.submit(PAID)


def test_stored_bytes_need_the_witnesses_on_a_machine_whose_clock_is_slow(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    made_ns = check_receipt(GENESIS, RECEIPT).time_us * 1000
    monkeypatch.setattr(time, "time_ns", lambda: made_ns)
    with hearing(RECEIPT, None, None, None, timeout_seconds=5) as client, pytest.raises(Unanswered):
        client.submit(PAID)


def test_a_conflict_over_a_name_of_version_1_waits_for_one_that_may_hold_its_receipt() -> None:
    genesis = Genesis(vectors("1/genesis")["test"]["genesis"])
    with (
        fakes(genesis, ["conflict", "conflict", "conflict", None]) as network,
        Client(network, 0, timeout_seconds=10, cross_check=False) as client,
        pytest.raises(Unanswered),
    ):
        client.submit(client.sign(genesis.test_account_key(1), [Transfer(1, 2, 3)], "rent"))


def test_an_old_name_is_a_conflict_only_once_every_validator_lacks_a_use_with_these_contents() -> None:
    genesis = Genesis(vectors("1/genesis")["test"]["genesis"])
    old = check_receipt(genesis, bytes.fromhex(vectors("1/receipts")["good"][2]["receipt"]))
    with fakes(genesis, [OTHER_USE] * 3 + [None]) as network:
        with Client(network, 0, timeout_seconds=2) as hasty, pytest.raises(Unanswered):
            hasty.submit(old.submission)
        with Client(network, 0) as client:
            RUNNING[3].stance = OTHER_USE
            with pytest.raises(Refused, match="conflict"):
                client.submit(old.submission)
            RUNNING[3].stance = old.receipt
            # The fakes serve no handoffs.
            check_receipt(client._client._proved.epochs, old.receipt)
            assert client.submit(old.submission) == old


def test_a_conflict_over_a_new_name_waits_for_nobody_although_the_network_began_in_version_1() -> None:
    genesis = Genesis(vectors("1/genesis")["test"]["genesis"])
    with (
        fakes(genesis, ["conflict", "conflict", "conflict", None]) as network,
        Client(network, 0) as client,
        pytest.raises(Refused, match="conflict"),
    ):
        client.submit(client.sign(genesis.test_account_key(1), [Transfer(1, 2, 3)], "new"))


def changed(receipt: bytes, part: bytes) -> bytes:
    return receipt.replace(part, bytes([part[0] ^ 1]) + part[1:])


FALSE_ANSWERS: dict[str, Stance] = {
    "a lone refusal": "conflict",
    "busy for ever": "busy",
    "silence": None,
    "a false seal": changed(RECEIPT, decode(RECEIPT, Receipt.read).finality.certificate.signatures[1][1]),
    "a false outcome": RECEIPT.replace(
        PAID.encode() + b"\4\0\0\0\1\0\0\0\0", PAID.encode() + b"\4\0\0\0\1\0\0\0\1"
    ),
    "a false path": changed(RECEIPT, RECEIPT[-32:]),
}


@pytest.mark.parametrize("lie", FALSE_ANSWERS)
def test_no_false_answer_is_believed_or_stops_a_payment(lie: str) -> None:
    with (
        hearing(FALSE_ANSWERS[lie], "behind", "behind", "behind", timeout_seconds=0.5) as client,
        pytest.raises(Unanswered),
    ):
        client.submit(PAID)
    with hearing(FALSE_ANSWERS[lie], "behind", "behind", RECEIPT) as client:
        assert client.submit(PAID).receipt == RECEIPT


def test_a_true_receipt_does_not_answer_another_submission() -> None:
    with (
        hearing(*[RECEIPT] * 4, timeout_seconds=1) as client,
        pytest.raises(Unanswered, match="another submission"),
    ):
        client.submit(client.sign(KEY, [Transfer(0, 1, 1)]))


def test_a_receipt_from_before_the_checkpoint_needs_more_validators_than_can_lie(tmp_path: Path) -> None:
    last = decode(bytes.fromhex(vectors("receipts")["good"][-1]["receipt"]), Receipt.read)
    fields = {"network": GENESIS.network_id.hex(), "handoffs": [h.encoding.hex() for h in last.handoffs]}
    file = tmp_path / "checkpoint.json"
    file.write_text(json.dumps({"format": "switchyard checkpoint", "version": 1, **fields}))
    old = check_receipt(GENESIS, AFTER_THE_PILOT)
    with (
        hearing(old.receipt, *["behind"] * 3, checkpoint=file, timeout_seconds=1) as client,
        pytest.raises(Unanswered),
    ):
        client.submit(old.submission)
    with hearing(old.receipt, "behind", "behind", old.receipt, checkpoint=file) as client:
        assert client.submit(old.submission) == old


def test_closing_a_client_ends_its_calls_as_unanswered() -> None:
    async def scenario(network: Network) -> None:
        async with AsyncClient(network) as client:
            calls = asyncio.gather(client.submit(PAID), client.receipt(0, "rent"), return_exceptions=True)
            await asyncio.sleep(0.1)
        assert [repr(error) for error in await calls] == [repr(Unanswered(CLOSED))] * 2

    with fakes(GENESIS, [None] * 4) as network:
        asyncio.run(scenario(network))
