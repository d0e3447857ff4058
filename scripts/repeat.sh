#!/usr/bin/env bash
# Repeats a test on an idle machine and then on a crowded one, to find a test that fails only now and then.
#
#   scripts/repeat.sh COMMAND...      such as: cargo test -p switchyard --test operating status::
#   scripts/repeat.sh --since COMMIT  every test on processes that is new or has changed since then
#
# TIMES is the number of runs on each machine (default: 20), and JOBS how many go on at once (default: 1). The crowd is
# two busy loops for each processor that this script may use. The output of each failed run is kept in target/repeats.
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
(($#)) || { echo "usage: $0 COMMAND... | --since COMMIT" >&2 && exit 2; }
if [ "$1" = --since ]; then commands=$("$root/scripts/changed-tests.py" "$2"); else commands=$(printf '%q ' "$@"); fi
[ -n "$commands" ] || { echo "no test on processes has changed" && exit; }
export LOGS=$root/target/repeats
mkdir -p "$LOGS"

once() {
  local log
  log=$(mktemp "$LOGS/XXXXXX.txt")
  bash -c "$1" >"$log" 2>&1 </dev/null && rm "$log" || { echo "FAILED: $1 (see $log)" && return 1; }
}
export -f once

failed=0
repeat() {
  local times=${TIMES:-20}
  if for _ in $(seq "$times"); do echo "$commands"; done | xargs -d '\n' -n 1 -P "${JOBS:-1}" bash -c 'once "$0"'; then
    echo "$times runs passed on $1 machine (at $SECONDS s)"
  else
    failed=1
  fi
}

repeat "an idle"
# Each loop ends with this script, however that ends.
for _ in $(seq $((2 * $(nproc)))); do (while kill -0 $$ 2>/dev/null; do :; done) & done
repeat "a crowded"
exit $failed
