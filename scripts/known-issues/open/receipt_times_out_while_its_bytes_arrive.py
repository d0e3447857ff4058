"""The command fetches a long receipt on an uplink of 24 kbit/s. Its bytes keep coming, so it should wait."""

from net import BINARY
from slow_payers import TIMEOUT, expect_receipts

RECEIPT = [BINARY, "receipt", "--from", "5", "--name", "day", "--timeout", str(TIMEOUT)]

expect_receipts(7, ["24kbit"], lambda folder: [*RECEIPT, "--net", folder], may_time_out=False)
