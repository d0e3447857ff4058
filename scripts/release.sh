#!/usr/bin/env bash
# Builds dist/switchyard-VERSION-TARGET.tar.gz with its checksum, and prints the archive's path.
# The archive holds the Python client as a wheel and as a source distribution.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo build --release --locked --package switchyard >&2
binary=${CARGO_TARGET_DIR:-target}/release/switchyard
name=$("$binary" --version | tr ' ' -)-$(rustc --print host-tuple)

stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir -p dist "$stage/$name"
git archive HEAD -- LICENSE '*.md' docs deploy vectors wan5.toml '*.proto' ':!journal' | tar -x -C "$stage/$name"
cp "$binary" "$stage/$name/"
strip "$stage/$name/switchyard"
python3 -m venv "$stage/tools"
"$stage/tools/bin/pip" install --quiet --disable-pip-version-check 'maturin>=1.9.4,<2'
package=(--manifest-path clients/python/Cargo.toml --out "$stage/$name/clients/python")
"$stage/tools/bin/maturin" build --locked "${package[@]}" >&2
"$stage/tools/bin/maturin" sdist "${package[@]}" >&2
tar -C "$stage" --owner=0 --group=0 --sort=name -czf "dist/$name.tar.gz" "$name"
(cd dist && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$PWD/dist/$name.tar.gz"
