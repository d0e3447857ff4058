#!/usr/bin/env bash
# Plants each bug of scripts/planted-bugs/ in a temporary copy of the source, and fails unless it is caught.
#
#   scripts/planted-bugs.sh [NAME...]   these, or else all
#   scripts/planted-bugs.sh --sample    a quick few, after checking that every patch applies
#
# The seeded runs must catch a bug, unless its patch has a line "Caught by: ARGUMENTS" for `cargo test`.
# RUNS and THREADS set the search.
set -euo pipefail
sample=(guard-signs-anything no-fsync no-pool-limit pbft-no-lock)

root=$(cd "$(dirname "$0")/.." && pwd)
patches=$root/scripts/planted-bugs
# A fixed path lets cargo build only what a patch changes.
export CARGO_TARGET_DIR=$root/target/planted-bugs CARGO_INCREMENTAL=1 CARGO_PROFILE_SIM_DEBUG=false
copy=$CARGO_TARGET_DIR/source
rm -rf "$copy"
mkdir -p "$copy"
(cd "$root" && cp -r --parents Cargo.lock ./*.toml crates clients/python/{Cargo.toml,native} "$copy")
cd "$copy"

apply() { patch --quiet --strip 1 --fuzz 0 --no-backup-if-mismatch --force "$@"; }
quietly() { "$@" >build.log 2>&1 || { cat build.log >&2; exit 2; }; }

build_simulator() {
  quietly cargo build --profile sim --package switchyard-sim
  cp "$CARGO_TARGET_DIR/sim/switchyard-sim" "$1"
}

# Each of these two prints what caught the bug, and fails if nothing did.
by_seeds() {
  build_simulator planted
  ./planted --runs "${RUNS:-20000}" --threads "${THREADS:-$(nproc)}" --failures-max 1 >run.log 2>/dev/null || true
  local seed
  seed=$(awk '/^seed / { print $2; exit }' run.log)
  [ "$seed" ] || { tail -1 run.log; return 1; }
  ./sound --seed "$seed" >/dev/null || { echo "seed $seed fails without it too"; return 1; }
  head -2 run.log | paste -sd ' ' | sed 's/ panicked at [^ ]*/:/' | cut -c1-200
}

# The ordinary test run shows that the same tests pass without the bug.
by_tests() {
  quietly cargo test --profile sim --no-run "$@"
  cargo test --profile sim "$@" >run.log 2>&1 || true
  grep -q '^test result: FAILED' run.log || { echo "$* passes"; return 1; }
  grep -m 1 -A 1 'panicked at' run.log | paste -sd ' ' | sed "s/^thread '\([^']*\)'.* panicked at [^ ]*/\1:/" | cut -c1-200
}

bugs=("$@")
if [ "${1:-}" = --sample ]; then
  for patch in "$patches"/*.patch; do
    apply --dry-run <"$patch" || { echo "$patch no longer applies"; exit 1; }
  done
  bugs=("${sample[@]}")
  # These are caught at once, so building them takes longer than running them.
  export CARGO_PROFILE_SIM_OPT_LEVEL=1
fi
[ ${#bugs[@]} -gt 0 ] || mapfile -t bugs < <(basename -s .patch "$patches"/*.patch)

missed=0
build_simulator sound
for bug in "${bugs[@]}"; do
  read -ra tests <<<"$(sed -n 's/^Caught by: //p' "$patches/$bug.patch")"
  apply <"$patches/$bug.patch"
  if how=$(if [ ${#tests[@]} -gt 0 ]; then by_tests "${tests[@]}"; else by_seeds; fi); then
    echo "caught $bug: $how"
  else
    echo "MISSED $bug: $how"
    missed=1
  fi
  apply --reverse <"$patches/$bug.patch"
done
exit $missed
