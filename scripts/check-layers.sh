#!/usr/bin/env bash
# Fails if a crate of crates/consensus depends on one of crates/procedures, crates/settlement or crates/testing, even through others,
# or if a command uses crates/testing although it is not meant only for test networks, or if the adapter's layers are mixed,
# or if a library of crates/procedures parses arguments, prints or uses crates/testing.
set -euo pipefail
cd "$(dirname "$0")/.."

for manifest in crates/consensus/*/Cargo.toml; do
  dependencies=$(cargo tree --locked --manifest-path "$manifest" --edges all --prefix none)
  if grep -E '/crates/(procedures|settlement|testing)/' <<<"$dependencies"; then
    echo "$manifest must not depend on the crates above"
    exit 1
  fi
done

if cargo tree --locked --package switchyard-iso20022 --edges normal --prefix none | grep -E '^(switchyard-(client|adapter)|rusqlite|axum) '; then
  echo "the crate of messages must not depend on the crates above"
  exit 1
fi
if grep -rlE 'crate::(service|books|paying|json|iso)' crates/adapter/src/{database,http} | grep -vE '/http/(mod|gate)\.rs$' ||
  grep -rlE 'crate::(json|iso)' crates/adapter/src/{books,paying}; then
  echo "the files above must not use a higher layer of the adapter"
  exit 1
fi

for manifest in crates/procedures/*/Cargo.toml; do
  dependencies=$(cargo tree --locked --manifest-path "$manifest" --edges normal --prefix none)
  if grep -E '^(clap|indicatif) |/crates/testing/' <<<"$dependencies"; then
    echo "$manifest must not depend on the crates above"
    exit 1
  fi
done
if grep -rnE 'print(ln)?!|std(in|out|err)\(\)' crates/procedures/*/src; then
  echo "the lines above must leave the terminal to the command"
  exit 1
fi

for_test_networks='/commands/(bench/.*|demo|testnet)\.rs$'
if grep -rl switchyard_harness crates/cli/src | grep -vE "$for_test_networks"; then
  echo "the files above must not use a crate of crates/testing"
  exit 1
fi
