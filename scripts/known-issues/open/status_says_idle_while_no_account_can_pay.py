"""After a rollback, `status` exits with 0 while no account can pay, because the overseer has not resumed.

CONTROL=1 has the overseer resume too.
"""

from lost_blocks import back_up, lose
from net import CONTROL, Net, expect, need
from orders import must


class SlowOverseer(Net):
    def resume(self):
        for member in (1, 2, 3, 0) if CONTROL else (1, 2, 3):
            must(self, "member", "resume", "--member", member)


with SlowOverseer(4, "--accounts", 100, port=7400) as net:
    must(net, "overseer", "now", "--overseer", 0)
    net.settle()
    back_up(net)
    net.settle()
    lose(net)
    paid = [
        net.ask("transfer", "--from", account, "--to", 9, "--amount", 1, "--timeout", 5)
        for account in range(4)
    ]
    can_pay, status = any(reply["exit"] == 0 for reply in paid), net.ask("status")
    need(can_pay == CONTROL, "the overseer does not decide whether accounts can pay")
    expect(
        can_pay or status["exit"] != 0,
        f"no member's account can pay, and status exits with 0 as {status.get('state')}",
    )
