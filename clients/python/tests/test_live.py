"""Against `switchyard testnet`, whose binary the environment variable SWITCHYARD names."""

import json
import subprocess
import time
from dataclasses import replace
from pathlib import Path
from uuid import UUID

import pytest
from networks import (
    OPENING_BALANCE,
    VALIDATORS,
    Cluster,
    command,
    dated,
    free_ports,
    pay,
    pay_across_a_recovery,
    unsigned,
)

from switchyard import (
    AlreadyFinal,
    Client,
    Epochs,
    Network,
    PaymentStatus,
    ProofError,
    Refused,
    SecretKey,
    Transfer,
    Unanswered,
    check_receipt,
    check_receipt_file,
    verifier,
)


def test_receipts_check_offline_across_a_switch(folder: Path, network: Network, client: Client) -> None:
    first = pay(client, network, Transfer(0, 1, 250, "before"))
    before = client.submit(first)
    subprocess.run(command("switch", "now", "--net", folder, "--to", "pbft", "--in-blocks", 5), check=True)
    after = client.submit(pay(client, network, Transfer(0, 1, 50, "after")))

    assert [(paid.outcomes, paid.epoch.protocol) for paid in (before, after)] == [
        (("settled",), "raft"),
        (("settled",), "pbft"),
    ]
    assert check_receipt(network.genesis, after.receipt) == after
    assert client.submit(first).height == before.height
    assert [client.account(number).balance for number in (0, 1)] == [700, 1_300]


def test_a_rerun_under_its_name_pays_once(network: Network, client: Client) -> None:
    first = client.submit(pay(client, network, Transfer(2, 3, 100), "rent"))
    with Client(network, validator=2) as other:
        rerun = other.submit(pay(other, network, Transfer(2, 3, 100), "rent"))
    assert (rerun.submission, first.repeat, rerun.repeat) == (first.submission, False, True)
    assert client.account(2).balance == OPENING_BALANCE - 100
    with pytest.raises(Refused, match="conflict"):
        client.submit(pay(client, network, Transfer(2, 3, 101), "rent"))


@pytest.mark.parametrize("proved", [True, False])
def test_a_status_tells_final_from_pending_and_expired(
    network: Network, client: Client, proved: bool
) -> None:
    payment = pay(client, network, Transfer(2, 3, OPENING_BALANCE + 1))
    pending = client.payment_status(2, payment.content.id, proved=proved)
    assert (pending.state, pending.outcomes, pending.height) == ("pending", (), None)
    with pytest.raises(TypeError, match="neither paid nor unpaid"):
        bool(pending)

    receipt = client.submit(payment)
    final = PaymentStatus("final", False, ("insufficient_funds",), receipt.height, receipt.index)
    assert client.payment_status(2, payment.content.id, proved=proved) == final
    assert client.payment_status(2, UUID(int=1), proved=proved).state == "expired"
    assert client.account(2, proved=proved) == client.account(2, receipt.height)


def test_a_client_that_reaches_only_its_own_validator_does_everything(network: Network) -> None:
    closed, key = free_ports(VALIDATORS), network.genesis.test_account_key(46)
    others = (f"127.0.0.1:{closed + validator}" for validator in range(1, VALIDATORS))
    own, lines = (
        replace(network, addresses=(network.addresses[0], *others)),
        [Transfer(46, 47, 1), Transfer(46, 47, 2)],
    )
    for line in range(2):
        with Client(own, 0, cross_check=False) as client:
            assert (last := client.submit(client.sign(key, lines, "resumed", cut=range(line, line + 1))))
    with Client(own, 0, cross_check=False) as client:
        assert client.submit(last.submission) == client.receipt(46, "resumed", line=1) == last
        assert client.account(47).balance == OPENING_BALANCE + 3
        assert [credit.transfer for credit in client.credits(1, last.height, account=47)] == lines
        assert client.pay_list(key, lines, "resumed").repeat
        with pytest.raises(Refused, match="conflict"):
            client.submit(client.sign(key, lines[:1], "resumed"))


def test_the_command_line_shares_names_and_receipts(folder: Path, network: Network, client: Client) -> None:
    file = folder / "receipt.json"
    transfer = ("--from", 8, "--to", 9, "--amount", 5, "--name", "shared", "--receipt", file)
    subprocess.run(command("transfer", "--net", folder, *transfer), check=True)
    first = check_receipt(network.genesis, bytes.fromhex(json.loads(file.read_text())["receipt"]))
    assert client.submit(pay(client, network, Transfer(8, 9, 5), "shared")).submission == first.submission


def test_a_list_that_the_command_has_sent_payer_by_payer_is_no_conflict(
    folder: Path, network: Network, client: Client
) -> None:
    key, net = network.genesis.test_account_key(40), ("--net", folder)
    subprocess.run(command("account", "rekey", 41, "--public-key", key.public_key.hex(), *net), check=True)
    lines = [Transfer(40, 42, 5), Transfer(41, 100_000, 7), Transfer(40, 42, 9)]
    client.submit(client.sign(key, lines, "list", cut=range(1, 2)))
    with pytest.raises(Unanswered, match="`pay_list` finishes"):
        client.submit(client.sign(key, lines, "list"))
    file = folder / "list.csv"
    file.write_text("from,to,amount\n40,42,5\n41,100000,7\n40,42,9\n")
    subprocess.run(command("submit", file, "--name", "list", *net), check=False)
    with pytest.raises(AlreadyFinal) as end:
        client.submit(client.sign(key, lines, "list"))
    assert end.value.outcomes == ("settled", "unknown_account", "settled")
    with pytest.raises(Refused, match="conflict"):
        client.submit(client.sign(key, lines[:2], "list"))


def test_the_ledgers_refusal_is_a_receipt(network: Network, client: Client) -> None:
    overdraft = pay(client, network, Transfer(4, 5, OPENING_BALANCE + 1))
    confirmation = client.submit(overdraft)
    assert confirmation.outcomes == ("insufficient_funds",)
    assert not confirmation
    assert client.submit(pay(client, network, Transfer(4, 5, 1)))


def test_other_refusals_name_their_cause(network: Network, client: Client) -> None:
    with pytest.raises(Refused, match="bad_signature"):
        client.submit(unsigned(pay(client, network, Transfer(6, 7, 1))))
    with pytest.raises(Refused, match="not_found"):
        client.account(100)


@pytest.mark.parametrize(("payer", "cause"), [(6, "unauthorised"), (100, "unknown_payer")])
def test_a_refusal_that_a_new_key_or_account_would_undo_is_not_final(
    network: Network, client: Client, payer: int, cause: str
) -> None:
    with pytest.raises(Unanswered, match=cause) as end:
        client.submit(client.sign(network.genesis.test_account_key(7), [Transfer(payer, 7, 1)]))
    assert end.value.cause == cause


def test_what_may_yet_settle_is_not_refused(network: Network) -> None:
    key, transfer = network.genesis.test_account_key(10), Transfer(10, 11, 1)
    with Client(network, timeout_seconds=1) as hasty:
        second_cut = hasty.sign(key, [transfer] * 2, "cuts", cut=range(1, 2))
        for submission in (dated(network, key, transfer, 3600), second_cut):
            with pytest.raises(Unanswered):
                hasty.submit(submission)


def test_plain_text_is_for_loopback_and_every_member_is_listed(network: Network) -> None:
    with pytest.raises(ValueError, match=r"api-ca\.pem"):
        replace(network, addresses=("validator.invalid:7401", *network.addresses[1:]))
    with pytest.raises(ValueError, match="1 validators are listed"):
        replace(network, addresses=network.addresses[:1])


def test_receipts_are_found_again_and_shared_with_verify(
    folder: Path, network: Network, client: Client
) -> None:
    paid = client.submit(pay(client, network, Transfer(14, 15, 7), "found"))
    assert client.receipt(14, "found").submission == paid.submission
    assert client.receipt(14, paid.submission.content.id).height == paid.height
    with pytest.raises(Refused, match="not_found"):
        client.receipt(14, "never")
    paid.save(folder / "saved.json")
    subprocess.run(command("verify", "--genesis", folder / "genesis.json", folder / "saved.json"), check=True)
    assert check_receipt_file(network.genesis, folder / "saved.json") == paid
    with pytest.raises(FileExistsError):
        paid.save(folder / "validator-0/validator.key")


def test_credits_are_followed_from_the_past_into_the_present(network: Network, client: Client) -> None:
    key = network.genesis.test_account_key(16)
    transfers = [Transfer(16, 17, 1), Transfer(16, 18, 2), Transfer(16, 21, 3), Transfer(16, 17, 5_000)]
    height = client.submit(client.sign(key, transfers)).height
    assert [credit.transfer.amount for credit in client.credits(height, height, member=1)] == [1, 3]
    feed = client.credits(0, account=17)
    assert next(feed).transfer == transfers[0]
    later = client.submit(pay(client, network, Transfer(16, 17, 9)))
    assert next(feed).id == later.submission.content.id


def test_a_client_outlives_its_validator_and_that_validators_certificate(tmp_path: Path) -> None:
    def run(line: str) -> str:
        done = subprocess.run(command(*line.split()), cwd=tmp_path, check=True, stdout=subprocess.PIPE)
        return done.stdout.decode().strip()

    keys = {name: run(f"keygen --out {name}.key") for name in ("validator", "operator", "account")}
    (tmp_path / "accounts.csv").write_text(f"key,balance\n{keys['account']},10\n")
    member = f"--name alder --validator-key {keys['validator']} --operator-key {keys['operator']}"
    member += f" --address 127.0.0.1:{free_ports(3)} --accounts accounts.csv"
    run(f"genesis add --net draft --network-name example {member}")
    run("genesis sign --net draft --key operator.key --accounts accounts.csv")
    run("init --net draft --dir home --key validator.key --tls")
    network = Network.load(tmp_path / "home/client")
    key = SecretKey.load(tmp_path / "account.key")
    with Client(network) as client:
        for amount in (1, 2):
            with subprocess.Popen(command("node", "--config", tmp_path / "home/config.toml")) as node:
                try:
                    assert client.submit(client.sign(key, [Transfer(0, 0, amount)]))
                finally:
                    node.terminate()
            run(f"init --net draft --dir new{amount} --key validator.key --replace 0 --tls")
            for file in ("api.pem", "api.key"):
                (tmp_path / f"new{amount}" / file).replace(tmp_path / "home" / file)
            with (tmp_path / "home/client/api-ca.pem").open("a") as authorities:
                authorities.write((tmp_path / "home/api.pem").read_text())


def test_receipts_check_across_a_new_operator_key_and_a_recovery(cluster: Cluster) -> None:
    network = cluster.network
    with Client(network) as client:
        before = client.submit(pay(client, network, Transfer(0, 1, 5)))
        motion = cluster.replace_an_operator_key()
        cluster.run(f"receipt --member 0 --id {motion['id']} --receipt motion.json")
        cluster.await_epoch(2)
        cluster.wipe(range(3))
        cluster.await_epoch(2)
        cluster.carry("recover", "--accept-loss")
        after = pay_across_a_recovery(client, network, Transfer(0, 1, 6))
    assert [check_receipt(network.genesis, paid.receipt) for paid in (before, after)] == [before, after]
    motion = check_receipt_file(network.genesis, cluster.folder / "motion.json")
    for paid in (before, motion, after):
        proved = verifier.check_receipt(verifier.Genesis.load(cluster.folder / "genesis.json"), paid.receipt)
        assert (proved.header.hash, proved.outcomes) == (paid.block, ("settled",))


def test_reruns_get_their_first_result_after_a_checkpoint(cluster: Cluster) -> None:
    network = cluster.network
    with Client(network) as client:
        named = client.submit(pay(client, network, Transfer(0, 1, 5), "invoice"))
        unnamed = client.submit(pay(client, network, Transfer(0, 1, 10**10)))
    cluster.replace_an_operator_key()
    cluster.await_epoch(2)
    cluster.run("checkpoint --out checkpoint.json")
    checkpoint = Epochs.from_checkpoint(network.genesis, cluster.folder / "checkpoint.json")
    with pytest.raises(ProofError):
        check_receipt(checkpoint, named.receipt)
    with Client(Network.load(cluster.folder)) as client:
        named.save(cluster.folder / "receipt.json")
        client.renew_receipt_file(cluster.folder / "receipt.json")
        assert check_receipt_file(checkpoint, cluster.folder / "receipt.json") == named
        reruns = (
            client.submit(pay(client, network, Transfer(0, 1, 5), "invoice")),
            client.receipt(0, "invoice"),
        )
        assert [(rerun.submission, rerun.height) for rerun in reruns] == [
            (named.submission, named.height)
        ] * 2
        assert client.submit(unnamed.submission).outcomes == ("insufficient_funds",)
        with pytest.raises(Refused, match="conflict"):
            client.submit(pay(client, network, Transfer(0, 1, 6), "invoice"))
        assert all(check_receipt(checkpoint, rerun.receipt) == named for rerun in reruns)
        assert next(client.credits(1, account=1)).height == named.height
        assert client.account(1).balance == 10**9 + 5


def test_a_wrong_key_is_refused_for_good_by_the_first_call_after_its_minute(cluster: Cluster) -> None:
    cluster.await_all_voting()
    network = cluster.network
    with Client(network) as client:
        client.submit(pay(client, network, Transfer(0, 1, 1)))
        time.sleep(0.01)
        old = dated(network, network.genesis.test_account_key(1), Transfer(0, 1, 1), -60)
        time.sleep(0.01)
        with pytest.raises(Refused):
            client.submit(old)
