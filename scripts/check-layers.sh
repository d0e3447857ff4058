#!/usr/bin/env bash
# Fails if a crate of crates/consensus depends on one of crates/settlement or crates/testing, even through others,
# or if a command uses crates/testing although it is not meant only for test networks.
set -euo pipefail
cd "$(dirname "$0")/.."

for manifest in crates/consensus/*/Cargo.toml; do
  dependencies=$(cargo tree --locked --manifest-path "$manifest" --edges all --prefix none)
  if grep -E '/crates/(settlement|testing)/' <<<"$dependencies"; then
    echo "$manifest must not depend on the crates above"
    exit 1
  fi
done

for_test_networks='/commands/(bench/.*|demo|testnet)\.rs$'
if grep -rl switchyard_harness crates/cli/src | grep -vE "$for_test_networks"; then
  echo "the files above must not use a crate of crates/testing"
  exit 1
fi
