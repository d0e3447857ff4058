"""A bank runs dry, and its payee's adapter is paused. A real Prometheus must raise the shipped alerts, and only those.

Every query of the dashboard must get data, and the log must name each caller.
"""

import json
import re
import signal
import subprocess
import time
import urllib.parse
import urllib.request
from pathlib import Path

from iso_bank import FLAGS, A, B, IsoBank, later, listing, pacs008, pacs009, uetr
from net import Net, expect, need

DEPLOY = Path(__file__).resolve().parents[3] / "deploy"
DIRECTORY = listing(A, 8080, EUR=0) + listing(B, 8081, EUR=1)
SETTINGS = 'instant_seconds = 4\n[[floors]]\naccount = 0\namount = "1000.00"\n'
fetch = urllib.request.build_opener(urllib.request.ProxyHandler({})).open


def query(text):
    text = text.replace("$instance", ".+").replace("$__rate_interval", "2m")
    try:
        reply = fetch("http://127.0.0.1:9090/api/v1/query?" + urllib.parse.urlencode({"query": text}))
    except OSError:
        return []
    return json.load(reply)["data"]["result"]


def until(holds, figure):
    deadline = time.time() + 60
    while not holds():
        expect(time.time() < deadline, figure())
        time.sleep(0.3)


def alerts():
    return {
        one["metric"]["alertname"]
        for one in query("ALERTS")
        if one["metric"]["alertname"][:10] != "Switchyard"
    }


def has_data(text):
    return any(float(one["value"][1]) > 0 for one in query(text))


with Net(4, *FLAGS, port=7400) as net:
    own = {"settings": SETTINGS, "callers": {"shop": "all"}}
    a = IsoBank(net, 0, 8080, DIRECTORY, "--listen-http", "127.0.0.1:9080", **own).start()
    b = IsoBank(net, 1, 8081, DIRECTORY, "--listen-http", "127.0.0.1:9081").start()
    standby = IsoBank(net, 0, 8082, DIRECTORY, "--listen-http", "127.0.0.1:9082", "--standby", **own).launch()
    flags = ("--net", net.dir, "--dir", net.tmp / "observer", "--listen-http", "127.0.0.1:7302")
    net.spawn("observer", *flags, stderr=subprocess.DEVNULL)
    a.caller, jobs = "shop", {"switchyard-adapter": [9080, 9081, 9082], "switchyard": [7402, 7302]}
    until(lambda: "is ready to take over" in standby.get("/v1/status")["message"], standby.log)
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(DEPLOY / "alerts.yml"), str(DEPLOY / "adapter-alerts.yml")],
        "scrape_configs": [
            {"job_name": job, "static_configs": [{"targets": [f"127.0.0.1:{port}" for port in ports]}]}
            for job, ports in jobs.items()
        ],
    }
    flags = [
        f"--config.file={net.file('prometheus.yml', json.dumps(config))}",
        "--web.listen-address=127.0.0.1:9090",
        f"--storage.tsdb.path={net.tmp / 'samples'}",
    ]
    prometheus = subprocess.Popen(
        ["prometheus", *flags], cwd=net.tmp, stderr=subprocess.DEVNULL, start_new_session=True
    )
    net.children.append(prometheus)

    need(a.send(pacs009(A, B, "1.00", uetr()))["status"] == "ACSC", a.log())
    until(
        lambda: len(query("switchyard_adapter_balance")) == 2 and len(query("up == 1")) == 5,
        lambda: query("up"),
    )
    until(lambda: len(query("count_over_time(up[1m]) > 2")) == 5 and not alerts(), alerts)

    b.process.send_signal(signal.SIGSTOP)
    for _ in range(2):
        sent = [later(a.send, pacs008(A, B, "1.00", uetr())) for _ in range(8)]
        need({one.result()["reason"] for one in sent} == {"AB05"}, a.log())
    b.process.send_signal(signal.SIGCONT)
    need(a.pay("all", 0, 1, a.get("/v1/accounts/0")["balance"], "shop")["http"] == 200, a.log())
    need(
        {a.pay(f"dry-{n}", 0, 1, "5.00", "shop")["cause"] for n in range(21)} == {"insufficient_funds"},
        a.log(),
    )

    due = {"AccountRanDry", "AccountBelowFloor", "PaymentsExpire", "BankUnreachable"}
    until(lambda: alerts() == due, alerts)
    firing = 'ALERTS{alertstate="firing", severity="page", alertname!~"Switchyard.*"}'
    until(lambda: len(query(firing)) == 4, lambda: query(firing))
    expired = {one["metric"]["counterparty"] for one in query('ALERTS{alertname="PaymentsExpire"}')}
    expect(expired == {A + "XXX", B + "XXX"}, expired)
    for count in 'lines_refused_total{cause="insufficient_funds"} == 21', "holds_expired_total == 16":
        until(lambda count=count: len(query("switchyard_" + count)) == 2, lambda count=count: count)
    both = 'ALERTS{alertstate="firing", alertname=~"Switchyard(PaymentsRefused|HoldsExpire)"}'
    until(lambda: len(query(both)) == 4, lambda: query(both))

    for panel in json.loads((DEPLOY / "adapter-dashboard.json").read_text())["panels"]:
        for target in panel["targets"]:
            # The account is empty by now.
            holds = query if "balance" in target["expr"] else has_data
            until(
                lambda holds=holds, target=target: holds(target["expr"]), lambda panel=panel: panel["title"]
            )
    page = fetch("http://127.0.0.1:9080/metrics").read().decode()
    expect(subprocess.run(["promtool", "check", "metrics"], input=page, text=True).returncode == 0, page)
    names = set(re.findall(r"switchyard_adapter_\w+", (DEPLOY / "adapter-alerts.yml").read_text()))
    expect(all(f"\n{name}" in page for name in names), [name for name in names if name not in page])
    expect(
        [fetch(f"http://127.0.0.1:9080/{probe}").status for probe in ("livez", "readyz")] == [200] * 2,
        "a probe",
    )

    a.stop()
    lines = [json.loads(line) for line in a.log().splitlines() if not line.startswith("listening")]

    def count(**fields):
        return sum(line.get("count", 1) for line in lines if fields.items() <= line.items())

    counts = [
        count(target="payment", caller="shop"),
        count(target="access", caller="shop", call="PUT /v1/payments/{key}", outcome="rejected"),
        count(message="payments have failed", counterparty=B + "XXX", outcome="expired"),
        count(message="an account is below its floor", account=0),
    ]
    expect(counts == [39, 21, 16, 1] and lines[-1]["message"] == "stopped", (counts, a.log()[-2000:]))
