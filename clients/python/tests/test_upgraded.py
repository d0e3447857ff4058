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

CUT = [Transfer(8, 9, 1)] * 100_000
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

        # The import may yet add parts to an unfinished job.
        with (
            Client(cluster.network, timeout_seconds=5) as hasty,
            pytest.raises(Refused, match="history_unknown"),
        ):
            hasty.pay_list(key(8), CUT, "cut")
        assert client.accounts([3, 9]) == before


def test_a_job_that_was_unfinished_at_the_upgrade_is_finished_once(tmp_path: Path) -> None:
    with running_cluster(tmp_path, "0.6.0-jobs") as cluster, Client(cluster.network) as client:
        paid = client.accounts([9])[0].balance - 10**9
        assert 0 < paid < len(CUT)
        for repeats in (paid, len(CUT)):
            cut = client.pay_list(cluster.network.genesis.test_account_key(8), CUT, "cut")
            assert cut
            assert [place for place, line in enumerate(cut.results) if line.repeat] == list(range(repeats))
            assert client.accounts([9])[0].balance == 10**9 + len(CUT)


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
