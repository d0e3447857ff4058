"""After an account has got a new key, a promotion succeeds although the first adapter goes on paying from the old key's other account.

CONTROL=1 gives no account a new key.
"""

import time

from json_bank import FLAGS
from net import CONTROL, Net, expect, need
from orders import new_key, open_funded
from standbys import begin_promotion, keys, promote, standby

with Net(4, *FLAGS, port=7400) as net:
    net.settle()
    # Which of its fences an adapter watches is left to chance, so it takes several pairs.
    for n in range(8):
        (old, old_public), (new, new_public) = (new_key(net, f"{name}{n}") for name in "ab")
        named, other = open_funded(net, old_public, 2)
        first, second = (
            standby(net, 7500 + 2 * n + k, settings=keys((old, named), (new, named))) for k in (0, 1)
        )
        promote(first)
        if not CONTROL:
            need(
                net.ask("account", "rekey", named, "--public-key", new_public, "--member", 0)["exit"] == 0,
                "no new key",
            )
        time.sleep(1.5)
        need(
            all(first.pay(f"from-{its}", its, 1, "1.00")["http"] == 200 for its in (named, other)),
            "it does not pay",
        )
        if begin_promotion(second)()["exit"] == 0:
            time.sleep(4)
            expect(
                first.pay(f"later-{n}", other, 1, "1.00")["http"] != 200,
                "4 s after a promotion, the first adapter still pays",
            )
        first.stop()
        second.stop()
