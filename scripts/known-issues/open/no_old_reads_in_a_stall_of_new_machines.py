"""All four validators run, two of them on new machines. Block 1 cannot be read, against the runbook.

CONTROL=1 has the two lose only `data/`, and keep `mark` and `epochs`.
"""

import shutil
import time

from net import CONTROL, Net, brief, expect, need

with Net(4, "--accounts", 100, port=7400) as net:
    net.settle()
    time.sleep(2)
    net.kill([0, 1])
    for validator in 0, 1:
        shutil.rmtree(net.home(validator) / "data")
        for name in () if CONTROL else ("mark", "epochs"):
            (net.home(validator) / name).unlink(missing_ok=True)
    net.restart([0, 1])
    time.sleep(10)
    read = net.ask("block", 1, "--timeout", 8)
    need(read["exit"] in (0, 3), brief(read))
    expect(read["exit"] == 0, brief(read))
    print("block 1 was read")
