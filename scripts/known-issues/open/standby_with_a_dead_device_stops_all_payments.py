"""A standby whose signing device has failed says that it could take over, and its promotion leaves nobody paying.

CONTROL=1 leaves the device sound.
"""

import time

from guarded import SOFTHSM, Token
from json_bank import FLAGS
from moody_device import Moody
from net import CONTROL, Net, expect, need
from orders import new_key, open_funded
from standbys import begin_promotion, keys, promote, standby, status
from vault import metric

with Net(4, *FLAGS, port=7400) as net:
    token, device = Token(net.tmp), Moody(net.tmp)
    moody = token.make("customers", net.tmp / "moody.key", module=device.library)
    sound = net.file("sound.key", moody.read_text().replace(str(device.library), SOFTHSM))
    sound.chmod(0o600)
    file, public = new_key(net, "file")
    (customer,) = open_funded(net, net.offline("keygen", "--show", moody)["public_key"])
    (own,) = open_funded(net, public)
    first = standby(net, 7500, settings=keys((sound, customer), (file, own)))
    second = standby(
        net, 7501, "--listen-http", "127.0.0.1:7502", settings=keys((moody, customer), (file, own))
    )
    promote(first)

    device.set(fails=int(not CONTROL))
    time.sleep(10)
    warmth, promotion = metric("127.0.0.1:7502", "adapter_warm"), begin_promotion(second)()
    need(warmth >= 0, "no metric")
    time.sleep(2)
    first.pay("next", own, 1, "1.00")
    time.sleep(10)
    answers = [
        bank.pay(f"from-{its}", its, 1, "1.00")["http"] for bank in (first, second) for its in (customer, own)
    ]
    expect(
        not warmth or 200 in answers,
        f"`warm` was {warmth}, and the promotion exited with {promotion['exit']}. Now the two say {status(first)} and {status(second)}, "
        f"and payments get {answers}",
    )
