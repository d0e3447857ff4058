"""A program logs in again by itself if the device was away at its login, but never after a general error, which may
stand for a wrong PIN.

Steps: a Python program pays. For one payment the device fails every signature, and answers every login with
CKR_DEVICE_REMOVED. Then it is well again. The same follows with CKR_GENERAL_ERROR.

Expected: the payment after the first fault settles. That after the second is refused with no further login, and a
new process logs in.
"""

import moody_device
from moody_device import SOURCE, WithDevice
from net import expect, need
from switchyard import Client, DeviceError, Network, SecretKey, Transfer

DEVICE_REMOVED, GENERAL_ERROR = 0x32, 5
LOGIN = "U result = real->call[LOGIN]"
moody_device.SOURCE = SOURCE.replace(LOGIN, f'if (knob("fails")) return knob("fails"); {LOGIN}')

with WithDevice() as net:
    client, key = Client(Network.load(net.dir)), SecretKey.load(net.home(0) / "treasury.key")

    def pay(name):
        try:
            return client.pay(key, Transfer(1, 39, 1), name).outcome
        except DeviceError as error:
            return f"may_pass={error.may_pass}: {error}"

    def pay_after(fault, name):
        net.device.set(fails=fault)
        need(pay(name) != "settled", "the device has not failed")
        net.device.set()
        return pay(name)

    need(pay("first") == "settled", "no first payment")
    answer = pay_after(DEVICE_REMOVED, "second")
    expect(answer == "settled", f"with the device back, a payment gets {answer}")
    answer = pay_after(GENERAL_ERROR, "third")
    expect(answer.startswith("may_pass=False") and "restarts" in answer, f"a payment gets {answer}")
    expect(not net.device.calls("login"), "the PIN was offered again")
    net.must("keygen", "--show", net.home(0) / "treasury.key")
    print(answer)
