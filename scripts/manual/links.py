#!/usr/bin/env python3
"""Checks every link and anchor in the repository's Markdown, and every page that another file names."""

import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FENCED = re.compile(r"^ *```.*?^ *```", re.DOTALL | re.MULTILINE)
NAMED_PAGE = re.compile(r'(?:\\"([^"]+)\\" in )?\b((?:docs|journal|crates)/[\w/-]+\.md)')


def slug(heading: str) -> str:
    return re.sub(r"\]\(.*?\)|[^\w -]", "", heading.lower()).replace(" ", "-")


@cache
def anchors(page: Path) -> set[str]:
    """As GitHub makes them, so a repeated heading gets a number."""
    headings = re.findall(r"^#+ (.*)", FENCED.sub("", page.read_text()), re.MULTILINE)
    counts = Counter(map(slug, headings))
    return {f"{name}-{nth}" if nth else name for name, count in counts.items() for nth in range(count)}


def links(file: Path) -> Iterator[tuple[Path, str]]:
    text = file.read_text(errors="replace")
    if file.suffix != ".md":
        joined = re.sub(r"\\\n *", "", text)
        yield from ((ROOT / page, slug(heading)) for heading, page in NAMED_PAGE.findall(joined))
        return
    prose = re.sub(r"`[^`\n]*`", "", FENCED.sub("", text))
    for path, anchor in re.findall(r"\]\((?![a-z]+:)([^)#\s]*)#?([^)\s]*)\)", prose):
        yield (file.parent / path if path else file).resolve(), anchor


def main() -> None:
    listing = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    names = subprocess.check_output(listing, cwd=ROOT, text=True).split("\0")
    found = [(name, *link) for name in names if (ROOT / name).is_file() for link in links(ROOT / name)]
    faults = [
        f"{name}: there is no {target}{anchor and '#'}{anchor}"
        for name, target, anchor in found
        if not target.exists() or (anchor and target.suffix == ".md" and anchor not in anchors(target))
    ]
    listed = {target for name, target, _ in found if name == "docs/README.md"}
    faults += [f"docs/README.md does not list {page}" for page in set(ROOT.glob("docs/*/*.md")) - listed]
    print(f"checked {len(found)} links")
    sys.exit("\n".join(faults) or None)


if __name__ == "__main__":
    main()
