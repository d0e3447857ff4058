"""A recovery that gives up blocks, as a client and a follower of credits meet it."""

import shutil
import time
from collections.abc import Iterator, Sequence

import pytest
from networks import VALIDATORS, Cluster, pay, pay_across_a_recovery

from switchyard import Client, Credit, GivenUp, Network, Refused, Submission, Transfer, Unanswered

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
        assert pay_across_a_recovery(client, network, Transfer(0, 7, 201))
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


def recover_from(cluster: Cluster, name: str, epoch: int, rekeyed: Sequence[int] = ()) -> None:
    """The validators that are `rekeyed` run with their old keys, and have the new ones in the folder."""
    cluster.kill(ALL)
    for validator in ALL:
        shutil.rmtree(cluster.data(validator))
        shutil.copytree(cluster.folder / f"{name}-{validator}", cluster.data(validator))
    cluster.start(ALL)
    cluster.await_epoch(epoch)
    (cluster.folder / "recover.json").unlink(missing_ok=True)
    if not rekeyed:
        cluster.carry("recover", "--accept-loss")
        return
    cluster.run("recover propose recover.json --accept-loss")
    for member in range(3):
        cluster.run(f"recover approve recover.json --member {member} --accept-risk")
    assert cluster.run("recover submit recover.json", check=False)["other_key"] == rekeyed
    cluster.kill(rekeyed)
    for member in rekeyed:
        (cluster.folder / f"{member}.key").rename(cluster.folder / f"validator-{member}/validator.key")
    cluster.start(rekeyed)
    cluster.run("recover submit recover.json")
    cluster.resume_members()


def test_idle_clients_pay_just_what_a_recovery_has_undone(cluster: Cluster) -> None:
    network, signings = cluster.network, list[Submission]()
    keys = [network.genesis.test_account_key(payer) for payer in range(3)]
    wages = [[Transfer(payer, payer + 5, 1)] * 2 for payer in range(3)]

    def submit(client: Client, payer: int, line: int) -> None:
        assert client.submit(client.sign(keys[payer], wages[payer], "wages", cut=range(line, line + 1)))

    with Client(network) as kept, Client(network) as undone, Client(network) as unnamed:
        submit(kept, 0, 0)
        back_up(cluster, "old")
        submit(undone, 1, 0)
        assert unnamed.pay_unnamed(keys[2], wages[2], signings, signings.append)
        half_read = unnamed.credits(1, account=7)
        next(half_read)
        recover_from(cluster, "old", epoch=1)
        with Client(network, 0) as other:
            assert not other.pay(keys[1], wages[1], "wages").repeat
        with pytest.raises((Refused, Unanswered)):
            submit(undone, 1, 1)
        assert undone.pay_list(keys[1], wages[1], "wages").repeat
        assert [line.repeat for line in kept.pay(keys[0], wages[0], "wages").results] == [True, False]
        assert unnamed.pay_unnamed(keys[2], wages[2], signings, signings.append).submission == signings[1]
        assert [kept.account(payee).balance for payee in (5, 6, 7)] == [10**9 + 2] * 3
        time.sleep(1)
        with pytest.raises(GivenUp):
            next(half_read)


def test_a_slow_reader_gets_all_that_was_kept_before_it_is_told_to_go_back(cluster: Cluster) -> None:
    with Client(cluster.network) as client:
        for amount in range(1, 5):
            last = client.submit(pay(client, cluster.network, Transfer(0, 7, amount)))
            if amount == 3:
                back_up(cluster, "old")
        # A member's feed reads ahead as far as timing allows, and goes back only if it has read too far.
        kinds = [
            [client.credits(1, last.height, account=7)],
            [client.credits(1, last.height, member=3) for _ in range(24)],
        ]
        assert {next(feed).transfer.amount for feeds in kinds for feed in feeds} == {1}
        whole = client.credits(1, member=3)
        assert [next(whole).transfer.amount for _ in range(4)] == [1, 2, 3, 4]
        recover_from(cluster, "old", epoch=1)
        time.sleep(1)
        for feeds in kinds:
            told = 0
            for feed in feeds:
                assert [next(feed).transfer.amount for _ in range(2)] == [2, 3]
                try:
                    assert next(feed, None) is None, "it has shown the undone payment"
                except GivenUp:
                    told += 1
            assert told
        with pytest.raises(GivenUp):
            next(whole)


def test_a_feed_hands_out_no_buffered_credit_that_was_undone(cluster: Cluster) -> None:
    with Client(cluster.network) as client:
        for amount in range(1, 5):
            last = client.submit(pay(client, cluster.network, Transfer(0, 7, amount)))
            if amount > 1:
                back_up(cluster, f"after-{amount}")
        feed = client.credits(1, last.height, account=7)
        assert next(feed).transfer.amount == 1
        recover_from(cluster, "after-3", epoch=1)
        kept = next(feed)
        assert kept.transfer.amount == 2
        # The feed still holds the third credit, which the first recovery has kept.
        recover_from(cluster, "after-2", epoch=1)
        with pytest.raises(GivenUp) as stop:
            next(feed)
        assert (stop.value.kept_height, stop.value.kept_block) == (kept.height, kept.block)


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


def test_a_running_client_follows_a_rollback_that_replaced_keys_have_sealed(cluster: Cluster) -> None:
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
            (folder / f"validator-{member}/validator.key").rename(folder / f"{member}.key")
            (folder / f"{member}.old").rename(folder / f"validator-{member}/validator.key")
        recover_from(cluster, "old", epoch=1, rekeyed=[0, 1, 2])
        assert pay_across_a_recovery(client, network, Transfer(0, 7, 1)).outcomes == ("settled",)
        assert client.account(7).balance == 10**9 + 1
