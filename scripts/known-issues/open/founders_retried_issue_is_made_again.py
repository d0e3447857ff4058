"""A founding issuer's issue from before version 4 is made again by 0.7.0's command under a new issuer, if it had taken a --retry.

CASE=both: or if one submission issues in two currencies and both issuers are new (raw gRPC). CONTROL=1 leaves the retry, or one new issuer, out."""

import os
import re

import grpc
from net import BINARY, CONTROL, Net, expect, need
from switchyard import Client, Issue, Network

OLD, BOTH = os.environ["OLD"] + "/switchyard-070", os.environ.get("CASE") == "both"
FLAGS = ("--accounts", 100, "--account-keys", 1, "--currencies", "EUR,USD")
ISSUE = ("issue", "--to", 9, "--amount", 7, "--name", "funding")

with Net(4, *FLAGS, port=7400, binary=OLD) as net:
    network = Network.load(net.dir)
    client, key = Client(network), network.genesis.test_account_key(0)

    def lines(eur, usd):
        return client.sign(key, [Issue(eur, 9, 7), Issue(usd, 5, 7)], "funding")

    if BOTH:
        need(client.submit(lines(0, 4)), "no issue")
    elif CONTROL:
        need(net.ask(*ISSUE)["exit"] == 0, "no issue")
    else:
        net.ask("account", "freeze", 9, "--member", 1)
        need(net.ask(*ISSUE)["status"] == "frozen", "not refused")
        net.ask("account", "unfreeze", 9, "--member", 1)
        need(net.ask(*ISSUE, "--retry")["exit"] == 0, "no retry")
    net.kill(range(4))
    net.binary = BINARY
    net.restart(range(4))
    net.voters(4)
    net.until(60, "no upgrade", "upgrade", "now", "--to", 4)

    def appoint(code):
        public = key.public_key() if callable(key.public_key) else key.public_key
        return net.ask("currency", "now", "--code", code, "--issuer", 1, "--public-key", public.hex())[
            "account"
        ]

    eur = appoint("EUR")
    if BOTH:
        body = lines(eur, 4 if CONTROL else appoint("USD")).encode()
        api = re.search(r'^api = "(.*)"', (net.home(0) / "config.toml").read_text(), re.M)[1]
        try:
            call = grpc.insecure_channel(api, [("grpc.enable_http_proxy", 0)]).unary_unary(
                "/switchyard.v1.Validator/Submit"
            )
            call(bytes([10, len(body) & 127 | 128, len(body) >> 7]) + body, timeout=20)
        except grpc.RpcError as error:
            print(error.details())
    else:
        net.binary = OLD
        print(net.ask(*ISSUE, "--issuer", eur))
        net.binary = BINARY
    gained = net.gained(9)
    expect(gained == 7, f"one name has issued {gained} for 7")
    print("issued once")
