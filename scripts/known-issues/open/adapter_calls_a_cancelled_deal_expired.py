"""An adapter calls a deal expired that was cancelled ten minutes before its deadline (S11).

CONTROL=1 does the same with a hold and its rejection.
"""

from json_bank import FLAGS, Bank, short
from net import CONTROL, Net, expect
from orders import must

with Net(4, *FLAGS, port=7400) as net:
    bank, deal = Bank(net, 0, 8080).start(), net.tmp / "deal.json"
    if CONTROL:
        must(net, "hold", "place", "--from", 0, "--to", 1, "--amount", 5, "--expires-in", 600)
    else:
        must(
            net,
            "deal",
            "make",
            deal,
            "--from",
            net.file("deal.csv", "account,net\n0,-5\n1,5\n"),
            "--expires-in",
            600,
        )
        must(net, "deal", "join", deal, "--account", 0)
    number = bank.feed()[0][0]["hold"]
    while_open = bank.get(f"/v1/holds/{number}")
    must(
        net,
        *(
            ("hold", "reject", number, "--reason", "AC04")
            if CONTROL
            else ("deal", "cancel", deal, "--account", 0)
        ),
    )
    afterwards = bank.get(f"/v1/holds/{number}")
    expect(afterwards.get("cause") != "expired", f"open: {short(while_open)}. Cancelled: {short(afterwards)}")
