"""The lies that test the judge."""

from __future__ import annotations

import copy
from collections.abc import Callable
from typing import Any

import formats as F
from judge.history import parse
from judge.verdict import Judge
from kinds import Json, Parsed
from model.chain import Chain


def flip(data: bytes) -> bytes:
    return data[:-1] + bytes([data[-1] ^ 1])


def money(x: Json) -> int | None:
    return next((k for k, row in enumerate(x["rows"]) if row[3] == "credit" and row[4]), None)


def false_answers(c: Chain) -> dict[str, tuple[Any, ...]]:
    """For each lie: the kind of claim, and what makes a false one of it. It gives nothing if the claim does not suit."""

    def stale(x: Json, j: Judge) -> Json | None:
        old = c.view(x["number"], 0)
        return (
            x.get("balance")
            and old
            and old["balance"] != x["balance"]
            and {**x, "height": None, **{k: old[k] for k in old if k in x}}
            if j.floor > 300 and c.view(x["number"], j.floor) != old
            else None
        )

    def entry(x: Json) -> Parsed:
        return F.parse("inclusion", x["inclusion"]).entry.sub

    def by_id(kind: str, x: Json) -> Json:
        return {"kind": kind, "ids": "", "scope": entry(x).scope, "id": entry(x).id}

    return {
        "a balance is off by one": (
            "account",
            lambda x, j: "balance" in x and x.get("height") and {**x, "balance": x["balance"] + 1},
        ),
        "held money is hidden": (
            "account",
            lambda x, j: x.get("held") and x.get("height") and {**x, "held": 0},
        ),
        "a stale balance": ("account", stale),
        "a stale height": ("fresh", lambda x, j: j.floor and {**x, "height": j.floor - 1}),
        "a refused line is called settled": (
            "line",
            lambda x, j: x["outcome"] not in F.GOOD and {**x, "outcome": "settled"},
        ),
        "a payment that no block holds": ("line", lambda x, j: {**x, "height": c.top + 1}),
        "a repeat is called new": (
            "line",
            lambda x, j: x.get("repeat") and x["height"] <= j.floor and {**x, "repeat": False},
        ),
        "a settled payment is called expired": ("receipt", lambda x, j: by_id("never", x)),
        "a settled payment is called pending": (
            "receipt",
            lambda x, j: x["height"] <= j.floor and by_id("pending", x),
        ),
        "a false signature in a receipt": ("receipt", lambda x, j: {**x, "finality": flip(x["finality"])}),
        "a receipt with too few signers": (
            "receipt",
            lambda x, j: (
                (n := len(parse("finality", x["finality"]).certificate.signatures))
                and {**x, "finality": x["finality"][: -66 * n - 4] + F.u32(2) + x["finality"][-132:]}
            ),
        ),
        "a receipt of another payment": ("receipt", lambda x, j: {**x, "id": bytes(16)}),
        "a paid line is called not sent": (
            "line",
            lambda x, j: (
                x.get("ref")
                and x["outcome"] == "settled"
                and {"kind": "unsent", "ids": "", "refs": [x["ref"]], "ever": True}
            ),
        ),
        "a paid key is called rejected": (
            "line",
            lambda x, j: x.get("tag") and "ref" in x and {"kind": "fruitless", "ids": "", "ref": x["ref"]},
        ),
        "a paid key is not found": (
            "line",
            lambda x, j: (
                x.get("tag")
                and "ref" in x
                and x["height"] <= j.floor
                and {"kind": "unpaid", "ids": "", "refs": [x["ref"]], "signed": False}
            ),
        ),
        "an unpaid message is called settled": ("paid", lambda x, j: {**x, "ref": "unused"}),
        "an inbox message never comes": (
            "paid",
            lambda x, j: (
                c.refs[x["ref"]][-1]["outcome"] == "settled"
                and {"kind": "delivered", "ids": "", "refs": [x["ref"]], "places": set(), "last": c.top}
            ),
        ),
        "a false conflict": ("conflict", lambda x, j: {**x, "label": "unused"}),
        "wrong outcomes": ("final", lambda x, j: {**x, "outcomes": ["lapsed"]}),
        "a used name is called free": (
            "name",
            lambda x, j: (
                (cuts := c.names.get((x["actor"], x["label"])))
                and cuts[0][0] <= j.floor
                and {**x, "state": b"\0"}
            ),
        ),
        "an accepted hold is called expired": (
            "hold",
            lambda x, j: (
                x["state"] == "accepted" and {"kind": "hold", "ids": "", "id": x["id"], "state": "expired"}
            ),
        ),
        "an ended hold is called open": (
            "hold",
            lambda x, j: (
                0 < (x.get("ended") or 0) <= j.floor
                and {"kind": "hold", "ids": "", "id": x["id"], "state": "open"}
            ),
        ),
        "a settled deal is called expired": (
            "deal",
            lambda x, j: x["state"] == "settled" and {**x, "state": "expired"},
        ),
        "a cancelled deal is called settled": (
            "deal",
            lambda x, j: x["state"] == "cancelled" and {**x, "state": "settled"},
        ),
        "a wrong supply": ("currency", lambda x, j: {**x, "value": (*x["value"][:2], 5, False)}),
        "a fence that nobody raised": ("fence", lambda x, j: {**x, "number": x["number"] + 10**12}),
        "a fence outlasts a rollback": (
            "line",
            lambda x, j: (
                x.get("ref")
                and c.refs.get(x["ref"])
                and j.rollbacks
                and {"kind": "fenced_off", "ids": "", "refs": [x["ref"]], "raised": 0}
            ),
        ),
        "a hold has other labels": (
            "labels",
            lambda x, j: x["labels"] and {**x, "labels": ("another", *x["labels"][1:])},
        ),
        "an old attestation": ("attested", lambda x, j: {**x, "nonce": flip(x["nonce"])}),
        "a false attestation": ("attested", lambda x, j: {**x, "proof": flip(x["proof"])}),
        "an ended deal is forgotten": (
            "deal",
            lambda x, j: (
                0 < (x.get("ended") or 0) <= j.floor
                and {"kind": "forgotten", "ids": "", "what": "deal", "id": x["id"]}
            ),
        ),
        "a credit is left out": (
            "rows",
            lambda x, j: (k := money(x)) is not None and {**x, "rows": x["rows"][:k] + x["rows"][k + 1 :]},
        ),
        "a payee hears of no hold": (
            "rows",
            lambda x, j: (
                any(row[3] == "notice" and c.lines.get(row[:2]) in c.notices[row[2]] for row in x["rows"])
                and {**x, "rows": [row for row in x["rows"] if row[3] != "notice"]}
            ),
        ),
        "a credit comes twice": (
            "rows",
            lambda x, j: (k := money(x)) is not None and {**x, "rows": x["rows"][: k + 1] + x["rows"][k:]},
        ),
        "rows out of order": (
            "rows",
            lambda x, j: len({row[:2] for row in x["rows"]}) > 1 and {**x, "rows": x["rows"][::-1]},
        ),
        "a wrong running balance": (
            "cells",
            lambda x, j: x["rows"] and {**x, "rows": [*x["rows"][:-1], {**x["rows"][-1], "balance": -1}]},
        ),
        "a period closes early": (
            "height_at",
            lambda x, j: x["closed"] and x["height"] and {**x, "height": x["height"] - 1},
        ),
        "a wrong closing balance": ("total", lambda x, j: {**x, "balance": x["balance"] + 1}),
        "another block at a height": ("block", lambda x, j: x["height"] and {**x, "hash": flip(x["hash"])}),
        "a canonical block is called given up": (
            "block",
            lambda x, j: (
                x["height"]
                and {"kind": "given_up", "ids": "", "kept": 0, "height": x["height"], "hash": x["hash"]}
            ),
        ),
    }


def false_blocks(c: Chain) -> dict[str, tuple[Any, ...]]:
    """For each lie: the promise or the words that must catch it, which entries suit, and the change to such an entry in its block."""

    def first(op: str, outcome: str) -> Callable[..., Any]:
        return lambda e: e.sub.lines and e.sub.lines[0].op == op and e.outcomes[0] == outcome

    def outcome(word: str) -> Callable[..., Any]:
        return lambda b, e: e.outcomes.__setitem__(0, word)

    def sub(**fields: Any) -> Callable[..., Any]:
        return lambda b, e: vars(e.sub).update(fields)

    def twice(**fields: Any) -> Callable[..., Any]:
        def change(b: Parsed, e: Parsed) -> None:
            b.entries.append(again := copy.deepcopy(e))
            vars(again.sub).update({key: make(e.sub) for key, make in fields.items()})

        return change

    def before(result: str, line: Callable[..., F.Line], **fields: Any) -> Callable[..., Any]:
        def change(b: Parsed, e: Parsed) -> None:
            b.entries.insert(b.entries.index(e), other := copy.deepcopy(e))
            other.outcomes, other.sub.lines = [result], [line(e.sub.lines[0])]
            vars(other.sub).update({key: make(e.sub) for key, make in fields.items()})

        return change

    def relabel(b: Parsed, e: Parsed) -> None:
        e.sub.lines[0] = e.sub.lines[0]._replace(ref="another")

    paid = first("pay", "settled")
    return {
        "a payment beside a list's claim": (
            "others' claims",
            # A planted claim would not displace a true one.
            lambda e: (
                paid(e)
                and e.sub.name
                and not e.sub.name[2][0][0]
                and not c.claims(e.sub.lines[0].frm, e.sub.name[0])[0]
            ),
            before(
                "zero_amount",
                lambda x: F.Line("pay", x.frm, x.frm, 0),
                name=lambda s: (F.claim_labels(s.name[0])[0], bytes(16), [(0, 1)]),
            ),
        ),
        "a retry without a refusal": (
            "follows no refusal",
            lambda e: paid(e) and e.sub.name,
            sub(name=("x+refused", bytes(16), [(0, 1)])),
        ),
        "a payee relabels a debit": ("not unknown_hold", first("accept", "settled"), relabel),
        "a try outlives a later one's refusal": (
            "a later try",
            lambda e: first("join", "held")(e) and len(e.outcomes) == 1,
            before("frozen", lambda x: x, id=lambda s: b"\xff" * 16),
        ),
        "a release has other labels": (
            "the release of",
            lambda e: first("release", "released")(e) and e.sub.lines[0].ref,
            relabel,
        ),
        "a suspended account pays": ("not paused", first("pay", "paused"), outcome("settled")),
        "a key with a fence returns": (
            "not weak_key",
            lambda e: e.sub.kind == 1 and e.sub.order.kind == 2 and e.outcomes == ["weak_key"],
            outcome("settled"),
        ),
        "a deal is joined after a rollback": ("not lapsed", first("join", "lapsed"), outcome("held")),
        "an id twice": ("P1", paid, twice()),
        "a name twice": ("P2", lambda e: paid(e) and e.sub.name, twice(id=lambda s: flip(s.id))),
        "an adapter's key twice": (
            "guides/adapter",
            lambda e: paid(e) and e.sub.lines[0].ref[:1] == "h",
            twice(id=lambda s: flip(s.id)),
        ),
        "a retry of a settled payment": (
            "concepts/paying-once",
            lambda e: paid(e) and e.sub.name,
            twice(id=lambda s: flip(s.id), name=lambda s: ("x+refused", *s.name[1:])),
        ),
        "an overdraft": ("crates/settlement/ledger", first("pay", "insufficient_funds"), outcome("settled")),
        "a frozen account is paid": ("guides/paying", first("pay", "frozen"), outcome("settled")),
        "half of a linked group": ("S7", first("pay", "linked_failed"), outcome("settled")),
        "a hold is accepted twice": ("S2", first("accept", "already_accepted"), outcome("settled")),
        "a hold is accepted late": ("S2", first("accept", "deadline_passed"), outcome("settled")),
        "a deal settles early": ("S4", first("join", "held"), outcome("settled")),
        "a hold is never freed": (
            "S3",
            lambda e: first("release", "released")(e) and e.sub.lines[0].frm != e.sub.lines[0].to,
            lambda b, e: b.entries.remove(e),
        ),
        "money from no issuer": ("P5", first("issue", "not_issuer"), outcome("settled")),
        "another's key": ("P5", paid, sub(key=bytes(32))),
        "past its deadline": ("S10", paid, sub(not_after=1)),
        "under an old fence": ("S10", paid, sub(fence=77)),
        "before what it comes after": ("P3", paid, sub(after=(1, bytes(16)))),
        "another generation": ("O5", paid, sub(generation=bytes(8))),
        "time goes back": (
            "crates/settlement/ledger",
            paid,
            lambda b, e: setattr(b.header, "time", b.header.time - 10**9),
        ),
        "a switch without approvals": (
            "O1",
            lambda e: e.sub.kind == 1 and e.sub.order.kind == 4 and e.outcomes == ["settled"],
            lambda b, e: setattr(e.sub.order, "approvals", e.sub.order.approvals[:2]),
        ),
    }
