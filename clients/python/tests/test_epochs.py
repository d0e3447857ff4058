"""Receipts of 49 validators whose epochs, keys or fault model have changed."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import grpc
import pytest

from switchyard import Client, Epochs, Genesis, Network, ProofError, check_receipt
from switchyard.v1 import validator_pb2 as api
from switchyard.v1 import validator_pb2_grpc as rpc

VECTORS = json.loads((Path(__file__).parents[3] / "vectors/epochs.json").read_text(encoding="utf-8"))


def load(network: str, name: str) -> tuple[Genesis, bytes]:
    return Genesis(VECTORS[network]["genesis"]), bytes.fromhex(VECTORS[network][name])


def test_an_epoch_that_has_ended_certifies_no_later_height() -> None:
    with pytest.raises(ProofError, match="outside its epoch"):
        check_receipt(*load("raft", "forged after the pilot"))


def test_leaving_a_crash_epoch_takes_41_seals() -> None:
    assert check_receipt(*load("raft", "after the pilot")).epoch.protocol == "pbft"
    with pytest.raises(ProofError, match="too few"):
        check_receipt(*load("raft", "with 40 seals on the handoff"))


def test_a_receipt_that_leaves_out_a_new_key_proves_nothing() -> None:
    with pytest.raises(ProofError, match="is wrong"):
        check_receipt(*load("pbft", "without the handoff of a new key"))


def test_a_checkpoint_drops_the_pilot_and_completes_later_receipts(tmp_path: Path) -> None:
    genesis, handoff = load("raft", "handoff")
    fields = {"network": genesis.network_id.hex(), "handoffs": [handoff.hex()]}
    (tmp_path / "file").write_text(json.dumps({"format": "switchyard checkpoint", "version": 1, **fields}))
    epochs = Epochs.from_checkpoint(genesis, tmp_path / "file")
    whole = load("raft", "after the pilot")[1]
    assert check_receipt(epochs, bytes(4) + whole[4 + len(handoff) :]).receipt == whole
    assert check_receipt(*load("raft", "in the pilot")).outcomes == ("settled",)
    with pytest.raises(ProofError, match="older keys"):
        check_receipt(epochs, load("raft", "in the pilot")[1])


def test_a_true_receipt_arrives_after_96_minutes_of_one_members_rejoins() -> None:
    genesis, receipt = load("pbft", "after 96 minutes of rejoins")
    submission = check_receipt(genesis, receipt).submission

    class Honest(rpc.ValidatorServicer):
        def Submit(self, request: Any, context: Any) -> api.ReceiptReply:
            return api.ReceiptReply(receipt=receipt)

    server = grpc.server(ThreadPoolExecutor(2))
    rpc.add_ValidatorServicer_to_server(Honest(), server)  # type: ignore[abstract]
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    try:
        with Client(Network(genesis, (f"127.0.0.1:{port}",) * 49), timeout_seconds=5) as client:
            assert client.submit(submission).outcomes == ("settled",)
    finally:
        server.stop(0)
