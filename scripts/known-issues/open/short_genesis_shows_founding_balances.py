"""The genesis that a sponsor hands to an institution shows other banks' founding balances (S15).

CONTROL=1 searches for balances that no account has.
"""

import random
import shutil
import struct

from guarded import Guarded
from net import CONTROL, expect


def shown(accounts_each):
    """Founds a network, and counts the balances that its client's genesis has in the clear."""
    net, balances = Guarded(), []
    draft = net.tmp / "draft"
    for v in range(4):
        net.home(v).mkdir()
        validator, operator, treasury = (net.key(v, kind) for kind in ("validator", "operator", "treasury"))
        own = [random.randrange(10**11, 10**12) for _ in range(accounts_each)]
        balances += own
        net.file(f"accounts-{v}.csv", "key,balance\n" + "".join(f"{treasury},{its}\n" for its in own))
        net.must(
            "genesis", "add", "--net", draft, *["--network-name", "Example", "--currencies", "EUR", "--issues", "EUR"] * (v == 0),
            "--name", f"m{v}", "--validator-key", validator, "--operator-key", operator,
            "--address", f"127.0.0.1:{21000 + 3 * v}", "--accounts", net.tmp / f"accounts-{v}.csv",
        )  # fmt: skip
    for v in range(4):
        net.must(
            "genesis",
            "sign",
            "--net",
            draft,
            "--accounts",
            net.tmp / f"accounts-{v}.csv",
            "--key",
            net.home(v) / "operator.key",
        )
    net.must("init", "--net", draft, "--dir", net.home(1), "--tls")
    text = (net.home(1) / "client/genesis.json").read_text()
    shutil.rmtree(net.tmp)
    sought = [its + CONTROL for its in balances]
    return sum(str(its) in text or struct.pack("<Q", its).hex() in text for its in sought)


few, many = shown(10), shown(500)
expect(
    few == many == 0,
    f"the institution's genesis shows {few} of 40 founding balances on one network, and {many} of 2,000 on the other",
)
