#!/usr/bin/env bash
# Measures cases of docs/reference/performance.md on one machine, each on a new network, and prints a line for each.
#
# Usage: scripts/measure.sh CASE...
#   SWITCHYARD  the binary (target/release/switchyard)     SECONDS_EACH  measured time (60)
#   VALIDATORS  49      ACCOUNTS  2000000      RATE  20000      BASE_PORT  7400
#   TIMELINES   a folder for each case's timeline          WAN  the map (wan5.toml)
# A case is a name below, or PROTOCOL:NAME. Needs Linux, curl and python3.
set -euo pipefail

root=$(realpath "$(dirname "$0")/..")
binary=${SWITCHYARD:-$root/target/release/switchyard}
seconds=${SECONDS_EACH:-60}
validators=${VALIDATORS:-49}
base_port=${BASE_PORT:-7400}
map=${WAN:-$root/wan5.toml}
faulty=$(((validators - 1) / 3))
warm_up=3
work=$(mktemp -d)
net=$work/net
testnet=

start_network() {
  : >"$work/testnet.out"
  "$binary" testnet --dir "$net" "$@" >"$work/testnet.out" 2>&1 &
  testnet=$!
  until grep -q ^ready "$work/testnet.out"; do
    kill -0 "$testnet"
    sleep 0.2
  done
}
stop_network() {
  if [ -n "$testnet" ]; then
    kill "$testnet" 2>/dev/null || true
    wait "$testnet" || true
  fi
  testnet=
}
trap 'stop_network; rm -rf "$work"' EXIT

metric() { curl -s "localhost:$((base_port + 3 * $1 + 2))/metrics" | awk -v name="$2" '$1 == name { print $2 + 0 }'; }
signal() { kill "-$1" "$(cat "$net/validator-$2/pid")"; }
leader() { metric 1 switchyard_leader; }
partway() { sleep $((warm_up + seconds / 3)); }

# Faults, which start with the load.
no_fault() { :; }
kill_leader() { partway; signal KILL "$(leader)"; }
freeze_leader() {
  partway
  local frozen
  frozen=$(leader)
  signal STOP "$frozen"
  sleep $((seconds / 2))
  signal KILL "$frozen"
}
switch_twice() {
  local next
  for next in pbft hotstuff raft; do
    [ "$next" = "$protocol" ] && continue
    sleep $((warm_up / 2 + seconds / 4))
    "$binary" switch now --net "$net" --to "$next" --in-blocks 60 >/dev/null 2>&1
  done
}
# These two fall silent before the load, without closing their connections, and the warm-up lasts 5 s.
silence() { for validator in "$@"; do signal STOP "$validator"; done; }
silent_spread() { seq 0 3 $((3 * faulty - 1)); }
silent_in_a_row() { seq 0 $((faulty - 1)); }

choose() {
  wan=(--wan "$map") setting= load=() fault=no_fault silent=() rate=${RATE:-20000} warm_up=3
  case $1 in
    reference) ;;
    no-delay) wan=() ;;
    slow-pace) setting='proposal_interval_ms = 100' ;;
    dominant) load=(--dominant-member 0.5) ;;
    hot-account) load=(--hot-account 0.5) ;;
    bursts) load=(--burst 3) ;;
    retries) load=(--retries 0.5) ;;
    refusals) load=(--overdrafts 0.5 --bad-signatures 0.01) ;;
    file) load=(--file-lines 150000) ;;
    reads) load=(--reads 5000) ;;
    loss)
      { echo 'loss_percent = 1'; cat "$map"; } >"$work/lossy.toml"
      wan=(--wan "$work/lossy.toml")
      ;;
    silent-spread | silent-in-a-row) mapfile -t silent < <("${1//-/_}") && warm_up=5 ;;
    kill-leader | freeze-leader) fault=${1//-/_} ;;
    switch) fault=switch_twice ;;
    single-*) rate=${1#*-} load=(--spread) ;;
    bulk-*) rate=${1#*-} load=(--spread --per-signature 100) ;;
    *) echo "unknown case $1" >&2 && exit 2 ;;
  esac
}

summarise() {
  python3 - "$@" <<'PYTHON'
import json, pathlib, sys
case, path, cores, resident, changes, data = sys.argv[1:]
result = json.load(open(path))
short = {"receipts_per_s": "rate", "p50_ms": "p50", "p99_ms": "p99", "max_ms": "max", "worst_member_p99_ms": "member",
         "longest_gap_ms": "gap", "read_p99_ms": "read", "file_clear_ms": "file"}
figures = [f"{name}={result[key]:.0f}" for key, name in short.items() if result.get(key) is not None]
# A segment is filled with zeros before it is used.
logged = sum(len(segment.read_bytes().rstrip(b"\0")) for segment in pathlib.Path(data).glob("*.log"))
figures += [f"log_bytes_each={logged / result['sent']:.1f}"] if result.get("sent") else []
faults = [f"{key}={result[key]}" for key in ("refused", "unanswered", "wrong", "message") if result.get(key)]
faults += [] if result.get("checked") else ["UNCHECKED"]
print(case, *figures, f"cores={float(cores):.2f} MB={float(resident) / 1e6:.0f} leaders={changes}", *faults)
PYTHON
}

measure() {
  local name=${1#*:} watched=$((validators - 2))
  protocol=panel
  [[ $1 == *:* ]] && protocol=${1%%:*}
  choose "$name"
  start_network --validators "$validators" --accounts "${ACCOUNTS:-2000000}" --protocol "$protocol" \
    --base-port "$base_port" "${wan[@]}"
  if [ -n "$setting" ]; then
    stop_network
    sed -i -e "/^${setting%% *} /d" -e "1i $setting" "$net"/validator-*/config.toml
    start_network
  fi
  [ -z "${TIMELINES:-}" ] || load+=(--timeline "$TIMELINES/$1.csv")

  "$binary" bench --net "$net" --rate "$rate" --seconds "$seconds" --warm-up "$warm_up" --timeout 10 --json "${load[@]}" \
    >"$work/bench.json" 2>"$work/bench.err" &
  local bench=$!
  until grep -q ^sending "$work/bench.err" || ! kill -0 "$bench" 2>/dev/null; do sleep 0.05; done
  silence "${silent[@]}"
  "$fault" &
  local faults=$!
  sleep "$warm_up"
  local before after resident changes
  before=$(metric "$watched" process_cpu_seconds_total)
  sleep "$seconds"
  after=$(metric "$watched" process_cpu_seconds_total)
  resident=$(metric "$watched" process_resident_memory_bytes)
  changes=$(metric "$watched" switchyard_leader_changes_total)
  for validator in "${silent[@]}"; do signal KILL "$validator"; done
  wait "$faults" || echo "$1: the fault was not injected"
  wait "$bench" || true
  summarise "$1" "$work/bench.json" "$(python3 -c "print(($after - $before) / $seconds)")" "$resident" "$changes" \
    "$net/validator-$watched/data"
  stop_network
  rm -rf "$net"
}

for case in "$@"; do measure "$case"; done
