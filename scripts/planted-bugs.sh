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

build() {
  cargo build --quiet --profile sim --package switchyard-sim 2>build.log || { cat build.log; exit 2; }
  cp "$CARGO_TARGET_DIR/sim/switchyard-sim" "$1"
}

bugs=("$@")
[ $# -gt 0 ] || mapfile -t bugs < <(basename -s .patch "$root"/scripts/planted-bugs/*.patch)
missed=0
build sound
for bug in "${bugs[@]}"; do
  patch=$root/scripts/planted-bugs/$bug.patch
  git apply --unidiff-zero "$patch"
  build planted
  git apply --unidiff-zero --reverse "$patch"
  ./planted --runs "${RUNS:-20000}" --threads "${THREADS:-$(nproc)}" --failures-max 1 >run.log 2>/dev/null || true
  seed=$(awk '/^seed / { print $2; exit }' run.log)
  if [ -z "$seed" ]; then
    echo "MISSED $bug: $(tail -1 run.log)"
    missed=1
  elif ! ./sound --seed "$seed" >/dev/null; then
    echo "UNPROVED $bug: seed $seed fails without it too"
    missed=1
  else
    echo "caught $bug: $(head -2 run.log | paste -sd ' ' | sed 's/ panicked at [^ ]*/:/' | cut -c1-200)"
  fi
done
exit $missed
