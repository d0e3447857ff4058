"""A certificate that was withdrawn from an institution's record reads its payments again once validators start on backups (O20).

CONTROL=1 restarts the validators on their own data.
"""

import shutil

import grpc
from guarded import Cert, Guarded
from iso_bank import A
from lost_blocks import back_up
from net import CONTROL, expect, need
from orders import must, new_key
from raw_api import SERVICE, message
from vault import within

SECRET = "salary of the chair"

with Guarded() as net:
    everyone, motion, stolen = range(4), net.tmp / "overseer.json", Cert("stolen")
    operator = [("--key", net.home(member) / "operator.key") for member in everyone]
    must(net, "overseer", "propose", motion, "--overseer", 3)
    for member in everyone:
        must(net, "overseer", "approve", motion, *operator[member])
    must(net, "overseer", "submit", motion, *operator[0])
    must(net, "institution", "enrol", "--bics", A, "--sponsor", 1, *operator[3])
    account = must(
        net, "account", "open", "--institution", A, "--public-key", new_key(net, "bank")[1], *operator[1]
    )["account"]
    file = net.file("stolen.pem", stolen.pem)
    record = "--accounts", account, "--adapter", "https://127.0.0.1:8443", "--adapter-certificates", file
    must(net, "institution", "post", A, *record, "--client-certificates", file, *operator[1])
    pay = "transfer", "--from", 1, "--to", account, "--amount", 1, "--key", net.home(0) / "treasury.key"
    height = must(net, *pay, "--name", "salary", "--reference", SECRET)["height"]
    must(net, *pay, "--name", "next")

    def shows_the_payment(validator):
        trusted = (net.home(validator) / "api.pem").read_bytes()
        identity = grpc.ssl_channel_credentials(trusted, stolen.key_pem.encode(), stolen.pem.encode())
        options = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]
        headers = [("switchyard-institution", A), ("switchyard-checks-freshness", "1")]
        with grpc.secure_channel(f"127.0.0.1:{net.port + 3 * validator + 1}", identity, options) as channel:
            get_rows = channel.unary_unary(SERVICE + "GetRows")
            try:
                return SECRET.encode() in get_rows(
                    message((1, height), (2, height)), timeout=5, metadata=headers
                )
            except grpc.RpcError:
                return False

    need(within(30, lambda: all(map(shows_the_payment, everyone))), "the listed certificate does not read")
    back_up(net)
    must(net, "institution", "post", A, "--client-certificates", *operator[1])
    must(net, *pay, "--name", "later")
    need(within(30, lambda: not any(map(shows_the_payment, everyone))), "the withdrawal has no effect")

    for node in net.nodes:
        node.terminate()
        node.wait()
    for v in () if CONTROL else everyone:
        shutil.rmtree(net.data(v))
        shutil.copytree(net.home(v) / "backup", net.data(v))
    net.restart(everyone)
    expect(
        not within(15, lambda: any(map(shows_the_payment, everyone))),
        "the withdrawn certificate reads the bank's payment",
    )
