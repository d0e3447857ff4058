"""While one token is away, a program that also signs with another token dies of a corrupted heap. Release
0.7.0 runs on.

Promise (crates/client/src/device/mod.rs): a device that is absent gives `device_unavailable`, and nothing
worse.

Steps: two keys lie in two tokens of plain SoftHSM. One URI names the library by Debian's symbolic link,
and the other by its real path. A Python program pays with both, and the first token's folder goes away.
CONTROL=1 gives both URIs the same path.

Expected: the first key gives errors, and the second pays on. Got: SIGABRT or SIGSEGV.
"""

import os
import subprocess
import sys

from guarded import PIN, SOFTHSM, Guarded, Token, secret
from net import CONTROL, expect, need

PROGRAM = """
import os, sys, threading, time
from switchyard import Client, DeviceError, Network, SecretKey, Transfer
client, keys = Client(Network.load(sys.argv[1])), {1: SecretKey.load(sys.argv[2]), 2: SecretKey.load(sys.argv[3])}
end = time.time() + 20
def work(payer):
    while time.time() < end:
        try:
            client.pay(keys[payer], Transfer(payer, 39, 1), os.urandom(8).hex())
        except DeviceError:
            time.sleep(0.01)
for payer in 1, 2, 2, 2, 2, 2, 2:
    threading.Thread(target=work, args=[payer]).start()
"""

with Guarded() as net:
    token = Token(net.tmp)
    first, folder = token.make("a", net.tmp / "a.key"), next(token.tokens.iterdir())
    token.run(
        "softhsm2-util", "--init-token", "--free", "--label", "other", "--pin", PIN, "--so-pin", PIN * 2
    )
    token.run(
        "pkcs11-tool",
        "--module",
        SOFTHSM,
        "--token-label",
        "other",
        "--login",
        "--pin",
        PIN,
        "--keypairgen",
        "--key-type",
        "EC:edwards25519",
        "--label",
        "b",
    )
    need(os.path.realpath(SOFTHSM) != SOFTHSM, "SOFTHSM must be a symbolic link")
    path = SOFTHSM if CONTROL else os.path.realpath(SOFTHSM)
    second = secret(net.tmp / "b.key", f"pkcs11:token=other;object=b?module-path={path}\n")
    for account, file in (1, first), (2, second):
        public = net.must("keygen", "--show", file)["public_key"]
        rekeyed = net.ask(
            "account", "rekey", account, "--public-key", public, "--key", net.home(0) / "operator.key"
        )
        need(rekeyed["exit"] == 0, rekeyed)
    program = subprocess.Popen(
        [sys.executable, "-c", PROGRAM, net.dir, first, second], start_new_session=True
    )
    net.children.append(program)
    while not net.gained(39):
        need(program.poll() is None, "the program has not paid")
    folder.rename(net.tmp / "away")
    try:
        figure = f"the program has ended with {program.wait(60)}"
    except subprocess.TimeoutExpired:
        figure = "the program hangs"
    expect(program.returncode == 0, figure)
    print(figure)
