"""After any rollback, `positions` lists a member 65535.

CONTROL=1 leaves the rollback out.
"""

from lost_blocks import back_up, lose
from net import CONTROL, Net, expect

with Net(4, "--accounts", 100, port=7400) as net:
    net.settle()
    if not CONTROL:
        back_up(net)
        net.settle()
        lose(net)
        net.settle()
    reply = net.until(30, "no positions", "positions", "--since", "2020-01-01", "--until", "now")
    members = sorted({row["member"] for row in reply["positions"]})
    expect(members == [0, 1, 2, 3], f"the positions are those of the members {members}")
