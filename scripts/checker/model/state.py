"""The state of one chain at every height."""

from __future__ import annotations

from bisect import bisect_right
from collections import Counter, defaultdict, namedtuple
from collections.abc import Callable, Hashable
from typing import Any

from formats import quorum
from formats.basics import SECOND
from formats.genesis import Genesis
from kinds import Json, Parsed

Account = namedtuple("Account", "member currency key balance held frozen institution", defaults=[None])
Hold = namedtuple("Hold", "frm to amount until state accepted placed ended is_kept labels version")
DealState = namedtuple("DealState", "state joined until placed ended is_kept")
Currency = namedtuple("Currency", "code issuer supply paused")
RETIRED = Account(65535, 0, None, 0, 0, True)
NO_LABELS = "", None, None, False
MONTH, MEMORY = 31 * 86400 * SECOND, 65 * SECOND


class State:
    def __init__(
        self, genesis: Genesis, blocks: list[Parsed], expect: Callable[..., None], decisions: list[Json]
    ) -> None:
        self.decisions = decisions
        self.genesis = genesis
        self.report = expect
        self.state = {}
        self.past = defaultdict(list)
        self.undo = []
        self.height = 0
        self.headers = [None]
        self.times = [genesis.time]
        self.configs = {1: genesis.config}
        self.config = genesis.config
        self.ids = {}
        self.names = defaultdict(list)
        self.lines = {}
        self.refs = defaultdict(list)
        self.tags = defaultdict(list)
        self.rows = defaultdict(list)
        self.notices = defaultdict(list)  # Lines of which their payee must hear
        self.entries = {}
        self.successors = {}
        self.changes = []
        self.switch = None
        self.recoveries = []
        self.opened = {}
        self.admitted = {}
        self.salvages = {}
        self.last_rollback = 0  # The height of the last one that has led into version 4
        self.suspended = set()  # By the member that opened the accounts
        self.awaited = set()  # The members at the last rollback, until a quorum of them has resumed
        self.last_suspension = 0
        self.overseer, self.awaits_overseer, self.restrictions = None, False, {}
        self.records = {}  # By the institution's number
        self.ordered = {}  # The newest key that each validator and operator has ordered
        # For an account and a key, the time of the block in which it gave that up or got it back, in this generation
        self.given_up, self.returned = {}, {}
        self.standing = []  # Freezes, thaws and accounts' new keys
        self.announced, self.threshold = {}, None
        self.issued = {}  # For a currency and a name, who has changed the supply
        self.refused = {}  # For a join or an accept, the time in the last id that was refused
        self.lacking = {}  # For each payer, the least that a line of this proposal has lacked
        self.open, self.overdue, self.mix, self.new_keys = {}, Counter(), Counter(), set()
        n, test = genesis.n, genesis.test
        for a in range(test["accounts"]):
            self.put(a, Account(a % n, a // n % 2, genesis.key(a)[0], test["opening_balance"], 0, False))
        for k, x in enumerate(genesis.currencies):
            self.put(
                ("currency", k),
                Currency(x["code"], x["issuer"], test["opening_balance"] * test["accounts"] // 2, False),
            )
        self.put("count", test["accounts"])
        self.put("frozen members", ())
        self.commit()
        for block in blocks:
            self.apply(block)
        self.top = self.height

    def expect(self, ids: str, holds: object, what: str) -> None:
        self.report(ids, holds, f"block {self.height}: {what}", self.header.hash)

    def put(self, key: Hashable, value: object) -> None:
        self.undo.append((key, self.state.get(key)))
        self.state[key] = value

    def commit(self) -> None:
        for key in {key for key, _ in self.undo}:
            self.past[key].append((self.height, value := self.state[key]))
            if type(key) is tuple and key[0] in ("hold", "share"):
                if value and (key[0] == "share" or value.state == "open"):
                    self.open[key] = value[1] if key[0] == "share" else value.until
                else:
                    self.open.pop(key, None)
        self.undo = []

    def at(self, key: Hashable, height: int) -> Any:
        past = self.past.get(key, ())
        k = bisect_right(past, height, key=lambda change: change[0])
        return past[k - 1][1] if k else None

    def account(self, a: int) -> Account | None:
        return self.state.get(a) or (RETIRED if a < self.state["count"] else None)

    def frozen(self, a: int) -> bool:
        return self.account(a).frozen or self.answers_for(a) in self.state["frozen members"]

    def open_record(self, a: int) -> Any:
        x = self.records.get(self.account(a).institution)
        return x if x and x.opened else None

    def answers_for(self, a: int) -> int:
        return x.sponsor if (x := self.open_record(a)) else self.account(a).member

    def is_suspended(self, a: int) -> bool:
        if not self.account(a):
            return False
        member = self.answers_for(a)
        return self.awaits_overseer or (member in self.suspended and self.carer(member) is not None)

    def issuers_wait(self) -> bool:
        present = self.awaited & set(self.config.members)
        return bool(present) and len(present - self.suspended) < quorum(len(present), "byzantine")

    def currency(self, a: int) -> Currency:
        return self.state["currency", self.account(a).currency]

    def change(self, key: Hashable, /, **fields: Any) -> None:
        self.put(key, self.state[key]._replace(**fields))

    def move(self, a: int, balance: int = 0, held: int = 0) -> None:
        self.change(a, balance=self.state[a].balance + balance, held=self.state[a].held + held)

    def view(self, a: int, height: int) -> Json | None:
        x = self.at(a, height) or (RETIRED if a < self.at("count", height) else None)
        return x and {
            **x._asdict(),
            "frozen": x.frozen or (not x.institution and x.member in self.at("frozen members", height)),
            "fence": self.at(("fence", x.key), height) or 0,
        }

    def carer(self, member: int) -> int | None:
        while member in self.successors:
            member = self.successors[member]
        return member
