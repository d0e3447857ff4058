"""Makes even machines behave as on shared hosts: each loses some time, and a tenth lose half in bursts.

The simulator's `Night::begin_rough` has the same figures.
"""

import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable

WORST_SHARE = 0.45
NEXT_SHARE = 0.2
PAUSE_MAX_SECONDS = 0.032
# A stopped process is reported as so many stolen cores.
CORES = 8


def share_of(number: int, validators: int, seed: int) -> float:
    """The part of its time that this validator loses."""
    dice = random.Random(seed)
    tenth = -(-validators // 10)
    shares = [WORST_SHARE] * tenth + [NEXT_SHARE] * tenth
    shares += dice.choices([0.03, 0.06, 0.1, 0.15], k=validators - len(shares))
    dice.shuffle(shares)
    return shares[number]


def set_line(number: int, is_rough: bool, part: float = 1.0) -> None:
    """Does nothing outside small_night.sh, which has made the classes."""
    if mbit := os.environ.get("ROUGH_LINE_MBIT" if is_rough else "LINE_MBIT"):
        shape = f"classid 1:{number + 1} htb rate {float(mbit) * part:.1f}mbit burst 64k quantum 1514"
        changes = "".join(f"class change dev {device} parent 1: {shape}\n" for device in ("lo", "downlinks"))
        subprocess.run(["tc", "-batch", "-"], input=changes, text=True, check=True)


class Thief:
    def __init__(self, send_signal: Callable[[int], None], number: int, seed: int) -> None:
        self.send_signal, self.number, self.dice = send_signal, number, random.Random(f"{seed} {number}")
        self.stolen_seconds = 0.0

    def begin(self, share: float, since: float, until: float) -> None:
        threading.Thread(target=self.rob, args=(share, since, until), daemon=True).start()

    def rob(self, share: float, since: float, until: float) -> None:
        """In about every other second it takes half as much again, and in the others half as much."""
        time.sleep(max(0.0, since - time.time()))
        while (began := time.time()) < until:
            now_share = share * self.dice.choice([0.5, 1.5])
            if share >= NEXT_SHARE:
                set_line(self.number, is_rough=True, part=1 - now_share / 2)
            # A host that takes little takes it in short pauses.
            longest = PAUSE_MAX_SECONDS * min(1.0, 2 * now_share)
            while time.time() < began + 1:
                stopped = time.time()
                self.send_signal(signal.SIGSTOP)
                time.sleep(self.dice.uniform(0, longest) / self.dice.choice([1, 2, 4, 8]))
                self.send_signal(signal.SIGCONT)
                pause = time.time() - stopped
                self.stolen_seconds += pause
                time.sleep(self.dice.uniform(0, 2 * pause * (1 - now_share) / now_share))
