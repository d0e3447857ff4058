"""A wrong PIN is offered again and again if the device answers it with CKR_GENERAL_ERROR, as some smart
cards do.

Promise (docs/guides/keys.md): "a process offers a wrong PIN only once", since a device locks itself after
a few.

Steps: a Python program has a wrong PIN. As the client's README advises, it loads its key again while the
error `may_pass`, up to ten times. CONTROL=1 has the device answer CKR_PIN_INCORRECT.

Expected: the device sees the PIN once. Got: ten times.
"""

import os
import tempfile
from pathlib import Path

from guarded import Token
from moody_device import Moody
from net import CONTROL, expect, need
from switchyard import DeviceError, SecretKey

folder = Path(tempfile.mkdtemp())
token, device = Token(folder), Moody(folder)
file = token.make("payer", folder / "payer.key", module=device.library)
device.set(wrong_pin_code=0 if CONTROL else 5)
os.environ["SWITCHYARD_PIN"] = "135790"
for _ in range(10):
    try:
        SecretKey.load(file)
        need(False, "the wrong PIN was accepted")
    except DeviceError as error:
        last = error
        if not error.may_pass:
            break
figure = f"the device was offered the wrong PIN {len(device.calls('login'))} times; may_pass={last.may_pass}: {last}"
expect(len(device.calls("login")) == 1, figure)
print(figure)
