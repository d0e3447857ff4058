"""After a rollback, a new sponsor ends an institution's suspension, although nobody has repeated its lost orders (S9).

The old sponsor had replaced a stolen key in an undone block, and never resumes. CONTROL=1 retires it instead, with the same successor.
"""

import shutil
import time

from iso_bank import FLAGS, A
from lost_blocks import back_up
from net import CONTROL, Net, brief, expect, need
from orders import enrol, must, new_key

ABSENT, HEIR, ACCOUNT = 4, 2, 4

with Net(5, *FLAGS, port=7400) as net:
    everyone = range(net.size)
    must(net, "overseer", "now", "--overseer", 0)
    enrol(net, A, ABSENT, ACCOUNT)
    stolen, public = new_key(net, "stolen")
    must(net, "account", "rekey", ACCOUNT, "--public-key", public)
    theft = ("transfer", "--from", ACCOUNT, "--to", 5, "--amount", 500, "--key", stolen, "--timeout", 5)
    net.settle()
    time.sleep(1)
    back_up(net)
    must(net, "account", "rekey", ACCOUNT, "--public-key", new_key(net, "new")[1])
    need(net.ask(*theft)["exit"] != 0, "the stolen key still pays")

    net.kill(everyone)
    for v in everyone:
        shutil.rmtree(net.data(v))
        shutil.copytree(net.home(v) / "backup", net.data(v))
        for file in net.home(v).rglob(
            "orders"
        ):  # A machine keeps only the last 1,024, and a new one has none.
            file.unlink()
    net.restart(everyone)
    time.sleep(3)
    decision = net.tmp / "decision.json"
    net.until(40, "no decision", "recover", "propose", decision, "--accept-loss")
    for member in everyone:
        net.ask("recover", "approve", decision, "--accept-risk", "--member", member)
    must(net, "recover", "submit", decision)
    for member in 1, 2, 3, 0:
        must(net, "member", "resume", "--member", member)
    must(net, "currency", "resume", "EUR")
    net.until(30, "no payment", "transfer", "--from", 1, "--to", 2, "--amount", 1)
    before = net.ask(*theft)
    need("paused" in (before.get("status"), before.get("error")), f"the bank is not suspended: {before}")

    if CONTROL:
        must(net, "member", "now", "--retire", ABSENT, "--successor", HEIR)
        time.sleep(4)
    else:
        net.ask("overseer", "now", "--institution", A, "--sponsor", HEIR)
    after = net.ask(*theft)
    lost = -net.gained(ACCOUNT)
    expect(
        lost == 0,
        f"the replaced key has moved {lost}, and no sponsor has resumed for this bank: {brief(after)}",
    )
