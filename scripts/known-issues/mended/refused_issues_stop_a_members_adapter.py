"""One account holder's refused issues do not hold up its member's adapter.

Account 4, which is no issuer, has 1,000 issues refused, each under a name of its own. The member's adapter then catches up and pays.
It must not have asked the validators about each of them.
"""

import re
from concurrent.futures import ThreadPoolExecutor

import requests
from json_bank import Bank
from net import Net, expect, need
from raw_api import Api, Signer, line, lines, name

ISSUES, PORT = 1000, 7400


def calls() -> int:
    pages = (requests.get(f"http://127.0.0.1:{PORT + 3 * v + 2}/metrics", timeout=60).text for v in range(4))
    return sum(int(re.search(r"^switchyard_api_calls_total (\d+)", page, re.M)[1]) for page in pages)


def issue(number: int) -> list[str]:
    action, its_name = lines([line(4, 4, 1, b"\7")]), name(f"n-{number}", [(0, 1)])
    return api.submit(signer.sign(signer.account(4), action, name=its_name), timeout=60)[1]


with Net(4, "--accounts", 200, "--currencies", "EUR", port=PORT) as net:
    api, bank = Api.of(net, 0), Bank(net, 0, 8080)
    signer = Signer(net, api)
    bank.start().stop()
    outcomes = list(ThreadPoolExecutor(50).map(issue, range(ISSUES)))
    need(outcomes == [["not_issuer"]] * ISSUES, {its[0] for its in outcomes})

    before = calls()
    paid = bank.start().pay("salary", 0, 1, "1.00")
    figure = f"the payment got {paid['http']} after {calls() - before} calls to validators"
    expect(paid["http"] == 200 and calls() - before < ISSUES, figure)
    print(figure)
