"""Against `switchyard testnet`, whose binary the environment variable SWITCHYARD names."""

import asyncio
import json
import subprocess
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from uuid import UUID

import pytest
from networks import OPENING_BALANCE, VALIDATORS, Cluster, command, cut, free_ports, pay

from switchyard import (
    AlreadyFinal,
    AsyncClient,
    Client,
    Confirmation,
    Content,
    Name,
    Network,
    Refused,
    SecretKey,
    Submission,
    Transfer,
    Unanswered,
    check_receipt,
    check_receipt_file,
    new_id,
)
from switchyard.genesis import Model


def test_receipts_check_offline_across_a_switch(folder: Path, network: Network, client: Client) -> None:
    first = pay(client, network, Transfer(0, 1, 250, "before"))
    before = client.submit(first)
    subprocess.run(command("switch", "now", "--net", folder, "--to", "pbft", "--in-blocks", 5), check=True)
    after = client.submit(pay(client, network, Transfer(0, 1, 50, "after")))

    assert (before.outcomes, before.epoch.protocol, before.epoch.model) == (("settled",), "raft", Model.CRASH)
    assert (after.outcomes, after.epoch.protocol, after.epoch.model) == (
        ("settled",),
        "pbft",
        Model.BYZANTINE,
    )
    assert check_receipt(network.genesis, after.receipt) == after
    assert client.submit(first).height == before.height
    assert [client.account(number).balance for number in (0, 1)] == [700, 1_300]


def test_a_rerun_under_its_name_pays_once(network: Network, client: Client) -> None:
    first = client.submit(pay(client, network, Transfer(2, 3, 100), "rent"))
    with Client(network, validator=2) as other:
        rerun = other.submit(pay(other, network, Transfer(2, 3, 100), "rent"))
    assert rerun.submission == first.submission
    assert client.account(2).balance == OPENING_BALANCE - 100
    with pytest.raises(Refused, match="conflict"):
        client.submit(pay(client, network, Transfer(2, 3, 101), "rent"))


def test_a_list_that_another_sender_has_cut_otherwise_is_not_paid_again(
    network: Network, client: Client
) -> None:
    """The second parts of the two cuts are alike."""
    lines, before = [Transfer(46, 47, 1)] * 3, client.account(47).balance

    async def at_once(size: int) -> list[type]:
        async with AsyncClient(network) as other:
            calls = map(other.submit, cut(network, "wages", lines, size))
            return list(map(type, await asyncio.gather(*calls, return_exceptions=True)))

    assert asyncio.run(at_once(2)) == [Confirmation] * 2
    for part in cut(network, "wages", lines, 1):
        with suppress(Refused, Unanswered):
            client.submit(part)
    assert client.account(47).balance == before + 3
    assert asyncio.run(at_once(1)) == [Refused, Unanswered, Unanswered]
    assert asyncio.run(at_once(2)) == [Confirmation] * 2


def confirmed_by_a_new_client(network: Network, parts: list[Submission]) -> list[bool]:
    confirmed = [False] * len(parts)
    with Client(network) as client:
        for place, part in enumerate(parts):
            with suppress(Refused, Unanswered):
                confirmed[place] = bool(client.submit(part))
    return confirmed


def test_a_later_part_alone_is_sent_only_if_it_repeats_no_line(network: Network, client: Client) -> None:
    """The second sender's part leaves a gap, in which the first finds room for two of its own."""
    lines, before = [Transfer(46, 47, 2**power) for power in range(6)], client.account(47).balance
    assert confirmed_by_a_new_client(network, cut(network, "gap", lines, 1)[:1]) == [True]
    assert confirmed_by_a_new_client(network, cut(network, "gap", lines, 4)[1:]) == [True]
    assert confirmed_by_a_new_client(network, cut(network, "gap", lines, 1)[2:5]) == [True, True, False]
    assert client.account(47).balance == before + 0b111101


def test_lines_that_are_alike_need_the_parts_before(network: Network, client: Client) -> None:
    lines, before = [Transfer(46, 47, 1)] * 5, client.account(47).balance
    assert confirmed_by_a_new_client(network, cut(network, "alike", lines, 2)[:2]) == [True] * 2
    assert confirmed_by_a_new_client(network, cut(network, "alike", lines, 1)[2:]) == [False] * 3
    assert confirmed_by_a_new_client(network, cut(network, "alike", lines, 2)[1:]) == [True, False]
    assert confirmed_by_a_new_client(network, cut(network, "alike", lines, 2)) == [True] * 3
    assert client.account(47).balance == before + 5


def test_a_payer_that_first_appears_in_a_later_part_may_lead_the_next(cluster: Cluster) -> None:
    network = cluster.network
    cluster.run(f"account rekey 1 --public-key {network.genesis.test_account_key(0).public_key.hex()}")
    parts = cut(network, "firm", [Transfer(0, 2, 1)] * 71 + [Transfer(1, 2, 1)] * 5, 2)
    assert confirmed_by_a_new_client(network, parts[:-1]) == [True] * 37
    with Client(network) as client:
        with pytest.raises(Unanswered, match="from part 0"):
            client.submit(parts[-1])
        assert all(client.submit(part) for part in parts)
        assert client.account(2).balance == 10**9 + 76


def test_a_client_that_reaches_only_its_own_validator_resumes_a_list(network: Network) -> None:
    closed = free_ports(VALIDATORS)
    others = (f"127.0.0.1:{closed + validator}" for validator in range(1, VALIDATORS))
    own = replace(network, addresses=(network.addresses[0], *others))
    for part in cut(network, "resumed", [Transfer(46, 47, 1), Transfer(46, 47, 2)], 1):
        with Client(own, 0, cross_check=False) as client:
            assert client.submit(part)


def test_a_list_is_finished_in_a_new_cut_after_the_first_has_expired(
    network: Network, client: Client
) -> None:
    lines, genesis = [Transfer(46, 47, 1)] * 3, network.genesis
    content = cut(network, "anew", lines, 2)[0].content
    old = replace(content, id=UUID(int=content.id.int - (120_000 << 80)))
    with pytest.raises((Refused, Unanswered)):
        client.submit(Submission.sign(genesis.network_id, genesis.test_account_key(46), old))
    assert all(client.submit(part) for part in cut(network, "anew", lines, 1))


def test_parts_settle_whatever_the_order_of_their_calls(network: Network) -> None:
    async def backwards() -> list[Confirmation]:
        async with AsyncClient(network) as client:
            parts = cut(network, "backwards", [Transfer(46, 47, 1)] * 4, 1)
            return await asyncio.gather(*map(client.submit, reversed(parts)))

    assert len(asyncio.run(backwards())) == 4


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
    client.submit(
        Submission.sign(
            network.genesis.network_id, key, Content(new_id(), Name.of_job("list", lines), (lines[1],))
        )
    )
    with pytest.raises(Unanswered, match="begun as a file"):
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
        client.submit(replace(pay(client, network, Transfer(6, 7, 1)), signature=bytes(64)))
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
    key, transfers = network.genesis.test_account_key(10), (Transfer(10, 11, 1),)
    in_an_hour = UUID(int=new_id().int + (3_600_000 << 80))
    early = Content(in_an_hour, None, transfers)
    second_part = Content(new_id(), Name.of_job("parts", transfers, part=1), transfers)
    with Client(network, timeout_seconds=1) as hasty:
        for content in (early, second_part):
            with pytest.raises(Unanswered):
                hasty.submit(Submission.sign(network.genesis.network_id, key, content))


def test_one_validator_at_every_address_is_one_witness(network: Network, client: Client) -> None:
    assert client.latest_account(12).balance == OPENING_BALANCE
    with Client(replace(network, addresses=network.addresses[:1] * VALIDATORS), timeout_seconds=1) as misled:
        with pytest.raises(Unanswered):
            misled.latest_account(12)
        with pytest.raises(Unanswered):
            misled.submit(replace(pay(misled, network, Transfer(12, 13, 1)), signature=bytes(64)))


def test_a_word_counts_only_under_the_chains_key(network: Network) -> None:
    keys = network.genesis.validator_keys
    network.genesis.validator_keys = keys[1:] + keys[:1]
    with Client(network, timeout_seconds=1) as client, pytest.raises(Unanswered):
        client.receipt(14, "never")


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
        after = client.submit(pay(client, network, Transfer(0, 1, 6)))
    assert [check_receipt(network.genesis, paid.receipt) for paid in (before, after)] == [before, after]
    assert check_receipt_file(network.genesis, cluster.folder / "motion.json").outcomes == ("settled",)


def test_reruns_get_their_first_result_after_a_checkpoint(cluster: Cluster) -> None:
    network = cluster.network
    with Client(network) as client:
        named = client.submit(pay(client, network, Transfer(0, 1, 5), "invoice"))
        unnamed = client.submit(pay(client, network, Transfer(0, 1, 10**10)))
    cluster.replace_an_operator_key()
    cluster.await_epoch(2)
    cluster.run("checkpoint --out checkpoint.json")
    with Client(Network.load(cluster.folder)) as client:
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
        with pytest.raises(Refused, match="pruned"):
            next(client.credits(1, account=1))
        assert client.account(1).balance == 10**9 + 5


def test_a_wrong_key_is_refused_for_good_by_the_first_call_after_its_minute(cluster: Cluster) -> None:
    cluster.await_all_voting()
    network = cluster.network
    with Client(network) as client:
        client.submit(pay(client, network, Transfer(0, 1, 1)))
        time.sleep(0.01)
        content = Content(UUID(int=new_id().int - (60_000 << 80)), None, (Transfer(0, 1, 1),))
        time.sleep(0.01)
        with pytest.raises(Refused):
            client.submit(
                Submission.sign(network.genesis.network_id, network.genesis.test_account_key(1), content)
            )
