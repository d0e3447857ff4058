"""A changed PIN is offered again and again to a device that never reports that a wrong one was tried.

The steps are those of the mended case, at a device that hides CKF_USER_PIN_COUNT_LOW.
"""

import runpy
from pathlib import Path

import moody_device

moody_device.SOURCE = moody_device.SOURCE.replace("HIDDEN_FLAGS 0ul", "HIDDEN_FLAGS 0x10000ul")
runpy.run_path(Path(__file__).parent / "changed_pin_is_offered_twice_for_every_payment.py")
