"""After a rollback, `status` exits with 0 and gives no warning while the only currency is paused.

CONTROL=1 has the issuer resume it.
"""

import json

from lost_blocks import back_up, lose
from net import CONTROL, Net, brief, expect
from orders import must

with Net(4, "--accounts", 100, "--currencies", "EUR", port=7400) as net:
    back_up(net)
    net.settle()
    lose(net)
    if CONTROL:
        must(net, "currency", "resume", "EUR")
    status, paid = net.ask("status"), net.pay("--timeout", 5)
    expect(
        paid["exit"] == 0 or status["exit"] != 0 or "paused" in json.dumps(status).lower(),
        f"no account can pay, and status says {brief(status, 'exit', 'state', 'suspended', 'warnings')}",
    )
