"""The Python client fetches a long receipt on a slow uplink."""

import sys

from slow_payers import TIMEOUT, expect_receipts

PROGRAM = f"""
import pathlib, sys, switchyard
network = switchyard.Network.load(pathlib.Path(sys.argv[1]))
try:
    switchyard.Client(network, timeout_seconds={TIMEOUT}).receipt(5, "day")
except switchyard.Unanswered as error:
    print(error, file=sys.stderr)
    sys.exit(3)
"""

expect_receipts(4, ["48kbit", "24kbit"], lambda folder: [sys.executable, "-c", PROGRAM, folder])
