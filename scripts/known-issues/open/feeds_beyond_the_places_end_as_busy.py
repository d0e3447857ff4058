"""One client runs more feeds than a validator has places for followers. None should end on a sound network.

CONTROL=1 runs 60.
"""

import subprocess

from net import CONTROL, Net, expect
from vault import within

FEEDS = 60 if CONTROL else 130

with Net(1, "--accounts", 100, port=7400) as net:
    first, files = net.settle()["height"] + 1, [net.tmp / f"feed-{number}" for number in range(FEEDS)]
    command = ("credits", "--account", 1, "--from-height", first, "--timeout", 3, "--net", net.dir, "--json")
    for file in files:
        net.spawn(*command, stdout=file.open("w"), stderr=subprocess.DEVNULL)
    has_ended = within(20, lambda: any("too many clients follow" in file.read_text() for file in files))
    expect(not has_ended, f"one of {FEEDS} feeds has ended as busy")
