"""Renewed certificates outlast a recovery from older backups. If not, the runbook must mend that."""

import shutil
import sys
import tempfile
from os import environ
from pathlib import Path

from net import CONTROL, expect

sys.path.append(str(Path(__file__).parents[2] / "year"))
from run import Year
from world import World

world = World(Path(environ["BIN"]) / "switchyard", Path(tempfile.mkdtemp()))
year = Year(world)
members, drafter = year.members, year.cedar


def reaches_all(member):
    return [row["answered"] for row in member.attempt("status")[1].get("validators", [])] == [True] * 4


def await_all_in_reach():
    world.wait_until("every client reaches every validator", lambda: all(map(reaches_all, members)))


def renew():
    for member in members:
        (member / "next").mkdir()
        member.run("keygen --api-tls . --host 127.0.0.1 --stage")
        member.run("keygen --client-tls next")
        year.post(member, "--api-certificates api.pem api.pem.next")
        year.post(member, "--client-certificates client/client.pem next/client.pem")
    await_all_in_reach()
    for member in members:
        for ending in ("key", "pem"):
            (member / f"api.{ending}.next").rename(member / f"api.{ending}")
            (member / f"next/client.{ending}").rename(member / f"client/client.{ending}")
    await_all_in_reach()


def restart_all(source, copy):
    for member in members:
        member.stop()
    for member in members:
        shutil.rmtree(member / copy, ignore_errors=True)
        shutil.copytree(member / source, member / copy)
        member.start()


def add(certificate, trusted):
    with trusted.open("a") as file:
        file.write(certificate.read_text())


year.found()
restart_all("data", "backup")
if not CONTROL:
    renew()
year.post_all(drafter)
restart_all("backup", "data")

for member in members:
    for client in {member, drafter}:
        add(client / "client/client.pem", member / "clients.pem")
        add(member / "api.pem", client / "client/api-ca.pem")
world.wait_until("the drafter reaches every validator", lambda: reaches_all(drafter))
drafter.run("recover propose ../decision.json --accept-loss --timeout 60")
for member in members:
    member.run("recover approve ../decision.json --key operator.key --accept-risk")
drafter.run("recover submit ../decision.json --timeout 60")
are_kept = all(map(reaches_all, members))

for member in members:
    year.post_all(member)
await_all_in_reach()
world.crash_all()
expect(are_kept, "until the members posted their records again, their clients could not reach all validators")
