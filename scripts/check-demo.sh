#!/usr/bin/env bash
# Checks that each command runs `demo` outside the checkout, leaves nothing behind, and is not the trial release.
# The demo sizes its load for the whole machine, and fails beside other heavy work.
#
#   scripts/check-demo.sh BINARY...
set -euo pipefail
(($#)) || { echo "usage: $0 BINARY..." >&2 && exit 2; }

elsewhere=$(mktemp -d)
trap 'rm -rf "$elsewhere"' EXIT
mkdir "$elsewhere/tmp"
for binary; do
  binary=$(realpath "$binary")
  (cd "$elsewhere" && TMPDIR=$elsewhere/tmp "$binary" demo)
  [[ -z $(ls -A "$elsewhere/tmp") ]] || { echo "$binary left files behind" >&2 && exit 1; }
  if grep -q SWITCHYARD_TRIAL_RELEASE "$binary"; then echo "$binary can act as the trial release" >&2 && exit 1; fi
done
