"""A part of a statement can have many times the entries that `limit` allows, since several blocks share one time.

CONTROL=1 pays 1,000 lines at a time.
"""

from json_bank import FLAGS, Bank
from net import CONTROL, Net, expect, need

FILES, LINES = (20, 1000) if CONTROL else (1, 100_000)

with Net(4, *FLAGS, port=7400) as net:
    file = net.file("file.csv", "from,to,amount\n" + "2,1,1\n" * LINES)
    for name in range(FILES):
        need(
            net.ask("submit", file, "--name", name, "--results", net.tmp / f"{name}.csv")["exit"] == 0,
            "not paid",
        )
    bank, query, parts = Bank(net, 1, 8081).start(), "since=2020-01-01&limit=2000", []
    while query:
        need((part := bank.get(f"/v1/accounts/1/statement?{query}"))["http"] == 200, part)
        parts.append([(entry["height"], entry["index"]) for entry in part["entries"]])
        query = part.get("next")
    need(
        len(set().union(*parts)) == sum(map(len, parts)) == FILES * LINES,
        "entries are missing, or come twice",
    )
    largest = max(parts, key=len)
    figures = f"with limit=2000, the largest of {len(parts)} parts has {len(largest):,} entries from {len(dict(largest))} blocks"
    expect(len(largest) <= 2000, figures)
