#!/usr/bin/env python3
"""Checks that the generated pages of docs/reference are current, or with --write makes them so.

The commands come from the help of the `switchyard` on the PATH, and the rest from comments in the source.
"""

import difflib
import os
import re
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# A group has the options that its two commands describe in the same words, less those of earlier groups.
GROUPS = {
    "CLIENT": ("status", "balance"),
    "PAYMENT": ("transfer", "redeem"),
    "SIGNER": ("account freeze", "switch approve"),
    "ORDER": ("account freeze", "member post"),
    "CSV": ("submit", "genesis sign"),
    "LISTEN": ("init", "member join"),
}
Row = Sequence[str]


def source(path: str) -> str:
    return (ROOT / "crates" / path).read_text()


def escaped(cell: str) -> str:
    return cell.replace("|", r"\|")


def table(header: Row, rows: Iterable[Row]) -> str:
    top, *rest = (f"| {' | '.join(map(escaped, row))} |" for row in [header, *rows])
    return "\n".join([top, "|---" * len(header) + "|", *rest])


def members(path: str, item: str) -> Iterator[tuple[str, str, str]]:
    """Gives the name, the comment and the code of each field or variant of a struct or an enum."""
    body = source(path).split(f"{item} {{\n", 1)[1].split("\n}\n", 1)[0]
    indent = re.match(" *", body)[0]
    comment, code = [], ""
    for line in body.splitlines():
        if line.lstrip().startswith("//"):
            comment.append(line.strip(" /"))
            continue
        code += line
        if found := re.match(indent + r"(?:pub )?(\w+)", line):
            if not comment:
                sys.exit(f"crates/{path}: {found[1]} needs a comment, which goes into the manual")
            yield found[1], re.sub(r"\[`(?:Self::)?(.*?)`\](\(.*?\))?", r"`\1`", " ".join(comment)), code
            comment, code = [], ""


def helps(*command: str) -> Iterator[tuple[Row, str, str, list[Row]]]:
    """Gives the words, the purpose, the usage and the options of a command, and of all below it."""
    text = subprocess.check_output(
        ["switchyard", *command, "-h"], text=True, env={"PATH": os.environ["PATH"]}
    )
    purpose, usage, rest = re.fullmatch(r"(.*?)\s*Usage: (.*?)\n\n(.*)", text, re.DOTALL).groups()
    rest = re.sub(r"\n {10,}", "  ", rest)
    found = re.findall(r"^ +((?:--|<|\[)\S+(?: \S+)?) *(.*)", rest, re.MULTILINE)
    options = [(f"`{name}`", text.replace("=]", "]")) for name, text in found if text and name != "--json"]
    yield command, purpose, re.sub(r"\n +", "\n", usage), options
    for name in re.findall(r"^  ([a-z][\w-]*)", rest, re.MULTILINE):
        if name != "help":
            yield from helps(*command, name)


def option_groups(options_of: dict[str, list[Row]]) -> dict[str, list[Row]]:
    groups: dict[str, list[Row]] = {}
    for name, (one, other) in GROUPS.items():
        shared = set(options_of[other]).difference(*groups.values())
        groups[name] = [option for option in options_of[one] if option in shared]
        if not groups[name]:
            sys.exit(f"`{one}` and `{other}` no longer share the options of the group {name}")
    return groups


def commands() -> Iterator[str]:
    _, *every = helps()
    groups = option_groups({" ".join(words): options for words, *_, options in every})
    yield "# Commands"
    yield ", ".join(f"[`{words[0]}`](#{words[0]})" for words, *_ in every if len(words) == 1)
    yield (
        "`switchyard COMMAND --help` prints the same text. With `--json`, any command prints one JSON object "
        "on standard output, for errors too. [Errors](errors.md) lists the exit statuses."
    )
    yield "## Shared options"
    yield "A command takes all the options of each group that its usage names."
    for name, group in groups.items():
        yield table([f"`[{name}]`", "Meaning"], group)
    described: set[tuple[str, Row]] = set()
    for words, purpose, usage, options in every:
        yield f"{'#' * (len(words) + 1)} {' '.join(words)}\n\n{purpose}."
        if not options:
            continue
        taken = [name for name, group in groups.items() if set(group) <= set(options)]
        usage = " ".join([usage.splitlines()[0].replace(" [OPTIONS]", ""), *(f"[{name}]" for name in taken)])
        yield f"```text\n{usage.replace(' --net <DIR>', '') if 'CLIENT' in taken else usage}\n```"
        own = [option for option in options if not any(option in groups[name] for name in taken)]
        if new := [option for option in own if (words[0], option) not in described]:
            yield table(["Option", "Meaning"], new)
        if repeated := [option[0] for option in own if option not in new]:
            yield f"As above: {', '.join(repeated)}."
        described |= {(words[0], option) for option in own}


def settings() -> Iterator[str]:
    path, tables = "node/src/config.rs", {"listen": "Listen", "api_tls": "ApiTls", "test": "TestSettings"}

    def rows(struct: str) -> Iterator[Row]:
        for name, comment, code in members(path, f"struct {struct}"):
            if "serde(skip)" not in code and name not in tables:
                yield f"`{name}`", "No" if re.search(r"Option<|serde\(default", code) else "Yes", comment

    header = ["Setting", "Required", "Meaning"]
    yield "# Settings"
    yield (
        "These are the settings of a validator's `config.toml`. Relative paths start at that file's folder, "
        "and an unknown setting is an error. [Running a validator](../operations/running.md) has an example, "
        "and explains how to size a machine."
    )
    yield table(header, rows("Config"))
    for name, comment, _ in members(path, "struct Config"):
        if name in tables:
            yield f"## `[{name}]`\n\n{comment}\n\n{table(header, rows(tables[name]))}"


def command_errors(described: set[str]) -> Iterator[Row]:
    """Every code that the commands spell out needs a meaning, unless it is `described` already."""
    statuses = defaultdict(set)
    folders = [ROOT / "crates/cli/src", ROOT / "crates/procedures"]
    code = "".join(file.read_text() for folder in folders for file in folder.rglob("*.rs"))
    for status, maker in enumerate(["refused", "input", "not_now", "unknown"], start=1):
        for name in re.findall(rf'(?:Failure|Self)::{maker}\(\s*"(\w+)"', code):
            statuses[name].add(str(status))
    listed = re.findall(r"/// - `(\w+)` \(([\d or]+)\): (.*)", source("procedures/user-io/src/failure.rs"))
    wrong = statuses.keys() - described - {name for name, *_ in listed}
    wrong |= {name for name, given, _ in listed if f'"{name}"' not in code or statuses[name] - set(given)}
    if wrong:
        sys.exit(
            f"crates/procedures/user-io/src/failure.rs: the list of codes is out of date for {sorted(wrong)}"
        )
    return ((f"`{name}`", status, meaning) for name, status, meaning in listed)


def errors() -> Iterator[str]:
    def snake(name: str) -> str:
        return re.sub(r"\B(?=[A-Z])", "_", name).lower()

    def arms(path: str, result: str) -> dict[str, str]:
        found = re.findall(rf"((?:Self::\w+(?:\(_\))?[\s|]*)+)=> {result}", source(path))
        return {snake(name): value for names, value in found for name in re.findall(r"::(\w+)", names)}

    names, codes = arms("types/src/ledger/outcome.rs", r'"(\w+)"'), arms("api/src/refusal.rs", r"Code::(\w+)")
    outcomes = [
        (names[snake(name)], text) for name, text, _ in members("types/src/ledger/outcome.rs", "enum Outcome")
    ]
    _, *variants = members("api/proto/switchyard/v1/validator.proto", "enum Cause")
    causes = [(name.removeprefix("CAUSE_").lower(), text) for name, text, _ in variants]
    exits = members("procedures/user-io/src/failure.rs", "enum Exit")

    yield "# Errors"
    yield "[Paying once](../concepts/paying-once.md#four-kinds-of-answer) explains what to do next."
    yield "## Exit statuses"
    yield table(["Status", "Meaning"], ((re.search(r"\d", code)[0], text) for _, text, code in exits))
    yield "## Outcomes"
    yield "An outcome is the final result of a line or an order in a block. Commands show it as `status`."
    yield table(["Outcome", "Meaning"], ((f"`{name}`", text) for name, text in outcomes))
    yield "## Refusals"
    yield "A validator gives a refusal in place of a receipt or an answer. Commands show it as `error`."
    refusals = ((f"`{name}`", f"`{snake(codes[name]).upper()}`", text) for name, text in causes)
    yield table(["Cause", "gRPC code", "Meaning"], refusals)
    yield "## The commands' own errors"
    yield "A command's `error` is an outcome, a refusal or one of these. Its `message` gives the details."
    yield table(["Error", "Exit status", "Meaning"], command_errors({name for name, _ in outcomes + causes}))
    yield "## The Rust client"
    client = members("client/src/error.rs", "enum Error")
    yield table(["Variant of `Error`", "Meaning"], ((f"`{name}`", text) for name, text, _ in client))


def main() -> None:
    notice = "<!-- Generated from the code by scripts/manual/references.py. Do not edit. -->"
    differences = []
    for name, parts in {"commands": commands, "configuration": settings, "errors": errors}.items():
        page, text = ROOT / f"docs/reference/{name}.md", "\n\n".join([notice, *parts()]) + "\n"
        if sys.argv[1:] == ["--write"]:
            page.write_text(text)
        differences += difflib.unified_diff(page.read_text().splitlines(), text.splitlines(), page.name, n=0)
    if differences:
        sys.exit("\n".join([*differences, "Run scripts/manual/references.py --write."]))


if __name__ == "__main__":
    main()
