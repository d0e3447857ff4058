"""Networks that earlier releases have stored, whose names are pruned, lapsed or half paid."""

from pathlib import Path

import pytest
from networks import pay, running_cluster

from switchyard import (
    AlreadyFinal,
    Client,
    Refused,
    Transfer,
    UsedBeforeUpgrade,
    check_receipt_file,
    verifier,
)

FIRST, WAGES = Transfer(2, 3, 1), [Transfer(5, 7, 10), Transfer(6, 7, 20)]


def test_a_name_whose_block_is_pruned_gives_its_first_result(tmp_path: Path) -> None:
    with running_cluster(tmp_path, "0.6.0-pruned") as cluster, Client(cluster.network) as client:
        network, key = cluster.network, cluster.network.genesis.test_account_key
        first, before = (
            check_receipt_file(network.genesis, tmp_path / "receipts/first"),
            client.accounts([3, 9]),
        )
        with pytest.raises(AlreadyFinal) as rerun:
            client.submit(pay(client, network, FIRST, "first"))
        with pytest.raises(AlreadyFinal) as found:
            client.receipt(2, "first")
        assert {(end.value.height, end.value.outcomes) for end in (rerun, found)} == {
            (first.height, ("settled",))
        }
        with pytest.raises(Refused, match="pruned"):
            client.receipt(2, first.submission.content.id)
        paid = client.pay(key(2), FIRST, "first")
        assert (paid.outcome, paid.repeat, paid.confirmation) == ("settled", True, None)
        assert client.accounts([3, 9]) == before

        for repeats in (12_000, 100_000):
            cut = client.pay_list(key(8), [Transfer(8, 9, 1)] * 100_000, "cut")
            assert cut
            assert [place for place, line in enumerate(cut.results) if line.repeat] == list(range(repeats))
            assert client.accounts([9])[0].balance == before[1].balance + 88_000


def test_a_name_that_had_lapsed_is_no_success_and_receipts_check_across_all_versions(tmp_path: Path) -> None:
    with running_cluster(tmp_path, "0.6.0-lapsed") as cluster, Client(cluster.network) as client:
        network, key = cluster.network, cluster.network.genesis.test_account_key
        new = client.submit(pay(client, network, FIRST, "new"))
        genesis, before = verifier.Genesis.load(tmp_path / "genesis.json"), client.accounts([3, 7])
        assert (genesis.version, verifier.check_receipt(genesis, new.receipt).epoch.version) == (1, 3)
        with pytest.raises(UsedBeforeUpgrade) as lapsed:
            client.submit(pay(client, network, FIRST, "first"))
        assert lapsed.value.outcomes == ("settled",)
        with pytest.raises(UsedBeforeUpgrade):
            client.pay(key(2), FIRST, "first")
        with pytest.raises(UsedBeforeUpgrade):
            client.pay_list([key(5), key(6)], WAGES, "wages")
        assert client.accounts([3, 7]) == before
