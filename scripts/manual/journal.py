#!/usr/bin/env python3
"""Checks that the index in journal/README.md is current, or with --write makes it so."""

import re
import sys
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
OPENING = """<!-- Generated from the entries by scripts/manual/journal.py. Do not edit. -->

# The journal

Each entry describes the code of its own day, and [the manual](../docs/README.md) describes today's.
The entries, their reviews and their trials are all the work of language models.

Where a mechanism has been removed or rebuilt, the line under the entry's title begins with
`> Superseded` and links to its successor. This index repeats those lines."""


def item(entry: Path) -> str:
    found = re.match(r"# (.+)\n(?:\n> (Superseded .+))?", entry.read_text())
    if not found:
        sys.exit(f"{entry} must begin with its title")

    def rebased(link: re.Match[str]) -> str:
        return f"]({(entry.parent / link[1]).resolve().relative_to(JOURNAL)})"

    line = f"- [{found[1]}]({entry.relative_to(JOURNAL)})"
    return line + re.sub(r"\]\((.+?)\)", rebased, f". *{found[2]}*") if found[2] else line


def index() -> Iterator[str]:
    yield OPENING
    rows = (f"| [{name.title()}](#{name}) | {contents} |" for name, contents in FOLDERS.items())
    yield "\n".join(["| Folder | What an entry holds |", "|---|---|", *rows])
    for name in FOLDERS:
        yield f"## {name.title()}"
        yield "\n".join(sorted(map(item, JOURNAL.glob(f"{name}/*.md")), key=str.lower))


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
