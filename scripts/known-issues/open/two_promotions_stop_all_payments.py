"""Two adapters with 30,000 keys that are promoted together keep taking fences from each other, and meanwhile nobody pays.

A single promotion takes about 5 s across five regions. CONTROL=1 promotes only one.
"""

from pathlib import Path

from net import CONTROL, Net, expect
from standbys import begin_promotion, standby, status
from vault import within

WAN = Path(__file__).resolve().parents[3] / "wan5.toml"

with Net(5, "--accounts", 150_000, "--currencies", "EUR", "--wan", WAN, port=7400) as net:
    net.settle()
    adapters = [standby(net, port) for port in (7500, 7501)]
    for bank in adapters[: 1 if CONTROL else 2]:
        begin_promotion(bank)
    expect(within(30, lambda: "pays" in map(status, adapters)), "nobody pays 30 s after the promotions")
