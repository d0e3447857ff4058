"""The load: customers that pay without a pause, and keep a record of all that they are told."""

import json
import shutil
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from threading import Event

from world import PATIENCE_SECONDS, Folder, Json, expect

ACCOUNTS = 4
OPENING_BALANCE = 1_000_000_000
PATIENTLY = f"--timeout {PATIENCE_SECONDS}"


def copy_public_files(member: Folder, to: Folder, name: str = "client") -> None:
    member.run(f"member list {PATIENTLY}")
    (to / name).mkdir()
    for file in ("genesis.json", "network.toml", "api-ca.pem", "members.json"):
        shutil.copy(member / "client" / file, to / name)


def new_client(member: Folder, folder: Folder) -> None:
    copy_public_files(member, folder)
    folder.run("keygen --client-tls client")


class Customer(Folder):
    """Nobody touches its folder after the first day, and its program is never upgraded."""

    def __init__(self, member: Folder, account: int) -> None:
        super().__init__(member.world, f"customer-{account}")
        self.account = account
        new_client(member, self)
        shutil.move(member / "account.key", self.path)

    def note(self, file: str, answer: Json) -> Json:
        with (self / file).open("a") as record:
            print(json.dumps(answer), file=record)
        return answer

    def notes(self, file: str) -> list[Json]:
        return [json.loads(line) for line in (self / file).read_text().splitlines()]

    def transfer(self, number: int, options: str = "") -> Json:
        to, amount, name = (self.account + 1 + number % 3) % ACCOUNTS, 1 + number, f"invoice-{number}"
        parts = f"--from {self.account} --to {to} --amount {amount} --reference {name} --name {name}"
        paid = self.run(f"transfer {parts} --key account.key {PATIENTLY} {options}")
        expect(f"{self.name}'s {name}", paid["status"], "settled")
        return paid | {"from": self.account, "to": to, "amount": amount, "reference": name}

    def pay(self, number: int, options: str = "") -> Json:
        paid = self.note("payments.jsonl", self.transfer(number, options))
        read = self.note("balances.jsonl", self.run(f"balance {self.account} {PATIENTLY}"))
        expect(f"whether {read} covers {paid}", read["height"] >= paid["height"], True)
        return paid

    def pay_again(self, number: int) -> None:
        again, first = self.transfer(number), self.notes("payments.jsonl")[number]
        expect("a rerun", (again["repeat"], again["height"]), (True, first["height"]))

    def keep_paying(self, is_over: Event) -> None:
        for number in count(1):
            self.pay(number)
            if number % 4 == 0:
                self.pay_again(number // 4)
            if is_over.wait(0.1):
                return

    def reconcile(self, statement: Json, payments: list[Json]) -> None:
        """The `statement` must show each of its `payments` once, and every balance that was read."""

        def tally(rows: list[Json]) -> Counter[tuple[object, ...]]:
            fields = ("height", "id", "from", "to", "amount", "reference", "status")
            return Counter(tuple(row[field] for field in fields) for row in rows)

        rows = statement["rows"]
        told = tally([paid for paid in payments if self.account in (paid["from"], paid["to"])])
        expect("what was paid but is not in the statement", told - tally(rows), Counter())
        expect("what is in the statement but was not paid", tally(rows) - told, Counter())
        for read in self.notes("balances.jsonl"):
            balances = [OPENING_BALANCE] + [row["balance"] for row in rows if row["height"] <= read["height"]]
            expect(f"{self.name}'s balance at block {read['height']}", read["balance"], balances[-1])


class Load:
    def __init__(self, customers: list[Customer]) -> None:
        self.is_over, threads = Event(), ThreadPoolExecutor(len(customers))
        self.payers = [threads.submit(customer.keep_paying, self.is_over) for customer in customers]

    def check(self) -> None:
        for payer in self.payers:
            if payer.done():
                payer.result()

    def finish(self) -> None:
        self.is_over.set()
        for payer in self.payers:
            payer.result()
