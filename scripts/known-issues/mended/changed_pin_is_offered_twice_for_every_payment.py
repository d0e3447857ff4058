"""A PIN that has become wrong is offered twice for every payment, if the device answers it with
CKR_GENERAL_ERROR.

Promise (docs/guides/keys.md): "a process offers a wrong PIN only once", since a device locks itself after
a few.

Steps: a Python program pays. The PIN is changed and the device is away for a moment. Before anybody has
restarted the program, it tries three payments. CONTROL=1 has the device answer CKR_PIN_INCORRECT.

Expected: the device sees the wrong PIN once. Got: five times, and each error says to try again.
"""

from guarded import PIN, SOFTHSM
from moody_device import WithDevice
from net import CONTROL, expect, need
from switchyard import Client, DeviceError, Network, SecretKey, Transfer

with WithDevice() as net:
    client, key = Client(Network.load(net.dir)), SecretKey.load(net.home(0) / "treasury.key")

    def pay(name):
        try:
            return client.pay(key, Transfer(1, 39, 1), name).outcome
        except DeviceError as error:
            return f"may_pass={error.may_pass}"

    need(pay("first") == "settled", "no first payment")
    net.token.run(
        "pkcs11-tool",
        "--module",
        SOFTHSM,
        "--token-label",
        "bank",
        "--login",
        "--pin",
        PIN,
        "--change-pin",
        "--new-pin",
        "135790",
    )
    folder = next(net.token.tokens.iterdir())
    folder.rename(net.tmp / "away")
    need(pay("second") != "settled", "the device is not away")
    (net.tmp / "away").rename(folder)
    net.device.set(wrong_pin_code=0 if CONTROL else 5)
    answers = [pay("second") for _ in range(3)]
    wrong = sum(result != 0 for _, result in net.device.calls("login"))
    figure = f"three payments have offered the wrong PIN {wrong} times: {answers}"
    expect(wrong <= 1, figure)
    print(figure)
