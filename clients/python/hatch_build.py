"""Generates the package `switchyard.v1` from the published `.proto`."""

from pathlib import Path
from typing import Any

from grpc_tools import protoc
from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class GenerateStubs(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        source = Path(self.root, "src")
        proto = Path(self.root).parent.parent / "crates/api/proto"
        outputs = [f"--{plugin}_out={source}" for plugin in ("python", "grpc_python", "mypy", "mypy_grpc")]
        if protoc.main(["protoc", f"-I{proto}", *outputs, "switchyard/v1/validator.proto"]) != 0:
            raise RuntimeError(f"cannot generate the gRPC code from {proto}")
        (source / "switchyard/v1/__init__.py").touch()
