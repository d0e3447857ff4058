"""The two clients. `_native.pyi` gives each call's arguments, and `help` describes it."""

from typing import Self

from ._native import Engine, SecretKey, Submission
from .lines import Lines, Terms
from .network import Network
from .waiting import (
    awaitable,
    awaitable_feed,
    awaitable_runs,
    blocking,
    blocking_feed,
    blocking_runs,
    wait_for,
)


class _Signer:
    def __init__(
        self,
        network: Network,
        validator: int | None = None,
        timeout_seconds: float = 30.0,
        *,
        cross_check: bool = True,
    ) -> None:
        """Requests start at `validator`, or else at that of the member which holds the account.

        Without `cross_check` it asks that validator alone, and takes its word for all that has no proof.
        """
        self._engine = Engine(network, validator, timeout_seconds, cross_check)

    def sign(
        self,
        key: SecretKey,
        transfers: Lines,
        name: str | None = None,
        *,
        terms: Terms | None = None,
        cut: range | None = None,
    ) -> Submission:
        """Signs for `submit`, under a new id that is good for a minute. `cut` picks some lines of a long job.

        A client that has not heard from the network yet first asks it for the generation, for up to 2 s.
        """
        return self._engine.sign(key, transfers, name, terms, cut)


class Client(_Signer):
    """Its calls block, and threads may share it."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Calls that are running end as `Unanswered`. A later call opens new connections."""
        self._engine.close()

    submit = blocking(Engine.submit)
    submit_all = blocking(Engine.submit_all)
    pay = blocking(Engine.pay)
    pay_list = blocking(Engine.pay_list)
    retry = blocking(Engine.retry)
    retry_list = blocking(Engine.retry_list)
    payment = blocking(Engine.payment)
    pay_unnamed = blocking(Engine.pay_unnamed)
    raise_fence = blocking(Engine.raise_fence)
    receipt = blocking(Engine.receipt)
    renew_receipt_file = blocking(Engine.renew_receipt_file)
    payment_status = blocking(Engine.payment_status)
    payment_statuses = blocking(Engine.payment_statuses)
    balance = blocking(Engine.balance)
    balances = blocking(Engine.balances)
    account = latest_account = blocking(Engine.account)
    accounts = blocking(Engine.accounts)
    height = blocking(Engine.height)
    generation = blocking(Engine.generation)
    block_hash = blocking(Engine.block_hash)
    credits = blocking_feed(Engine.credits)
    credit_runs = blocking_runs(Engine.credits)
    feed = blocking_feed(Engine.feed)
    feed_runs = blocking_runs(Engine.feed)
    statement = blocking(Engine.statement)
    hold = blocking(Engine.hold)
    accept_hold = blocking(Engine.accept_hold)
    reject_hold = blocking(Engine.reject_hold)
    make_deal = blocking(Engine.make_deal)
    deal = blocking(Engine.deal)
    join_deal = blocking(Engine.join_deal)
    cancel_deal = blocking(Engine.cancel_deal)
    currencies = blocking(Engine.currencies)
    propose_currency = blocking(Engine.propose_currency)
    resume_currency = blocking(Engine.resume_currency)
    institutions = blocking(Engine.institutions)
    restriction = blocking(Engine.restriction)
    sign_off = blocking(Engine.sign_off)
    sign_on = blocking(Engine.sign_on)


class AsyncClient(_Signer):
    """Any number of its calls may run at once, in any event loops."""

    async def __aenter__(self) -> Self:
        await wait_for(self._engine.connect())
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Calls that are running end as `Unanswered`. A later call opens new connections."""
        self._engine.close()

    submit = awaitable(Engine.submit)
    submit_all = awaitable(Engine.submit_all)
    pay = awaitable(Engine.pay)
    pay_list = awaitable(Engine.pay_list)
    retry = awaitable(Engine.retry)
    retry_list = awaitable(Engine.retry_list)
    payment = awaitable(Engine.payment)
    pay_unnamed = awaitable(Engine.pay_unnamed)
    raise_fence = awaitable(Engine.raise_fence)
    receipt = awaitable(Engine.receipt)
    renew_receipt_file = awaitable(Engine.renew_receipt_file)
    payment_status = awaitable(Engine.payment_status)
    payment_statuses = awaitable(Engine.payment_statuses)
    balance = awaitable(Engine.balance)
    balances = awaitable(Engine.balances)
    account = latest_account = awaitable(Engine.account)
    accounts = awaitable(Engine.accounts)
    height = awaitable(Engine.height)
    generation = awaitable(Engine.generation)
    block_hash = awaitable(Engine.block_hash)
    credits = awaitable_feed(Engine.credits)
    credit_runs = awaitable_runs(Engine.credits)
    feed = awaitable_feed(Engine.feed)
    feed_runs = awaitable_runs(Engine.feed)
    statement = awaitable(Engine.statement)
    hold = awaitable(Engine.hold)
    accept_hold = awaitable(Engine.accept_hold)
    reject_hold = awaitable(Engine.reject_hold)
    make_deal = awaitable(Engine.make_deal)
    deal = awaitable(Engine.deal)
    join_deal = awaitable(Engine.join_deal)
    cancel_deal = awaitable(Engine.cancel_deal)
    currencies = awaitable(Engine.currencies)
    propose_currency = awaitable(Engine.propose_currency)
    resume_currency = awaitable(Engine.resume_currency)
    institutions = awaitable(Engine.institutions)
    restriction = awaitable(Engine.restriction)
    sign_off = awaitable(Engine.sign_off)
    sign_on = awaitable(Engine.sign_on)
