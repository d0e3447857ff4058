#!/usr/bin/env bash
# Four members found a network, use it and repair it, with public commands only and a folder each.
# Only public files pass between the folders. See docs/operations/founding.md. Needs Linux and jq.
#
# Usage: scripts/founding.sh [BINARY]    BASE_PORT sets the first of 12 ports.
set -euo pipefail

binary=$(realpath "${1:-$(dirname "$0")/../target/release/switchyard}")
members=(alder birch cedar damson)
declare -A running
work=$(mktemp -d)
cd "$work"

clean_up() {
  local status=$?
  for member in "${!running[@]}"; do crash "$member"; done
  ((status == 0)) || tail -n 5 ./*/log >&2 || true
  rm -rf "$work"
}
trap clean_up EXIT
trap 'exit 1' INT TERM

step() { printf '\n== %s\n' "$*"; }

# Runs a command at a member, inside its own folder.
at() { (cd "$1" && "$binary" "${@:2}"); }

# The same, as that member's client.
client() { at "$@" --net client; }

# The same, with nothing of the network but its genesis.
offline() { at "$@" --net "$work/offline"; }

expect() {
  [[ $2 == "$3" ]] || { echo "FAILED: $1 is $2, not $3" >&2 && exit 1; }
  echo "ok: $1 is $3"
}

start() {
  "$binary" node --config "$1/config.toml" >>"$1/log" 2>&1 &
  running[$1]=$!
}

crash() {
  kill -9 "${running[$1]}" 2>/dev/null || true
  wait "${running[$1]}" 2>/dev/null || true
  unset "running[$1]"
}

# Waits until the status that alder's client sees meets a jq condition.
await() {
  local deadline=$((SECONDS + 60))
  until jq -e "$1" <<<"$(client alder status --json)" >/dev/null; do
    ((SECONDS < deadline)) || { client alder status >&2 || true; echo "FAILED: never saw $1" >&2; exit 1; }
    sleep 0.2
  done
}
all_vote='.voters == 4 and all(.validators[]; .answered and .state == "voting")'

# Every member's client trusts every validator, and every validator admits every member's client.
exchange_certificates() {
  cat ./*/api.pem >validators.pem
  cat ./*/client/client.pem >clients.pem
  for member in "${members[@]}"; do
    cp validators.pem "$member/client/api-ca.pem"
    cp clients.pem "$member/clients.pem"
  done
}

free_ports() {
  local base
  while base=$((20000 + RANDOM % 12000)); do
    grep -qE ":($(printf '%04X|' $(seq $base $((base + 10))))$(printf %04X $((base + 11)))) " /proc/net/tcp || break
  done
  echo $base
}

step "Each member makes its keys, and sends the public halves to whoever drafts the genesis"
port=${BASE_PORT:-$(free_ports)}
for member in "${members[@]}"; do
  mkdir "$member"
  validator_key=$(at "$member" keygen --out validator.key)
  operator_key=$(at "$member" keygen --out operator.key)
  printf 'key,balance\n%s,1000000\n' "$(at "$member" keygen --out treasury.key)" >"$member-accounts.csv"
  "$binary" genesis add --net draft --network-name "Example Settlement" --protocol raft --name "$member" \
    --validator-key "$validator_key" --operator-key "$operator_key" --address "127.0.0.1:$port" \
    --accounts "$member-accounts.csv"
  port=$((port + 3))
done
expect "the mode of a key file" "$(stat -c %a alder/operator.key)" 600

step "Each member signs its own copy, and all compare one fingerprint"
fingerprint=$("$binary" genesis check --net draft --json | jq -r .fingerprint || true)
mkdir signatures
for member in "${members[@]}"; do
  cp -r draft "$member/founding"
  at "$member" genesis sign --net founding --key operator.key --accounts "$PWD/$member-accounts.csv" \
    --fingerprint "$fingerprint" >/dev/null
  cp "$member"/founding/signatures/* signatures/
done
expect "init before all have signed" "$(at alder init --net founding --dir . --json | jq -r .error)" unsigned
for member in "${members[@]}"; do
  cp signatures/* "$member/founding/signatures/"
  at "$member" genesis check --net founding --fingerprint "$fingerprint" | tail -n 2
  at "$member" init --net founding --dir . --fingerprint "$fingerprint" --tls >/dev/null
done

mkdir offline
cp draft/genesis.json offline/

step "The members admit each other's clients, and start their validators on Raft"
exchange_certificates
for member in "${members[@]}"; do start "$member"; done
await "$all_vote and .protocol == \"raft\""
mkdir stranger
cp draft/{genesis.json,network.toml} stranger/
cp validators.pem stranger/api-ca.pem
at stranger keygen --client-tls . >/dev/null
expect "a stranger's answer" "$(at stranger balance 0 --net . --timeout 2 --json | jq -r .error)" unavailable
expect "the cause that it is told" "$(at stranger balance 0 --net . --timeout 2 --json | grep -o 'does not admit this client')" \
  "does not admit this client"

step "Birch opens an account for a customer, and funds it"
since=$(date -u +%FT%T.%6NZ)
customer_key=$(at birch keygen --out customer.key)
customer=$(client birch account open --public-key "$customer_key" --key operator.key --name open --json | jq -e .account)
client birch transfer --from 1 --to "$customer" --amount 50000 --key treasury.key --name fund --receipt funded.json

step "The customer pays a file, twice under one name. One line is more than it holds"
printf 'from,to,amount,reference\n' >birch/payroll.csv
printf "$customer,%s\n" 0,1234,rent 2,20001,wages 3,99999,yacht 3,7,stamp >>birch/payroll.csv
for run in first second; do
  paid=$(client birch submit payroll.csv --key customer.key --name payroll --json | jq -c '[.settled, .refused]' || true)
  expect "the $run run's [settled, refused]" "$paid" "[3,1]"
done

step "Three members approve a switch to PBFT, each at home"
client cedar switch propose motion.json --to pbft --in-blocks 10
for member in alder birch damson; do
  cp cedar/motion.json "$member/motion.json"
  client "$member" switch approve motion.json --key operator.key
  cp "$member/motion.json" "cedar/approved-by-$member.json"
done
client cedar switch submit approved-by-{alder,birch,damson}.json --key operator.key
await "$all_vote and .protocol == \"pbft\""

step "Damson loses its disk. Its validator catches up and is readmitted unaided"
crash damson
rm -r damson/data
client alder transfer --from 0 --to "$customer" --amount 501 --key treasury.key --name refund --receipt refund.json
start damson
await "$all_vote and .epoch >= 3"

step "Cedar replaces its validator's key, and birch that of the customer"
at cedar keygen --out next.key
client cedar validator rekey --new-key next.key --key operator.key --name rekey
await '.epoch >= 4'
crash cedar
mv cedar/next.key cedar/validator.key
start cedar
await "$all_vote"
client birch account rekey "$customer" --public-key "$(at birch keygen --out next.key)" --key operator.key --name rekey
refusal=$(client birch transfer --from "$customer" --to 2 --amount 1 --key customer.key --name old --json | jq -r .error || true)
expect "a payment under the old key" "$refusal" unauthorised

step "Alder loses its whole machine, and sets up another from its key and the signed genesis"
crash alder
rm -r alder/{config.toml,genesis.json,mark,data,api.key,api.pem,clients.pem,readers.pem,client}
at alder init --net founding --dir . --replace 0 --tls >/dev/null
exchange_certificates
start alder
await "$all_vote and .epoch >= 5"

step "With birch's validator down, no block is final without all three that were repaired"
crash birch
client birch transfer --from "$customer" --to 2 --amount 300 --key next.key --name new
start birch
await "$all_vote"

step "Damson's operator key has leaked. The other three approve a new one, and no operator key goes online"
mv damson/operator.key damson/leaked.key
client damson operator propose change.json --member 3 --public-key "$(at damson keygen --out operator.key)"
for member in alder birch cedar; do
  cp damson/change.json "$member/change.json"
  offline "$member" operator approve change.json --key operator.key
  cp "$member/change.json" "alder/change-by-$member.json"
done
epoch=$(client alder status --json | jq .epoch)
offline alder operator submit change-by-{alder,birch,cedar}.json --key operator.key --sign-to order.json
client alder order send order.json
await "$all_vote and .epoch > $epoch"
refusal=$(client damson account freeze 3 --key leaked.key --json | jq -r .error || true)
expect "an order under the old key" "$refusal" unauthorised
offline damson account freeze 3 --key operator.key --member 3 --sign-to freeze.json
expect "the first sending's repeat" "$(client damson order send freeze.json --json | jq .repeat)" false
client damson account unfreeze 3 --key operator.key
expect "the second sending's repeat" "$(client damson order send freeze.json --json | jq .repeat)" true
expect "whether the account is frozen" "$(client damson balance 3 --json | jq .frozen)" false

step "Three of the four lose their disks at once, and one of them restores a backup. Nothing settles"
crash birch
cp -r birch/data birch/backup
start birch
await "$all_vote"
client alder transfer --from 0 --to "$customer" --amount 40 --key treasury.key --name last --receipt last.json
for member in alder birch cedar; do
  crash "$member"
  rm -r "$member/data"
done
mv birch/backup birch/data
for member in alder birch cedar; do start "$member"; done
await '.state == "stalled" and ([.validators[] | select(.answered).height] | length == 4 and min == max)'

step "The members decide to go on. One of them cannot do that alone"
client birch recover propose decision.json --accept-loss
for member in alder cedar damson; do
  cp birch/decision.json "$member/decision.json"
  client "$member" recover show decision.json >/dev/null
  offline "$member" recover approve decision.json --accept-risk --key operator.key </dev/null
  cp "$member/decision.json" "birch/decision-by-$member.json"
done
refusal=$(client birch recover submit decision-by-damson.json --json | jq -r .error || true)
expect "the decision of one" "$refusal" not_approved
client birch recover submit decision-by-{alder,cedar,damson}.json
await "$all_vote"
expect "the suspended members" "$(client alder status --json | jq -c .suspended)" "[0,1,2,3]"
for member in alder birch cedar damson; do client "$member" member resume --key operator.key; done
client alder transfer --from 0 --to "$customer" --amount 2 --key treasury.key --name first --receipt first.json

step "The statement reconciles to the cent, receipts check offline, and the audit passes"
client birch statement --account "$customer" --since "$since" --until now --out statement.csv
cat birch/statement.csv
closing=$((50000 - 1234 - 20001 - 7 + 501 - 300 + 40 + 2))
column() { awk -F, -v kind="$1" -v column="$2" '$1 == kind { sum += $column } END { print sum + 0 }' birch/statement.csv; }
expect "opening + credits - debits" "$(($(column opening 11) + $(column credit 8) - $(column debit 8)))" $closing
expect "the closing balance" "$(column closing 11)" $closing
expect "the balance at damson" "$(client damson balance "$customer" --validator 3 --json | jq .balance)" $closing
for receipt in birch/funded.json alder/{refund,last,first}.json; do
  expect "$receipt" "$("$binary" verify --genesis draft/genesis.json "$receipt" --json | jq -r .status)" settled
done
expect "the audit's [valid, agreeing]" "$(client alder audit --json | jq -c '[.valid, .agreeing]')" "[true,[0,1,2,3]]"
