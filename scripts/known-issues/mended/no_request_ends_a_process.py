"""Seeded boundary values in every call and every kind of submission end no process, and make no read panic.

Calls go to validators and an observer, directly and by `Witness`, as a member and as an institution. Each submission of a stream must get one answer.
SEED fixes the choices, but not the heights and times. STEPS is how many each worker takes in each round.
"""

import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from net import Net, expect, need
from observed import start_observer
from odd_calls import Reader
from odd_submissions import Streamer, Writer
from odd_values import FLAGS, Dice, Facts
from raw_api import Api, Refused, Signer

SEED, STEPS = int(os.environ.get("SEED", 1)), int(os.environ.get("STEPS", 40))


def run(*crews: tuple[Sequence[Reader | Writer | Streamer], int]) -> None:
    """Each worker takes its crew's number of steps, on a thread of its own."""
    with ThreadPoolExecutor(sum(len(workers) for workers, _ in crews)) as pool:
        jobs = [pool.submit(work, worker, steps) for workers, steps in crews for worker in workers]
    for job in jobs:
        job.result()


def work(worker: Reader | Writer | Streamer, steps: int) -> None:
    for _ in range(steps):
        worker.step()


def answers(api: Api) -> bool:
    try:
        api.call("GetHandoffs", timeout=60)
    except Refused as refusal:
        return refusal.args[0] != "UNAVAILABLE"
    return True


with Net(4, *FLAGS, "--seed", SEED, port=7400) as net:
    apis, facts, observer = [Api.of(net, v) for v in range(4)], Facts(), start_observer(net, 0)
    signer, sources = Signer(net, apis[0]), [*apis, Api(observer.api)]
    writers = [Writer(Dice(f"{SEED} {n}"), signer, apis, facts) for n in range(24)]
    readers = [Reader(Dice(f"{SEED} r{n}"), signer, sources, facts) for n in range(48)]
    streamers = [Streamer(Dice(f"{SEED} s{n}"), signer, apis, facts) for n in range(8)]
    run((writers, STEPS))
    run((readers, 2 * STEPS), (writers[:2], STEPS // 2), (streamers, STEPS // 10))

    logs = [*map(net.log, range(4)), (net.tmp / "observer-0.log").read_text()]
    panics = {log[log.find("panicked at") :][:300] for log in logs if "panicked at" in log}
    dead, wrong = [api.address for api in sources if not answers(api)], facts.counts["stream WRONG"]
    expect(
        not panics and not dead and not wrong,
        f"panics {panics}, dead {dead}, {wrong} streams had wrong answers",
    )
    unasked = [
        its for its in readers[0].methods if not any(key.startswith(f"{its} ") for key in facts.counts)
    ]
    need(not unasked and facts.counts["line settled"], f"never called: {unasked}, of {facts.counts}")
    print(
        f"{facts.counts.total()} answers and outcomes of {len(facts.counts)} kinds, in {facts.heights[-1]} blocks"
    )
