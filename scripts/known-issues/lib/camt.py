"""The entries of an adapter's camt.053 and camt.054."""

import urllib.request
from xml.etree import ElementTree

from iso_bank import IsoBank

Entry = dict[str, str | None]
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def entries(bank: IsoBank, path: str) -> tuple[list[Entry], str | None]:
    """Those at this path under /v1/iso20022/accounts/, and the cursor to go on with."""
    reply = OPENER.open(f"http://127.0.0.1:{bank.port}/v1/iso20022/accounts/{path}", timeout=70)
    found = ElementTree.fromstring(reply.read()).findall(".//{*}Ntry")
    names = "AcctSvcrRef", "EndToEndId", "TxId", "UETR"
    ids = [{name: entry.findtext(".//{*}" + name) for name in names} for entry in found]
    return ids, reply.headers["switchyard-cursor"]


def statement(bank: IsoBank, account: int) -> list[Entry]:
    return entries(bank, f"{account}/statement?since=2020-01-01")[0]
