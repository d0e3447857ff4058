"""After a rollback undoes one new account of an institution, its adapter pays from no account, and its feed never says `given_up`.

CONTROL=1 gives both a member's view.
"""

import subprocess
import time

from iso_bank import FLAGS, A
from json_bank import Bank, short
from lost_blocks import back_up, lose
from net import CONTROL, Net, expect, need
from orders import must, new_key

VIEW = () if CONTROL else ("--as-institution", A)


def open_account(name):
    key, public = new_key(net, name)
    account = must(net, "account", "open", "--institution", A, "--public-key", public)["account"]
    must(net, "transfer", "--from", 10, "--to", account, "--amount", 100000)
    return account, f'[[keys]]\nfile = "{key}"\naccount = {account}\n'


def credits(*place):
    follower = net.spawn(
        "credits",
        "--net",
        net.dir,
        "--account",
        second,
        *place,
        *VIEW,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    time.sleep(6)
    follower.terminate()
    return follower.communicate()[0].strip().splitlines()[-1]


with Net(4, *FLAGS, port=7400) as net:
    must(net, "overseer", "now", "--overseer", 3)
    must(net, "institution", "enrol", "--bics", A, "--sponsor", 0)
    first, keys = open_account("first")
    must(net, "institution", "post", A, "--accounts", first, "--adapter", "http://127.0.0.1:8080")
    net.settle()
    time.sleep(1)
    back_up(net)
    second, more = open_account("second")
    bank = Bank(net, 0, 8080, *VIEW, "--timeout", 5, settings=keys + more).start()
    need(bank.pay("before", first, 1, "1.00")["http"] == 200, "the adapter does not pay at first")
    row = credits("--from-height", 1).split(",")

    lose(net)
    must(net, "currency", "resume", "EUR")
    deadline = time.time() + 15
    while (status := bank.get("/v1/status"))["http"] != 200 and time.time() < deadline:
        if status.get("error") == "history_missing" and "`" in status["message"]:
            net.spawn(*status["message"].split("`")[-2].split()[1:], stdout=subprocess.DEVNULL).wait()
        time.sleep(1)
    paid, resumed = (
        bank.pay("after", first, 1, "1.00"),
        credits("--from-height", row[1], "--last-block", row[8]),
    )
    expect(
        paid["http"] == 200 and "recovery" in resumed,
        f"15 s after the rollback, the status is {status.get('message')!r} and a payment gets {short(paid)}. `credits` says {resumed!r}",
    )
