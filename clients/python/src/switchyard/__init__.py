"""A client for a Switchyard network that trusts nothing but the genesis."""

from .async_client import AsyncClient
from .client import Client
from .credits import Credit
from .crypto import SecretKey
from .encoding import ProofError
from .epochs import Epochs
from .errors import AlreadyFinal, GivenUp, Refused, Unanswered, UsedBeforeUpgrade
from .genesis import Account, Genesis
from .network import Network
from .receipt import Confirmation, check_receipt, check_receipt_file
from .submission import Content, Name, Submission, Transfer, new_id

__all__ = [
    "Account",
    "AlreadyFinal",
    "AsyncClient",
    "Client",
    "Confirmation",
    "Content",
    "Credit",
    "Epochs",
    "Genesis",
    "GivenUp",
    "Name",
    "Network",
    "ProofError",
    "Refused",
    "SecretKey",
    "Submission",
    "Transfer",
    "Unanswered",
    "UsedBeforeUpgrade",
    "check_receipt",
    "check_receipt_file",
    "new_id",
]
