#!/usr/bin/env bash
# Builds the simulator and runs it with these arguments. See docs/internals/simulator.md.
cd "$(dirname "$0")/.." && exec cargo run --quiet --profile sim --package switchyard-sim -- "$@"
