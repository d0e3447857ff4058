"""One passing CKR_GENERAL_ERROR at a login stops a running program from signing for good, although its PIN
is right.

Promise in the device module: "A program logs in again by itself if the device has ended its session, or
has been away."

Steps: a Python program pays. For one payment the device fails every signature and answers every login with
CKR_GENERAL_ERROR. Then it is well again. CONTROL=1 has the login fail with CKR_DEVICE_ERROR.

Expected: the next payment settles, as in 0.7.0. Got: `may_pass=False`, "the PIN may be wrong", until the
program is restarted.
"""

import moody_device
from moody_device import SOURCE, WithDevice
from net import CONTROL, expect, need
from switchyard import Client, DeviceError, Network, SecretKey, Transfer

LOGIN = "U result = real->call[LOGIN]"
moody_device.SOURCE = SOURCE.replace(LOGIN, f'if (knob("fails")) return {0x30 if CONTROL else 5}; {LOGIN}')

with WithDevice() as net:
    client, key = Client(Network.load(net.dir)), SecretKey.load(net.home(0) / "treasury.key")

    def pay(name):
        try:
            return client.pay(key, Transfer(1, 39, 1), name).outcome
        except DeviceError as error:
            return f"may_pass={error.may_pass}: {error}"

    need(pay("first") == "settled", "no first payment")
    net.device.set(fails=1)
    need(pay("second") != "settled", "the device has not failed")
    net.device.set()
    figure = f"with the device well again, a payment gets {(answer := pay('second'))}"
    expect(answer == "settled", figure)
    print(figure)
