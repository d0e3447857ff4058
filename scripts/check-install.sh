#!/usr/bin/env bash
# Checks that the release archive, and `cargo install` from this repository's last commit, each run `demo`
# outside the checkout and leave nothing behind.
set -euo pipefail
cd "$(dirname "$0")/.."

elsewhere=$(mktemp -d)
trap 'rm -rf "$elsewhere"' EXIT
mkdir "$elsewhere"/{archive,tmp}
tar -xzf "$(scripts/release.sh)" -C "$elsewhere/archive" --strip-components 1
# Sharing the build folder saves compiling the dependencies again.
cargo install --locked --git "file://$PWD" --rev "$(git rev-parse HEAD)" --root "$elsewhere/installed" \
  --target-dir "${CARGO_TARGET_DIR:-target}" switchyard

cd "$elsewhere"
for binary in archive/switchyard installed/bin/switchyard; do
  TMPDIR=$elsewhere/tmp "$binary" demo
  [[ -z $(ls -A tmp) ]] || { echo "$binary left files behind" >&2 && exit 1; }
done
