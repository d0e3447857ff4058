"""A repeated `member post` names a client's certificate as withdrawn, and exits with 0, while that client still reads (O20).

CONTROL=1 gives the last post a new name.
"""

from guarded import Cert, Guarded
from net import CONTROL, expect, need
from orders import must
from vault import within

with Guarded() as net:
    guest = net.folder("guest", Cert("guest"))

    def post(name, *folders):
        files = [folder / "client.pem" for folder in folders]
        return must(
            net,
            "member",
            "post",
            "--key",
            net.home(0) / "operator.key",
            "--name",
            name,
            "--client-certificates",
            *files,
        )

    post("usual", net.dir)
    need(net.reads(guest)["exit"], "a stranger can read")
    post("with-guest", net.dir, guest)
    need(within(30, lambda: not net.reads(guest)["exit"]), "the guest is not admitted")
    withdrawn = post("usual-2" if CONTROL else "usual", net.dir).get("withdrawn")
    expect(
        not withdrawn or within(8, lambda: net.reads(guest)["exit"]),
        f"the guest still reads, although the command has withdrawn {withdrawn}",
    )
