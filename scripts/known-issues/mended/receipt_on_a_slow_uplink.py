"""The command fetches a long receipt on a slow uplink."""

from net import BINARY
from slow_payers import TIMEOUT, expect_receipts

RECEIPT = [BINARY, "receipt", "--from", "5", "--name", "day", "--timeout", str(TIMEOUT)]

expect_receipts(7, ["24kbit"], lambda folder: [*RECEIPT, "--net", folder])
