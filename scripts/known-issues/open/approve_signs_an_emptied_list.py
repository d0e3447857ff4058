"""`recover approve` signs a draft whose sealed blocks are all cut from its list, if that then calls the base certified (O4).

CONTROL=1 cuts the whole list out.
"""

import json
import shutil
import time

import requests
from lost_blocks import back_up
from net import CONTROL, Net, expect
from vault import http_of, within

# Long paths widen the moment in which all have sealed a block, and none holds its certificate.
WAN = """regions = ["a", "b", "c", "d"]
round_trip_ms = [[2, 700, 700, 700], [700, 2, 700, 700], [700, 700, 2, 700], [700, 700, 700, 2]]
"""
EVERYONE = range(4)

net = Net(4, "--accounts", 100, port=7400)
net.flags += "--wan", net.file("wan.toml", WAN)


def is_ahead(validator):
    engine = requests.get(f"http://{http_of(net, validator)}/status.json", timeout=10).json()["engine"]
    return engine["frontier"]["height"] > engine["height"]


with net:
    net.settle()
    time.sleep(4)
    paid = net.begin("transfer", "--from", 1, "--to", 2, "--amount", 5)
    is_sealed = within(20, lambda: all(map(is_ahead, EVERYONE)), lambda: time.sleep(0.005))
    time.sleep(0.05)
    back_up(net)
    paid()
    net.settle()
    net.kill(EVERYONE)
    for v in EVERYONE:
        shutil.rmtree(net.data(v))
        shutil.copytree(net.home(v) / "backup", net.data(v))
        config = net.home(v) / "config.toml"
        config.write_text(
            "".join(its for its in config.read_text().splitlines(True) if not its.startswith("wan"))
        )
    net.restart(EVERYONE)
    time.sleep(5)
    net.until(40, "no decision", "recover", "propose", path := net.tmp / "decision.json", "--accept-loss")
    draft = json.loads(path.read_text())
    base, undone = draft["motion"]["base"], draft["motion"]["undone"]
    if CONTROL:
        del undone["sealed"]
    elif is_sealed and undone["sealed"]["listed"]:
        undone["sealed"] = {
            "certified": base["height"],
            "certified_block": base["block"],
            "unlisted": 0,
            "listed": [],
        }
    else:
        raise SystemExit(print("the backups missed the moment, so this run shows nothing"))
    path.write_text(json.dumps(draft))
    expect(
        net.ask("recover", "approve", path, "--accept-risk", "--member", 0)["exit"],
        "approve has signed a draft whose list was emptied",
    )
