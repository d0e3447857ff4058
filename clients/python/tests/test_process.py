"""The client among threads, event loops, signals, forks and the interpreter's end."""

import asyncio
import multiprocessing
import os
import pickle
import signal
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from textwrap import dedent
from types import FrameType
from typing import Any

import pytest
from networks import OPENING_BALANCE, pay

from switchyard import (
    AsyncClient,
    Client,
    Network,
    Payment,
    Refused,
    SecretKey,
    Transfer,
    Unanswered,
    waiting,
)
from switchyard._native import panicking_call
from switchyard.waiting import block_on, wait_for

START = """
import asyncio, os, sys, threading, time
from switchyard import *
network = Network.load(sys.argv[1])
client, key = Client(network, timeout_seconds=600), network.genesis.test_account_key(8)
"""


def program(text: str, folder: Path) -> list[str]:
    return [sys.executable, "-u", "-W", "ignore::DeprecationWarning", "-c", START + dedent(text), str(folder)]


def output_of(text: str, folder: Path) -> list[str]:
    done = subprocess.run(program(text, folder), capture_output=True, text=True, timeout=120)
    assert (done.returncode, done.stderr) == (0, "")
    return done.stdout.splitlines()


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


def test_a_call_that_is_cancelled_before_its_loop_has_started_it_sends_nothing(network: Network) -> None:
    async def scenario() -> None:
        async with AsyncClient(network) as client:
            call = client.submit(pay(client, network, Transfer(12, 13, 1)))
            call.send(None)
            call.close()
            assert await client.submit(pay(client, network, Transfer(12, 13, 2)))
            assert (await client.account(13)).balance == OPENING_BALANCE + 2

    asyncio.run(scenario())


def test_threads_share_a_client_and_so_do_their_event_loops(network: Network, client: Client) -> None:
    shared = AsyncClient(network)

    def send(number: int) -> bool:
        submission = pay(client, network, Transfer(2, 3, 1))
        return bool(client.submit(submission) if number % 2 else asyncio.run(shared.submit(submission)))

    with ThreadPoolExecutor(16) as threads:
        assert all(threads.map(send, range(200)))
    assert client.account(3).balance == OPENING_BALANCE + 200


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


def test_closed_clients_and_closed_event_loops_keep_no_descriptors(network: Network) -> None:
    async def read() -> None:
        async with client:
            await client.account(6)

    client = AsyncClient(network)
    asyncio.run(read())
    before, deadline = len(os.listdir("/dev/fd")), time.monotonic() + 60
    for _ in range(30):
        asyncio.run(read())
        dropped = Client(network)
        assert dropped.submit(pay(dropped, network, Transfer(6, 6, 1)))
    while len(os.listdir("/dev/fd")) > before + 20:
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_closing_a_client_ends_its_calls_as_unanswered(silent: Path) -> None:
    async def scenario(client: AsyncClient) -> None:
        calls = asyncio.gather(
            client.account(0),
            client.receipt(0, "rent"),
            anext(client.credits(1, account=0)),
            return_exceptions=True,
        )
        await asyncio.sleep(0.1)
        await client.close()
        assert [(type(error), "closed" in str(error)) for error in await calls] == [(Unanswered, True)] * 3

    asyncio.run(scenario(AsyncClient(Network.load(silent))))


@pytest.mark.parametrize(
    "call",
    [
        "client.account(0)",
        "next(client.credits(1, account=0))",
        "asyncio.run(AsyncClient(network, 0, 600).account(0))",
    ],
)
def test_other_threads_run_during_a_call_and_control_c_ends_it(silent: Path, call: str) -> None:
    text = f"""
        import signal
        signal.signal(signal.SIGINT, signal.default_int_handler)
        threading.Timer(0.5, print, ["waiting"]).start()
        try:
            {call}
        except KeyboardInterrupt:
            print("interrupted")
    """
    with subprocess.Popen(program(text, silent), stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        assert process.stdout.readline() == "waiting\n"
        process.send_signal(signal.SIGINT)
        assert process.communicate(timeout=60)[0] == "interrupted\n"


@pytest.mark.parametrize("step", range(40))
def test_a_signal_at_any_step_of_one_call_strands_no_other(network: Network, step: int) -> None:
    steps = iter(range(step))

    def interrupt(frame: FrameType, event: str, _: object) -> Any:
        if frame.f_code.co_filename != waiting.__file__:
            return None
        if event == "line" and next(steps, None) is None:
            raise InterruptedError
        return interrupt

    async def read() -> list[object]:
        async with AsyncClient(network) as client:
            calls = asyncio.gather(*(client.account(6) for _ in range(3)), return_exceptions=True)
            before = sys.gettrace()
            sys.settrace(interrupt)
            try:
                return list(await asyncio.wait_for(calls, 30))
            finally:
                sys.settrace(before)

    assert sum(isinstance(result, Exception) for result in asyncio.run(read())) <= 1


def test_the_interpreter_ends_cleanly_while_daemon_threads_are_in_calls(folder: Path) -> None:
    text = """
        def work():
            while True:
                client.submit(client.sign(key, Transfer(8, 8, 1)))
                has_paid.set()
        has_paid = threading.Event()
        for _ in range(16):
            threading.Thread(target=work, daemon=True).start()
        has_paid.wait()
        class Lingering:
            def __del__(self, sleep=time.sleep):
                sleep(0.3)
        sys.lingering = Lingering()
    """
    assert output_of(text, folder) == []


def test_after_a_fork_the_child_fails_clearly_and_the_parent_goes_on(folder: Path) -> None:
    text = """
        paid = client.submit(client.sign(key, Transfer(8, 9, 1)))
        feed = client.credits(paid.height, account=9)
        next(feed)
        if os.fork() == 0:
            for call in (lambda: client.sign(key, Transfer(8, 9, 1)), Client(network).height, feed.__next__):
                try:
                    call()
                except RuntimeError as error:
                    print("forked" in str(error))
            client.close()
            sys.exit(check_receipt(network.genesis, paid.receipt) != paid)
        print(os.wait()[1], client.pay(key, Transfer(8, 9, 2), "parent").outcome, next(feed).transfer.amount)
    """
    assert output_of(text, folder) == ["True"] * 3 + ["0 settled 2"]


def test_a_child_gets_the_same_bytes_of_a_submission_that_its_parent_has_yet_to_send(folder: Path) -> None:
    text = """
        submission = client.sign(key, Transfer(8, 8, 1))
        if os.fork() == 0:
            print(submission.encode().hex())
            sys.exit()
        os.wait()
        print(client.submit(submission).submission.encode().hex())
    """
    child, settled = output_of(text, folder)
    assert child == settled


def test_workers_that_are_forked_before_the_first_call_draw_their_own_ids(folder: Path) -> None:
    text = """
        for _ in range(3):
            if os.fork() == 0:
                print(client.submit(client.sign(key, Transfer(8, 8, 1))).submission.content.id.node)
                sys.exit()
            os.wait()
    """
    assert len(set(output_of(text, folder))) == 3


def pay_elsewhere(network: Network, key: SecretKey, transfer: Transfer) -> Payment:
    return Client(network).pay(key, transfer, "elsewhere")


def test_arguments_results_and_errors_pass_between_processes(network: Network, client: Client) -> None:
    key = network.genesis.test_account_key(10)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as worker:
        paid = worker.submit(pay_elsewhere, network, key, Transfer(10, 11, 1)).result()
        error = worker.submit(pay_elsewhere, network, key, Transfer(10, 11, 2)).exception()
    found = client.receipt(10, "elsewhere")
    assert (paid.confirmation, pickle.loads(pickle.dumps(found.submission))) == (found, found.submission)
    assert isinstance(error, Refused)
    assert error.cause == str(error).partition(":")[0] == "conflict"


def test_a_panic_is_an_exception(client: Client) -> None:
    for _ in range(5):
        with pytest.raises(RuntimeError, match="a bug"):
            block_on(panicking_call())
        with pytest.raises(RuntimeError, match="a bug"):
            asyncio.run(wait_for(panicking_call()))
    assert client.account(6).balance == OPENING_BALANCE
