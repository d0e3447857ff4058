"""A payment file that is run again calls a line unpaid which `--only-refused` has paid, with no word of that retry.

CONTROL=1 leaves the retry out, so that the line is truly unpaid.
"""

import subprocess

from net import BINARY, CONTROL, Net, expect, need

with Net(4, "--accounts", 200, port=7400) as net:
    file, results = (
        net.file("wages.csv", "from,to,amount\n1,20,900\n1,21,1000000000\n"),
        net.tmp / "results.csv",
    )
    need(net.ask("submit", file, "--name", "wages", "--results", results)["refused"] == 1, "no refusal")
    need(net.ask("transfer", "--from", 2, "--to", 1, "--amount", 1000)["exit"] == 0, "no funds")
    if not CONTROL:
        need(net.ask("submit", results, "--only-refused")["settled"] == 1, "no retry")
    again = subprocess.run(
        [BINARY, "submit", file, "--name", "wages", "--net", net.dir], capture_output=True, text=True
    )
    said = again.stdout + again.stderr + str(net.ask("submit", file, "--name", "wages"))
    is_told = any(word in said for word in ("retried", "tried again", "+refused"))
    expect(
        is_told or not net.gained(21),
        f"account 21 has gained {net.gained(21)}, and the rerun says only: {again.stderr.splitlines()[-1]}",
    )
