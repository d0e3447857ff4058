"""A bank's acknowledgement of a pacs.009 must not accept its own pacs.008 with the same TxId."""

import os
import runpy
from pathlib import Path

os.environ["ACCEPT"] = "1"
runpy.run_path(str(Path(__file__).with_name("iso_answer_fits_the_opposite_payment.py")))
