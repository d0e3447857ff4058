"""The overseer's orders travel in an envelope that release 0.8.0 can decode.

A member submits one by hand while half of the validators still run that release. Later the network has an overseer, and
then an institution.

Expected: every validator calls the early order `lapsed`. Programs of 0.8.0 go on under an overseer, and stop cleanly at
the first enrolment.
"""

import json
import os
import random
import signal
import sys
import time
import tomllib
from pathlib import Path

import grpc
from net import BINARY, Net, expect, need

sys.path.append(str(Path(__file__).parents[2] / "checker"))
import api
import formats as F

OLD = os.path.join(os.environ["OLD"], "switchyard-080")
OPERATOR_KEY = 1


def replace(net, validators):
    net.binary = BINARY
    for validator in validators:
        net.send(signal.SIGTERM, [validator]), time.sleep(1), net.restart([validator]), net.voters(4)


def submit_unchecked(net, *command):
    """The outcomes that the validators prove. The command itself would refuse to send the order."""
    need(net.ask("checkpoint", "--out", net.dir / "checkpoint.json")["exit"] == 0, "no checkpoint")
    signed = net.ask(*command, "--member", 3, "--sign-to", path := net.tmp / "order.json")
    need(signed["exit"] == 0, f"not signed: {signed}")
    network, generation, order = (
        bytes.fromhex(json.loads(path.read_text())[field]) for field in ("network", "generation", "order")
    )
    seed = json.loads((net.dir / "genesis.json").read_text())["test"]["seed"]
    key = F.pair_of(F.H("test key", F.u64(seed), F.u8(OPERATOR_KEY), F.u16(3)))
    id = F.new_id(random.Random(), time.time_ns() // 1000)
    request = api.encode((1, F.submission(network, key, id, generation, b"\1" + F.u16(3) + order)))
    for validator in tomllib.loads((net.dir / "network.toml").read_text())["validators"]:
        with grpc.insecure_channel(validator["api"], api.OPTIONS) as channel:
            reply = channel.unary_unary("/switchyard.v1.Validator/Submit")(request, timeout=60)
        yield from F.parse("receipt", api.Message(reply).bytes(1)).inclusion.entry.outcomes


def old_payment(net):
    net.binary = OLD
    paid = net.pay()
    net.binary = BINARY
    return paid.get("status") or paid.get("error")


with Net(4, port=7400, binary=OLD) as net:
    replace(net, [0, 1])
    got = [*submit_unchecked(net, "overseer", "restrict", "--account", 0), old_payment(net)]
    replace(net, [2, 3])
    net.until(60, "not activated", "upgrade", "now", "--to", 5)
    for command in [
        ("overseer", "now", "--overseer", 3),
        ("overseer", "restrict", "--account", 0),
        ("overseer", "lift", "--account", 0),
        ("institution", "enrol", "--bics", "AAAADEFF", "--sponsor", 1),
    ]:
        need(net.ask(*command)["exit"] == 0, f"{command} has failed")
        got.append(old_payment(net))
    need(net.ask("audit")["exit"] == 0, "the audit has failed")
    expect(got == [*["lapsed"] * 4, "settled", "settled", "frozen", "settled", "newer_format"], got)
