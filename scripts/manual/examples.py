#!/usr/bin/env python3
"""Runs the commands on the given pages, or on all.

The comments `# prints TEXT`, `# exits with N` and `# exits with N and prints TEXT` are checked. Any other
command must succeed. A block whose language is followed by a file name is saved as that file. A block
marked `sh no-run` needs a real network or another program, so `scripts/founding.sh` and the tests in
`crates/cli/tests` go through those steps instead. The Rust examples are compiled as the client's doctests.

`switchyard`, and a `python3` that has the client, must be on the PATH.
"""

import os
import re
import shlex
import subprocess
import sys
import tempfile
import textwrap
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FOLDERS = ("start", "concepts", "guides", "operations")
PAGE_SECONDS_MAX = 180
BLOCK = re.compile(r"^ *```(\S*) ?(\S*)\n(.*?)^ *```", re.DOTALL | re.MULTILINE)
CHECKED = re.compile(r"^(.*?) +# (?:exits with (\d)(?: and )?|(?=prints ))(?:prints (.*))?$", re.MULTILINE)
# A page has its own network and processes, so it can use the ports that it names, and leaves nothing running.
ISOLATED = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
PRELUDE = """
ip link set lo up
check() {
  local status=0 output
  output=$(eval "$3" 2>&1) || status=$?
  [[ $status == "$1" && $output == *"$2"* ]] && return
  printf '%s\\n' "$3" "must exit with $1 and print '$2', but exited with $status and printed:" "$output"
  exit 1
}
trap 'echo "failed: $BASH_COMMAND"' ERR
set -euo pipefail
"""


def commands(page: Path) -> list[str]:
    blocks = BLOCK.findall(page.read_text())
    return [textwrap.dedent(body) for language, mark, body in blocks if (language, mark) == ("sh", "")]


def script(page: Path) -> str:
    """A page that starts no network gets that of the first payment, once all its validators vote."""
    text = "".join(commands(page)).replace("\\\n", "")
    if "switchyard testnet" not in text:
        start = commands(ROOT / "docs/start/first-payment.md")[0]
        text = f"{{ {start} }} >started; until grep -q ^ready started; do sleep 0.1; done\n{text}"
    return PRELUDE + CHECKED.sub(lambda m: shlex.join(["check", m[2] or "0", m[3] or "", m[1]]), text)


def passes(page: Path) -> bool:
    with tempfile.TemporaryDirectory() as folder:
        for _, name, body in BLOCK.findall(page.read_text()):
            if "." in name:
                Path(folder, name).write_text(body)
        ran = subprocess.run(
            [*ISOLATED, "timeout", "--verbose", str(PAGE_SECONDS_MAX), "bash", "-c", script(page)],
            cwd=folder,
            env=os.environ | {"REPO": str(ROOT)},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
    print(f"{ran.stdout}\nFAILED: {page}" if ran.returncode else f"passes: {page}", flush=True)
    return ran.returncode == 0


def main() -> None:
    every = [ROOT / "README.md", *(page for folder in FOLDERS for page in ROOT.glob(f"docs/{folder}/*.md"))]
    pages = [Path(name) for name in sys.argv[1:]] or list(filter(commands, every))
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 2)) as pool:
        sys.exit(not all(list(pool.map(passes, pages))))


if __name__ == "__main__":
    main()
