"""Keys in a SoftHSM token. Its library reads its settings once in a process, so the tests share one token."""

import asyncio
import ctypes
import os
import pickle
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from switchyard import AsyncClient, Client, DeviceError, Network, OpenAccounts, SecretKey, Transfer

MODULE = "/usr/lib/softhsm/libsofthsm2.so"
URI = f"pkcs11:token=bank;object=payer?module-path={MODULE}&x-timeout=5"
LOGIN = "--login --pin env:SWITCHYARD_PIN"
HANG = """
import fcntl, sys
files = [open(name, "r+") for name in sys.argv[1:]]
print([fcntl.lockf(file, fcntl.LOCK_EX) for file in files], flush=True)
sys.stdin.read()
"""
"""SoftHSM locks its files for each call, so it hangs while this program runs."""

pytestmark = pytest.mark.skipif(not Path(MODULE).exists(), reason="needs SoftHSM and OpenSC")


def tool(line: str) -> str:
    return subprocess.check_output(["pkcs11-tool", "--module", MODULE, *line.split()], text=True)


@pytest.fixture(scope="module", autouse=True)
def tokens(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    tokens, settings = tmp_path_factory.mktemp("tokens"), tmp_path_factory.mktemp("hsm") / "softhsm.conf"
    settings.write_text(f"directories.tokendir = {tokens}\n")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("SOFTHSM2_CONF", str(settings))
        patch.setenv("SWITCHYARD_PIN", "the-right-pin")
        tool("--init-token --label bank --so-pin env:SWITCHYARD_PIN")
        tool(f"--init-pin --so-pin env:SWITCHYARD_PIN {LOGIN}")
        tool(f"{LOGIN} --keypairgen --key-type EC:edwards25519 --label payer")
        yield tokens


def test_a_wrong_pin_reaches_the_device_only_once() -> None:
    program = f"""
import sys, switchyard
for _ in sys.stdin:
    try:
        switchyard.SecretKey.load({URI!r})
    except switchyard.DeviceError as error:
        print(error.may_pass, error, flush=True)
"""
    pipe, mistyped = subprocess.PIPE, os.environ | {"SWITCHYARD_PIN": "a-wrong-pin"}
    with subprocess.Popen(
        [sys.executable, "-c", program], stdin=pipe, stdout=pipe, text=True, env=mistyped
    ) as user:
        assert user.stdout is not None
        for is_first in (True, False):
            print(file=user.stdin, flush=True)
            said = user.stdout.readline()
            assert said.startswith("False")
            assert "the PIN is wrong" in said
            assert ("user PIN count low" in tool("--list-slots")) == is_first
            tool(f"{LOGIN} --list-objects")


def test_a_key_in_a_device_pays_and_one_that_hangs_holds_up_nothing_else(
    network: Network, client: Client, tokens: Path
) -> None:
    key, genesis = SecretKey.load(URI), network.genesis
    [opened] = client.pay(genesis.test_operator_key(0), OpenAccounts(0, key.public_key, 1, 0), "open").results
    account = opened.account
    assert account is not None
    assert client.pay(genesis.test_account_key(1), Transfer(1, account, 100), "fund")
    assert client.pay(key, Transfer(account, 1, 1), "invoice")
    assert client.pay_list(key, [Transfer(account, 1, 2), Transfer(account, 2, 3)], "list")
    client.submit(client.sign(key, Transfer(account, 1, 4)))
    with pytest.raises(TypeError, match="cannot be pickled"):
        pickle.dumps(key)

    async def pay_and_read() -> None:
        async with AsyncClient(network) as other:
            # They outnumber the runtime's threads, so the read would wait if each of them blocked one.
            calls = (other.pay(key, Transfer(account, 1, 10), f"stuck-{nth}") for nth in range(100))
            paying = [asyncio.ensure_future(call) for call in calls]
            await asyncio.sleep(0.2)
            assert (await other.latest_account(account)).balance == 90
            assert not any(call.done() for call in paying)
            for error in await asyncio.gather(*paying, return_exceptions=True):
                assert isinstance(error, DeviceError)
                assert error.may_pass

    pipe = subprocess.PIPE
    with subprocess.Popen([sys.executable, "-c", HANG, *tokens.glob("*/*")], stdin=pipe, stdout=pipe) as hang:
        assert hang.stdout is not None
        hang.stdout.readline()
        asyncio.run(pay_and_read())
    assert client.latest_account(account).balance == 90


def test_a_key_signs_again_after_the_device_has_ended_its_session(client: Client) -> None:
    key, library = SecretKey.load(URI.replace("x-timeout=5", "x-timeout=60")), ctypes.CDLL(MODULE)
    slots, count = (ctypes.c_ulong * 2)(), ctypes.c_ulong(2)
    assert library.C_GetSlotList(True, slots, ctypes.byref(count)) == 0
    assert [library.C_CloseAllSessions(ctypes.c_ulong(slot)) for slot in slots] == [0, 0]
    assert client.sign(key, Transfer(0, 1, 1)).key == key.public_key


def test_a_forked_process_is_refused_and_does_not_hang() -> None:
    program = f"""
import os, switchyard
switchyard.SecretKey.load({URI!r})
os.wait() if os.fork() else switchyard.SecretKey.load({URI!r})
"""
    ran = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, timeout=60)
    assert "only after the fork" in ran.stderr
