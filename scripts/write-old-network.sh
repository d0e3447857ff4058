#!/usr/bin/env bash
# Runs a test network of an old release through switches, a rejoin and snapshots, kills it under load, and packs
# what it leaves for crates/cli/tests/operating/upgrade.rs. Needs faketime, jq and xz; takes about a minute.
#
# usage: write-old-network.sh OLD_BINARY LAST_PROTOCOL ARCHIVE.tar.xz [TRANSFERS_PER_SECOND]
# With LAPSE=1 it only pays, kills a job, and lets nine days pass so that the release forgets the names.
# THEN=BINARY goes on to upgrade that network to a later release.
# With REUSE=1, for release 0.3.0, two refused payments settle under the same names nine days later.
# With PROGRAM=1 a program begins two lists with several payers. That needs a PYTHON that has the client of release 0.6.0.
# With PROGRAM=further, for release 0.4.0, it instead pays a refused name in a later line of another payer's list.
# With JOBS=1, for release 0.4.0 or later, that program runs, a file is paid and another is cut short. RECOVER=1 then adds a
# recovery that accepts a rollback. PRUNE_UNDER=BINARY instead goes on under that release, until it has pruned all of those blocks.
# With SETTLING=1, for release 0.7.0 or later, it uses every kind of operation, and a member joins and leaves.
# With HISTORY=BINARY it pays a file, and upgrades to that release of version 3. Members and keys then change, and a rollback undoes a payment.
# With KEEP=1, for release 0.8.0 or later, a rollback undoes a payment, and keeps a freeze and an account's new key.
# With BANKS=1, for release 0.9.0 or later, two institutions pay through their adapters across a rollback. It packs those adapters and
# an archive too, and stops the validators as planned, so that they save deltas. That also needs curl.
# PORT is the first of the 16 ports to use.
set -euo pipefail
old=$(realpath "$1") last=$2 archive=$(realpath "$3") rate=${4:-300}
samples=$(realpath "$(dirname "$0")/../crates/adapter/samples")
folder=$(mktemp -d)
cd "$folder"
trap 'kill -9 $(jobs -pr) 2>/dev/null || true; rm -rf "$folder"' EXIT

# A chain from the past can be continued on any later day.
LD_PRELOAD=$(faketime now printenv LD_PRELOAD)
export LD_PRELOAD FAKETIME=${AGE:--800d} FAKETIME_DONT_FAKE_MONOTONIC=1
export SWITCHYARD_NET=.

start() { "$old" node --config validator-"$1"/*.toml 2>>log & validators[$1]=$!; }
await_voters() { until { "$old" status --json || true; } | jq -e '[.validators[].state] == ["voting","voting","voting","voting"]' >/dev/null; do sleep 0.2; done; }
start_all() { for validator in 0 1 2 3; do start $validator; done; await_voters; }
kill_all() { kill -9 $(jobs -pr) 2>/dev/null || true; wait 2>/dev/null; }
repeat_line() { awk -v count="$1" -v text="$2" 'BEGIN { print "from,to,amount,reference"; for (line = 0; line < count; line++) print text }'; }
pay() { "$old" transfer --from 2 --to 3 --amount 1 --name "$1" --receipt "receipts/$1" >/dev/null 2>&1; }
pack() {
  kill_all
  sleep 0.5
  rm -f validator-*/data/spare
  tar --create --owner 0 --group 0 genesis.json receipts validator-*/{data,mark} $(find * -name epochs -o -name 'deal-*.json' -o -name old-checkpoint.json) "$@" | xz -9 >"$archive"
}
pack_under_load() {
  "$old" bench --rate "$rate" --seconds 10 --warm-up 0 >/dev/null 2>&1 &
  (for ((count = 0; ; count++)); do pay "loaded-$count" || break; done) &
  sleep 2
  pack
}

port=${PORT:-$((20000 + RANDOM % 600 * 16))}
for validator in 0 1 2 3; do echo "127.0.0.1:$((port + 3 * validator))"; done >hosts
others=$(printf '%s\n' raft hotstuff pbft | grep -vx "$last")
"$old" testnet --dir . --hosts hosts --accounts 100 ${BANKS:+--currencies EUR} --protocol "${others%%$'\n'*}" >/dev/null
mkdir receipts
start_all
pay first

run_program() {
  key=$("$PYTHON" -c 'from switchyard import SecretKey; print(SecretKey(bytes([7] * 32)).public_key.hex())')
  for payer in 1 3; do "$old" account rekey $payer --public-key "$key" >/dev/null; done
  "$PYTHON" - <<'END'
import os, pathlib, tomllib, grpc
from switchyard import Content, Name, Network, SecretKey, Submission, Transfer, new_id
from switchyard.v1 import validator_pb2 as api, validator_pb2_grpc as rpc

network, key = Network.load(pathlib.Path()).genesis.network_id, SecretKey(bytes([7] * 32))
door = rpc.ValidatorStub(grpc.insecure_channel(tomllib.load(open("network.toml", "rb"))["validators"][0]["api"]))
wages = tuple(Transfer((1, 3)[line % 2], 50, 1) for line in range(4000))
short = (Transfer(1, 2, 100), Transfer(3, 777777, 700))
lists = ("wages", wages), ("short", short)
if os.environ.get("PROGRAM") == "further":
    lists = ("invoice", (Transfer(3, 777777, 700),)), ("invoice", (Transfer(1, 2, 100), Transfer(3, 30, 700)))
for label, lines in lists:
    content = Content(new_id(), Name.of_job(label, lines), lines[:2000])
    door.Submit(api.SubmitRequest(submission=Submission.sign(network, key, content).encode()))
END
}

pay_file_and_cut_another() {
  printf 'from,to,amount\n5,7,10\n6,7,20\n' >wages.csv
  "$old" submit wages.csv --name wages >/dev/null
  repeat_line 100000 8,9,1, >cut.csv
  "$old" submit cut.csv --name cut >/dev/null &
  # The job runs in short turns, so that it cannot finish unseen.
  until kill -STOP $! && [ "$("$old" balance 9 --json | jq .balance)" != 1000000000 ]; do kill -CONT $!; sleep 0.02; done
  kill_all
}

settle_in_every_way() {
  place() { "$old" hold place --from "$2" --to 11 --amount 100 --expires-in 86400 --name "$1" --json | jq -r .hold; }
  "$old" hold accept "$(place accepted 10)" --amount 70
  "$old" hold reject "$(place rejected 10)"
  place open 10
  printf 'account,net\n12,-50\n13,50\n' >deal.csv
  for deal in settled open; do
    "$old" deal make deal-$deal.json --from deal.csv --expires-in 86400
    "$old" deal join deal-$deal.json --account 12
  done
  "$old" deal join deal-settled.json --account 13
  "$old" currency now --code CHF --issuer 0
  "$old" account open --member 1 --currency CHF --count 3 --public-key "$("$old" keygen --out new.key --json | jq -r .public_key)"
  "$old" issue --to 101 --amount 500 --name funding --issuer 100
  "$old" fence raise 14
  newcomer=$("$old" member now --admit Newcomer --json | jq .pid)
  pay among-five
  kill "$newcomer"
  "$old" member now --retire 4
}

give_orders_to_keep() {
  "$old" account freeze 20
  "$old" account rekey 21 --public-key "$key"
}

lose_a_payment() {
  for validator in validator-[0-3]; do cp -r $validator/data $validator/backup; done
  start_all
  "$old" account open --member 0 --public-key "$key" >/dev/null
  [ -z "${KEEP:-}" ] || give_orders_to_keep >/dev/null
  pay undone
  rm receipts/undone
  sleep 1
  kill_all
  for validator in validator-[0-3]; do rm -r $validator/data; mv $validator/backup $validator/data; done
  for validator in 0 1 2 3; do start $validator; done
  until "$old" recover propose decision.json --accept-loss >/dev/null; do sleep 1; done
  for member in 0 1 2; do "$old" recover approve decision.json --member $member "$@" >/dev/null </dev/null; done
  "$old" recover submit decision.json >/dev/null
  await_voters
  # Only releases from 0.9.0 on suspend the members.
  for member in $({ "$old" status --json || true; } | jq '.suspended[]?'); do "$old" member resume --member "$member" >/dev/null; done
}

bics=(AAAADEFF BBBBFRPP)
call() { curl -sS "127.0.0.1:$((port + 12 + $1))/v1/$2" "${@:3}"; }
send() { sed "s/-000000000000/-00000000000$3/" "$samples/pacs.$2.xml" | call "$1" iso20022/messages -H 'content-type: application/xml' --data-binary @-; }

start_adapters() {
  for bank in 0 1; do
    "$old" adapter --as-institution "${bics[bank]}" --member $bank --dir bank-$bank --listen "127.0.0.1:$((port + 12 + bank))" 2>>log &
    until status=$(call $bank status 2>/dev/null) && jq -e '.error == null' <<<"$status"; do
      gap=$(grep -Po 'accept-gap \K\S+' <<<"$status") && "$old" adapter accept-gap "$gap" --dir bank-$bank
      sleep 0.3
    done
  done
}

pay_through_adapters() {
  call 0 "payments/key-$1" -X PUT -H 'content-type: application/json' -d '{"from": 4, "to": 5, "amount": "1.00", "currency": "EUR"}' | grep settled
  send 0 009 "$1" | grep ACSC
  send 0 008 "$1" &
  until send 1 002 "$1" | grep ACSC; do sleep 0.2; done
}

# The first round ends up in the snapshots, and the second in the deltas.
hold_and_restrict() {
  for hold in brief:2 open:86400; do
    "$old" hold place --from 10 --to 11 --amount 100 --reference "order $1" --expires-in "${hold#*:}" --name "${hold%:*}-$1"
  done
  "$old" overseer restrict --account $((30 + $1))
  sleep 3
}

if [ -n "${BANKS:-}" ]; then
  "$old" overseer now --overseer 3
  for bank in 0 1; do
    "$old" institution enrol --bics "${bics[bank]}" --sponsor $bank
    "$old" institution post "${bics[bank]}" --accounts $((4 + bank)) --adapter "http://127.0.0.1:$((port + 12 + bank))"
  done
  start_adapters
  pay_through_adapters 1
  kill_all
  export SWITCHYARD_MINIATURE_HISTORY=1
  key=$("$old" keygen --out new.key --json | jq -r .public_key)
  KEEP=1 lose_a_payment --accept-risk
  "$old" currency resume EUR
  archive_options=(--dir archiver --archive vault --listen-api "127.0.0.1:$((port + 14))" --listen-http "127.0.0.1:$((port + 15))")
  "$old" observer "${archive_options[@]}" 2>>log &
  hold_and_restrict 1
  for round in 1 2 3; do pay "round-$round" && sleep 1; done
  until "$old" receipt --archive vault --from 2 --name round-3 2>/dev/null; do sleep 1; done
  kill_all

  unset SWITCHYARD_MINIATURE_HISTORY
  start_all
  "$old" observer "${archive_options[@]}" 2>>log &
  start_adapters
  pay_through_adapters 2
  hold_and_restrict 2
  # Whoever opens the sample must not call these ports.
  for bic in "${bics[@]}"; do "$old" institution post "$bic" --adapter http://127.0.0.1:1; done
  repeat_line 20000 0,1,1, >filler.csv
  "$old" submit filler.csv --name filler
  pay last
  until "$old" receipt --archive vault --from 2 --name last 2>/dev/null; do sleep 1; done
  for bank in 0 1; do
    call $bank 'feed?after=0' >bank-$bank/feed.json
    call $bank iso20022/inbox >bank-$bank/inbox.json
  done
  kill "${validators[@]}"
  wait "${validators[@]}"
  pack vault bank-?
  exit
fi >/dev/null

if [ -n "${HISTORY:-}" ]; then
  pay_file_and_cut_another
  old=$HISTORY
  start_all
  until pay upgraded; do sleep 1; done
  newcomer=$("$old" member now --admit Newcomer --json | jq .pid)
  pay among-five
  kill "$newcomer"
  "$old" member now --retire 4 >/dev/null
  rm -r validator-4
  key=$("$old" keygen --out new.key --json | jq -r .public_key)
  "$old" operator propose change.json --member 3 --public-key "$key" >/dev/null
  for member in 0 1 2; do "$old" operator approve change.json --member $member >/dev/null; done
  "$old" operator submit change.json --member 0 >/dev/null
  pay kept
  sleep 1
  kill_all
  lose_a_payment --accept-risk
  pay last
  "$old" checkpoint --out old-checkpoint.json >/dev/null
  pack
  exit
fi

if [ -n "${KEEP:-}" ]; then
  key=$("$old" keygen --out new.key --json | jq -r .public_key)
  pay_file_and_cut_another
  lose_a_payment --accept-risk
  pay last
  pack
  exit
fi

if [ -n "${SETTLING:-}" ]; then
  settle_in_every_way >/dev/null
  pay_file_and_cut_another
  start_all
fi

if [ -n "${PROGRAM:-}" ]; then
  run_program
  pay last
  pack
  exit
fi

if [ -n "${LAPSE:-}" ]; then
  pay_file_and_cut_another
  FAKETIME=$((${FAKETIME%d} + 9))d
  start_all
  pay ninth-day
  if [ -n "${THEN:-}" ]; then
    kill_all
    old=$THEN
    start_all
    pay upgraded
  fi
  pack
  exit
fi

if [ -n "${REUSE:-}" ]; then
  pass_nine_days() { kill_all; FAKETIME=$((${FAKETIME%d} + 9))d; start_all; pay "day$FAKETIME"; }
  "$old" transfer --from 1 --to 4 --amount 1000000000 >/dev/null
  for name in same mended; do "$old" transfer --from 1 --to 30 --amount 100 --name $name >/dev/null || true; done
  pass_nine_days
  "$old" transfer --from 4 --to 1 --amount 1000 >/dev/null
  "$old" transfer --from 1 --to 30 --amount 100 --name same >/dev/null
  "$old" transfer --from 1 --to 30 --amount 90 --name mended >/dev/null
  pass_nine_days
  pack
  exit
fi

if [ -n "${JOBS:-}" ]; then
  run_program
  pay_file_and_cut_another
  if [ -n "${RECOVER:-}" ]; then
    lose_a_payment
  elif [ -n "${PRUNE_UNDER:-}" ]; then
    old=$PRUNE_UNDER
    sed -i '1i prune_after_seconds = 1' validator-*/config.toml
    # Each round fills a segment of the log, and leads to a snapshot.
    repeat_line 320000 0,1,1,a-reference-that-fills-the-log-soon >filler.csv
    for round in 1 2 3 4; do
      kill_all
      FAKETIME=$((${FAKETIME%d} + 1))d
      start_all
      pay "round-$round"
      [ $round = 4 ] || "$old" submit filler.csv --name "filler-$round" >/dev/null
      sleep 3
    done
  else
    start_all
  fi
  pack_under_load
  exit
fi

repeat_line 250000 0,1,1, >payments.csv
"$old" submit payments.csv --name many --results results.csv >/dev/null
for protocol in "${others##*$'\n'}" "$last"; do
  "$old" switch now --to "$protocol" --in-blocks 5 >/dev/null
  pay "under-$protocol"
done

kill -9 "${validators[3]}"
rm validator-3/data/*
start 3
await_voters
until [ "$(ls validator-*/data/*.snapshot 2>/dev/null | wc -l)" -ge 3 ]; do
  pay "waiting-$SECONDS"
  sleep 2
done

pack_under_load
