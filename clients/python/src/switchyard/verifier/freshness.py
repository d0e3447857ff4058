"""Proofs that a chain is canonical now, and that a block is its latest."""

from .chain import Epoch, Header
from .crypto import Purpose, digest, signed_bytes, verifies
from .encoding import Reader, decode, optional, require, uint
from .epochs import Epochs
from .genesis import Genesis, Model, liars_max

# A validator, the height that it has sealed if it may vote, and its signature.
_Attestation = tuple[int, int | None, bytes]
# How the sibling that names an era begins.
_ERA_TAG = b"era of 5"


def check_standing(genesis: Genesis, epochs: Epochs, nonce: bytes, proof: bytes) -> None:
    """Checks that no recovery had given up any block of `epochs` when `nonce` was picked."""
    _sealed_heights(genesis, epochs.current(), nonce, proof)


def check_latest(genesis: Genesis, epochs: Epochs, nonce: bytes, proof: bytes, header: bytes) -> None:
    """Checks that a block, whose finality you have checked, was the latest when `nonce` was picked."""
    block = decode(header, Header.read)
    number, generation = block.epoch, block.generation
    if block.next_epoch:
        number, generation = block.next_epoch.number, block.next_epoch.generation
        require(epochs.current().number >= number, f"epoch {number} is not proved from this genesis")
    epoch = epochs.get(number)[1]
    require(generation == epoch.generation, f"block {block.height} is of another generation")
    covered = sum(height <= block.height for height in _sealed_heights(genesis, epoch, nonce, proof))
    quorum = epoch.model.quorum(len(epoch.members()))
    require(covered >= quorum, f"a block after {block.height} may be final")


def _read_attestation(reader: Reader) -> _Attestation:
    return reader.uint(2), reader.optional(lambda reader: reader.uint(8)), reader.take(64)


def _sealed_heights(genesis: Genesis, epoch: Epoch, nonce: bytes, proof: bytes) -> list[int]:
    """Checks that enough validators attest the generation and the era, and returns the voters' heights."""
    reader = Reader(proof)
    node = digest("nonce", nonce)
    path = reader.listed(lambda reader: (reader.flag(), reader.digest()))
    for is_right, sibling in path:
        node = digest("entry node", node + sibling if is_right else sibling + node)
    root, generation, attestations = reader.digest(), reader.digest(), reader.listed(_read_attestation)
    require(reader.position == len(proof), "bytes are left over")
    require(node == root, "the proof is not for this nonce")
    require(generation == epoch.generation, "the validators attest another generation")
    named = [sibling for is_right, sibling in path[-1:] if is_right and sibling.startswith(_ERA_TAG)]
    own = [_ERA_TAG + epoch.era.id[len(_ERA_TAG) :]] if epoch.era and epoch.version >= 5 else []
    require(named == own, "the validators attest another era")

    count = len(epoch.members())
    epoch.require_signers([signer for signer, _, _ in attestations])
    liars = liars_max(count) if epoch.model is Model.BYZANTINE else 0
    needed = count - epoch.model.quorum(count) + liars + 1
    if epoch.version >= 5 and list(epoch.members()) != list(range(len(genesis.validator_keys))):
        needed = epoch.model.quorum(count)
    require(len(attestations) >= needed, "too few validators attest")
    for signer, sealed, signature in attestations:
        message = root + generation + optional(None if sealed is None else uint(sealed, 8))
        signed = signed_bytes(Purpose.FRESHNESS, genesis.network_id, message)
        require(verifies(epoch.validator_keys[signer], signed, signature), f"attestation {signer} is wrong")
    return [sealed for _, sealed, _ in attestations if sealed is not None]
