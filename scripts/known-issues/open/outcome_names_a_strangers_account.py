"""`outcome` tells an institution the accounts of lines to which it is no party (S15).

An adapter has accepted several customers' holds in one submission, whose id the bank finds in its feed. CONTROL=1 accepts them one by one.
"""

import re
import subprocess
import time

from iso_bank import FLAGS, A, later
from json_bank import Bank
from net import CONTROL, Net, expect, need
from orders import enrol, must
from switchyard import Client, Network

OWN, PAYEE = 0, 1
PAIRS = [(2, 9), (3, 17), (OWN, PAYEE), (2, 25), (6, 33), (OWN, PAYEE)] * 2

with Net(4, *FLAGS, port=7400) as net:
    must(net, "overseer", "now", "--overseer", 3)
    enrol(net, A, 0, OWN)
    member = Bank(net, 1, 8081).start()

    def accept(hold):
        return member.call("PUT", f"/v1/holds/{hold}/accept", {})

    def outcome(id):
        words = "outcome", "--from", OWN, "--id", id, "--as-institution", A, "--timeout", 2, "--net", net.dir
        return net.spawn(*words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).communicate()[0]

    for turn in range(4):
        place = ("hold", "place", "--amount", 9, "--expires-in", 60)
        holds = [
            must(net, *place, "--from", a, "--to", b, "--name", f"{turn}-{n}")["hold"]
            for n, (a, b) in enumerate(PAIRS)
        ]
        time.sleep(0.5)
        answers = (
            map(accept, holds)
            if CONTROL
            else [its.result() for its in [later(accept, hold) for hold in holds]]
        )
        need(all(its["http"] == 200 for its in answers), "a hold was not accepted")

    bank = Client(Network.load(net.dir).for_institution(A))
    ids = {
        row.id for run in bank.feed_runs(1, bank.height(), account=OWN) for row in run if row.kind == "debit"
    }
    said = "".join(map(outcome, ids))
    strangers = sorted({int(its) for its in re.findall(r"account (\d+)", said)} - {OWN, PAYEE})
    expect(
        not strangers,
        f"from {len(ids)} of its own rows, the bank learns that the accounts {strangers} have accepted others' holds",
    )
