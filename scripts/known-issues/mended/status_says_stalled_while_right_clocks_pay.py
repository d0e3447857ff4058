"""With two of seven validators down, three clocks fast and a hold open, transfers settle. So neither `status`
nor `/readyz` says stalled.

CONTROL=1 leaves the clocks right."""

import time
from types import SimpleNamespace

from net import CONTROL, Net, expect, need
from observed import is_ready
from wall_clocks import HOUR, Machines

with Net(7, "--accounts", 100, port=7400) as net:
    machines = Machines(net)
    net.settle()
    need(
        net.ask("hold", "place", "--from", 8, "--to", 9, "--amount", 5, "--expires-in", 900)["exit"] == 0,
        "no hold",
    )
    machines.kill([5, 6])
    machines.set([2, 3, 4], 0 if CONTROL else HOUR)
    time.sleep(20)
    state = net.ask("status")["state"]
    need(net.pay("--timeout", 20)["exit"] == 0, "no transfer settles")
    expect(state != "stalled", "`status` says stalled, but a transfer has settled")
    for v in range(5):
        deadline, validator = time.time() + 10, SimpleNamespace(http=f"http://127.0.0.1:{7402 + 3 * v}")
        while not is_ready(validator):
            expect(time.time() < deadline, f"validator {v} is unready, but a transfer has settled")
            time.sleep(0.2)
    warnings = str(net.ask("status"))
    expect(CONTROL or "accepts or joins wait" in warnings, f"no warning names the wait: {warnings}")
    print(state)
