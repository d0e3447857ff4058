"""The paying adapter of a pair stays a standby after a restart, if a key has been listed since or an account has got another.

CONTROL=1 restarts it twice with neither change.
"""

import time

from json_bank import FLAGS
from net import CONTROL, Net, expect, need
from orders import new_key, open_funded
from standbys import keys, promote, standby, status

with Net(4, *FLAGS, port=7400) as net:
    net.settle()
    (old, old_public), (further, further_public), (next_one, next_public) = (
        new_key(net, name) for name in "abc"
    )
    named, other = open_funded(net, old_public, 2)
    (opened,) = open_funded(net, further_public)
    listed = keys((old, named), (next_one, named))
    first, second = (standby(net, port, settings=listed) for port in (7500, 7501))
    promote(first)

    def restart():
        first.stop()
        first.launch().is_ready_within(10)
        seen = status(first), status(second)
        promote(first)
        return seen

    if not CONTROL:
        first.configure(listed + keys((further, opened)))
    after_listing = restart()

    if not CONTROL:
        need(
            net.ask("account", "rekey", named, "--public-key", next_public, "--member", 0)["exit"] == 0,
            "no new key",
        )
    time.sleep(2)
    need(
        all(first.pay(f"from-{its}", its, 1, "1.00")["http"] == 200 for its in (named, other)),
        "it does not pay",
    )
    after_rekeying = restart()
    figure = f"the pair 10 s after a restart: {after_listing} with a further key, {after_rekeying} after an account's new key"
    expect(after_listing[0] == after_rekeying[0] == "pays", figure)
