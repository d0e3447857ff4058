#!/usr/bin/env python3
"""Prints a command for each test on processes that is new or changed since a commit, for repeat.sh."""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
RUST_TEST = re.compile(r"^#\[(?:tokio::)?test\b.*?^(?:async )?fn (\w+)\(.*?^}", re.M | re.S)
PYTHON_TEST = re.compile(r"^(?:async )?def (test_\w+)\(.*?(?=^\S|\Z)", re.M | re.S)


def git(*arguments: str) -> str:
    return subprocess.run(["git", *arguments], cwd=ROOT, check=True, capture_output=True, text=True).stdout


def changed_files(since: str, folder: str, suffix: str) -> list[Path]:
    names = git("diff", "--name-only", "--diff-filter=d", since, "--", folder).splitlines()
    return [Path(name) for name in names if name.endswith(suffix)]


def changed_tests(since: str, file: Path, pattern: re.Pattern[str]) -> list[str]:
    before = git("show", f"{since}:{file}") if git("ls-tree", since, str(file)) else ""
    return [test[1] for test in pattern.finditer((ROOT / file).read_text()) if test[0] not in before]


def commands(since: str) -> Iterator[str]:
    for file in changed_files(since, "crates/cli/tests", ".rs"):
        binary, *modules = file.relative_to("crates/cli/tests").with_suffix("").parts
        prefix = "".join(f"{module}::" for module in modules if module not in ("main", "mod"))
        for test in changed_tests(since, file, RUST_TEST):
            cargo = f"cargo test --locked --workspace --test {binary}"
            yield f"{cargo} -- --include-ignored --exact {prefix}{test}"
    for file in changed_files(since, "clients/python/tests", ".py"):
        for test in changed_tests(since, file, PYTHON_TEST):
            pytest = f"SWITCHYARD={ROOT}/target/release/switchyard clients/python/.venv/bin/pytest"
            yield f"{pytest} -q {file}::{test}"
    for folder in ["scripts/known-issues/open", "scripts/known-issues/mended"]:
        for file in changed_files(since, folder, ".py"):
            yield f"scripts/known-issues/run {file}"


if __name__ == "__main__":
    for command in commands(sys.argv[1]):
        print(command)
