"""`audit --archive --until-height H` says that the archive ends if H is not the last block of its commit.

CONTROL=1 pays one submission at a time, so that each block ends a commit.
"""

import time

import switchyard
from net import CONTROL, Net, brief, expect
from vault import observer

with Net(4, "--accounts", 100, port=7400) as net:
    (archive := net.tmp / "archive").mkdir()
    observer(net, 0, "--archive", archive)
    network = switchyard.Network.load(net.dir)
    client, key = switchyard.Client(network), network.genesis.test_account_key(9)
    signed = [client.sign(key, [switchyard.Transfer(9, 1, 1)] * 2000) for _ in range(20)]
    heights = sorted(
        {x.height for x in (map(client.submit, signed) if CONTROL else client.submit_all(signed))}
    )
    net.settle()
    while net.until(60, "no archive", "audit", "--archive", archive)["height"] <= heights[-1]:
        time.sleep(1)
    replies = [net.ask("audit", "--archive", archive, "--until-height", height) for height in heights]
    failed = [brief(reply, "exit", "valid", "not_audited") for reply in replies if reply["exit"]]
    expect(
        not failed,
        f"{len(failed)} of {len(heights)} audits fail, although the archive goes beyond {heights[-1]}: {failed[:1]}",
    )
