"""One mistyped payee in a paused currency keeps a whole file from being paid in a currency that has been
resumed.

Promises: "a refused line does not stop the rest" (docs/guides/payment-files.md), and once the issuer has
resumed a currency, its payers can run their undone payments again (docs/guides/settling.md).

Steps: a file in euros has one payee whose account is in dollars. That line is `wrong_currency`, and the
other two settle. A recovery undoes the file. The euro is resumed, the dollar is not yet, and the payer
runs the file again under its name.

Expected: two lines settle, as before. Got: exit 4 and every line `unknown`, until the dollar's issuer
resumes. With CONTROL=1 the dollar is resumed too.
"""

from lost_blocks import back_up, lose
from net import CONTROL, Net, brief, expect, need

with Net(4, "--accounts", 100, "--currencies", "EUR,USD", port=7400) as net:
    wages = net.file("wages.csv", "from,to,amount\n1,2,900\n1,5,800\n1,3,700\n")
    net.settle()
    back_up(net)
    need(net.ask("submit", wages, "--name", "wages").get("settled") == 2, "not paid")
    lose(net)
    for code in ("EUR", "USD") if CONTROL else ("EUR",):
        net.until(30, "no resumption", "currency", "resume", code)

    again = net.ask("submit", wages, "--name", "wages")
    print(brief(again))
    mended = net.file("mended.csv", "from,to,amount\n1,2,900\n1,3,700\n")
    print("without that line:", brief(net.ask("submit", mended, "--name", "wages"), "exit", "error"))
    paid = net.gained(2) + net.gained(3)
    figure = f"the rerun exits with {again['exit']}, and {paid} of the 1600 that were undone is paid"
    expect(paid == 1600, figure)
    print(figure)
