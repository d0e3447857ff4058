"""What the scripts of known issues share."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

SWITCHYARD = Path(os.environ["BIN"], "switchyard")
STILL_SHOWS = 3


def run(*arguments):
    return subprocess.run(list(map(str, arguments)), check=True, text=True, stdout=subprocess.PIPE).stdout


def start(*arguments):
    quiet = subprocess.DEVNULL
    return subprocess.Popen(list(map(str, arguments)), stdout=quiet, stderr=quiet)


def ask(net, *arguments):
    """The JSON that a command prints, whatever its exit status."""
    command = [SWITCHYARD, *map(str, arguments), "--net", net, "--json"]
    return json.loads(subprocess.run(command, capture_output=True).stdout)


def await_voters(net, count):
    deadline = time.monotonic() + 120
    while (status := ask(net, "status")).get("voters") != count:
        assert time.monotonic() < deadline, status
        time.sleep(0.3)


def conclude(is_right, figure):
    print(figure)
    sys.exit(0 if is_right else STILL_SHOWS)
