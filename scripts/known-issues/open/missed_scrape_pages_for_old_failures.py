"""Five minutes after a missed scrape, the shipped rules page for every failure since the adapter started.

Prometheus's own `promtool` evaluates them on a counter that has stood still for twelve minutes. CONTROL=1 misses no scrape.
"""

import json
import subprocess
import tempfile
from pathlib import Path

from net import CONTROL, expect, need

RULES = Path(__file__).resolve().parents[3] / "deploy/adapter-alerts.yml"
REFUSED = 'switchyard_adapter_payments_total{instance="bank", direction="sent", outcome="insufficient_funds"}'
PAGES = 'count(ALERTS{alertname="AccountRanDry", alertstate="firing"}) or vector(0)'


def pages_are(count, minute):
    """The counter rises once in the second minute. The scrape of minute 9 fails."""
    values = f"0 0 1x6 {1 if CONTROL else 'stale'} 1x10"
    query = {"expr": PAGES, "eval_time": f"{minute}m", "exp_samples": [{"labels": "{}", "value": count}]}
    test = {
        "interval": "1m",
        "input_series": [{"series": REFUSED, "values": values}],
        "promql_expr_test": [query],
    }
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump({"rule_files": [str(RULES)], "tests": [test]}, file)
        file.flush()
        return subprocess.run(["promtool", "test", "rules", file.name], capture_output=True).returncode == 0


need(pages_are(1, 3) and pages_are(0, 8), "the refusal's own alert does not come and go")
expect(pages_are(0, 14), "AccountRanDry pages again, twelve minutes after the only refusal")
