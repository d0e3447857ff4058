"""A client for a Switchyard network that trusts nothing but the genesis."""

from .client import Client, Refused, Unanswered
from .crypto import SecretKey
from .encoding import ProofError
from .epochs import Epochs
from .genesis import Account, Genesis
from .network import Network
from .receipt import Confirmation, check_receipt
from .submission import Content, Name, Submission, Transfer, new_id

__all__ = [
    "Account",
    "Client",
    "Confirmation",
    "Content",
    "Epochs",
    "Genesis",
    "Name",
    "Network",
    "ProofError",
    "Refused",
    "SecretKey",
    "Submission",
    "Transfer",
    "Unanswered",
    "check_receipt",
    "new_id",
]
