#!/usr/bin/env bash
# Installs the command from the release archive, and by `cargo install` from this repository's last commit, and
# leaves both in target/installed for scripts/check-demo.sh. Then checks that the Python client pays once it is
# installed from the archive's wheel, from its source distribution, from a path and from a git URL.
# The builds run at the lowest priority, so that tests can run beside them.
set -euo pipefail
cd "$(dirname "$0")/.."

checkout=$PWD elsewhere=$(mktemp -d)
CARGO_TARGET_DIR=$(realpath "${CARGO_TARGET_DIR:-target}")
export CARGO_TARGET_DIR
trap 'jobs -pr | xargs -r kill; wait; rm -rf "$elsewhere"' EXIT
rm -rf "$CARGO_TARGET_DIR/installed"
mkdir -p "$elsewhere/archive" "$CARGO_TARGET_DIR/installed"
# Sharing the build folder saves compiling the dependencies again. The install takes the binary out of it,
# so the release comes second and puts one back.
nice -n 19 cargo install --locked --git "file://$PWD" --rev "$(git rev-parse HEAD)" --root "$elsewhere/installed" switchyard
tar -xzf "$(nice -n 19 scripts/release.sh)" -C "$elsewhere/archive" --strip-components 1

cd "$elsewhere"
cp archive/switchyard "$CARGO_TARGET_DIR/installed/from-archive"
mv installed/bin/switchyard "$CARGO_TARGET_DIR/installed/from-git"

program='
import importlib.resources, json, pathlib, sys, switchyard
vectors = lambda name: json.loads(pathlib.Path(f"archive/vectors/{name}.json").read_bytes())
genesis = switchyard.Genesis(vectors("genesis")["test"]["genesis"])
assert switchyard.__file__.startswith(sys.prefix)
assert importlib.resources.files("switchyard").joinpath("_native.pyi").is_file()
assert switchyard.check_receipt(genesis, bytes.fromhex(vectors("receipts")["good"][0]["receipt"]))
network = switchyard.Network.load("net")
with switchyard.Client(network) as client:
    key, transfer = network.genesis.test_account_key(1), switchyard.Transfer(payer=1, payee=2, amount=1)
    first, second = (client.pay(key, transfer, name=sys.argv[1]) for _ in range(2))
    assert first and second and (first.repeat, second.repeat) == (False, True)
'
archive/switchyard testnet --dir net >testnet.log &
until grep -qs ^ready testnet.log; do
  kill -0 $!
  sleep 0.2
done
payments=0
python3 -m venv python
for source in archive/clients/python/*.{whl,tar.gz} "$checkout/clients/python" \
  "git+file://$checkout@$(git -C "$checkout" rev-parse HEAD)#subdirectory=clients/python"; do
  nice -n 19 python/bin/pip install --quiet --disable-pip-version-check --no-cache-dir "$source"
  python/bin/python -c "$program" "invoice-$((++payments))"
  python/bin/pip uninstall --quiet --yes switchyard-client
  echo "the Python client installs from $source (at $SECONDS s)"
done
archive/switchyard balance 2 --net net | grep "$((1000000000 + payments)) in account 2"
# The last of these has built the last commit, which Cargo would take for a build of any uncommitted changes.
git -C "$checkout" diff --quiet HEAD || rm -rf "$CARGO_TARGET_DIR/wheel"
