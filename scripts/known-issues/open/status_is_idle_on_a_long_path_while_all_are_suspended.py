"""On a path with a round trip of over a second, `status` exits with 0 while every member is suspended after a rollback.

CONTROL=1 leaves the path short.
"""

from detours import delay, relayed
from lost_blocks import back_up, lose
from net import CONTROL, Net, brief, expect, need


class Suspended(Net):
    def resume(self):
        pass


with Suspended(4, "--accounts", 100, port=7400) as net:
    back_up(net)
    net.settle()
    lose(net)
    need(net.ask("status").get("state") == "suspended", "the members are not suspended")
    afar, _ = relayed(net, delay(0 if CONTROL else 1.1))
    for _ in range(8):  # About every second call shows it.
        status = afar.ask("status")
        expect(
            status["exit"] != 0,
            f"every member is suspended, and status says {brief(status, 'exit', 'state')}",
        )
