"""Plants lies in a sound record, one at a time, and demands that the judge catches each."""

from __future__ import annotations

import copy
import random

from judge.history import parse
from judge.lies import false_answers, false_blocks
from judge.verdict import Judge
from kinds import Json
from model.chain import Chain


def missed(events: list[Json], judge: Judge) -> int:
    c, rng, results = judge.chains[-1], random.Random(1), {}
    calls = [call for call in judge.by["call"] if judge.candidates(call) == [len(judge.rollbacks)]]
    rng.shuffle(calls)

    def catches(call: Json) -> bool:
        before = len(judge.broken)
        judge.judge_call(call)
        caught = len(judge.broken) > before
        del judge.broken[before:]
        return caught

    for lie, (kind, make) in false_answers(c).items():
        results[lie] = []
        for call, x in ((one, y) for one in calls for y in one["claims"] if y["kind"] == kind):
            if not catches(call) and (false := make(x, judge)):
                results[lie].append(catches({**call, "claims": [false]}))
            if len(results[lie]) == 20:
                break
    for k, rollback in enumerate(judge.rollbacks[-1:], len(judge.rollbacks) - 1):
        undone = [
            call
            for call in judge.by["call"]
            if judge.candidates(call) == [k]
            and any(
                x["kind"] in ("line", "receipt") and x["height"] > rollback["base"] for x in call["claims"]
            )
        ]
        results["an undone receipt after the rollback"] = [
            catches({**call, "t0": rollback["done"] + 1, "t": rollback["done"] + 2}) for call in undone[:20]
        ]
    data = {parse("block", e["data"]).header.hash: e["data"] for e in judge.by["block"]}
    blocks = [parse("block", data[h.hash]) for h in c.headers[1:]]
    for lie, (id, suits, change) in false_blocks(c).items():
        results[lie] = []
        for height, k in [(b.header.height, k) for b in blocks for k, e in enumerate(b.entries) if suits(e)][
            :1
        ]:
            block, found = copy.deepcopy(blocks[height - 1]), []
            change(block, block.entries[k])
            Chain(
                judge.genesis,
                [*blocks[: height - 1], block, *blocks[height : height + 300]],
                lambda ids, holds, what, *_, found=found: holds or found.append((ids.split(), what)),
                judge.decisions,
            )
            results[lie].append(any(id in (what if " " in id else ids) for ids, what in found))
    rival = bytearray(data[c.headers[20].hash])
    rival[48] ^= 1
    forked = Judge(
        [e for e in events if e["op"] in ("setup", "loss", "decision", "block")]
        + [{"op": "block", "data": bytes(rival)}]
    ).build()
    results["a fork"] = [any("FORK" in what for _, what, _ in forked.broken)]
    failed = [lie for lie, caught in results.items() if not all(caught)]
    print(
        f"doctor: caught {sum(map(sum, results.values()))} of {sum(map(len, results.values()))} lies of {sum(map(bool, results.values()))} kinds; missed {failed}; "
        f"no place for {[lie for lie, caught in results.items() if not caught]}"
    )
    return len(failed)
