"""A client whose checkpoint pins epochs that a recovery gives up."""

import shutil

import pytest
from networks import VALIDATORS, Cluster, pay

from switchyard import Client, GivenUp, Network, Transfer

ALL = range(VALIDATORS)


def lose_everything(cluster: Cluster) -> None:
    cluster.kill(ALL)
    for validator in ALL:
        shutil.rmtree(cluster.data(validator))
    cluster.start(ALL)
    cluster.await_epoch(1)
    cluster.carry("recover", "--accept-loss")


def test_credits_stop_although_the_checkpoint_is_given_up(cluster: Cluster) -> None:
    cluster.replace_an_operator_key()
    cluster.await_epoch(2)
    cluster.run("checkpoint --out checkpoint.json")
    network = Network.load(cluster.folder)
    with Client(network) as client:
        assert client.submit(pay(client, network, Transfer(0, 7, 1)))
        feed = client.credits(cluster.run("balance 7")["height"], account=7)
        next(feed)
        lose_everything(cluster)
        with pytest.raises(GivenUp) as stop:
            next(feed)
        assert stop.value.kept_height == 0


def test_payments_get_receipts_although_the_checkpoint_is_given_up(cluster: Cluster) -> None:
    for protocol in ("raft", "pbft"):
        cluster.run(f"switch now --to {protocol} --in-blocks 3")
    cluster.await_epoch(3)
    cluster.run("checkpoint --out checkpoint.json")
    network = Network.load(cluster.folder)
    lose_everything(cluster)
    with Client(network) as client:
        balance = client.latest_account(7).balance
    with Client(network) as client:
        assert client.submit(pay(client, network, Transfer(0, 7, 1)))
        assert client.latest_account(7).balance == balance + 1
