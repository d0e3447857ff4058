"""This build and the real program of the last release run one network together, while both pay.

The last release founds a network with an archiver and two banks' adapters. Each process is then upgraded in
turn, and a validator, the archiver and an adapter each take a step back. Then the new version is activated.
Both releases' commands pay all the while, singly and in files of a thousand lines, and so do the banks.
No payment may fail, be lost or be made twice, and every ISO 20022 message must reach its payee.
"""

import copy
import itertools
import os
import threading
import time

from iso_bank import FLAGS, A, B, IsoBank, later, listing, pacs009, uetr
from net import BINARY, Net, need
from vault import await_archived, observer, stop

LAST, THIS = os.path.join(os.environ["OLD"], "switchyard-090"), BINARY
DIRECTORY = listing(A, 8001, EUR=40) + listing(B, 8002, EUR=41)
PATIENCE = 90
FILE_LINES = 1000


def under(net, binary):
    """The same network, with the programs of one release."""
    twin = copy.copy(net)
    twin.binary = binary
    return twin


def persist(call, is_final):
    """Sends a request again while its adapter is away, as the manual says."""
    deadline = time.time() + PATIENCE
    while True:
        try:
            if is_final(answer := call()):
                return answer
        except (OSError, SyntaxError) as error:
            answer = error
        need(time.time() < deadline, f"no final answer: {answer}")
        time.sleep(0.1)


class Payer:
    """Makes payment after payment. Each has a number, and takes `amount` from `account`."""

    def __init__(self, account, pay, amount=1):
        self.account, self.pay, self.amount, self.count = account, pay, amount, 0
        self.ended = threading.Event()
        self.run = later(self.go_on)

    def go_on(self):
        while not self.ended.wait(0.05):
            self.pay(self.count)
            self.count += 1


def by_command(net, account):
    def pay(number):
        paid = net.ask(
            "transfer", "--from", account, "--to", 9, "--amount", 1, "--name", number, "--timeout", PATIENCE
        )
        need(paid["exit"] == 0, paid)

    return Payer(account, pay)


def by_file(net, account):
    file = net.tmp / f"payments-{account}.csv"
    file.write_text("from,to,amount\n" + "".join(f"{account},{10 + n % 20},1\n" for n in range(FILE_LINES)))

    def pay(number):
        results = net.tmp / f"results-{account}-{number}.csv"
        paid = net.ask(
            "submit", file, "--name", f"file-{number}", "--results", results, "--timeout", PATIENCE
        )
        need(paid["exit"] == 0 and paid["settled"] == FILE_LINES, paid)

    return Payer(account, pay, FILE_LINES)


def in_json(bank, account):
    def pay(number):
        paid = persist(
            lambda: bank.pay(f"key-{number}", account, 9, "0.01"), lambda its: 0 < its["http"] < 500
        )
        need(paid.get("status") == "settled", paid)

    return Payer(account, pay)


def in_iso(bank, account, payer, payee):
    messages = {}

    def pay(number):
        if number not in messages:
            tags.append(uetr())
            messages[number] = pacs009(
                payer, payee, "0.01", *((tags[-1],) if number % 2 else (None, tags[-1][:30]))
            )
        paid = persist(lambda: bank.send(messages[number]), lambda its: its["status"] != "PDNG")
        need(paid["status"] == "ACSC", paid)

    tags = []
    one = Payer(account, pay)
    one.tags = tags
    return one


def go_on(payers, step):
    """Lets everybody make a few more payments."""
    counts = [payer.count for payer in payers]
    for payer, count in zip(payers, counts, strict=True):
        while payer.count < count + 3:
            if payer.run.done():
                payer.run.result()
            time.sleep(0.05)
    print(step, [payer.count for payer in payers])


def main(founded):
    last, this = (under(founded, binary) for binary in (LAST, THIS))
    stop(founded.children[0])
    validators = last.restart(range(4))
    last.voters(4)
    vault = founded.tmp / "vault"
    archiver = observer(last, 0, "--archive", vault)
    banks = [IsoBank(last, member, 8001 + member, DIRECTORY).start() for member in (0, 1)]
    letters = [in_iso(banks[0], 40, A, B), in_iso(banks[1], 41, B, A)]
    plain = [by_command(last, 2), by_command(this, 3), in_json(banks[0], 4), in_json(banks[1], 5)]
    plain += [by_file(last, 6), by_file(this, 7)]
    payers = letters + plain
    try:
        go_on(payers, "the last release alone")
        receipt = founded.tmp / "old.json"
        need(last.pay("--receipt", receipt)["exit"] == 0, "no receipt")
        for net, number in (this, 0), (this, 1), (last, 0), (this, 2), (this, 3), (this, 0):
            stop(validators[number])
            [validators[number]] = net.restart([number])
            this.voters(4)
            go_on(payers, f"validator {number} runs {net.binary}")
        for net in this, last, this:
            stop(archiver)
            archiver = observer(net, 0, "--archive", vault)
            await_archived(archiver, net.settle()["height"], PATIENCE)
        for net, bank in (this, banks[0]), (last, banks[0]), (this, banks[1]), (this, banks[0]):
            bank.stop()
            bank.net = net
            bank.start()
            go_on(payers, f"the adapter of member {bank.member} runs {net.binary}")
        for audit in last.ask("audit"), last.ask("audit", "--archive", vault):
            need(audit["exit"] == 0, audit)
        activated = this.ask("upgrade", "now", "--to", 6, "--timeout", PATIENCE)
        need(activated["exit"] == 0, activated)
        go_on(payers, "version 6 is active")
    finally:
        for payer in payers:
            payer.ended.set()
    for payer in payers:
        payer.run.result()
    repeats = [later(payer.pay, number) for payer in payers for number in range(0, payer.count, 3)]
    for repeat in repeats:
        repeat.result()

    for net, payer in itertools.product((last, this), plain):
        total = payer.count * payer.amount
        need(net.gained(payer.account) == -total, f"account {payer.account} has not paid {total}")
    need(this.gained(40) == letters[1].count - letters[0].count, "the banks' messages are not paid once each")
    for payer, bank in zip(letters, reversed(banks), strict=True):

        def missing(payer=payer, bank=bank):
            inbox = str(bank.inbox()[0])
            return [tag for tag in payer.tags if tag[:30] not in inbox]

        persist(missing, lambda tags: not tags)
    await_archived(archiver, this.settle()["height"], PATIENCE)
    for audit in this.ask("audit"), this.ask("audit", "--archive", vault):
        need(audit["exit"] == 0, audit)
    for net in last, this:
        verdict = net.offline("verify", "--genesis", founded.dir / "genesis.json", receipt)
        need(verdict["exit"] == 0, verdict)
    print(f"{sum(payer.count * payer.amount for payer in payers)} payments were each made once")


with Net(4, *FLAGS, port=7400, binary=LAST) as network:
    main(network)
