#!/usr/bin/env bash
# Builds dist/switchyard-VERSION-TARGET.tar.gz with its checksum, and prints the archive's path.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo build --release --locked --package switchyard >&2
binary=${CARGO_TARGET_DIR:-target}/release/switchyard
name=$("$binary" --version | tr ' ' -)-$(rustc --print host-tuple)

stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir -p dist "$stage/$name"
git archive HEAD -- LICENSE '*.md' docs deploy vectors clients wan5.toml '*.proto' ':!journal' | tar -x -C "$stage/$name"
cp "$binary" "$stage/$name/"
strip "$stage/$name/switchyard"
tar -C "$stage" --owner=0 --group=0 --sort=name -czf "dist/$name.tar.gz" "$name"
(cd dist && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$PWD/dist/$name.tar.gz"
