"""Checks receipts and proofs of accounts and of freshness in pure Python, as an independent check.

It is written from crates/types/README.md, and shares no code with the validator or with the rest
of this package. It needs the extra `verifier`.
"""

from .encoding import NewerFormat, ProofError
from .epochs import Epochs, NeedsCheckpoint
from .freshness import check_latest, check_standing
from .genesis import Account, Genesis
from .receipt import ProvedLine, ProvedSubmission, check_line_receipt, check_receipt, check_receipt_file
from .state import check_account

__all__ = [
    "Account",
    "Epochs",
    "Genesis",
    "NeedsCheckpoint",
    "NewerFormat",
    "ProofError",
    "ProvedLine",
    "ProvedSubmission",
    "check_account",
    "check_latest",
    "check_line_receipt",
    "check_receipt",
    "check_receipt_file",
    "check_standing",
]
