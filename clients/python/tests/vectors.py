"""Reads the published vectors, which the Rust tests check too."""

import json
from pathlib import Path
from typing import Any

import pytest

Case = dict[str, Any]
FOLDERS = ("", "2/", "1/", "4/", "5/", "6/")


def vectors(name: str) -> Any:
    return json.loads((Path(__file__).parents[3] / f"vectors/{name}.json").read_text(encoding="utf-8"))


def each(file: str, *kinds: str, folders: tuple[str, ...] = FOLDERS) -> pytest.MarkDecorator:
    """Runs a test on these kinds of case in every version. A case also gets its `genesis` and its `file`."""
    cases = []
    for folder in folders:
        whole, genesis = vectors(folder + file), vectors(folder + "genesis")["test"]["genesis"]
        assert all(whole[kind] for kind in kinds)
        for case in (case for kind in kinds for case in whole[kind]):
            cases.append(pytest.param({**case, "genesis": genesis, "file": whole}, id=folder + case["about"]))
    return pytest.mark.parametrize("case", cases)
