"""Two adapters run with the arguments, mounts and probes of deploy/kubernetes.yml, each as a process 1. They then fail over.

Namespaces stand in for the kubelet. The pods share one network, so the second gets other ports.
"""

import os
import shutil
import signal
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

import psutil
import yaml
from cryptography import x509
from guarded import Cert
from json_bank import FLAGS
from net import BINARY, Net, expect, need

MANIFEST = yaml.safe_load_all((Path(__file__).resolve().parents[3] / "deploy/kubernetes.yml").read_text())
[POD] = [its["spec"]["template"]["spec"] for its in MANIFEST if its["spec"].get("serviceName") == "adapter"]
[CONTAINER] = POD["containers"]
SETTINGS = """tls = { certificate = "/etc/switchyard/secrets/tls.crt", key = "/etc/switchyard/secrets/tls.key" }
callers = [{ token_file = "/etc/switchyard/secrets/shop.token", accounts = "all" }]"""
TOKEN, AUTHORITY = "t" * 32, Cert("authority", ca=True)
OWN = Cert(
    "adapter", AUTHORITY, extensions=[(x509.SubjectAlternativeName([x509.DNSName("localhost")]), False)]
)
HTTPS = urllib.request.HTTPSHandler(context=ssl.create_default_context(cadata=AUTHORITY.pem))
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}), HTTPS)


def call(url, body=None):
    headers = {"authorization": f"Bearer {TOKEN}", "content-type": "application/json"}
    try:
        return 200, OPENER.open(
            urllib.request.Request(url, body, headers, method=body and "PUT")
        ).read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError as error:
        return 0, str(error)


def project(name, files):
    """As the kubelet shows a secret: through links, and only for reading."""
    folder = net.tmp / "pod" / name
    (folder / "..now").mkdir(parents=True)
    os.symlink("..now", folder / "..data")
    for file, text in files.items():
        (folder / "..now" / file).write_text(text)
        (folder / "..now" / file).chmod(0o440)
        os.symlink(f"..data/{file}", folder / file)


class Pod:
    def __init__(self, number):
        self.number, self.ports = number, f"{808 + number}"
        (net.tmp / "pod" / f"data-{number}").mkdir(exist_ok=True)
        steps = [f"hostname adapter-{number}", "mount -t tmpfs none /etc", "mount -t tmpfs none /var/lib"]
        for mount in CONTAINER["volumeMounts"]:
            name, path = mount["name"].replace("data", f"data-{number}"), mount["mountPath"]
            steps.append(f"touch {path}" if "subPath" in mount else f"mkdir -p {path}")
            how = "bind,ro" if mount.get("readOnly") else "bind"
            steps.append(f"mount -o {how} {net.tmp / 'pod' / name / mount.get('subPath', '')} {path}")
        args = [arg.replace(":808", f":{self.ports}") for arg in CONTAINER["args"]]
        box = ["unshare", "--mount", "--uts", "--pid", "--fork", "--kill-child"]
        script = " && ".join([*steps, 'exec "$@"'])
        self.box = subprocess.Popen([*box, "sh", "-c", script, "sh", BINARY, *args], start_new_session=True)
        net.children.append(self.box)
        self.await_probe("startupProbe", "alive")
        [self.process] = psutil.Process(self.box.pid).children()

    def await_probe(self, probe, words):
        port = str(CONTAINER["ports"][0]["containerPort"]).replace("808", self.ports)
        deadline = time.time() + 60
        while (
            words not in (reply := call(f"http://localhost:{port}{CONTAINER[probe]['httpGet']['path']}"))[1]
        ):
            expect(time.time() < deadline and self.box.poll() is None, f"adapter-{self.number}: {reply}")
            time.sleep(0.1)

    def promote(self):
        inside = ["nsenter", "--mount", "--uts", "--pid", "--target", str(self.process.pid), BINARY]
        done = subprocess.run([*inside, "adapter", "promote", "--dir", "/var/lib/switchyard"])
        expect(done.returncode == 0, "no promotion")

    def pay(self, key):
        order = b'{"from": 0, "to": 1, "amount": "0.01", "currency": "EUR"}'
        return call(f"https://localhost:{self.ports}0/v1/payments/{key}", order)[1]

    def stop(self):
        self.process.send_signal(signal.SIGTERM)
        expect(self.box.wait(30) == 0, "it has not stopped in order")


with Net(4, *FLAGS, port=7400) as net:
    need(shutil.which("nsenter"), "nsenter is missing")
    project("settings", {"adapter.toml": SETTINGS, "directory.toml": ""})
    project("secrets", {"tls.crt": OWN.pem, "tls.key": OWN.key_pem, "shop.token": TOKEN})
    project("net", {name: (net.dir / name).read_text() for name in ("genesis.json", "network.toml")})
    first, second = Pod(0), Pod(1)
    first.promote()
    replies = [first.pay("one")]
    first.stop()
    first = Pod(0)
    first.await_probe("readinessProbe", "ready\n")
    second.await_probe("readinessProbe", "It is ready to take over")
    replies.append(first.pay("two"))
    first.stop()
    second.promote()
    Pod(0).await_probe("readinessProbe", "It is ready to take over")
    replies += [second.pay("two"), second.pay("three")]
    expect(all('"settled"' in reply for reply in replies) and net.gained(1) == 3, replies)
