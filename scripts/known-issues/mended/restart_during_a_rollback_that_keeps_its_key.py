"""A validator takes the block of a rollback that keeps its own new key, although it has missed that block and has the newest checkpoint.

Its disk goes back to just before the block, as after a crash at that moment. With one of four absent, the next decision needs it.
CONTROL=1 moves the checkpoint away before the validator restarts."""

import shutil
import time

from lost_blocks import back_up
from net import CONTROL, Net, expect, need

PRESENT = 0, 1, 3

with Net(4, "--accounts", 100, port=7400) as net:
    key, old_key, new_key = net.home(0) / "validator.key", net.tmp / "old.key", net.tmp / "new.key"

    def decide(name, *flags):
        net.until(90, "no decision", "recover", "propose", path := net.tmp / name, *flags)
        for member in PRESENT:
            net.ask("recover", "approve", path, "--accept-risk", "--member", member)
        return net.ask("recover", "submit", path, "--checkpoint", net.tmp / f"after-{name}", "--timeout", 90)

    net.settle()
    time.sleep(0.5)
    back_up(net)
    shutil.copy(key, old_key)
    net.offline("keygen", "--out", new_key)
    need(net.ask("validator", "rekey", "--member", 0, "--new-key", new_key)["exit"] == 0, "no new key")
    net.settle()
    net.kill(range(4))
    for v in PRESENT:
        shutil.rmtree(net.data(v))
        shutil.copytree(net.home(v) / "backup", net.data(v))
    shutil.copy(old_key, key)
    shutil.copytree(net.home(0), net.tmp / "before")
    net.restart(PRESENT)
    first = decide("first.json", "--accept-loss", "--next-account", 100000)
    need(first.get("other_key") == [0], f"validator 0 is not told to restart: {first}")
    net.kill([0])
    shutil.rmtree(net.home(0))
    shutil.copytree(net.tmp / "before", net.home(0))
    shutil.copy(new_key, key)
    if CONTROL:
        (net.dir / "checkpoint.json").unlink()
    net.restart([0])
    time.sleep(5)
    second = decide("second.json")
    expect(
        second["exit"] == 0, f"three of four validators run, and the decision ends in {second.get('error')}"
    )
    net.resume()
    print("it recovers")
