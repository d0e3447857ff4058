"""A client for a Switchyard network that trusts nothing but the genesis."""

from ._native import Confirmation, Epochs, Genesis, SecretKey, Submission, check_receipt, check_receipt_file
from .client import AsyncClient, Client
from .errors import AlreadyFinal, Error, GivenUp, ProofError, Refused, Unanswered, Unfinished, UnfinishedAtUpgrade, UsedBeforeUpgrade
from .lines import Accept, After, Cancel, Content, Deal, FreezeAccount, Hold, Issue, Join, Line, Name, OpenAccounts, Order, Redeem, Reject, RekeyAccount, Release, ResumeCurrency, Terms, Transfer, new_id
from .network import Network
from .values import Account, Credit, Epoch, LineResult, Payment

__all__ = ['Accept', 'Account', 'After', 'AlreadyFinal', 'AsyncClient', 'Cancel', 'Client', 'Confirmation', 'Content', 'Credit', 'Deal', 'Epoch', 'Epochs', 'Error', 'FreezeAccount', 'Genesis', 'GivenUp', 'Hold', 'Issue', 'Join', 'Line', 'LineResult', 'Name', 'Network', 'OpenAccounts', 'Order', 'Payment', 'ProofError', 'Redeem', 'Refused', 'Reject', 'RekeyAccount', 'Release', 'ResumeCurrency', 'SecretKey', 'Submission', 'Terms', 'Transfer', 'Unanswered', 'Unfinished', 'UnfinishedAtUpgrade', 'UsedBeforeUpgrade', 'check_receipt', 'check_receipt_file', 'new_id']
