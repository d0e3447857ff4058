#!/usr/bin/env python3
"""A year in the life of a founded network, by the manual's own steps, while customers pay.

Usage: scripts/year/run.py [BINARY]

The binary must be the one that `cargo test` builds, since no other can act as the next release, or prune
a founded network within seconds. BASE_PORT sets the first of 33 ports. A failed run leaves its folders.
"""

import os
import shutil
import signal
import sys
import tempfile
import time
import traceback
from pathlib import Path

from customers import OPENING_BALANCE, PATIENTLY, Customer, Load, copy_public_files, new_client
from world import Folder, Json, Machine, World, expect

AS_OPERATOR = f"--key operator.key {PATIENTLY}"


class Year:
    def __init__(self, world: World) -> None:
        self.world, self.vault, self.draft = world, world.path / "vault", world.path / "draft"
        self.members = [Machine(world, name) for name in ("alder", "birch", "cedar", "damson")]
        self.alder, self.birch, self.cedar, self.damson = self.members
        self.elm, self.archiver = Machine(world, "elm"), Machine(world, "archiver")
        self.sleeper, self.auditor = Folder(world, "sleeper"), Folder(world, "auditor")
        self.clients: dict[Machine, list[Folder]] = {}

    def status(self) -> Json:
        status: Json = {}

        def answers() -> bool:
            status.update(self.cedar.attempt("status")[1])
            return "validators" in status

        self.world.wait_until("a validator answers", answers)
        return status

    def await_all_voting(self) -> None:
        def all_vote() -> bool:
            rows = [(row["answered"], row["state"]) for row in self.status()["validators"]]
            return rows == [(True, "voting")] * len(self.members)

        self.world.wait_until("all validators vote", all_vote)

    def restart(self, machine: Machine) -> None:
        machine.stop()
        machine.start()
        machine.await_ready()
        self.await_all_voting()

    def post(self, member: Machine, parts: str) -> None:
        member.run(f"member post {parts} {AS_OPERATOR}")

    def post_all(self, member: Machine) -> None:
        clients = " ".join(
            f"../{its.name}/client/client.pem" for its in [member, *self.clients.get(member, [])]
        )
        certificates = f"--api-certificates api.pem --client-certificates {clients}"
        self.post(member, f"--address {member.address()} {certificates}")

    def carry(self, command: str, motion: str, without: Machine | None = None) -> None:
        """Cedar proposes and submits. Each member approves its own copy."""
        self.cedar.run(f"{command} propose motion.json {motion} {PATIENTLY}")
        copies = {member: f"by-{member.name}.json" for member in self.members if member != without}
        for member, copy in copies.items():
            shutil.copy(self.cedar / "motion.json", member / "copy.json")
            member.run(f"{command} approve copy.json --key operator.key")
            shutil.move(member / "copy.json", self.cedar / copy)
        self.cedar.run(f"{command} submit {' '.join(copies.values())} {AS_OPERATOR}")
        (self.cedar / "motion.json").unlink()

    def epoch(self) -> int:
        return int(self.cedar.run(f"checkpoint --out checkpoint.json {PATIENTLY}")["epoch"])

    def await_epoch_after(self, epoch: int) -> None:
        self.world.wait_until("the epoch ends", lambda: self.epoch() > epoch)

    def found(self) -> None:
        """Four members found the network, and each admits a customer"""
        for member in self.members:
            keys = " ".join(
                f"--{role}-key {member.keygen(f'{role}.key')}" for role in ("validator", "operator")
            )
            (member / "accounts.csv").write_text(
                f"key,balance\n{member.keygen('account.key')},{OPENING_BALANCE}\n"
            )
            who = f"--name {member.name} --address {member.address()} {keys} --accounts accounts.csv"
            member.run(f"genesis add --net ../draft --network-name Tidewater {who}")
        fingerprint = self.alder.attempt("genesis check --net ../draft")[1]["fingerprint"]
        self.founding = f"--net ../draft --fingerprint {fingerprint}"
        for member in self.members:
            member.run(f"genesis sign {self.founding} --key operator.key --accounts accounts.csv")
        for member in self.members:
            member.run(f"init {self.founding} --dir . --tls")
            member.start()
        for member in self.members:
            member.await_ready()
            self.post_all(member)
        self.customers = [Customer(member, account) for account, member in enumerate(self.members)]
        self.clients = {member: [its] for member, its in zip(self.members, self.customers, strict=True)}
        for folder in (self.archiver, self.sleeper):
            new_client(self.birch, folder)
            self.clients[self.birch].append(folder)
        for member in self.members:
            self.post_all(member)
        self.await_all_voting()
        self.world.wait_until(
            "the customers are admitted", lambda: not any(its.error_of("balance 0") for its in self.customers)
        )
        self.first_day = [customer.pay(0, "--receipt first.json") for customer in self.customers]

    def archive(self) -> None:
        """An observer writes the archive, and the validators prune behind it"""
        self.archiver.service = f"{self.archiver.observer()} --archive ../vault"
        self.archiver.start()
        for member in self.members:
            self.turn_pruning_on(member)
            self.restart(member)
        self.await_pruned(self.first_day[-1]["height"])

    def turn_pruning_on(self, member: Machine) -> None:
        config = member / "config.toml"
        config.write_text(f'prune_after_seconds = 5\narchive = "../vault"\n{config.read_text()}')

    def await_pruned(self, height: int) -> None:
        self.world.wait_until("all prune", lambda: self.cedar.error_of(f"block {height}") == "pruned")

    def admit(self) -> None:
        """Elm observes, is admitted, and promotes its observer"""
        elm, readers = self.elm, self.birch / "readers.pem"
        copy_public_files(self.birch, elm, "copy")
        elm.keygen("validator.key")
        elm.keygen("operator.key")
        who = f"--name elm --address {elm.address()} --key operator.key"
        elm.run(f"member apply elm.json --net copy --dir . {who}")
        shutil.copy(elm / "client/client.pem", readers)
        elm.start(elm.observer())
        elm.await_ready()
        self.carry("member", "--admit ../elm/elm.json")
        elm.stop()
        elm.run("member join --dir . --observer observer")
        self.turn_pruning_on(elm)
        elm.start()
        readers.write_text("")
        self.members.append(elm)
        self.await_all_voting()

    def retire(self) -> None:
        """Alder retires, and elm takes over its customer"""
        self.clients[self.elm] = self.clients.pop(self.alder)
        self.post_all(self.elm)
        self.carry("member", "--retire 0 --successor 4", without=self.alder)
        self.members.remove(self.alder)
        self.alder.await_exit()
        self.await_all_voting()

    def move(self) -> None:
        """Birch moves its validator"""
        birch, config = self.birch, self.birch / "config.toml"
        old = [birch.address(offset) for offset in range(3)]
        birch.port = next(self.world.ports)
        self.post(birch, f"--address {birch.address()}")
        birch.stop()
        rest, listen = config.read_text().split("[listen]")
        for offset, address in enumerate(old):
            listen = listen.replace(address, birch.address(offset))
        config.write_text(f"{rest}[listen]{listen}")
        birch.start()
        self.await_all_voting()

    def renew(self) -> None:
        """Birch renews its certificate"""
        birch = self.birch
        birch.run("keygen --api-tls . --host 127.0.0.1 --stage")
        self.post(birch, "--api-certificates api.pem api.pem.next")
        for file in ("api.key", "api.pem"):
            (birch / f"{file}.next").rename(birch / file)
        self.post(birch, "--api-certificates api.pem")
        self.await_all_voting()

    def replace_keys(self) -> None:
        """Cedar replaces its validator's key, and the members damson's operator key"""
        cedar, damson, epoch = self.cedar, self.damson, self.epoch()
        cedar.keygen("next.key")
        cedar.run(f"validator rekey --name rekey-1 --new-key next.key {AS_OPERATOR}")
        self.await_epoch_after(epoch)
        cedar.stop()
        (cedar / "next.key").rename(cedar / "validator.key")
        cedar.start()
        self.await_all_voting()

        epoch = self.epoch()
        (damson / "operator.key").rename(damson / "leaked.key")
        self.carry("operator", f"--member 3 --public-key {damson.keygen('operator.key')}", without=damson)
        self.await_epoch_after(epoch)
        expect(
            "an order under the old key", damson.error_of("account freeze 3 --key leaked.key"), "unauthorised"
        )

    def upgrade(self) -> None:
        """All install the next release in turn, and the members activate its version"""
        version = self.status()["versions"]["active"] + 1
        for machine in [self.archiver, *self.members]:
            machine.install_next_release()
            self.restart(machine)
        self.carry("upgrade", f"--to {version}")
        self.world.wait_until("it is active", lambda: self.status()["versions"]["active"] == version)
        self.await_all_voting()

    def rebuild(self) -> None:
        """Damson's machine dies. It sets up another elsewhere, from the founders' draft"""
        dead, damson = self.damson, Machine(self.world, "damson-2")
        dead.crash()
        for key in ("validator.key", "operator.key"):
            shutil.copy(dead / key, damson.path)
        self.damson = self.members[self.members.index(dead)] = damson
        self.clients[damson] = self.clients.pop(dead)
        damson.install_next_release()
        shutil.copy(self.cedar / "checkpoint.json", self.draft)
        damson.run(f"init {self.founding} --dir . --replace 3 --address {damson.address()} --tls")
        self.turn_pruning_on(damson)
        damson.start()
        damson.await_ready()
        expect("its use of the checkpoint", "goes by the checkpoint" in (damson / "log").read_text(), True)
        self.post_all(damson)
        self.await_all_voting()

    def lose_another(self) -> None:
        """Birch crashes, so each block needs all the others. A client wakes that has slept all year"""
        self.birch.crash()
        self.post_all(self.elm)
        self.sleeper.run(f"balance 0 {PATIENTLY}")
        self.birch.start()
        self.await_all_voting()
        self.await_pruned(self.status()["height"])

    def audit(self) -> None:
        """With every machine off, the archive bears out all that the customers were told"""
        closing = [self.cedar.run(f"balance {customer.account} {PATIENTLY}") for customer in self.customers]
        self.cedar.run(f"checkpoint --out checkpoint.json {PATIENTLY}")
        self.world.wait_until(
            "all is archived", lambda: self.archiver.metric("archive_height") >= closing[-1]["height"]
        )
        self.world.crash_all()

        auditor, from_archive = self.auditor, "--net . --archive ../vault"
        auditor.install_next_release()
        shutil.copy(self.draft / "genesis.json", auditor.path)
        shutil.copy(self.cedar / "checkpoint.json", auditor.path)
        payments = [paid for customer in self.customers for paid in customer.notes("payments.jsonl")]
        audit = auditor.run(f"audit {from_archive}")
        expect("the audit", (audit["valid"], audit["operations"]["pay"]), (True, len(payments)))
        for customer, first, last in zip(self.customers, self.first_day, closing, strict=True):
            period = "--since 2020-01-01 --until now"
            statement = auditor.run(f"statement --account {customer.account} {period} {from_archive}")
            customer.reconcile(statement, payments)
            expect("the closing balance", statement["closing_balance"], last["balance"])
            auditor.run(
                f"receipt --from {customer.account} --name invoice-0 --receipt again.json {from_archive}"
            )
            saved, pinned = f"../{customer.name}/first.json", "--checkpoint checkpoint.json"
            auditor.run(f"receipt --renew {saved} --receipt renewed.json {from_archive}")
            for receipt in (saved, f"{pinned} again.json", f"{pinned} renewed.json"):
                proved = auditor.run(f"verify --genesis genesis.json {receipt}")
                expect("the first day's receipt", (proved["status"], proved["id"]), ("settled", first["id"]))
        print(f"All {len(payments)} payments settled once, in {audit['height']} blocks.")

    def live(self) -> None:
        began = time.monotonic()

        def announce(step: object) -> None:
            print(f"{time.monotonic() - began:4.0f} s  {step.__doc__}", flush=True)

        announce(self.found)
        self.found()
        load = Load(self.customers)
        changes = (self.archive, self.admit, self.retire, self.move, self.renew, self.replace_keys)
        for step in (*changes, self.upgrade, self.rebuild, self.lose_another):
            announce(step)
            step()
            load.check()
        load.finish()
        announce(self.audit)
        self.audit()


def main() -> None:
    binary = Path(sys.argv[1]) if sys.argv[1:] else Path(__file__).parents[2] / "target/debug/switchyard"
    if b"SWITCHYARD_TRIAL_RELEASE" not in binary.read_bytes():
        sys.exit(f"{binary} is not a build for tests: make one with `cargo test --workspace --no-run`")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    world = World(binary, Path(tempfile.mkdtemp(prefix="year-")))
    try:
        Year(world).live()
    except BaseException:
        traceback.print_exc()
        world.crash_all()
        print(f"FAILED. The folders, logs and records are in {world.path}", file=sys.stderr, flush=True)
        # The customers would otherwise wait out their patience.
        os._exit(1)
    shutil.rmtree(world.path)


if __name__ == "__main__":
    main()
