#!/usr/bin/env python3
"""Checks that the index in journal/README.md is current, or with --write makes it so."""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

JOURNAL = Path(__file__).resolve().parents[2] / "journal"
INDEX = JOURNAL / "README.md"
FOLDERS = {
    "decisions": "A problem of design, the options with their numbers, and the reason for the choice",
    "bugs": "How a fault showed, its cause and its fix",
    "measurements": "Runs and their figures, with the worse ones too",
    "checks": "Reviews, trials as a user, and checks of the promises, with their results as they came",
}
# An entry belongs to the component whose words it uses most. These are the words' beginnings.
COMPONENTS = {
    "Protocols, leaders and switches": (
        "pbft hotstuff raft panel leader view backstop switch pilot heir transferee"
    ),
    "Admission and flow control": (
        "door window overload mempool pool lease pace flood backlog arrears admission"
    ),
    "Relays and links": (
        "relay piece parcel datagram parity packet tcp udp uplink circle transport shard payload dispers"
    ),
    "The ledger and its execution": "ledger execut deal currenc issuer signatures merkle cell deadline",
    "Storage, restarts and catching up": "snapshot disk replay laggard catch segment mend delta restart",
    "Recoveries and checkpoints": (
        "recover loss decision checkpoint undone thie generation backup era rollback canonical"
    ),
    "Members, keys and access": "retire newcomer motion roster tls founding overseer institution device",
    "Clients and reads": "client python witness freshness feed stand-in grpc statement failover",
    "Names and payment files": "name job csv retry payer",
    "The adapter and ISO 20022": "adapter iso pacs camt bic standby uetr",
    "Observers and the archive": "observer archive prun audit",
    "Releases and upgrades": "upgrad release activat format",
    "Tests, benchmarks and the manual": "simulat drill checker planted bench manual readme timing night",
}
TITLE_WEIGHT = 30
OPENING = """<!-- Generated from the entries by scripts/manual/journal.py. Do not edit. -->

# The journal

Each entry describes the code of its own day, and [the manual](../docs/README.md) describes today's.
The entries, their reviews and their trials are all the work of language models.

Where a mechanism has been removed or rebuilt, the line under the entry's title begins with
`> Superseded` and links to its successor. This index repeats those lines.

Entries are grouped by component, as their words suggest.
The decisions that still hold come first in each group."""


def item(entry: Path) -> str:
    found = re.match(r"# (.+)\n(?:\n> (Superseded .+))?", entry.read_text())
    if not found:
        sys.exit(f"{entry} must begin with its title")

    def rebased(link: re.Match[str]) -> str:
        return f"]({(entry.parent / link[1]).resolve().relative_to(JOURNAL)})"

    line = f"- [{found[1]}]({entry.relative_to(JOURNAL)})"
    return line + re.sub(r"\]\((.+?)\)", rebased, f". *{found[2]}*") if found[2] else line


def component_of(entry: Path) -> str:
    text = entry.read_text().lower()
    weighted = (text.partition("\n")[0] + " ") * TITLE_WEIGHT + text
    words = re.findall(r"[\w-]+", weighted)

    def uses(component: str) -> int:
        beginnings = tuple(COMPONENTS[component].split())
        return sum(word.startswith(beginnings) for word in words)

    return max(COMPONENTS, key=uses)


def kind_of(entry: Path) -> str:
    is_superseded = entry.parent.name == "decisions" and "\n> Superseded" in entry.read_text()
    return "superseded decisions" if is_superseded else entry.parent.name


def index() -> Iterator[str]:
    yield OPENING
    rows = (f"| `{name}` | {contents} |" for name, contents in FOLDERS.items())
    yield "\n".join(["| Folder | What an entry holds |", "|---|---|", *rows])
    yield "\n".join(f"- [{name}](#{name.lower().replace(',', '').replace(' ', '-')})" for name in COMPONENTS)
    groups = defaultdict(list)
    for entry in JOURNAL.glob("*/*.md"):
        groups[component_of(entry), kind_of(entry)].append(item(entry))
    for name in COMPONENTS:
        yield f"## {name}"
        for kind in [*FOLDERS, "superseded decisions"]:
            if items := groups[name, kind]:
                yield f"**{kind.capitalize()}**"
                yield "\n".join(sorted(items, key=str.lower))


def main() -> None:
    if strays := [
        page for page in JOURNAL.rglob("*.md") if page != INDEX and page.parent.name not in FOLDERS
    ]:
        sys.exit(f"Move {strays[0]} into one of the folders {', '.join(FOLDERS)}.")
    text = "\n\n".join(index()) + "\n"
    if sys.argv[1:] == ["--write"]:
        INDEX.write_text(text)
    if INDEX.read_text() != text:
        sys.exit("The journal's index is out of date. Run scripts/manual/journal.py --write.")


if __name__ == "__main__":
    main()
