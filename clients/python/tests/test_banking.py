"""Holds, deals, currencies, orders, feeds and statements, against live validators."""

from dataclasses import replace
from uuid import uuid4

import pytest
from networks import OPENING_BALANCE, in_seconds

from switchyard import (
    Accept,
    Client,
    FreezeAccount,
    Hold,
    Issue,
    Network,
    Notice,
    OpenAccounts,
    Redeem,
    Refused,
    RekeyAccount,
    Release,
    SecretKey,
    SetCurrency,
    Terms,
    Totals,
    Transfer,
    Unanswered,
)


def test_holds_end_in_each_way_and_feeds_and_statements_show_what_moved(
    network: Network, client: Client
) -> None:
    payer, payee = (network.genesis.test_account_key(number) for number in (1, 2))
    line = Hold(1, 2, 100, "order", until_us=in_seconds(600), tag=uuid4(), digest=bytes(32))
    taken, returned = (result.hold for result in client.pay(payer, [line] * 2, "holds").results)
    assert taken is not None
    assert returned is not None
    assert (client.account(1).held, client.hold(taken).state) == (200, "open")

    answers = [client.accept_hold(payee, taken, 70), client.accept_hold(payee, taken, 70)]
    answers += [client.reject_hold(payee, hold, "AC04", placed=line) for hold in (returned, taken)]
    assert [(bool(answer), answer.outcome, answer.repeat) for answer in answers] == [
        (True, "settled", False),
        (True, "settled", True),
        (True, "released", False),
        (False, "already_accepted", False),
    ]
    assert (client.hold(taken).accepted_amount, client.hold(returned).reason) == (70, "AC04")

    [brief] = client.pay(payer, Hold(1, 2, 5, until_us=in_seconds(3)), "brief").results
    assert brief.hold is not None
    release = next(client.feed(brief.height + 1, account=1))
    assert (release.line, client.hold(brief.hold).state) == (Release(1, 2, 5, hold=brief.hold), "expired")
    with pytest.raises(Unanswered) as unknown:
        client.hold(bytes([1] * 32))
    assert unknown.value.cause == "unknown_hold"

    [credit] = client.credits(1, release.height, account=2)
    assert credit.transfer == Transfer(1, 2, 70, "order", tag=line.tag, digest=line.digest)
    assert isinstance(credit.line, Accept)
    notice = next(client.feed(1, account=2))
    assert (notice.kind, notice.hold, notice.line) == ("notice", taken, line)

    statement = client.statement(0, account=1)
    assert statement.totals == {0: Totals("EUR", OPENING_BALANCE, 0, 70, 0, OPENING_BALANCE - 70, 0)}
    assert (statement.rows[1].balance, statement.rows[1].held) == (OPENING_BALANCE - 200, 200)
    assert (statement.rows[2].balance, statement.rows[2].held) == (OPENING_BALANCE - 170, 100)
    moved = [(row.kind, row.amount) for row in statement.rows]
    assert moved == [(row.kind, row.amount) for row in client.feed(1, release.height, account=1)]
    assert [f"{kind} {amount}" for kind, amount in moved if kind != "refused"] == [
        "held 100",
        "held 100",
        "debit 70",
        "released 100",
        "held 5",
        "released 5",
    ]


def test_a_deal_credits_each_party_its_own_amount(network: Network, client: Client) -> None:
    key = network.genesis.test_account_key
    deal, other = (client.make_deal({5: 4, 3: -10, 4: 6}, in_seconds(600)) for _ in range(2))
    assert [client.join_deal(key(party), deal, party).outcome for party in (4, 5)] == ["held"] * 2
    assert client.deal(deal).joined == (4, 5)
    assert client.join_deal(key(3), deal, 3).outcome == client.deal(deal).state == "settled"
    [credit] = client.credits(1, client.height(), account=4)
    assert (credit.transfer, credit.line) == (Transfer(4, 4, 6), deal.join(3))

    assert client.join_deal(key(3), other, 3)
    assert client.cancel_deal(key(5), other, 5)
    assert client.join_deal(key(4), other, 4).outcome == "already_cancelled"
    assert [account.balance + account.held - OPENING_BALANCE for account in client.accounts([3, 4, 5])] == [
        -10,
        6,
        4,
    ]
    with pytest.raises(ValueError, match="add up to zero"):
        client.make_deal({3: -10, 4: 6}, in_seconds(600))


def test_linked_lines_settle_together_or_not_at_all(network: Network, client: Client) -> None:
    lines = [Transfer(6, 7, OPENING_BALANCE, linked=True), Transfer(6, 8, 1)]
    paid = client.pay(network.genesis.test_account_key(6), lines, "with its fee")
    assert [result.outcome for result in paid.results] == ["linked_failed", paid.outcome]
    assert (paid.outcome, client.account(6).balance) == ("insufficient_funds", OPENING_BALANCE)


def test_the_issuer_changes_the_supply(network: Network, client: Client) -> None:
    [before], key = client.currencies(), network.genesis.test_account_key(0)
    assert (before.code, before.exponent, before.issuer) == ("EUR", 2, 0)
    assert client.pay(key, [Issue(0, 9, 500), Redeem(0, 0, 200)], "funding")
    assert client.currencies() == (replace(before, supply=before.supply + 300),)
    assert client.resume_currency(key, 0) is None
    with pytest.raises(Refused, match="not_issuer"):
        client.resume_currency(key, 9)


def test_a_member_opens_rekeys_and_freezes_accounts(network: Network, client: Client) -> None:
    operator, old, new = network.genesis.test_operator_key(1), SecretKey(b"1" * 32), SecretKey(b"2" * 32)
    with pytest.raises(Refused, match="not_found"):
        next(client.credits(1, account=100))
    [opened] = client.pay(operator, OpenAccounts(1, old.public_key, count=2), "customers").results
    assert (opened.outcome, opened.account) == ("opened", 100)
    assert client.pay(operator, RekeyAccount(1, 100, new.public_key), "new key")
    assert client.pay(operator, FreezeAccount(1, 101), "freeze")
    states = [(account.member, account.key, account.frozen) for account in client.accounts([100, 101])]
    assert states == [(1, new.public_key, False), (1, old.public_key, True)]
    assert client.account(100, opened.height).key == old.public_key
    notice = Notice(100, 101, 0, operation="open_accounts")
    assert [(row.account, row.line) for row in client.statement(0, account=101).rows] == [(101, notice)]
    assert [row.line for row in client.feed(opened.height, opened.height, member=1)] == [notice]
    assert client.statement(0, member=1).rows[-1].line == notice
    assert notice not in [row.line for row in client.statement(0, member=2).rows]


def test_a_raised_fence_ends_what_was_signed_before(network: Network, client: Client) -> None:
    key, line = network.genesis.test_account_key(10), Transfer(10, 11, 1)
    in_flight = client.sign(key, line, terms=Terms(fence=client.raise_fence(key, 10)))
    fence = client.raise_fence(key, 10)
    with pytest.raises(Refused, match="expired"):
        client.submit(in_flight)
    assert client.pay(key, line, "after the restart", terms=Terms(fence=fence))
    assert client.account(10).fence == fence
    rows = list(client.feed(1, client.height(), account=10))
    assert [row.kind for row in rows] == ["notice", "notice", "debit"]
    assert rows[1].line == Notice(10, 10, 0, str(fence), "raise_fence")


def test_members_add_a_currency_and_swap_it_against_euros(network: Network, client: Client) -> None:
    operator, key = network.genesis.test_operator_key, SecretKey(b"3" * 32)
    for code, exponent in [("yen", 0), ("EUR", 3)]:
        with pytest.raises(ValueError, match="decimal places"):
            client.propose_currency(code, 3, key.public_key, exponent=exponent)
    motion = client.propose_currency("JPY", 3, key.public_key, exponent=0)
    approvals = {member: motion.approve(operator(member)) for member in (3, 0, 1)}
    forged = SetCurrency(2, replace(motion, issuer=2), approvals)
    assert client.pay(operator(2), forged, "forged").outcome == "not_approved"
    [carried] = client.pay(operator(0), SetCurrency(0, motion, approvals), "yen").results
    issuer = client.currencies()[motion.currency].issuer
    [opened] = client.pay(operator(1), OpenAccounts(1, key.public_key, 1, motion.currency), "yen").results
    assert issuer == carried.account
    assert issuer is not None
    assert opened.account is not None
    assert client.pay(key, Issue(issuer, issuer, 900), "first yen")

    deal = client.make_deal({12: -5, 13: 5, issuer: -800, opened.account: 800}, in_seconds(600))
    for party, _ in deal.parties:
        assert client.join_deal(
            key if party >= issuer else network.genesis.test_account_key(party), deal, party
        )
    assert [its.balance for its in client.accounts([13, opened.account])] == [OPENING_BALANCE + 5, 800]
