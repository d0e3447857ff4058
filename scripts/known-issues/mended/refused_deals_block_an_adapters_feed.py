"""One account holder's refused deals do not block its member's feed.

Account 4 joins 600 deals. Each names 1,023 other parties that do not exist, so all are `unknown_account`. Another member then pays
account 0. The member's books must get that credit, and the adapter must not have looked those parties up.
"""

import os
import re
import time

import requests
from json_bank import Bank
from net import Net, expect, need
from raw_api import Api, Signer, deal, line, lines, now

DEALS, PARTIES, PORT = 600, 1023, 7400


def join(number: int) -> bytes:
    parties = [(4, 0)] + [(1000 + PARTIES * number + its, 0) for its in range(PARTIES)]
    return line(4, 4, 0, b"\5" + deal(os.urandom(16), now() + 10**9, parties))


def calls() -> int:
    pages = (requests.get(f"http://127.0.0.1:{PORT + 3 * v + 2}/metrics", timeout=60).text for v in range(4))
    return sum(int(re.search(r"^switchyard_api_calls_total (\d+)", page, re.M)[1]) for page in pages)


with Net(4, "--accounts", 200, "--currencies", "EUR", port=PORT) as net:
    api, bank = Api.of(net, 0), Bank(net, 0, 8080, callers={"books": "all"})
    signer = Signer(net, api)
    cursor = bank.start().get("/v1/feed?after=now", caller="books")["cursor"]
    for first in range(0, DEALS, 6):
        joins = signer.sign(signer.account(4), lines([join(first + its) for its in range(6)]))
        outcomes = api.submit(joins, timeout=60)[1]
        need(outcomes == ["unknown_account"] * 6, outcomes)
    need(net.ask("transfer", "--from", 1, "--to", 0, "--amount", 777)["exit"] == 0, "no credit")

    before, deadline, entries = calls(), time.time() + 90, []
    while not any(its["amount"] == "7.77" for its in entries):
        expect(
            time.time() < deadline,
            f"the feed has not shown the credit, after {calls() - before} calls to validators",
        )
        entries = bank.feed(cursor, caller="books", timeout=40)[0]
    figure = f"{len(entries)} entries took {calls() - before} calls to validators"
    expect(len(entries) == DEALS + 1 and calls() - before < 10 * PARTIES, figure)
    print(figure)
