"""While a token is away, a program loses the sessions that it has opened itself in the same library.

Steps: a Python program loads a key, and then opens a session of its own through the device's library. The
token is away for one payment. CONTROL=1 has the program start the library before it loads the key.

Expected: the library is not finalised under the program. Got: it is, and the session is gone.
"""

import ctypes
from ctypes import byref, c_ulong

from guarded import PIN, SOFTHSM, Guarded, Token
from net import CONTROL, expect, need
from switchyard import DeviceError, SecretKey

SERIAL_SESSION = 4

with Guarded() as net:
    token, library = Token(net.tmp), ctypes.CDLL(SOFTHSM)
    key, folder = token.make("a", net.tmp / "a.key"), next(token.tokens.iterdir())
    token.run("softhsm2-util", "--init-token", "--free", "--label", "own", "--pin", PIN, "--so-pin", PIN * 2)
    if CONTROL:
        need(library.C_Initialize(None) == 0, "the library does not start")
    SecretKey.load(key)
    slots, count, session = (c_ulong * 9)(), c_ulong(9), c_ulong()
    info = ctypes.create_string_buffer(999)
    library.C_GetSlotList(1, slots, byref(count))
    for slot in slots[: count.value]:
        library.C_GetTokenInfo(c_ulong(slot), info)
        if info.raw.startswith(b"own"):
            library.C_OpenSession(c_ulong(slot), c_ulong(SERIAL_SESSION), None, None, byref(session))
    need(library.C_GetSessionInfo(session, info) == 0, "the program has no session")
    folder.rename(net.tmp / "away")
    try:
        need(not SecretKey.load(key), "the token is not away")
    except DeviceError:
        code = library.C_GetSessionInfo(session, info)
    expect(code == 0, f"the program's session with another token has ended, with the code {code:#x}")
