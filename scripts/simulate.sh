#!/usr/bin/env bash
# Builds the simulator and runs it with these arguments. See crates/testing/sim/README.md.
cd "$(dirname "$0")/.." && exec cargo run --quiet --profile sim --package switchyard-sim -- "$@"
