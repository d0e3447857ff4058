"""Banks that speak ISO 20022 to their adapters, small messages for them, and a TCP relay."""

import contextlib
import http.client
import socket
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

from json_bank import Bank

FLAGS = ("--accounts", 200, "--account-keys", 8, "--currencies", "EUR")
A, B, C = "AAAADEFF", "BBBBFRPP", "CCCCITMM"
later = ThreadPoolExecutor(32).submit


def uetr():
    return str(uuid.uuid4())


def listing(bic, port, more="", **accounts):
    """One entry of `directory.toml`."""
    pairs = ", ".join(f"{code} = {account}" for code, account in accounts.items())
    return (
        f'[[banks]]\nbic = "{bic}"\naccounts = {{ {pairs} }}\nadapter = "http://127.0.0.1:{port}"\n{more}\n'
    )


def el(path, *contents):
    """Nested elements around the contents, or nothing if there are none."""
    names, text = path.split("/"), "".join(part for part in contents if part)
    return text and "".join(f"<{n}>" for n in names) + text + "".join(f"</{n}>" for n in reversed(names))


def agent(role, bic):
    return el(f"{role}/FinInstnId/BICFI", bic)


def money(name, amount, currency="EUR"):
    return amount and f'<{name} Ccy="{currency}">{amount}</{name}>'


def document(name, root, message_id, header, *body):
    header = el(
        "GrpHdr", el("MsgId", message_id or uuid.uuid4().hex), el("CreDtTm", "2027-01-04T09:00:00Z"), header
    )
    return f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{name}">{el(root, header, *body)}</Document>'


def settlement(count, date=None):
    return el("NbOfTxs", str(count)) + el("IntrBkSttlmDt", date) + el("SttlmInf/SttlmMtd", "CLRG")


def credit(
    payer, payee, amount, uetr=None, tx=None, end_to_end="NOTPROVIDED", currency="EUR", instant=False, more=""
):
    """A transaction of a pacs.009, or of a pacs.008 if it is `instant`."""
    agents = agent("InstgAgt", payer) + agent("InstdAgt", payee)
    if instant:
        parties = el("ChrgBr", "SLEV") + agents + el("Dbtr/Nm", "Baker") + agent("DbtrAgt", payer)
        parties += agent("CdtrAgt", payee) + el("Cdtr/Nm", "Miller")
    else:
        parties = agents + agent("Dbtr", payer) + agent("Cdtr", payee)
    ids = el("PmtId", el("EndToEndId", end_to_end), el("TxId", tx), el("UETR", uetr))
    return el("CdtTrfTxInf", ids, money("IntrBkSttlmAmt", amount, currency), parties, more)


def pacs008(*args, message_id=None, date=None, after="", **how):
    one = credit(*args, instant=True, **how)
    return document("pacs.008.001.08", "FIToFICstmrCdtTrf", message_id, settlement(1, date), one, after)


def pacs009(*args, message_id=None, date=None, after="", **how):
    return document(
        "pacs.009.001.08", "FICdtTrf", message_id, settlement(1, date), credit(*args, **how), after
    )


def original(uetr=None, tx=None, end_to_end=None):
    return el("OrgnlEndToEndId", end_to_end) + el("OrgnlTxId", tx) + el("OrgnlUETR", uetr)


def group(message_id, name, more=""):
    return el("OrgnlGrpInf", el("OrgnlMsgId", message_id), el("OrgnlMsgNmId", name), more)


def pacs004(payer, payee, amount, ids, return_id=None, message_id=None, before=""):
    agents = agent("InstgAgt", payer) + agent("InstdAgt", payee)
    one = el("TxInf", el("RtrId", return_id), ids, money("RtrdIntrBkSttlmAmt", amount), agents)
    return document("pacs.004.001.10", "PmtRtr", message_id, settlement(1), before, one)


def pacs002(sender, receiver, ids, status="ACCP", amount=None, currency="EUR"):
    agents = agent("InstgAgt", sender) + agent("InstdAgt", receiver)
    reference = el("OrgnlTxRef", money("IntrBkSttlmAmt", amount, currency))
    one = el("TxInfAndSts", ids, el("TxSts", status), agents, reference)
    return document("pacs.002.001.10", "FIToFIPmtStsRpt", None, "", one)


def question(sender, receiver, ids, amount=None):
    agents = agent("InstgAgt", sender) + agent("InstdAgt", receiver)
    return el("TxInf", ids, agents, el("OrgnlTxRef", money("IntrBkSttlmAmt", amount)))


def pacs028(*parts):
    return document("pacs.028.001.03", "FIToFIPmtStsReq", None, "", *parts)


def texts(node, name):
    node = ElementTree.fromstring(node) if isinstance(node, (str, bytes)) else node
    return [found.text for found in node.findall(".//{*}" + name)]


def statuses(reply):
    """What a pacs.002 says of each transaction, or else of the whole message."""
    root, found = ElementTree.fromstring(reply), []
    for node in root.findall(".//{*}TxInfAndSts") or [root]:
        amount = node.find(".//{*}IntrBkSttlmAmt")
        found.append({
            "status": "".join(texts(node, "TxSts") or texts(node, "GrpSts")),
            "reason": "".join(texts(node, "Cd")),
            "amount": "" if amount is None else f"{amount.text} {amount.get('Ccy')}",
            "note": "".join(texts(node, "AddtlInf")),
        })  # fmt: skip
    return found


def said(status):
    return " ".join(filter(None, (status["status"], status["reason"], status["amount"])))


class IsoBank(Bank):
    caller = None

    def __init__(self, net, member, port, directory, *flags, **how):
        super().__init__(net, member, port, *flags, **how)
        self.list(directory)

    def list(self, directory):
        (self.dir / "directory.toml").write_text(directory)

    def get(self, path, **how):
        return super().get(path, **{"caller": self.caller, **how})

    def raw(self, method, path, body=None, kind="application/xml"):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=70)
        headers = {
            "content-type": kind,
            **({"authorization": "Bearer " + self.caller.ljust(32, "0")} if self.caller else {}),
        }
        try:
            connection.request(method, path, body.encode() if isinstance(body, str) else body, headers)
            reply = connection.getresponse()
            return reply.status, reply.read()
        finally:
            connection.close()

    def post(self, message):
        return self.raw("POST", "/v1/iso20022/messages", message)[1]

    def send(self, message):
        return statuses(self.post(message))[0]

    def inbox(self, cursor=None, wait=0):
        """All letters after the cursor, and the next cursor. A refused cursor is given up for the start."""
        letters = []
        while True:
            page = self.get(
                f"/v1/iso20022/inbox?wait={0 if letters else wait}" + (f"&after={cursor}" if cursor else "")
            )
            if 400 <= page["http"] < 500 and cursor:
                cursor = page.get("cursor")
            elif not page.get("letters"):
                return letters, page.get("cursor", cursor)
            else:
                letters, cursor = letters + page["letters"], page["cursor"]

    def letter(self, tag, seconds, cursor=None):
        """The letter with this UETR, if it comes in time."""
        deadline = time.time() + seconds
        while time.time() < deadline:
            letters, cursor = self.inbox(cursor, wait=1)
            for letter in letters:
                if letter["tag"] == tag:
                    return letter


class Relay:
    """Passes each new connection on to the port `target`, as a TCP load balancer does. `edit` sees the callers' bytes."""

    def __init__(self, port, target, edit=bytes):
        self.target, self.edit, self.open = target, edit, []
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, _ = self.listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", self.target)) if self.target else None
            except OSError:
                far = None
            if not far:
                near.close()
                continue
            self.open += [near, far]
            for way in (near, far, self.edit), (far, near, bytes):
                way[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=way, daemon=True).start()

    def pump(self, source, sink, edit):
        try:
            while data := source.recv(1 << 20):
                sink.sendall(edit(data))
        except OSError:
            pass
        self.hang_up([source, sink])

    def hang_up(self, ends=None):
        for end in ends or self.open:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
