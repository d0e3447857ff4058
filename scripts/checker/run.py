#!/usr/bin/env python3
"""Runs a network under load and faults, records what its clients are told, and checks that record."""

from __future__ import annotations

import asyncio
import os
import shutil
import subprocess
import sys
import traceback

from drive import drive
from judge.doctor import missed
from judge.verdict import Judge
from options import arguments
from record import load
from report import report


def record_in_namespaces() -> int:
    """The run gets a network and processes of its own, which end with it."""
    spaces = ["--net", "--pid", "--mount-proc", "--kill-child", *["--map-root-user"] * bool(os.geteuid())]
    env = {**os.environ, "CHECKER_INSIDE": "1", "GRPC_VERBOSITY": "NONE", "GRPC_ENABLE_FORK_SUPPORT": "0"}
    shell = ["bash", "-c", 'ip link set lo up && "$@"; exit', "-"]
    return subprocess.run(["unshare", *spaces, *shell, sys.executable, *sys.argv], env=env).returncode


def main() -> int:
    args = arguments()
    if os.environ.get("CHECKER_INSIDE"):
        asyncio.run(drive(args))
        os._exit(0)
    if not args.folder.exists():
        args.folder.mkdir(parents=True)
        if record_in_namespaces():
            return 2
    events = list(load(args.folder))
    judge = Judge(events).run()
    status = report(judge, args)
    if args.doctor and missed(events, judge):
        return status or 2
    if not status:
        for name in "files", "backup", "shelf", "data":
            for path in list(args.folder.glob(f"**/{name}")):
                shutil.rmtree(path, ignore_errors=True)
    return status


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
