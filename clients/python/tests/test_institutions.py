"""A bank that acts as an institution."""

from itertools import islice
from pathlib import Path

import pytest
from networks import running_cluster

from switchyard import Client, Refused, Transfer


def test_a_bank_sees_its_record_its_account_and_its_rows_and_no_others(tmp_path: Path) -> None:
    with running_cluster(tmp_path) as cluster, Client(cluster.network) as member:
        cluster.run("overseer now --overseer 3")
        cluster.run("institution enrol --bics AAAADEFF --sponsor 1")
        cluster.run("institution post AAAADEFF --accounts 1 --adapter http://127.0.0.1:1")
        key_of = cluster.network.genesis.test_account_key
        with Client(cluster.network.for_institution("AAAADEFF")) as bank:
            member.pay(key_of(5), Transfer(5, 2, 3), "a stranger's")
            member.pay(key_of(5), Transfer(5, 1, 4), "to the bank")
            bank.pay(key_of(1), Transfer(1, 2, 5), "its own")
            rows = islice(bank.feed(member=1, from_height=1), 2)
            assert [(row.kind, row.amount) for row in rows] == [("credit", 4), ("debit", 5)]
            assert bank.account(1) == member.account(1)
            assert bank.account(1).institution == 1
            with pytest.raises(Refused, match="no account 5"):
                bank.account(5)

            assert bank.sign_off(key_of(1), 1)
            assert not bank.sign_off(key_of(1), 1)
            cluster.run("overseer restrict --institution AAAADEFF --only debits")
            [record] = bank.institutions()
            assert (record.bics, record.sponsor, record.accounts) == (("AAAADEFFXXX",), 1, (1,))
            assert record.is_open
            assert record.is_signed_off
            assert bank.restriction(1) == (True, False)
            assert bank.sign_on(key_of(1), 1)
            assert not bank.institutions()[0].is_signed_off
