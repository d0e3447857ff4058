"""A recovery that gives up blocks, as a client and a follower of credits meet it."""

import shutil
import time
from collections.abc import Iterator
from types import SimpleNamespace

import pytest
from fronts import Hooks, fronted, refusing
from networks import VALIDATORS, Cluster, cut, pay

from switchyard import Client, Credit, GivenUp, Network, Refused, Transfer, Unanswered
from switchyard.v1 import validator_pb2 as api

ALL = range(VALIDATORS)


@pytest.mark.parametrize("ended_an_epoch", [False, True])
def test_credits_stop_at_a_recovery_and_go_on_from_what_it_kept(
    cluster: Cluster, ended_an_epoch: bool
) -> None:
    network = cluster.network
    with Client(network) as client, Client(network) as reader:

        def credit(*amounts: int) -> None:
            for amount in amounts:
                assert client.submit(pay(client, network, Transfer(0, 7, amount)))

        credit(1)
        for validator in ALL:
            assert cluster.run(f"balance 7 --validator {validator}")["balance"] == 10**9 + 1
        cluster.kill(ALL)
        for validator in ALL:
            shutil.copytree(cluster.data(validator), cluster.folder / f"backup-{validator}")
        cluster.start(ALL)
        credit(101, 102)
        if ended_an_epoch:
            cluster.replace_an_operator_key()
            cluster.await_epoch(2)
        credit(103, 104)
        quiet, busy = client.credits(1, account=7), reader.credits(1, account=7)
        seen = [next(quiet) for _ in range(5)]
        assert [next(busy) for _ in range(5)] == seen
        assert reader.account(7).balance == 10**9 + 411

        cluster.kill(ALL)
        for validator in ALL:
            shutil.rmtree(cluster.data(validator))
            shutil.copytree(cluster.folder / f"backup-{validator}", cluster.data(validator))
        cluster.start(ALL)
        cluster.await_epoch(1)
        cluster.carry("recover", "--accept-loss")
        credit(201)
        assert reader.account(7).balance == 10**9 + 202

        def stop_of(feed: Iterator[Credit]) -> tuple[int, bytes]:
            with pytest.raises(GivenUp) as stop:
                next(feed)
            return stop.value.kept_height, stop.value.kept_block

        last = seen[-1]
        kept = stop_of(quiet)
        assert kept == (seen[0].height, seen[0].block)
        with Client(network) as fresh:
            assert stop_of(fresh.credits(last.height, account=7, last_block=last.block)) == kept
            credit(*range(202, 212))
            assert stop_of(busy) == kept
            assert stop_of(fresh.credits(last.height, account=7, last_block=last.block)) == kept
            assert stop_of(fresh.credits(last.height, account=7)) == kept
            assert fresh.block_hash(kept[0]) == kept[1]
            feed = fresh.credits(kept[0] + 1, account=7, last_block=kept[1])
            after = [next(feed) for _ in range(11)]
            assert [credit.transfer.amount for credit in after] == list(range(201, 212))
            assert next(fresh.credits(after[5].height, account=7, last_block=after[5].block)) == after[5]

    # A recovery retires no key, so a checkpoint after it leaves the blocks before it readable.
    cluster.run("checkpoint --out checkpoint.json")
    with Client(Network.load(cluster.folder)) as client:
        assert next(client.credits(1, account=7)) == seen[0]


def back_up(cluster: Cluster, name: str) -> None:
    for validator in ALL:
        cluster.run(f"balance 7 --validator {validator}")
    cluster.kill(ALL)
    for validator in ALL:
        shutil.copytree(cluster.data(validator), cluster.folder / f"{name}-{validator}")
    cluster.start(ALL)


def recover_from(cluster: Cluster, name: str, epoch: int) -> None:
    cluster.kill(ALL)
    for validator in ALL:
        shutil.rmtree(cluster.data(validator))
        shutil.copytree(cluster.folder / f"{name}-{validator}", cluster.data(validator))
    cluster.start(ALL)
    cluster.await_epoch(epoch)
    (cluster.folder / "recover.json").unlink(missing_ok=True)
    cluster.carry("recover", "--accept-loss")


def test_an_idle_client_trusts_its_receipts_for_parts_only_if_a_recovery_has_kept_them(
    cluster: Cluster,
) -> None:
    network = cluster.network

    def submit(client: Client, payer: int, part: int, size: int = 1) -> None:
        assert client.submit(cut(network, "wages", [Transfer(payer, payer + 5, 1)] * 2, size)[part])

    with Client(network) as kept, Client(network) as wary, Client(network, 0, cross_check=False) as trusting:
        submit(kept, 0, 0)
        for validator in ALL:
            with Client(network, validator) as reader:
                assert reader.submit(pay(reader, network, Transfer(3, 4, 1)))
        back_up(cluster, "old")
        undone = {1: wary, 2: trusting}
        for payer, client in undone.items():
            submit(client, payer, 0)
        recover_from(cluster, "old", epoch=1)
        with Client(network, 0) as other:
            for payer, client in undone.items():
                submit(other, payer, 0, size=2)
                with pytest.raises(Unanswered, match="cut this list otherwise"):
                    submit(client, payer, 1)
        kept.account(0)
        submit(kept, 0, 1)
        assert [kept.account(payee).balance for payee in (5, 6, 7)] == [10**9 + 2] * 3


def test_credits_go_back_to_where_the_chains_part_after_several_recoveries(cluster: Cluster) -> None:
    network = cluster.network

    def last_credit(*amounts: int) -> Credit:
        with Client(network) as client:
            heights = [client.submit(pay(client, network, Transfer(0, 7, it))).height for it in amounts]
            return list(client.credits(1, heights[-1], account=7))[-1]

    def assert_goes_back(undone: Credit, kept: Credit) -> None:
        with Client(network) as client, pytest.raises(GivenUp) as stop:
            next(client.credits(undone.height, account=7, last_block=undone.block))
        assert (stop.value.kept_height, stop.value.kept_block) == (kept.height, kept.block)

    oldest = last_credit(1)
    back_up(cluster, "old")
    last_credit(2, 3, 4, 5)
    back_up(cluster, "newer")
    recover_from(cluster, "old", epoch=1)
    kept = last_credit(11)
    back_up(cluster, "recovered")
    undone = last_credit(*range(12, 20))
    recover_from(cluster, "recovered", epoch=2)
    assert_goes_back(undone, kept)
    recover_from(cluster, "newer", epoch=1)
    assert_goes_back(undone, oldest)
    assert_goes_back(kept, oldest)


def test_a_running_client_follows_the_members_back_to_replaced_keys(cluster: Cluster) -> None:
    network, folder = cluster.network, cluster.folder
    back_up(cluster, "old")
    for member in range(3):
        cluster.await_all_voting()
        epoch = cluster.run("status")["epoch"]
        cluster.run(f"keygen --out {member}.key")
        cluster.run(f"validator rekey --member {member} --new-key {member}.key")
        cluster.await_epoch_at(3, epoch + 1)
        cluster.kill([member])
        (folder / f"validator-{member}/validator.key").rename(folder / f"{member}.old")
        (folder / f"{member}.key").rename(folder / f"validator-{member}/validator.key")
        cluster.start([member])
    with Client(network) as client:
        assert client.submit(pay(client, network, Transfer(0, 7, 500)))
        for member in range(3):
            (folder / f"{member}.old").rename(folder / f"validator-{member}/validator.key")
        recover_from(cluster, "old", epoch=1)
        assert client.submit(pay(client, network, Transfer(0, 7, 1))).outcomes == ("settled",)
        assert client.account(7).balance == 10**9 + 1


def test_a_liar_and_one_that_can_have_missed_a_recovery_do_not_show_that_a_block_stands(
    cluster: Cluster,
) -> None:
    with Client(cluster.network) as client:
        height = client.submit(pay(client, cluster.network, Transfer(0, 1, 1))).height
    mute: dict[int, Hooks] = {sealer: {"Witness": refusing(api.CAUSE_BEHIND)} for sealer in (2, 3)}
    for validator in ALL:
        cluster.run(f"balance 1 --validator {validator}")
    with (
        fronted(cluster.network, mute) as misled,
        Client(misled, 0, timeout_seconds=2) as reader,
        pytest.raises(Unanswered),
    ):
        reader.block_hash(height)


def test_an_unnamed_id_that_is_dated_ahead_of_the_clock_ends_with_its_era(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Only that ends it at an accepted loss, whose date is the clocks'."""
    network, line = cluster.network, Transfer(0, 7, 1)
    with Client(network) as client:
        assert client.submit(pay(client, network, line))
        assert pay(client, network, line).content.id.version == 7
        slow_clock = SimpleNamespace(time_ns=lambda: time.time_ns() - 600 * 10**9)
        monkeypatch.setattr("switchyard.submission.time", slow_clock)
        sent, kept = pay(client, network, line), pay(client, network, line)
        assert sent.content.id != kept.content.id
        assert client.submit(sent)
        cluster.replace_an_operator_key()
        cluster.await_epoch(2)
        with pytest.raises(Refused, match="tied to another era"):
            client.submit(kept)
        assert client.submit(pay(client, network, line))
