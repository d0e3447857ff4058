"""A payment file settles whole, and the validators' metrics and `audit` count one refused line for each payer.

CONTROL=1 makes the same payments one by one.
"""

from net import CONTROL, Net, expect, need
from orders import must

PAYERS = range(10, 30)

with Net(4, "--accounts", 100, port=7400) as net:
    if CONTROL:
        for payer in PAYERS:
            must(net, "transfer", "--from", payer, "--to", 50, "--amount", 5, "--name", "payroll")
    else:
        file = net.file("pay.csv", "from,to,amount\n" + "".join(f"{payer},50,5\n" for payer in PAYERS))
        need(must(net, "submit", file, "--name", "payroll")["settled"] == len(PAYERS), "not all have settled")
    operations = must(net, "audit")["operations"]
    expect(not operations.get("refused"), f"nothing was refused, but the audit says {operations}")
