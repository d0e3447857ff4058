"""Many payments at once, failing validators and slow uplinks, against live validators."""

import asyncio
import os
import signal
import uuid
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from dataclasses import replace
from functools import partial

import pytest
from networks import Cluster, pay

from switchyard import AsyncClient, Client, Network, Refused, Transfer, check_receipt


@pytest.mark.parametrize("harm", [signal.SIGSTOP, signal.SIGKILL])
def test_thousands_in_flight_settle_once_although_their_validator_fails(cluster: Cluster, harm: int) -> None:
    network, payers, rounds = cluster.network, 2_000, 3

    async def scenario() -> None:
        async with AsyncClient(network, validator=1) as client:
            key, places = network.genesis.test_account_key(0), set()

            async def keep_paying(number: int) -> None:
                for _ in range(rounds):
                    submission = client.sign(key, [Transfer(0, 1, 1, str(number))])
                    confirmation = await client.submit(submission)
                    assert confirmation
                    assert confirmation.submission == submission
                    places.add((confirmation.height, confirmation.index))
                    if len(places) == payers:
                        cluster.nodes[1].send_signal(harm)
                    if number % 100 == 0:
                        assert check_receipt(network.genesis, confirmation.receipt) == confirmation

            await asyncio.gather(*map(keep_paying, range(payers)))
            assert len(places) == (await client.latest_account(1)).balance - 10**9 == payers * rounds

    asyncio.run(scenario())


def test_lists_of_submissions_and_reads_keep_their_order_and_no_error_hides_a_result(
    cluster: Cluster,
) -> None:
    network = cluster.network
    with Client(network) as client:
        signed = [pay(client, network, Transfer(number % 4, 5, number + 1)) for number in range(600)]
        unsent = pay(client, network, Transfer(0, 5, 1))
        rent = [
            client.sign(network.genesis.test_account_key(6), Transfer(6, 7, one), "rent") for one in (1, 2)
        ]
        assert client.submit(rent[0])
        with pytest.raises(Refused, match="conflict"):
            client.submit_all([rent[1], *signed])
        assert client.balance(5) == client.account(5).balance == 10**9 + sum(range(601))

        conflict, *paid = client.submit_all([rent[1], *signed], return_exceptions=True)
        assert isinstance(conflict, Refused)
        assert [check_receipt(network.genesis, one.receipt).submission for one in paid] == signed
        numbers = [5, 0, 7, 3, 5] * 100
        asked = [(number % 4, one.content.id) for number, one in enumerate(signed)] + [(0, unsent.content.id)]
        for proved in (True, False):
            assert client.balances(numbers, proved=proved) == tuple(
                one.balance for one in client.accounts(numbers)
            )
            places = [(one.height, one.index) for one in client.payment_statuses(asked, proved=proved)]
            assert places == [(one.height, one.index) for one in paid] + [(None, None)]
            with pytest.raises(Refused, match="not_found"):
                client.balances([0, 10**9], proved=proved)
        assert (client.submit_all([]), client.balances([]), client.payment_statuses([])) == ((), (), ())


@pytest.mark.parametrize("name", [None, "invoice+rest"])
def test_a_submission_that_cannot_be_sent_takes_its_place_in_a_list(
    cluster: Cluster, name: str | None
) -> None:
    key = cluster.network.genesis.test_account_key
    lines = [Transfer(1, 2, 1, "r" * 35, tag=uuid.uuid4()) for _ in range(1 if name else 2000)]
    with Client(cluster.network) as client:
        signed = [client.sign(key(0), Transfer(0, 3, 1)), client.sign(key(1), lines, name)]
        paid, refusal = client.submit_all(signed, return_exceptions=True)
        assert not isinstance(paid, Exception)
        assert isinstance(refusal, Refused)
        with pytest.raises(Refused, match="malformed"):
            client.submit_all(signed)


@pytest.mark.parametrize("has_answered", [False, True])
def test_a_frozen_validator_is_left(cluster: Cluster, has_answered: bool) -> None:
    with Client(cluster.network, validator=1) as client:
        if has_answered:
            assert client.submit(pay(client, cluster.network, Transfer(0, 1, 1)))
        cluster.nodes[1].send_signal(signal.SIGSTOP)
        os.waitpid(cluster.nodes[1].pid, os.WUNTRACED)
        assert client.submit(pay(client, cluster.network, Transfer(0, 1, 1)))


@asynccontextmanager
async def slow_uplink(
    network: Network, bytes_per_second: int, counts_answers: bool = True
) -> AsyncIterator[tuple[Network, Callable[[], int]]]:
    """The network behind one line, and a count of the bytes that have crossed it."""
    carried, up, down = 0, asyncio.Lock(), asyncio.Lock()

    async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter, way: asyncio.Lock) -> None:
        nonlocal carried
        try:
            with suppress(ConnectionError):
                while packet := await source.read(1500):
                    async with way:
                        await asyncio.sleep(len(packet) / bytes_per_second)
                    carried += len(packet) if way is up or counts_answers else 0
                    sink.write(packet)
                    await sink.drain()
        finally:
            sink.close()

    async def relay(address: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        far_reader, far_writer = await asyncio.open_connection(*address.split(":"))
        with suppress(asyncio.CancelledError):
            await asyncio.gather(carry(reader, far_writer, up), carry(far_reader, writer, down))

    async with AsyncExitStack() as servers:
        addresses = []
        for address in network.addresses:
            server = await asyncio.start_server(partial(relay, address), "127.0.0.1", 0)
            servers.callback(server.close)
            addresses.append(f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
        yield replace(network, addresses=tuple(addresses)), lambda: carried


def test_on_a_slow_uplink_a_queue_of_payments_is_sent_once(network: Network) -> None:
    async def scenario() -> None:
        uplink = slow_uplink(network, 62_500, counts_answers=False)
        async with uplink as (far, sent), AsyncClient(far) as client:
            submissions = [pay(client, network, Transfer(5, 5, 1, "x" * 35)) for _ in range(600)]
            confirmations = await asyncio.gather(*map(client.submit, submissions))
            assert all(confirmations)
            needed = sum(len(one.encode()) for one in submissions)
            assert sent() < 1.25 * needed, "the client has sent copies"

    # Where the frames end differs from round to round.
    for _ in range(5):
        asyncio.run(scenario())


def test_on_a_slow_uplink_nothing_times_out_or_comes_twice(network: Network, client: Client) -> None:
    key, transfers = network.genesis.test_account_key(4), [Transfer(4, 4, 1, "x" * 35)] * 2_000
    first, second = client.submit(client.sign(key, transfers)), client.submit(client.sign(key, transfers))
    size = len(first.receipt)

    async def count_credits(reader: AsyncClient) -> int:
        return sum([len(run) async for run in reader.credit_runs(first.height, second.height, account=4)])

    async def scenario() -> None:
        async with slow_uplink(network, 62_500) as (far, carried):
            async with AsyncClient(far, timeout_seconds=1) as hasty:
                assert (await hasty.receipt(4, first.submission.content.id)).height == first.height
                assert await count_credits(hasty) == 4_000
            before = carried()
            async with AsyncClient(far) as patient:
                assert await count_credits(patient) == 4_000
                assert await patient.submit(patient.sign(key, transfers))
            assert carried() - before < 4.5 * size

    asyncio.run(scenario())
