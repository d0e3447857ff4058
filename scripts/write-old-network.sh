#!/usr/bin/env bash
# Runs a test network of an old release through switches, a rejoin and snapshots, kills it under load, and packs
# what it leaves for crates/cli/tests/operating/upgrade.rs. Needs faketime, jq and xz; takes about a minute.
#
# usage: write-old-network.sh OLD_BINARY LAST_PROTOCOL ARCHIVE.tar.xz [TRANSFERS_PER_SECOND]
# With LAPSE=1 it only pays, kills a job, and lets nine days pass so that the release forgets the names.
# With PROGRAM=1 a program begins two lists with several payers. That needs a PYTHON that has the project's client.
set -euo pipefail
old=$(realpath "$1") last=$2 archive=$(realpath "$3") rate=${4:-300}
folder=$(mktemp -d)
cd "$folder"
trap 'kill -9 $(jobs -p) 2>/dev/null || true; rm -rf "$folder"' EXIT

# A chain from the past can be continued on any later day.
export LD_PRELOAD=$(faketime now printenv LD_PRELOAD) FAKETIME=${AGE:--800d} FAKETIME_DONT_FAKE_MONOTONIC=1
export SWITCHYARD_NET=.

start() { "$old" node --config validator-"$1"/*.toml 2>>log & validators[$1]=$!; }
await_voters() { until "$old" status --json | jq -e '[.validators[].state] == ["voting","voting","voting","voting"]' >/dev/null; do sleep 0.2; done; }
pay() { "$old" transfer --from 2 --to 3 --amount 1 --name "$1" --receipt "receipts/$1" >/dev/null 2>&1; }
pack() {
  kill -9 "${validators[@]}" $(jobs -p) 2>/dev/null || true
  sleep 0.5
  rm -f validator-*/data/spare
  tar --create --owner 0 --group 0 genesis.json receipts validator-*/{data,mark} | xz -9 >"$archive"
}

port=$((20000 + RANDOM % 800 * 12))
for validator in 0 1 2 3; do echo "127.0.0.1:$((port + 3 * validator))"; done >hosts
others=$(printf '%s\n' raft hotstuff pbft | grep -vx "$last")
"$old" testnet --dir . --hosts hosts --accounts 100 --protocol "${others%%$'\n'*}" >/dev/null
mkdir receipts
for validator in 0 1 2 3; do start $validator; done
await_voters
pay first

if [ -n "${PROGRAM:-}" ]; then
  key=$("$PYTHON" -c 'from switchyard import SecretKey; print(SecretKey(bytes([7] * 32)).public_key.hex())')
  for payer in 1 3; do "$old" account rekey $payer --public-key "$key" >/dev/null; done
  "$PYTHON" - <<'END'
import pathlib, tomllib, grpc
from switchyard import Content, Name, Network, SecretKey, Submission, Transfer, new_id
from switchyard.v1 import validator_pb2 as api, validator_pb2_grpc as rpc

network, key = Network.load(pathlib.Path()).genesis.network_id, SecretKey(bytes([7] * 32))
door = rpc.ValidatorStub(grpc.insecure_channel(tomllib.load(open("network.toml", "rb"))["validators"][0]["api"]))
wages = tuple(Transfer((1, 3)[line % 2], 50, 1) for line in range(4000))
short = (Transfer(1, 2, 100), Transfer(3, 777777, 700))
for label, lines in ("wages", wages), ("short", short):
    content = Content(new_id(), Name.of_job(label, lines), lines[:2000])
    door.Submit(api.SubmitRequest(submission=Submission.sign(network, key, content).encode()))
END
  pay last
  pack
  exit
fi

if [ -n "${LAPSE:-}" ]; then
  printf 'from,to,amount\n5,7,10\n6,7,20\n' >wages.csv
  "$old" submit wages.csv --name wages >/dev/null
  awk 'BEGIN { print "from,to,amount"; for (line = 0; line < 100000; line++) print "8,9,1" }' >cut.csv
  "$old" submit cut.csv --name cut >/dev/null &
  until [ "$("$old" balance 9 --json | jq .balance)" != 1000000000 ]; do :; done
  kill -9 "${validators[@]}" $!
  wait
  FAKETIME=$((${FAKETIME%d} + 9))d
  for validator in 0 1 2 3; do start $validator; done
  await_voters
  pay ninth-day
  pack
  exit
fi

awk 'BEGIN { print "from,to,amount"; for (line = 0; line < 250000; line++) print "0,1,1" }' >payments.csv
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

"$old" bench --rate "$rate" --seconds 10 --warm-up 0 >/dev/null 2>&1 &
(for ((count = 0; ; count++)); do pay "loaded-$count" || break; done) &
sleep 2
pack
