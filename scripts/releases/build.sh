#!/usr/bin/env bash
# Builds the command of an earlier release from this repository's history, as target/releases/switchyard-NAME.
#
#   scripts/releases/build.sh NAME...   such as 090 for release 0.9.0
set -euo pipefail
cd "$(dirname "$0")/../.."
declare -A commits=([030]=cc39c45 [040]=028d9b0 [050]=2b81bc3 [060]=234868e [070]=eebf3fca [080]=87d85ec5 [090]=c05d11eb)
folder=$PWD/target/releases

for name; do
  [ ! -x "$folder/switchyard-$name" ] || continue
  rm -rf "$folder/source"
  mkdir -p "$folder/source"
  git archive "${commits[$name]}" | tar --extract --touch --directory "$folder/source"
  CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_DEBUG=false cargo build --quiet --locked --release \
    --manifest-path "$folder/source/Cargo.toml" --target-dir "$folder/build"
  cp "$folder/build/release/switchyard" "$folder/switchyard-$name"
done
