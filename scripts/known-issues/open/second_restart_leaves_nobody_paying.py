"""The paying adapter of a pair stays a standby for good if it is stopped again while a restart raises its fences.

That takes about 2 s with 10,000 keys across five regions. CONTROL=1 stops it once it pays.
"""

from pathlib import Path

from net import CONTROL, Net, expect, need
from standbys import promote, standby, status
from vault import within

WAN = Path(__file__).resolve().parents[3] / "wan5.toml"

with Net(5, "--accounts", 50_000, "--currencies", "EUR", "--wan", WAN, port=7400) as net:
    net.settle()
    first, second = (standby(net, port) for port in (7500, 7501))
    promote(first)
    first.stop()
    first.launch()
    is_raising = within(
        60, lambda: "raising" in first.get("/v1/status").get("message", "") or status(first) == "pays"
    )
    need(is_raising, "the first restart does not go on")
    first.is_ready_within(60 if CONTROL else 1)
    first.stop()
    first.launch().is_ready_within(25)
    figure = f"the pair 25 s after the second restart: {status(first)}, {status(second)}"
    expect(status(first) == "pays", figure)
