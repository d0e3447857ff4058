"""Many payments at once, failing validators, threads and slow lines, against live validators."""

import asyncio
import os
import signal
import subprocess
import sys
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

import pytest
from networks import OPENING_BALANCE, Cluster, pay

from switchyard import AsyncClient, Client, Network, Transfer, check_receipt
from switchyard.encoding import decode
from switchyard.network import split_address
from switchyard.receipt import Receipt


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


@pytest.mark.parametrize("after_an_outage", [False, True])
def test_a_frozen_validator_is_left_without_waiting_for_a_payment_to_be_late(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, after_an_outage: bool
) -> None:
    for limit in ("PATIENCE_MIN_SECONDS", "PATIENCE_MAX_SECONDS", "WAIT_ASSUMED_SECONDS"):
        monkeypatch.setattr(f"switchyard.validators.{limit}", 3600)
    with Client(cluster.network, validator=1) as client:
        assert client.submit(pay(client, cluster.network, Transfer(0, 1, 1)))
        if after_an_outage:
            # Nothing clears a suspect until it is asked again, and only the home is probed.
            submitter = client._connected()._submitter
            assert submitter is not None
            validators = submitter.validators
            for validator in validators.all:
                validator.is_suspect = validator is not validators.home
            validators.favourite = validators.home
        cluster.nodes[1].send_signal(signal.SIGSTOP)
        os.waitpid(cluster.nodes[1].pid, os.WUNTRACED)
        assert client.submit(pay(client, cluster.network, Transfer(0, 1, 1)))


def test_so_is_one_that_is_frozen_before_its_first_pulse(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    for limit in ("PATIENCE_MIN_SECONDS", "PATIENCE_MAX_SECONDS", "WAIT_ASSUMED_SECONDS"):
        monkeypatch.setattr(f"switchyard.validators.{limit}", 3600)
    cluster.await_all_voting()
    cluster.nodes[1].send_signal(signal.SIGSTOP)
    os.waitpid(cluster.nodes[1].pid, os.WUNTRACED)
    with Client(cluster.network, validator=1) as client:
        assert client.submit(pay(client, cluster.network, Transfer(0, 1, 1)))


def test_a_cancelled_call_disturbs_no_other_and_its_bytes_can_be_sent_again(network: Network) -> None:
    async def scenario() -> None:
        async with AsyncClient(network) as client:
            submissions = [pay(client, network, Transfer(0, 1, 1)) for _ in range(10)]
            calls = [asyncio.create_task(client.submit(submission)) for submission in submissions]
            await asyncio.sleep(0)
            calls[0].cancel()
            assert all(await asyncio.gather(*calls[1:], client.submit(submissions[0])))
            assert (await client.account(1)).balance == OPENING_BALANCE + 10
        assert asyncio.all_tasks() == {asyncio.current_task()}

    asyncio.run(scenario())


def test_threads_and_a_forked_child_share_a_client(network: Network, client: Client) -> None:
    def send(_: int) -> bool:
        return bool(client.submit(pay(client, network, Transfer(2, 3, 1))))

    with ThreadPoolExecutor(16) as threads:
        assert all(threads.map(send, range(200)))
    if (child := os.fork()) == 0:
        try:
            send(0)
        finally:
            os._exit(0)
    os.waitpid(child, 0)
    assert send(0)
    assert client.account(3).balance == OPENING_BALANCE + 202


@asynccontextmanager
async def slow_line(
    network: Network, bytes_per_second: int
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
                    carried += len(packet)
                    sink.write(packet)
                    await sink.drain()
        finally:
            sink.close()

    async def relay(address: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        far_reader, far_writer = await asyncio.open_connection(*split_address(address))
        with suppress(asyncio.CancelledError):
            await asyncio.gather(carry(reader, far_writer, up), carry(far_reader, writer, down))

    async with AsyncExitStack() as servers:
        addresses = []
        for address in network.addresses:
            server = await asyncio.start_server(partial(relay, address), "127.0.0.1", 0)
            servers.callback(server.close)
            addresses.append(f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
        yield replace(network, addresses=tuple(addresses)), lambda: carried


def test_on_a_slow_line_a_queue_of_payments_is_sent_once(network: Network) -> None:
    async def scenario() -> None:
        async with slow_line(network, 62_500) as (far, carried), AsyncClient(far) as client:
            submissions = [pay(client, network, Transfer(5, 5, 1, "x" * 35)) for _ in range(600)]
            confirmations = await asyncio.gather(*map(client.submit, submissions))
            assert all(confirmations)
            inclusions = [decode(paid.receipt, Receipt.read).inclusion.encoding for paid in confirmations]
            assert carried() < 1.25 * sum(map(len, [*inclusions, *(one.encode() for one in submissions)]))

    asyncio.run(scenario())


def test_on_a_slow_line_nothing_times_out_or_comes_twice(network: Network, client: Client) -> None:
    key, transfers = network.genesis.test_account_key(4), [Transfer(4, 4, 1, "x" * 35)] * 2_000
    first, second = client.submit(client.sign(key, transfers)), client.submit(client.sign(key, transfers))
    size = len(first.receipt)

    async def scenario() -> None:
        async with slow_line(network, 62_500) as (far, carried):
            async with AsyncClient(far, timeout_seconds=1) as hasty:
                assert (await hasty.receipt(4, first.submission.content.id)).height == first.height
                assert len([c async for c in hasty.credits(first.height, second.height, account=4)]) == 4_000
            before = carried()
            async with AsyncClient(far) as patient:
                assert (
                    len([c async for c in patient.credits(first.height, second.height, account=4)]) == 4_000
                )
                assert await patient.submit(patient.sign(key, transfers))
            assert carried() - before < 4.5 * size

    asyncio.run(scenario())


def test_a_client_serves_one_event_loop_after_another(network: Network) -> None:
    client = AsyncClient(network)

    async def use(is_last: bool) -> None:
        async with asyncio.timeout(60):
            assert await client.submit(pay(client, network, Transfer(6, 6, 1)))
            assert (await client.account(6)).balance == OPENING_BALANCE
        if is_last:
            await client.close()

    asyncio.run(use(is_last=False))
    asyncio.run(use(is_last=True))


def test_a_client_that_moves_between_live_event_loops_leaves_no_connections_behind(network: Network) -> None:
    client = AsyncClient(network)
    with asyncio.Runner() as one, asyncio.Runner() as other:
        before = len(os.listdir("/dev/fd"))
        for runner in [one, other] * 50:
            runner.run(client.account(6))
        assert len(os.listdir("/dev/fd")) < before + 50
        other.run(client.close())
        one.run(asyncio.sleep(0))


def test_a_thread_reaches_a_named_host_after_the_main_thread_has_returned(folder: Path) -> None:
    program = """if True:
        import dataclasses, pathlib, sys, threading, switchyard
        network = switchyard.Network.load(pathlib.Path(sys.argv[1]))
        named = tuple(address.replace("127.0.0.1", "localhost") for address in network.addresses)
        client = switchyard.Client(dataclasses.replace(network, addresses=named))
        def work():
            threading.main_thread().join()
            print(client.account(6).balance)
        threading.Thread(target=work).start()
    """
    done = subprocess.run([sys.executable, "-c", program, folder], stdout=subprocess.PIPE, text=True)
    assert done.stdout == f"{OPENING_BALANCE}\n"
