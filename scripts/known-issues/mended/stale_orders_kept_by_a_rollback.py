"""A rollback thaws no account that the backups hold frozen, and keeps a freeze although fast clocks dated an older unfreeze later.

Steps: account 0 is frozen, and backups are taken. Account 4 is frozen too. While all clocks are an hour fast, both are unfrozen.
The clocks are set right, and all go back to the backups. Account 4 is frozen again, and all go back a second time.
Expected: both accounts are frozen.
"""

import time

from lost_blocks import back_up, lose
from net import Net, expect
from wall_clocks import HOUR, own_clock

clock = own_clock()
with Net(4, "--accounts", 100, "--verifiers", 1, port=7400) as net:

    def order(what, account):
        return (
            net.until(60, what, "account", what, account, "--member", 0),
            net.settle(),
            time.sleep(1),
        )

    order("freeze", 0), back_up(net), order("freeze", 4)
    clock.set(HOUR), time.sleep(3)
    order("unfreeze", 0), order("unfreeze", 4)
    net.kill(range(4)), clock.set(0), lose(net)
    order("freeze", 4), lose(net, "second.json")
    frozen = [net.until(60, "a balance", "balance", account)["frozen"] for account in (0, 4)]
    figure = f"accounts 0 and 4 are frozen: {frozen}"
    expect(all(frozen), figure)
    print(figure)
