#!/usr/bin/env bash
# Checks that the release archive, and `cargo install` from this repository's last commit, each run `demo`
# outside the checkout and leave nothing behind.
set -euo pipefail
cd "$(dirname "$0")/.."

elsewhere=$(mktemp -d)
trap 'rm -rf "$elsewhere"' EXIT
mkdir "$elsewhere"/{archive,tmp}
# Sharing the build folder saves compiling the dependencies again. The install takes the binary out of it,
# so the release comes second and puts one back.
cargo install --locked --git "file://$PWD" --rev "$(git rev-parse HEAD)" --root "$elsewhere/installed" \
  --target-dir "${CARGO_TARGET_DIR:-target}" switchyard
tar -xzf "$(scripts/release.sh)" -C "$elsewhere/archive" --strip-components 1

cd "$elsewhere"
for binary in archive/switchyard installed/bin/switchyard; do
  TMPDIR=$elsewhere/tmp "$binary" demo
  [[ -z $(ls -A tmp) ]] || { echo "$binary left files behind" >&2 && exit 1; }
done
