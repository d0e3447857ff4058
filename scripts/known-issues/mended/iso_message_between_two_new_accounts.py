"""A pays B. Then both get new accounts, and B changes to a standby without the old directory. Three
adapters have had that directory, but the standby never asks for the message. CONTROL=1: only B gets a
new account.
"""

from iso_bank import FLAGS, A, B, C, IsoBank, listing, pacs009, uetr
from net import CONTROL, Net, expect, need

with Net(4, *FLAGS, port=7400) as net:
    others = listing(C, 8082, EUR=2) + listing("DDDDDEFF", 8083, EUR=3)

    def start(m, a, b, name):
        return IsoBank(
            net, m, 8080 + m, listing(A, 8080, EUR=a) + listing(B, 8081, EUR=b) + others, name=name
        ).start()

    banks, U = [start(m, 0, 1, f"bank-{m}") for m in range(4)], uetr()
    need(banks[0].send(pacs009(A, B, "500.00", uetr=U))["status"] == "ACSC", "no payment")
    for bank in banks:
        bank.stop()
    banks = [start(m, 0 if CONTROL else 8, 9, "standby" if m == 1 else f"bank-{m}") for m in range(4)]
    expect(banks[1].letter(U, 20), f"no message comes: {banks[1].get('/v1/iso20022/missing')}")
    print("the inbox message has come")
