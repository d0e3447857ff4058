"""The adapter's observer is cut off from the validators during a rollback, and keeps the longer chain that was
given up. No height from it may stop an account's payments. CONTROL=1 has the observer down instead.
"""

import re
import shutil
import time

from iso_bank import Relay
from json_bank import Bank, short
from lost_blocks import back_up, lose
from net import CONTROL, Net, brief, expect, need
from observed import start_observer

with Net(4, "--accounts", 40_000, "--account-keys", 8, "--currencies", "EUR", port=7400) as net:
    home, far = net.dir, net.tmp / "far"
    addresses = (home / "network.toml").read_text()
    ports = [int(port) for port in re.findall(r'api = "127.0.0.1:(\d+)"', addresses)]
    relays = [Relay(port + 100, port) for port in ports]
    far.mkdir(), shutil.copy(home / "genesis.json", far)
    (far / "network.toml").write_text(
        re.sub(r'(?<=api = "127.0.0.1:)\d+', lambda port: str(int(port[0]) + 100), addresses)
    )
    net.dir = far
    observer = start_observer(net, 0)
    net.dir = home
    (home / "network.toml").write_text(f'observers = ["{observer.api}"]\n{addresses}')
    bank = Bank(net, 0, 8080, "--timeout", 5).start()
    (home / "network.toml").write_text(addresses)
    back_up(net)
    while (lost := bank.pay(f"before-{time.time()}", 8, 1, "1.00")["height"]) < 1500:
        pass
    time.sleep(1)
    for relay in relays:
        relay.target = None
        relay.hang_up()
    if CONTROL:
        observer.kill()
    lose(net)
    net.until(30, "no resumption", "currency", "resume", "EUR")
    time.sleep(5)
    need(bank.accept_gaps().is_ready_within(30) and "undone" in bank.log(), bank.log())
    print("the chain was at", lost, "and is at", net.settle()["height"])
    began = time.time()
    for account in range(12, 40_000, 4):  # each account's first payment since the rollback
        reply = bank.pay(f"first-{account}", account, 1, "1.00")
        if reply["http"] != 200 or time.time() > began + 70:
            break
        time.sleep(0.1)
    print("account", account, short(reply), round(time.time() - began, 1))

    observer.kill(), observer.wait(), shutil.rmtree(net.tmp / "observer-0")
    start_observer(net, 0), time.sleep(5)
    replies = [bank.pay(f"mended-{n}", account, 1, "1.00") for n in range(3)]
    status = bank.get("/v1/status")["http"]
    print(
        "mended:",
        [reply["http"] for reply in replies],
        "by hand:",
        brief(net.ask("transfer", "--from", account, "--to", 1, "--amount", 1)),
    )
    bank.stop(), bank.start()
    print("restarted:", short(bank.pay("last", account, 1, "1.00")))
    expect(
        replies[-1]["http"] == 200,
        f"all machines are healthy, and /v1/status says {status}: {short(replies[-1])}",
    )
    print("the adapter pays")
