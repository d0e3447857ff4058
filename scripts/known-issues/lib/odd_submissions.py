"""Every kind of signed submission, with extreme fields, alone and in streams."""

import collections
import contextlib
from collections.abc import Sequence
from typing import Any

import grpc
from nacl.signing import SigningKey
from odd_values import ACCOUNTS, ADDRESSES, BICS, KEYS, TEXTS, URLS, Dice, Facts
from raw_api import (
    SERVICE,
    U16,
    U32,
    U64,
    Api,
    Refused,
    Signer,
    contact,
    deal,
    fields,
    hold_id,
    line,
    lines,
    message,
    name,
    now,
    option,
    order,
    public,
    registry,
    sized,
    transfer,
    transfers,
    u8,
    u16,
    u32,
    u64,
)


class Writer:
    """Correctly signed submissions with extreme fields. It never halts the network by a motion that is meant to."""

    def __init__(
        self, dice: Dice, signer: Signer, apis: Sequence[Api], facts: Facts, governs: bool = True
    ) -> None:
        self.d, self.signer, self.apis, self.facts, self.governs = dice, signer, apis, facts, governs

    def account(self) -> int:
        d = self.d
        return (
            d.choice([0, 1, d.randrange(24), d.randrange(24), d.randrange(self.facts.accounts)])
            if d.random() < 0.9
            else d.near(self.facts.accounts, top=U32)
        )

    def amount(self) -> int:
        return (
            self.d.choice([1, 1, 5, 100])
            if self.d.random() < 0.65
            else self.d.near(10**9, U64 - 10**11, 2**62)
        )

    def time(self) -> int:
        d = self.d
        if d.random() < 0.7:
            return now() + d.choice([0, 30_000, 300_000, 2 * 10**6, 10**7, 300 * 10**6, 31 * 86400 * 10**6])
        return d.near(now(), now() - 65 * 10**6, 253402207200 * 10**6, 253402300800 * 10**6)

    def key_of(self, account: int) -> SigningKey:
        return self.signer.account(self.facts.owner.get(account, account))

    def new_key(self) -> tuple[int | None, bytes]:
        d = self.d
        number = d.randrange(KEYS)
        return (
            (number, public(self.signer.account(number)))
            if d.random() < 0.9
            else (None, d.choice([bytes(32), b"\1" + bytes(31), b"\xff" * 32]))
        )

    def one_line(self, actor: int, is_last: bool) -> tuple[bytes, Any]:
        d, facts = self.d, self.facts
        tag = d.seldom(d.choice([bytes(16), b"\xff" * 16, d.randbytes(16), b"\1" * 16]), 0.4)
        labels = {
            "reference": d.choice(TEXTS),
            "tag": tag,
            "mark": d.seldom(d.choice([bytes(32), b"\xff" * 32, d.randbytes(32)])),
            "returns": bool(tag and d.random() < 0.3),
        }
        linked, kind = (
            not is_last and d.random() < 0.3,
            d.choice(
                [
                    "pay",
                    "pay",
                    "hold",
                    "hold",
                    "answer",
                    "answer",
                    "join",
                    "join",
                    "cancel",
                    "issue",
                    "redeem",
                ]
            ),
        )
        payee = d.choice([self.account(), actor, actor ^ 1, actor ^ 2, actor + 8])
        if kind == "answer" and (own := [its for its in facts.holds[-60:] if its[2] == actor]):
            id, payer, _, held, placed = d.choice(own)
            labels = placed if d.random() < 0.5 else d.choice([labels, {}, {}])
            if d.random() < 0.6:
                return line(
                    payer,
                    actor,
                    min(held, d.near(held, 1)),
                    b"\2" + id + u64(d.choice([held] * 5 + [U64])),
                    linked=linked,
                    **labels,
                ), None
            return line(
                payer, actor, held, b"\3" + id + d.choice([b"AC04", b"0000"]), linked=linked, **labels
            ), None
        if kind in ("join", "cancel"):
            own = [its for its in facts.deals[-20:] if actor in dict(its[1])]
            if own and d.random() < 0.7:
                body, parties = d.choice(own)
            else:
                others = d.choice(
                    [[actor ^ 1], [actor ^ 1, actor ^ 2], [actor + 8], [min(self.account(), 2**29 - 1)]] * 3
                    + [range(ACCOUNTS), range(1023)]
                )
                accounts, size = sorted({actor, *others}), d.choice([0, 1, 1, 7, self.amount()])
                nets = ([size, -size] + [0] * len(accounts))[: len(accounts)]
                d.shuffle(nets)
                parties = list(zip(accounts, nets, strict=False))
                body = deal(d.randbytes(16), self.time(), parties)
                facts.deals.append((body, parties))
            debit = max(0, -dict(parties)[actor]) if kind == "join" else 0
            return line(
                actor, actor, debit, (b"\5" if kind == "join" else b"\6") + body, linked=linked, **labels
            ), None
        amount = self.amount()
        if kind == "hold":
            return line(actor, payee, amount, b"\1" + u64(self.time()), linked=linked, **labels), (
                actor,
                payee,
                amount,
                labels,
            )
        if kind in ("issue", "redeem") and (actor in facts.issuers or d.random() < 0.1):
            self.needs_name = True
            return line(
                actor,
                payee if kind == "issue" else actor,
                amount,
                b"\7" if kind == "issue" else b"\10",
                linked=linked,
                **labels,
            ), None
        return line(actor, payee, amount, linked=linked, **labels), None

    def payment(self) -> tuple[Any, ...]:
        d, self.needs_name = self.d, False
        first = d.choice([self.account(), self.account(), d.choice(self.facts.issuers)])
        count = d.choice([1] * 12 + [2, 2, 3, 3, 9, 40, 1999, 2000])
        actors = [first] + [(first + KEYS * d.choice([0, 0, 0, 1, 2])) & U32 for _ in range(count - 1)]
        if count > 100 or d.random() < 0.1:
            action, holds = (
                transfers([transfer(its, self.account(), d.choice([0, 1, 1, U64])) for its in actors]),
                [],
            )
        else:
            made = [self.one_line(its, place == count - 1) for place, its in enumerate(actors)]
            action, holds = lines([its for its, _ in made]), [its for _, its in made]
        return self.key_of(first), action, (0, first), list(collections.Counter(actors).values()), holds

    def names(self) -> bytes:
        d = self.d

        def bic():
            return d.choice(
                [
                    "0" * 11,
                    "Z" * 8 + "XXX",
                    "".join(d.choices("AZ09", k=8)) + d.choice(["XXX", "000"]),
                    "AAAADEFF001",
                ]
            )

        def ids():
            return d.choice([":", "~" * 41, "a:", ":b", "\"<&>'\\", "1", "DEBLZ:" + str(d.randrange(999))])

        return sized([sized(bic()) for _ in range(d.choice([0, 1, 1, 1, 2, 16]))]) + sized(
            [sized(ids()) for _ in range(d.choice([0, 0, 1, 2]))]
        )

    def member_order(self) -> tuple[Any, ...]:
        d, facts, signer = self.d, self.facts, self.signer
        member, account = d.choice([0, 0, 1, 2, 3]), self.account()
        number, key = self.new_key()
        count, currency = (
            d.choice([1, 1, 1, 2, 3, 0] + [65536, 65537] * (d.random() < 0.1)),
            d.choice([0, 1, d.near(2, top=255)]),
        )
        institution, other = (
            d.near(1, 2, facts.institutions, facts.institutions, top=U16),
            d.near(0, 1, 3, top=U16),
        )
        motion, self.on_success = u64(d.choice([facts.motions] * 6 + [d.near()])), None
        approvers = d.choice(
            [range(4)] * 6
            + [range(3), range(2), [], [0, 0, 1, 2], [2, 1, 0], [0, 1, 2, U16], [0, 1, 2, 4], range(1024)]
        )

        def certificates(most):
            return d.seldom([d.randbytes(32) for _ in range(d.choice([0, 1, most]))])

        kind = d.choice(
            [
                "open",
                "opens",
                "freeze",
                "rekey",
                "post",
                "enrol",
                "name",
                "adopt",
                "record",
                "record",
                "its_accounts",
                "restrict",
                "fence",
            ]
            * 2
            + ["switch", "currency", "activate", "import", "overseer", "members", "validator"] * self.governs
        )
        if kind == "open":
            self.on_success, action = (number, 1), order(member, 0, key)
        elif kind == "opens":
            self.on_success, action = (number, count), order(member, 7, key + u8(currency) + u32(count))
        elif kind == "freeze":
            action = order(
                member := d.choice([member, account % 4]),
                1,
                u32(account) + u8(account > 8 and d.random() < 0.3),
            )
        elif kind == "rekey":
            self.on_success, action = (number, -account), order(member := account % 4, 2, u32(account) + key)
            if account < 8:
                return self.member_order()
        elif kind == "post":
            action = order(
                member,
                12,
                contact(
                    d.seldom(d.choice(ADDRESSES), 0.5),
                    d.seldom(d.choice(ADDRESSES), 0.5),
                    certificates(32),
                    certificates(32),
                ),
            )
        elif kind == "enrol":
            action = registry(member := 0, b"\2" + u16(other) + self.names())
        elif kind == "name":
            action = registry(member := 0, b"\3" + u16(institution) + self.names())
        elif kind == "adopt":
            action = registry(
                member,
                b"\4"
                + u16(institution)
                + sized(
                    [
                        u32(self.account()) + u32(d.choice([0, 1, 1, 2, 65535]))
                        for _ in range(d.choice([1, 1, 2, 3]))
                    ]
                ),
            )
        elif kind == "record":
            accounts = sized(
                [
                    u32(d.choice([self.account(), member + 4 * d.randrange(6, 50)]))
                    for _ in range(d.choice([0, 1, 1, 1, 2, 64]))
                ]
            )
            lists = b"".join(
                option((its and sized(its)) or None) for its in (certificates(4), certificates(4))
            )
            action = registry(
                member,
                b"\5" + u16(institution) + accounts + option(d.seldom(sized(d.choice(URLS)), 0.8)) + lists,
            )
        elif kind == "its_accounts":
            self.on_success, action = (
                (number, count),
                registry(
                    member,
                    b"\6"
                    + u16(institution)
                    + u16(d.choice([member, other]))
                    + key
                    + u8(currency)
                    + u32(count),
                ),
            )
        elif kind == "restrict":
            target = d.choice([b"\0" + u32(account), b"\1" + u16(other), b"\2" + u16(institution)])
            action = registry(
                member := 0, b"\1" + target + d.choice([b"\0\0"] * 6 + [b"\1\0", b"\0\1", b"\1\1"])
            )
        elif kind == "fence":
            fence = d.near(0, 2**52, 2**53, 0x5A << 56, (0x5A << 56) + 2, (0x5A << 56) + now(), 0x5B << 56)
            return (
                self.key_of(account),
                b"\5" + u32(account) + d.choice([b"\0" + u64(fence)] * 4 + [b"\1"]),
                (0, account),
                [1],
                [],
            )
        elif kind == "switch":
            if facts.pending and d.random() < 0.7:
                body, facts.pending = facts.pending + b"\1", b""
            elif d.random() < 0.5:
                protocol = d.choice(["pbft", "hotstuff", "panel", "raft"])
                body = (
                    sized(protocol)
                    + u8(protocol != "raft")
                    + u64(facts.heights[-1] + d.choice([0, 3, 6, 12, 40]))
                    + b"\0"
                )
            else:
                facts.pending = (
                    sized(d.choice(["pbft", "", "x" * 32, "x" * 33, 'a"b\\\n', "\0"]))
                    + u8(d.randrange(2))
                    + u64(d.choice([0, 2**32, 2**63, U64 - 1, U64]))
                )
                body = facts.pending + b"\0"
            action = order(member, 4, signer.approved(3, motion + body, approvers))
        elif kind == "currency":
            code = d.choice(
                [
                    "EUR",
                    "XXX",
                    "",
                    "é1",
                    "eur",
                    "".join(d.choices("ABZ", k=3)),
                    "".join(d.choices("ABZ", k=3)),
                ]
            )
            body = (
                u8(d.near(len(facts.issuers), len(facts.issuers), top=255))
                + sized(code)
                + u8(d.choice([0, 2, 18, 18, 19, 255]))
                + u16(other)
                + key
            )
            self.on_success, action = (
                (number, 1, "issuer"),
                order(member, 8, signer.approved(9, motion + body, approvers)),
            )
        elif kind == "activate":
            action = order(
                member,
                10,
                signer.approved(
                    11,
                    motion + u8(d.near(5, 6, top=255)) + option(d.seldom(u8(d.randrange(2)), 0.6)),
                    approvers,
                ),
            )
        elif kind == "import":
            action = order(
                member,
                9,
                signer.approved(
                    10,
                    motion
                    + d.choice([bytes(32), b"\1" * 32])
                    + option(d.seldom(u64(d.near()) + u64(d.near()))),
                    approvers,
                ),
            )
        elif kind == "overseer":
            change = d.choice(
                [b"\0" + option(u16(d.choice([0, 0, 4, U16]))), b"\1" + u16(institution) + u16(other)]
            )
            action = registry(member, b"\0" + signer.approved(14, motion + change, approvers))
        elif kind == "members":
            action = order(
                member,
                11,
                signer.approved(
                    12,
                    motion + u16(d.choice([4, 1023, 1024, U16])) + b"\1" + option(d.seldom(u16(other))),
                    approvers,
                ),
            )
        else:
            piece = b"\1" + sized([d.randbytes(46) for _ in range(d.choice([0, 1, 2049]))]) + bytes(32)
            action = d.choice(
                [
                    b"\2" + u16(member) + d.randbytes(16),
                    b"\3" + u16(member) + u8(d.choice([0, 1, 4, 5])),
                    b"\6" + u16(member) + b"\0" + bytes(32),
                    b"\6" + u16(member) + piece,
                ]
            )
            return signer.validator(member), action, (1, member), [1], []
        return signer.operator(member), action, (1, member), [1], []

    def step(self) -> None:
        d, facts, self.on_success, self.needs_name = self.d, self.facts, None, False
        key, action, scope, counts, holds = self.payment() if d.random() < 0.65 else self.member_order()
        id, terms, label = self.signer.new_id(d.choice([0] * 20 + [4990, 5010, -59900, -60100])), {}, None
        if self.needs_name or d.random() < 0.3:
            label = d.choice(
                [d.choice(TEXTS[1:]), "n" * 64, "claim " + "0" * 32] + [d.randbytes(6).hex()] * 6
            )
            terms["name"] = name(
                label,
                [
                    (0, d.choice([its, its, its + 1, U32])) if d.random() < 0.98 else (U32 - its, U32)
                    for its in counts
                ],
                d.choice([bytes(16), d.randbytes(16)]),
            )
        if d.random() < 0.15:
            terms["not_after"] = self.time()
        if d.random() < 0.05:
            terms["fence"] = d.near(0, 0, (0x5A << 56) + 2)
        if d.random() < 0.05 and facts.ids:
            (kind, number), other = facts.ids[-1]
            terms["after"] = u8(kind) + (u16 if kind else u32)(number) + other
        if d.random() < 0.08:
            action = d.mangle(action) if action[0] in (0, 4, 5) else action
        submission = (
            d.choice(facts.sent)
            if facts.sent and d.random() < 0.03
            else self.signer.sign(key, action, id, **terms)
        )
        try:
            height, outcomes = d.choice(self.apis).submit(submission, 6)
        except Refused as refusal:
            facts.counts["submit " + refusal.args[0]] += 1
            return
        (
            facts.heights.append(height),
            facts.ids.append((scope, id)),
            facts.places.append((height, len(outcomes))),
        )
        facts.sent += [submission] * (len(submission) < 2000)
        facts.names += [(scope, label)] * bool(label)
        facts.counts.update("line " + (its if isinstance(its, str) else "opened") for its in outcomes[:9])
        for place, (hold, outcome) in enumerate(zip(holds, outcomes, strict=False)):
            if hold and outcome == "held":
                facts.holds.append((hold_id(self.signer.generation[:8], hold[0], id, place), *hold))
        if isinstance(outcomes[0], int) and self.on_success:
            number, count, *is_issuer = self.on_success
            facts.accounts = max(facts.accounts, outcomes[0] + count)
            facts.owner.update({outcomes[0] + its: number or 0 for its in range(min(count, 4))})
            facts.issuers += [outcomes[0]] * bool(is_issuer)
        elif outcomes[0] == "settled" and self.on_success:
            facts.owner[-self.on_success[1]] = self.on_success[0] or 0
        if action[:1] == b"\1" and (outcomes[0] in ("settled", "lapsed") or isinstance(outcomes[0], int)):
            facts.institutions += action[3] == 9 and action[49:50] == b"\2" and outcomes[0] == "settled"
            with contextlib.suppress(Refused):
                facts.motions = self.apis[0].motions()


HEADERS = "switchyard-pulses", "switchyard-credit", "switchyard-short-inclusions", "switchyard-joint-answers"


class Collector:
    """Stands in for a validator, to get a writer's bytes."""

    def submit(self, submission: bytes, timeout: float) -> tuple[int, list[Any]]:
        self.last = submission
        raise Refused("collected", "")


class Streamer:
    def __init__(self, dice: Dice, signer: Signer, apis: Sequence[Api], facts: Facts) -> None:
        self.d, self.apis, self.facts, self.collector = dice, apis, facts, Collector()
        self.writer = Writer(dice, signer, [self.collector], facts, governs=False)

    def one(self, earlier: Sequence[bytes]) -> bytes:
        d = self.d
        if earlier and d.random() < 0.3:
            return d.choice(
                [d.choice(earlier)] * 4 + [d.mangle(d.choice(earlier)), b"", bytes(d.choice([111, 112, 113]))]
            )
        self.writer.step()
        return self.collector.last if len(self.collector.last) < 8000 else b""

    def step(self) -> None:
        d, sent, messages = self.d, [], []
        for _ in range(d.choice([0, 1, 1, 2, 5])):
            first = len(sent)
            while len(sent) - first < d.choice([0, 3, 30, 60]) and sum(map(len, sent[first:])) < 200_000:
                sent.append(self.one(sent + self.facts.sent[-20:]))
            messages += [message(*((1, its) for its in sent[first:]))]
            if d.random() < 0.3:
                messages.append(messages[-1])
                sent += sent[first:]
        self.facts.sent += sent[-3:]
        headers = [(its, "1") for its in HEADERS if d.random() < 0.5] + [
            ("switchyard-institution", BICS[0])
        ] * (d.random() < 0.15)
        numbers = collections.Counter()
        try:
            for reply in map(
                fields,
                d.choice(self.apis).channel.stream_stream(SERVICE + "SubmitStream")(
                    iter(messages), timeout=30, metadata=headers
                ),
            ):
                numbers.update(fields(its).get(1, [0])[0] for its in reply.get(2, []))
                for run in (fields(run) for its in reply.get(7, []) for run in fields(its)[2]):
                    numbers.update(range(run.get(2, [0])[0], run.get(2, [0])[0] + run[1][0]))
            result = "right" if numbers == collections.Counter(range(len(sent))) else "WRONG"
        except grpc.RpcError as error:
            result = f"{error.code().name} {error.details()[:80]}"
        self.facts.counts["stream " + result] += 1
        self.facts.counts["submissions"] += len(sent)
