#!/usr/bin/env bash
# Fails if a crate of crates/consensus depends on one of crates/settlement or crates/testing, even through others.
set -euo pipefail
cd "$(dirname "$0")/.."

for manifest in crates/consensus/*/Cargo.toml; do
  dependencies=$(cargo tree --locked --manifest-path "$manifest" --edges all --prefix none)
  if grep -E '/crates/(settlement|testing)/' <<<"$dependencies"; then
    echo "$manifest must not depend on the crates above"
    exit 1
  fi
done
