#!/usr/bin/env bash
# Runs a test network on one machine under steady load. In each round it switches the protocol, and kills and restarts
# a validator. Prints the waits and the memory of each span, and fails if an answer is wrong or missing, a switch
# fails, or a validator stops by itself or does not come back.
#
#   SWITCHYARD  the binary (target/release/switchyard)     WAN  wan5.toml, or empty for no delay
#   SECONDS_ALL  3600      SPAN_SECONDS  300      ROUND_SECONDS  60      PRUNE_SECONDS  30
#   VALIDATORS  49         ACCOUNTS  2000000      RATE  20000            BASE_PORT  7400
#   OUT  a new folder for the network and the results (target/soak-TIME). Its report.txt grows as the run goes on.
# Needs Linux, curl and python3.
set -euo pipefail

root=$(realpath "$(dirname "$0")/..")
seconds=${SECONDS_ALL:-3600}
span=${SPAN_SECONDS:-300}
round=${ROUND_SECONDS:-60}
validators=${VALIDATORS:-49}
base_port=${BASE_PORT:-7400}
wan=${WAN-$root/wan5.toml}
out=${OUT:-$root/target/soak-$(date +%Y%m%d-%H%M%S)}
net=$out/net
# A copy, so that a build during the run does not change what is restarted.
binary=$out/switchyard
spared=$((validators - 1))
warm_up=5
outage=2
sample_interval=5
# From pbft, this passes through all six changes of protocol.
tour=(hotstuff raft pbft raft hotstuff pbft)

now() { echo $((SECONDS - warm_up)); }
note() { echo "$(now) s: $*" >>"$out/events.txt"; }
pid_of() { cat "$net/validator-$1/pid" 2>/dev/null; }
is_ready() { curl -sf -m 5 -o /dev/null "localhost:$((base_port + 3 * $1 + 2))/readyz"; }
is_loading() { kill -0 "$bench" 2>/dev/null; }
# Fails if the load is over by then.
reach() { (($1 < seconds)) && while (($(now) < $1)); do is_loading && sleep 0.5 || return 1; done; }

report() {
  python3 - "$out" "$span" "$spared" <<'PYTHON'
import collections, csv, statistics, sys
out, span, spared = sys.argv[1], int(sys.argv[2]), sys.argv[3]
resident, disk = collections.defaultdict(list), collections.defaultdict(int)
for second, what, kib in (row for row in csv.reader(open(f"{out}/samples.csv")) if len(row) == 3 and row[2]):
    first, megabytes = int(second) // span * span, int(kib) * 1024 / 1e6
    if what == "disk":
        disk[first] = max(disk[first], megabytes / 1000)
    else:
        resident[first].append((what, megabytes))
line = "{:>7} {:>10} {:>8} {:>8} {:>8} {:>8} {:>10} {:>11} {:>10} {:>8}".format
print(line("from s", "receipts", "missing", "p50 ms", "p99 ms", "max ms", "median MB", "largest MB", "spared MB", "disk GB"))
for row in csv.DictReader(open(f"{out}/spans.csv")):
    first, receipts = int(row["second"]), int(row["receipts"])
    every = [megabytes for _, megabytes in resident[first]] or [0]
    own = [megabytes for what, megabytes in resident[first] if what == spared] or [0]
    figures = [float(row[key]) for key in ("p50_ms", "p99_ms", "max_ms")]
    figures += [statistics.median(every), max(every), statistics.median(own)]
    print(line(first, receipts, int(row["due"]) - receipts, *map(round, figures), f"{disk[first]:.1f}"))
print(f"Memory is resident. Spared is the median of validator {spared}, which is never restarted.")
PYTHON
}

sample() {
  local second validator pid
  for ((second = 0; ; second += sample_interval)); do
    reach "$second" || return 0
    for ((validator = 0; validator < validators; validator++)); do
      read -r pid <"$net/validator-$validator/pid" || true
      awk -v row="$second,$validator," '$1 == "VmRSS:" { print row $2 }' "/proc/$pid/status" || true
    done
    echo "$second,disk,$(du -sk "$net" | cut -f1)"
    report >"$out/report.new" && mv "$out/report.new" "$out/report.txt"
  done >>"$out/samples.csv" 2>/dev/null
}

switch_to() {
  local result
  result=$("$binary" switch now --net "$net" --to "$1" --in-blocks 100 2>&1) || note "FAILED to switch to $1"
  note "${result##*$'\n'}"
}

# Waits until the validator is ready again, for one round at most.
restart() {
  local folder=$net/validator-$1 began
  kill -KILL "$(pid_of "$1")" || note "FAILED: validator $1 had stopped"
  sleep "$outage"
  "$binary" node --config "$folder/config.toml" >>"$folder/log" 2>&1 &
  restarted[$1]=$! began=$SECONDS
  disown
  until is_ready "$1"; do
    ((SECONDS - began < round)) || { note "FAILED: validator $1 has not come back" && return; }
    sleep 0.5
  done
  note "validator $1 was killed, and ready $((SECONDS - began)) s after its restart"
}

disturb() {
  local turn
  for ((turn = 0; ; turn++)); do
    reach $((turn * round + round / 4)) || return 0
    switch_to "${tour[turn % ${#tour[@]}]}"
    reach $((turn * round + round * 2 / 3)) || return 0
    restart $((RANDOM % spared))
  done
}

# Leaves the logs and the results, but not the blocks.
clean_up() {
  kill $(jobs -p) "${restarted[@]}" 2>/dev/null || true
  wait
  rm -rf "$net"/validator-*/data "$net/account-keys.bin" "$binary"
}

main() {
  restarted=()
  mkdir -p "$(dirname "$out")" && mkdir "$out"
  trap clean_up EXIT
  cp "${SWITCHYARD:-$root/target/release/switchyard}" "$binary"
  touch "$out"/{events.txt,samples.csv,testnet.txt,progress.txt}
  echo "results are in $out"
  "$binary" testnet --dir "$net" --validators "$validators" --accounts "${ACCOUNTS:-2000000}" --protocol pbft \
    --base-port "$base_port" --prune-after-seconds "${PRUNE_SECONDS:-30}" ${wan:+--wan "$wan"} >"$out/testnet.txt" 2>&1 &
  until grep -q ^ready "$out/testnet.txt"; do
    kill -0 $! 2>/dev/null || { cat "$out/testnet.txt" && exit 2; }
    sleep 0.2
  done

  "$binary" bench --net "$net" --rate "${RATE:-20000}" --seconds "$seconds" --warm-up "$warm_up" --replay-live \
    --spans "$out/spans.csv" --span-seconds "$span" >"$out/bench.txt" 2>"$out/progress.txt" &
  bench=$!
  until grep -q ^sending "$out/progress.txt" || ! is_loading; do sleep 0.05; done
  SECONDS=0
  sample &
  local sampler=$! validator
  disturb
  wait "$bench" || note "FAILED: bench ended with status $?: $(tail -n 1 "$out/progress.txt")"
  wait "$sampler" || true
  for ((validator = 0; validator < validators; validator++)); do
    is_ready "$validator" || note "FAILED: validator $validator is not ready at the end"
  done
  {
    report
    cat "$out/bench.txt"
    echo "faults     $(grep -c ': epoch' "$out/events.txt") switches, $(grep -c 'was killed' "$out/events.txt") restarts"
  } | tee "$out/report.txt" || true
  if grep FAILED "$out/events.txt" || grep 'has stopped' "$out/testnet.txt" | grep -v 'signal: 9'; then exit 1; fi
  exit 0
}

main
