"""The programs on the client's page, and the service that release 0.6.0 had there, run as they stand."""

import re
import signal
import sqlite3
import subprocess
import sys
import time
from contextlib import closing, suppress
from pathlib import Path

from networks import OPENING_BALANCE, Cluster, dated

from switchyard import Client, Transfer, check_receipt

HERE = Path(__file__).parent
FIRST, *FURTHER = re.findall(r"```python\n(.*?)```", (HERE.parent / "README.md").read_text(), re.DOTALL)
SERVICE = (HERE / "programs/service-of-0.6.0.txt").read_text()


def stored(folder: Path, column: str) -> list[bytes]:
    with closing(sqlite3.connect(folder / "payments.db")) as db, suppress(sqlite3.OperationalError):
        return [row[0] for row in db.execute(f"SELECT {column} FROM payments WHERE {column} NOT NULL")]
    return []


def test_the_first_program_pays_once(folder: Path) -> None:
    for repeat in (False, True):
        printed = subprocess.check_output([sys.executable, "-c", FIRST], cwd=folder.parent, text=True)
        assert printed == f"settled {repeat} {OPENING_BALANCE + 250}\n"


def test_the_further_programs_print_what_their_comments_say(folder: Path) -> None:
    program = FIRST + "".join(FURTHER)
    printed = subprocess.check_output([sys.executable, "-c", program], cwd=folder.parent, text=True)
    assert printed.splitlines()[1:] == re.findall(r"print\(.*  # (.*)", "".join(FURTHER))


def test_the_service_pays_each_invoice_once_across_a_crash_and_a_lost_database(cluster: Cluster) -> None:
    folder, count = cluster.folder, 2_500
    total = sum(range(1, count + 1))
    lines = [f"invoice-{number},2,{number}\n" for number in range(1, count + 1)]
    (folder / "invoices.csv").write_text("".join(lines) + "to-nobody,99,5\n")
    (folder / "pay.py").write_text(SERVICE)
    service = [sys.executable, "pay.py", ".", "invoices.csv"]

    with Client(cluster.network) as client:
        client.latest_account(2)
        # Without a quorum, the service has sent payments and heard of none when it is killed.
        for validator in (2, 3):
            cluster.nodes[validator].send_signal(signal.SIGSTOP)
        with subprocess.Popen(service, cwd=folder) as crashing:
            while not stored(folder, "signed"):
                assert crashing.poll() is None
                time.sleep(0.05)
            time.sleep(1)
            crashing.kill()
        for validator in (2, 3):
            cluster.nodes[validator].send_signal(signal.SIGCONT)
        assert not stored(folder, "outcome")

        for _ in range(2):
            printed = subprocess.check_output(service, cwd=folder, text=True)
            assert printed == f"('settled', {count}, {total}) ('unknown_account', 1, 5)\n"
            assert client.latest_account(2).balance == 10**9 + total
            assert check_receipt(cluster.network.genesis, stored(folder, "receipt")[0])
            (folder / "payments.db").unlink()
            # The second run reads two joined files as a spreadsheet saves them, after runs with mistakes.
            for mistake in ("to-nobody,99,-5\n", "n" * 65 + ",2,5\n", "to-nobody\u200b,2,5\n"):
                (folder / "invoices.csv").write_text(mistake)
                assert subprocess.run(service, cwd=folder, capture_output=True).returncode == 1
            saved = lines[0] + "\ufeff" + "".join(lines[1:]) + "\n to-nobody ,99,5\n"
            (folder / "invoices.csv").write_text(saved, encoding="utf-8-sig", newline="\r\n")


def test_the_service_pays_once_its_wrong_key_is_mended(cluster: Cluster) -> None:
    (cluster.folder / "invoices.csv").write_text("invoice-17,2,1050\n")
    for key, status in (("1", 1), ("PAYER", 0)):
        program = SERVICE.replace("test_account_key(PAYER)", f"test_account_key({key})")
        ran = subprocess.run([sys.executable, "-c", program, ".", "invoices.csv"], cwd=cluster.folder)
        assert ran.returncode == status
    assert cluster.run("balance 2")["balance"] == 10**9 + 1050


def test_the_service_pays_once_its_fast_clock_is_right_again(cluster: Cluster) -> None:
    folder = cluster.folder
    (folder / "invoices.csv").write_text("invoice-17,2,1050\n")
    early = dated(
        cluster.network, cluster.network.genesis.test_account_key(0), Transfer(0, 2, 1050), 3600, "invoice-17"
    )
    with closing(sqlite3.connect(folder / "payments.db")) as db, db:
        db.execute("CREATE TABLE payments (name PRIMARY KEY, payee, amount, signed, outcome, receipt)")
        db.execute("INSERT INTO payments VALUES ('invoice-17', 2, 1050, ?, NULL, NULL)", [early.encode()])
    subprocess.run([sys.executable, "-c", SERVICE, ".", "invoices.csv"], cwd=folder, timeout=60, check=True)
    assert cluster.run("balance 2")["balance"] == 10**9 + 1050
