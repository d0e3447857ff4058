#!/usr/bin/env bash
# Runs the drills of crates/testing/drill/README.md, and fails if any breaks a promise.
#
#   scripts/drills.sh [PATTERN]   those whose names match; by default, all but long/
#   scripts/drills.sh --list
#
# OUT     the folder for reports, and for the networks of failed drills (default: target/drills)
# JOBS    how many small/ drills run at once, other than overloads (default: one for each 8 cores)
# BIN     a folder that holds switchyard and switchyard-drill (default: they are built)
# SEED    for every drill (default: a new one for each)
# PREFIX  a command to put before each full/ and long/ drill, such as a lock
set -euo pipefail
cd "$(dirname "$0")/.."

lies=(equivocate silent mute shy censor slow tardy usurp withhold-from-followers withhold-from-leader forge
    flood-future flood-hashes flood-bytes hoard deaf boast nearby mislead cheat-clients
    pad+censor-all+junk+late+rejoin slow+junk+rekey two-faced+usurp+withhold-from-leader shy+parrot+rejoin scheme)
# These need a network that is large enough for relays and panels.
neighbourly_lies=(dead-relay fickle-relay selective-relay late-relay+trickling-relay forging-relay echo beg short-deal misdeal false-plan
    withhold-prepares gerrymander)
mixed=equivocate,forge,censor,slow,flood-future,flood-hashes,flood-bytes,withhold-from-followers
mixed+=,withhold-from-leader,hoard,deaf,boast,mislead,cheat-clients,usurp,mute
full="--validators 49 --accounts 2000000 --rate 20000 --wan wan5.toml --compare-last 200"
sites="--validators 19 --wan wan5.toml --needs-relays --needs-panel --lead-in-seconds 5"
# These run for long enough that the ledger forgets the first holds and deals.
banking="--banking 50 --seconds 85"
export OUT=${OUT:-target/drills}
lossy="--validators 16 --wan $OUT/lossy.toml --lead-in-seconds 5"

list() {
    for protocol in panel pbft hotstuff raft; do
        local small="--protocol $protocol --validators 7"
        echo "small/$protocol-crashes $small --faults kill-leader,kill-most,kill-too-many,kill-all"
        echo "small/$protocol-pauses $small --faults pause-leader,pause-most,pause-too-many,pause-all"
        echo "small/$protocol-disks $small --faults wipe,restore,restore-with-mark,flip,full-disk,kill-all-and-wipe"
        echo "small/$protocol-silence --protocol $protocol --validators 10 --faults silent-every-third,silent-in-a-row"
        echo "small/$protocol-mix $small --faults mix --mix-seconds 40"
        echo "small/$protocol-partitions $small --faults cut-most,cut-too-many"
        echo "small/$protocol-banking $small $banking --faults kill-most,pause-too-many,cut-most,cut-too-many,kill-all,mix"
        echo "small/$protocol-banking-recoveries $small $banking --faults recover,recover-from-backups,wipe,recover-from-backups"
        echo "small/$protocol-loss --protocol $protocol $lossy --faults kill-leader,pause-most,kill-all,wipe"
        echo "small/$protocol-overload --protocol $protocol --validators 10 --cpus 0 --faults overload"
        echo "small/$protocol-busy --protocol $protocol --cpus 0 --faults overload"
    done
    echo "small/switches --validators 7 --wan wan5.toml --faults switches,switches-with-most-down,switches-with-kills"
    echo "small/banking-switches --validators 7 --wan wan5.toml $banking --faults switches-with-kills,recover-from-backups,switches"
    echo "small/banking-liars --validators 7 $banking --liars equivocate+cheat-clients,scheme --faults switches"
    echo "small/banking-snapshots $banking --rate 7000 --lead-in-seconds 80 --faults kill-all,wipe,recover-from-backups"
    for lie in "${neighbourly_lies[@]}"; do
        echo "small/liars-$lie $sites --liars $lie --liar-count 5 --faults kill-leader"
    done
    echo "small/sites-crashes $sites --faults kill-leader,pause-leader,pause-most,kill-too-many,wipe"
    echo "small/sites-switches $sites --faults switches-with-kills"
    echo "small/sites-mix $sites --faults mix --mix-seconds 40"
    echo "small/turncoats --protocol raft --validators 10 --liars turncoat+scheme --faults leave-pilot --seconds 10"
    echo "small/pruning --rate 20000 --prune-after-seconds 5 --faults mix,wipe --mix-seconds 130 --compare-last 200"
    echo "small/history --rate 20000 --lead-in-seconds 60 --faults flip,flip,wipe,flip,flip"
    for lie in "${lies[@]}"; do
        echo "small/liars-$lie --validators 10 --liars $lie --liar-count 2 --faults wipe,switches,kill-leader"
    done

    for protocol in panel pbft hotstuff raft; do
        echo "full/$protocol-leader $full --protocol $protocol --faults kill-leader,pause-leader --gap-max-ms 1000 --wait-max-ms 2000"
    done
    for protocol in "panel --needs-panel" pbft; do
        local name=full/${protocol% *} network="$full --needs-relays --protocol $protocol"
        echo "$name-crashes $network --faults kill-most,kill-too-many,kill-all"
        echo "$name-disks $network --faults wipe,restore,flip,full-disk"
        echo "$name-mix $network --faults mix"
    done
    echo "full/switches $full --faults switches --gap-max-ms 500"
    echo "full/switches-16-down $full --faults switches-with-most-down"
    echo "full/switches-with-kills $full --faults switches-with-kills"
    echo "full/turncoats $full --protocol raft --liars turncoat --faults leave-pilot"
    echo "full/hotstuff-silence $full --protocol hotstuff --faults silent-every-third,silent-in-a-row --p99-max-ms 1000"
    echo "full/raft-silence $full --protocol raft --faults silent-in-a-row --p99-max-ms 1000"
    echo "full/overload $full --faults overload --overload-rate 1200000"
    echo "full/panel-silence $full --needs-panel --faults silent-every-third,silent-in-a-row --p99-max-ms 1000"
    for protocol in panel pbft hotstuff; do
        local bounds="--protocol $protocol --seconds 20 --p99-max-ms 1000"
        echo "full/$protocol-liars-mixed $full $bounds --liars $mixed"
        echo "full/$protocol-liars-scheming $full $bounds --liars scheme"
        for lie in "${lies[@]}" "${neighbourly_lies[@]}"; do
            echo "long/$protocol-liars-$lie $full $bounds --liars $lie"
        done
    done
    echo "long/flood $full --seconds 600 --prune-after-seconds 30 --liars flood-future,flood-hashes,flood-bytes,hoard,deaf"
}

# Prints one line. A drill that passes leaves only its report. A large one that fails leaves its record
# and its logs too, but not its gigabytes of blocks.
drill() {
    local name=$1 folder=$OUT/${1//\//-} prefix= status=0
    shift
    [[ $name == small/* ]] || prefix=${PREFIX:-}
    rm -rf "$folder"
    $prefix "$BIN/switchyard-drill" run --dir "$folder" ${SEED:+--seed "$SEED"} "$@" >"$folder.txt" 2>&1 || status=$?
    if ((status == 0)); then
        rm -rf "$folder"
        echo "kept    $name: $(sed -n 's/^waits *//p' "$folder.txt")"
    else
        [[ $name == small/* ]] || rm -rf "$folder"/validator-*/{data,backup}
        echo "FAILED  $name: see $folder.txt"
        return 1
    fi
}

if [[ ${1:-} == --list ]]; then
    list
    exit
fi
chosen=$(list | awk -v pattern="${1:-^(small|full)/}" '$1 ~ pattern')
[[ $chosen ]] || { echo "no drill's name matches $1" >&2; exit 2; }
if [[ -z ${BIN:-} ]]; then
    cargo build --release -p switchyard -p switchyard-drill
    BIN=target/release
fi
export BIN
export -f drill
mkdir -p "$OUT"
{ cat wan5.toml; echo "loss_percent = 1"; } >"$OUT/lossy.toml"

failed=0
run() { xargs -r -L 1 -P "$1" bash -c 'drill "$@"' drill || failed=1; }
run "${JOBS:-$((($(nproc) + 7) / 8))}" < <(grep '^small/' <<<"$chosen" | grep -v -e --cpus)
# These confine their validators to the same processor, so two at once would each get half of it.
run 1 < <(grep '^small/.*--cpus' <<<"$chosen")
run 1 < <(grep -v '^small/' <<<"$chosen")
exit $failed
