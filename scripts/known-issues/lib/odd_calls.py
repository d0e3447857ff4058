"""Every call of a validator or an observer, with boundary values."""

import contextlib
import re
import struct
from collections.abc import Callable, Sequence
from typing import Any, ClassVar

from odd_values import ACCOUNTS, BICS, Dice, Facts
from raw_api import (
    CAUSES,
    U16,
    U32,
    U64,
    Api,
    Refused,
    Signer,
    digest,
    fields,
    message,
    now,
    option,
    packed,
    public,
    sized,
    u8,
    u16,
    u32,
    u64,
)

SALVAGE = bytes(4 * 4 + 1)


class Reader:
    """Every call, directly and by `Witness`, as a member and as an institution."""

    QUESTIONS: ClassVar = {
        "Submit": 2,
        "GetAccounts": 3,
        "GetBlock": 4,
        "GetReceipt": 5,
        "GetNames": 6,
        "GetMovementsDigest": 7,
        "GetHandoffs": 8,
        "GetHeightAt": 10,
        "GetHolds": 11,
        "GetCurrencies": 12,
        "GetMemberAccounts": 13,
        "GetOutcomes": 14,
        "GetRoster": 15,
        "GetAncestry": 16,
        "GetStatus": 17,
        "GetRows": 20,
        "GetLine": 21,
    }
    OTHERS: ClassVar = [
        "GetFreshness",
        "GetOpenHolds",
        "FollowBlocks",
        "FollowCommits",
        "FollowCommits",
        "FollowMovements",
    ] + ["Fetch", "Recover"] * 4

    def __init__(self, dice: Dice, signer: Signer, apis: Sequence[Api], facts: Facts) -> None:
        self.d, self.signer, self.apis, self.facts = dice, signer, apis, facts
        self.methods = [*self.QUESTIONS, *self.OTHERS]
        self.hashes, self.handoffs, self.batches, self.points = {}, [], [], [(1, 1)]

    def learn(self) -> None:
        """Notes the edges of the chain, and real bytes to vary."""
        api, facts = self.d.choice(self.apis), self.facts
        status = api.status()
        facts.oldest, tip = status.get(5, [1])[0], status.get(4, [0])[0]
        facts.heights.append(tip)
        self.handoffs = fields(api.call("GetHandoffs")).get(1, [])
        facts.ends += [struct.unpack_from("<Q", its)[0] for its in self.handoffs]
        height = self.d.choice(
            [tip, self.d.choice(facts.ends), self.d.randint(facts.oldest, max(tip, facts.oldest))]
        )
        block = fields(api.call("GetBlock", message((1, height))))[2][0]
        epoch, _, sequence = struct.unpack_from("<QQQ", block, 40)
        self.hashes[max(0, height - 1)] = block[8:40]
        self.points.append((epoch, sequence))
        page = fields(
            api.call("Fetch", message((1, b"\4\5" + u64(epoch) + u64(max(0, sequence - 1)) + u32(0))))
        )[1][0][:4096]
        self.batches = [
            (
                epoch,
                sequence,
                [
                    page[at : at + 36]
                    for at in range(len(page) - 36)
                    if 110 < struct.unpack_from("<I", page, at + 32)[0] <= 1 << 17
                    and len(set(page[at : at + 32])) > 26
                ],
            )
        ]

    def height(self) -> int:
        d, facts = self.d, self.facts
        return d.near(
            1,
            facts.oldest,
            facts.heights[-1],
            facts.heights[-1] - 256,
            d.choice(facts.ends),
            d.choice(facts.heights),
            d.choice(facts.heights),
            d.choice([1, *self.hashes]),
        )

    def account(self) -> int:
        return self.d.near(0, 1, 1, 0, self.d.randrange(24), ACCOUNTS, self.facts.accounts, top=U32)

    def member(self) -> int:
        return self.d.near(0, 3, 4, top=U32)

    def epoch(self) -> int:
        return self.d.near(1, self.d.choice(self.points)[0], self.points[-1][0])

    def flag(self) -> int | None:
        return self.d.seldom(1, 0.4)

    def nonce(self) -> bytes | None:
        return self.d.choice([None] * 4 + [bytes(16)] * 3 + [bytes(15), bytes(17)])

    def moment(self) -> int:
        return self.d.near(now(), now() - self.d.randrange(10**8))

    def length(self, most: int) -> int:
        return self.d.choice(
            [0, 1, 1, 1, 2, 2, 3, 17, 17, most, most + 1] if self.d.random() < 0.3 else [1, 2, 3]
        )

    def some(self, make: Callable[[], Any], most: int) -> list[Any]:
        count = self.length(most)
        return [make()] * count if self.d.random() < 0.3 else [make() for _ in range(count)]

    def id(self) -> tuple[tuple[int, int], bytes]:
        d = self.d
        scope, id = (
            d.choice(self.facts.ids[-50:] if d.random() < 0.5 else self.facts.ids)
            if self.facts.ids
            else ((0, 0), bytes(16))
        )
        return scope if d.random() < 0.7 else (d.randrange(2), self.account()), d.choice(
            [id] * 6 + [bytes(16), b"\xff" * 16, self.signer.new_id(), id[:6] + bytes(10)]
        )

    def label(self) -> tuple[tuple[int, int], bytes]:
        d = self.d
        scope, label = d.choice(self.facts.names or [((0, 0), "a")])
        return scope if d.random() < 0.8 else (d.randrange(2), self.account()), d.choice(
            [label] * 6 + ["", "n" * 65]
        ).encode()

    def span(self) -> bytes:
        d, first = self.d, self.height()
        last = d.choice(
            [None, self.height(), first, max(0, first - 1), min(U64, first + 2), min(U64, first + 2)]
        )
        return message(
            (1, first),
            (2, last),
            (3, d.seldom(self.hashes.get(first, d.choice([b"x", bytes(32)])))),
            (4, self.flag()),
        )

    def frame(self) -> bytes:
        d = self.d
        epoch, sequence = d.choice(self.points)
        point = u64(d.near(epoch, epoch)) + u64(d.near(sequence, 1))
        batch_point, ids = point, [bytes(32) + u32(0)]
        if self.batches and self.batches[0][2]:
            batch_point, ids = u64(self.batches[0][0]) + u64(self.batches[0][1]), self.batches[0][2]
        batches = batch_point + sized(
            d.choice([ids, ids[::-1], ids * 20, self.some(lambda: d.choice(ids), 1024)])
        )
        request = d.choice(
            [
                b"\0" + point + option(d.seldom(u64(d.near(sequence)), 0.6)),
                b"\1" + batches,
                b"\21" + batches,
                b"\3" + u64(self.epoch()),
                b"\4" + u64(self.height()) + u32(d.near(0, 3, top=U32)),
                b"\5" + point + u32(d.near(0, 500, 2**17, top=U32)),
                b"\6" + u64(d.near(0)),
                b"\11" + point + u64(self.moment()),
                b"\12" + u64(self.moment()),
                b"\14" + point + u64(d.near(sequence + 9)),
                b"\15" + point,
                b"\17" + u64(self.height()) + u64(self.height()),
                u8(d.randrange(20)) + point + bytes(d.choice([0, 4, 16, 24, 28])),
            ]
        )
        if d.random() < 0.7:
            return b"\4" + request
        filler = b"".join(
            d.choice(
                [
                    bytes(d.choice([1, 4, 8, 32, 64])),
                    u8(d.randrange(4)),
                    u32(d.randrange(3)),
                    u32(d.near(top=U32)),
                ]
            )
            for _ in range(d.randrange(40))
        )
        return d.choice(
            [d.mangle(b"\4" + request), u8(d.randrange(48)) + filler, u8(d.randrange(256)) + filler]
        )

    def decision(self) -> bytes:
        """It has at most the approvals of two members, so it can never be carried out."""
        d, signer = self.d, self.signer

        def members():
            return sized(self.some(lambda: u16(d.near(0, 3, top=U16)), 1024) if d.random() < 0.3 else [])

        version, loses = d.choice([None, 3, 4, 5, 5, 5, 255]), d.randrange(2)
        sets = sized(
            [
                d.choice(
                    [
                        bytes(32),
                        b"\xff" * 32,
                        b"\x0f" + bytes(31),
                        b"switchyard: a longer set follows" + b"\xff" * 128,
                    ]
                )
                for _ in range(d.choice([0, 0, 1, 3]))
            ]
        )
        undone = (
            u32(d.near(top=U32))
            + u16(d.near(4, top=U16))
            + sized([bytes(8)] * d.choice([0, 1, 121]))
            + u8(d.randrange(2))
            + members()
            + members()
            + b"\0\0"
        )
        undone += (
            option(version and u8(version))
            + sets
            + sized([public(signer.operator(its)) for its in range(4, 4 + d.choice([0, 0, 1, 3]))])
        )
        undone += SALVAGE * ((version or 0) >= 4) + (b"\0" + members() + members()) * ((version or 0) >= 5)
        base = (
            u64(d.near())
            + u64(d.near())
            + bytes(32)
            + u64(self.height())
            + d.choice([bytes(32), *self.hashes.values()])
        )
        keys = [public(signer.validator(its)) for its in range(d.choice([4, 4, 4, 0, 5]))]
        starts = sized([u16(its) + bytes(32) for its in d.choice([range(4), range(4), [], [U16]])])
        motion = (
            sized([bytes(8)] * d.choice([0, 0, 0, 1]))
            + sized(keys)
            + u64(self.epoch())
            + base
            + starts
            + u8(loses)
            + b"\0"
            + undone
        )

        def approval(its):
            return u16(its) + signer.signature(signer.operator(its), 8, signer.network, motion)

        decision = motion + sized(
            [approval(its) for its in d.choice([[], [0], [0, 1], [4, 5, 6], [0, 0, 0], [U16]])]
        )
        handoffs = d.choice([self.handoffs, self.handoffs[::-1], self.handoffs * 2, self.handoffs[-1:], []])
        handoffs = sized([d.mangle(its) if d.random() < 0.5 else its for its in handoffs])
        return message(
            (1, d.mangle(decision) if d.random() < 0.1 else decision),
            (2, d.seldom(handoffs, 0.8)),
            (3, d.seldom(sized([approval(d.choice([1, U16]))]))),
        )

    def request(self, method: str) -> bytes:
        d, facts = self.d, self.facts
        if method == "Submit":
            sent = d.choice(facts.sent or [b""])
            return message((1, d.choice([sent, d.mangle(sent)])), (2, self.epoch()))
        if method == "GetAccounts":
            accounts = self.some(self.account, d.choice([1000, 10000]))
            return message(
                (1, packed(accounts)),
                (2, d.seldom(self.height(), 0.6)),
                (3, self.flag()),
                (4, d.seldom(self.nonce(), 0.5)),
                (5, self.flag()),
                (6, self.flag()),
                (7, self.flag()),
            )
        if method == "GetBlock":
            return message((1, self.height()))
        if method == "GetReceipt":
            ((kind, number), what), field = (self.id(), 3) if d.random() < 0.5 else (self.label(), 4)
            return message(
                (1 + kind, number),
                (field, what),
                (5, d.seldom(d.near(0, top=U32))),
                (6, self.epoch()),
                (7, d.seldom(d.near(0, 1, 2000, top=U32), 0.4)),
            )
        if method == "GetNames":

            def query(scope, label):
                return message(
                    (1 + scope[0], scope[1]),
                    (3, label),
                    (4, d.near(0, 1, 2000, 2048, top=U32)),
                    (5, d.seldom(bytes(d.choice([16, 16, 1])))),
                )

            return message(*((4, its) for its in self.some(lambda: query(*self.label()), 4096)))
        if method in ("GetMovementsDigest", "FollowMovements"):
            return message(
                (1, d.seldom(self.span(), 0.95)),
                d.choice([(2, self.member()), (3, self.account())]),
                (4, self.flag()),
                (5, self.flag()),
            )
        if method == "GetHandoffs":
            return message(
                (1, self.epoch()),
                (2, self.flag()),
                (3, d.seldom(self.height(), 0.5)),
                (5, self.flag()),
                (16, d.seldom(d.near(0, 5, top=U32), 0.5)),
            )
        if method == "GetHeightAt":
            return message((1, self.moment()), (2, self.flag()))
        if method == "GetHolds":
            hold, body = (
                d.choice(facts.holds[-40:] or [[bytes(32)]])[0],
                d.choice(facts.deals[-40:] or [[b""]])[0],
            )

            def one():
                return d.choice(
                    [
                        hold,
                        digest("deal", body),
                        bytes(32),
                        b"\xff" * 32,
                        hold[:-1] + u8(~hold[-1]),
                        u8(hold[0] ^ 1) + hold[1:],
                        d.mangle(hold)[:32].ljust(32, b"\0"),
                    ]
                )

            return message(
                (1, b"".join(self.some(one, 1025))),
                (2, self.nonce()),
                (10, d.seldom(d.choice([body, d.mangle(body)]), 0.5)),
            )
        if method == "GetCurrencies":
            return message((1, self.nonce()))
        if method == "GetMemberAccounts":
            first = self.account()
            return message(
                (1, self.member()),
                (2, first),
                (3, d.choice([self.account(), min(U32, first + d.choice([0, 1, 262144, 262145]))])),
            )
        if method == "GetOutcomes":
            if d.random() < 0.5:
                ids = self.some(self.id, 1024)
                return message(
                    (1, packed(scope[1] for scope, _ in ids)),
                    (2, b"".join(id for _, id in ids)),
                    (3, self.flag()),
                    (4, self.flag()),
                )
            height, count = d.choice(facts.places)
            indexes = self.some(lambda: d.near(0, 0, count, 2000, top=U32), 1024)
            return message(
                (
                    5,
                    packed(
                        [d.choice([height, self.height()])]
                        + [d.choice([0, 0, 0, 1, d.near()]) for _ in indexes[1:]]
                    ),
                ),
                (6, packed(indexes)),
            )
        if method == "GetRoster":
            return message(
                (1, self.nonce()), (2, self.flag()), (3, d.seldom(bytes(d.choice([1, 32, 33, 6400]))))
            )
        if method == "GetAncestry":
            anchor = d.choice([self.height(), *self.hashes])
            return message(
                (1, d.choice([self.height(), max(0, anchor - 1)])),
                (2, anchor),
                (3, self.hashes.get(anchor, bytes(32))),
            )
        if method == "GetRows":
            first = self.height()
            return message(
                (1, first),
                (2, d.choice([self.height(), first, U64])),
                (3, d.seldom(1, 0.1)),
                (4, self.nonce()),
            )
        if method == "GetLine":
            height, count = d.choice(facts.places)
            return message((1, height), (2, d.near(0, count, top=U32)))
        if method == "GetFreshness":
            return message((1, self.nonce()), (2, d.seldom(bytes(d.choice([32, 32, 31])))), (3, self.flag()))
        if method == "GetOpenHolds":
            return message((1, self.height()), (2, d.near(0, 1024, top=U32)))
        if method == "Fetch":
            return message((1, self.frame()))
        if method == "Recover":
            return self.decision()
        return self.span() if method.startswith("Follow") else b""

    def step(self) -> None:
        d = self.d
        if d.random() < 0.02 or not self.hashes:
            with contextlib.suppress(Refused, KeyError):
                self.learn()
        method, api, bic = (
            d.choice(self.methods),
            d.choice(self.apis),
            d.choice(BICS * 5 + ("AAAADEFFXXX", "", "é" * 4, "X" * 300)),
        )
        request, headers = self.request(method), [("switchyard-checks-freshness", "1")] * (d.random() < 0.7)
        is_private = method == "GetRows" or d.random() < 0.25
        headers += [("switchyard-institution", bic)] * (is_private and bic.isascii())
        name = method
        if method in self.QUESTIONS and d.random() < 0.3:
            question = message(
                (1, d.seldom(bytes(d.choice([16, 5000])), 0.7)), (self.QUESTIONS[method], request)
            )
            question = message((22, message((1, bic.encode()), (2, question)))) if is_private else question
            method, request = "Witness", message((1, question), (2, d.seldom(self.member(), 0.7)))
        try:
            reply, result = (
                api.call(
                    method,
                    request,
                    0.4 if method.startswith("Follow") else 8,
                    headers,
                    5 if method.startswith("Follow") else None,
                ),
                "ok",
            )
            if method == "Witness" and fields(reply).get(3):
                result = CAUSES[fields(fields(reply)[4][0])[1][0]]
        except Refused as refusal:
            result = refusal.args[0]
            if result == "busy" or result.isupper():
                result += " " + re.sub(r"\d+", "N", refusal.args[1])[:70]
        self.facts.counts[f"{name} {result}"] += 1
