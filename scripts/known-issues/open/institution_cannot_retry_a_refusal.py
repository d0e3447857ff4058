"""An institution cannot try a refused payment again, by `transfer --retry` or `submit --only-refused`.

CONTROL=1 runs the same commands with a member's view.
"""

from iso_bank import FLAGS, A
from net import CONTROL, Net, brief, expect, need
from orders import enrol, must

with Net(4, *FLAGS, port=7400) as net:
    must(net, "overseer", "now", "--overseer", 3)
    enrol(net, A, 0, 4)
    view = () if CONTROL else ("--as-institution", A)
    pay = ("transfer", "--from", 4, "--to", 5, "--amount", 7, "--name", "invoice", *view)
    wages, results = net.file("wages.csv", "from,to,amount\n4,6,10\n4,7,20\n"), net.tmp / "results.csv"

    must(net, "overseer", "restrict", "--institution", A)
    need(net.ask(*pay).get("status") == "frozen", "the payment was not stopped")
    need(
        net.ask("submit", wages, "--name", "wages", "--results", results, *view).get("refused") == 2,
        "the file was not stopped",
    )
    must(net, "overseer", "lift", "--institution", A)

    single = net.ask(*pay, "--retry")
    file = net.ask("submit", results, "--only-refused", "--results", net.tmp / "again.csv", *view)
    paid = -net.gained(4)
    expect(
        paid == 37, f"the bank has paid {paid} of 37. --retry: {brief(single)}; --only-refused: {brief(file)}"
    )
