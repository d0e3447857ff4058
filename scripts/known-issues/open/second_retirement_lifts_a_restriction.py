"""A retirement lifts the overseer's restriction from the accounts that the leaver had taken over from an earlier one (S13).

CONTROL=1 leaves the second retirement out.
"""

import time

from iso_bank import FLAGS
from net import CONTROL, Net, expect, need
from orders import must


def retire(member, successor):
    net.ask("member", "now", "--retire", member, "--successor", successor)
    time.sleep(4)
    net.until(30, "no payment", "transfer", "--from", 0, "--to", 6, "--amount", 1)


def pays(account):
    return net.ask("transfer", "--from", account, "--to", 0, "--amount", 1000).get("status")


with Net(6, *FLAGS, port=7400) as net:
    must(net, "overseer", "now", "--overseer", 0)
    retire(5, 1)
    must(net, "overseer", "restrict", "--accounts-of", 1)
    need([pays(1), pays(5)] == ["frozen"] * 2, "the restriction does not cover both accounts")
    if not CONTROL:
        retire(1, 2)
    own, inherited, shown = pays(1), pays(5), must(net, "overseer", "show")["restrictions"]
    expect(
        [own, inherited] == ["frozen"] * 2,
        f"with no lift, account 1 is {own} and account 5 is {inherited}. The overseer still shows {shown}",
    )
