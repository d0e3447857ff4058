#!/usr/bin/env bash
# Plants each bug of scripts/planted-bugs/ in a temporary copy of the source, and fails unless the simulator
# catches it. Arguments name the bugs to plant, in place of all. RUNS and THREADS set the search.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cp -r "$root"/{Cargo.toml,Cargo.lock,wan5.toml,crates} "$copy"
cd "$copy"
export CARGO_TARGET_DIR=$root/target/planted-bugs

runs=${RUNS:-20000}
bugs=("$@")
[ $# -gt 0 ] || mapfile -t bugs < <(basename -s .patch "$root"/scripts/planted-bugs/*.patch)
missed=0
for bug in "${bugs[@]}"; do
  patch=$root/scripts/planted-bugs/$bug.patch
  git apply --unidiff-zero "$patch"
  cargo build --quiet --profile sim --package switchyard-sim 2>build.log || { cat build.log; exit 2; }
  status=0
  "$CARGO_TARGET_DIR/sim/switchyard-sim" --runs "$runs" --threads "${THREADS:-$(nproc)}" --failures-max 1 \
    >run.log 2>/dev/null || status=$?
  if [ $status = 1 ]; then
    echo "caught $bug: $(head -2 run.log | paste -sd ' ' | sed 's/ panicked at [^ ]*/:/' | cut -c1-220)"
  else
    echo "MISSED $bug: $(tail -1 run.log)"
    missed=1
  fi
  git apply --unidiff-zero --reverse "$patch"
done
exit $missed
