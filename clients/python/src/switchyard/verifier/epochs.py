"""The chain of handoffs that says whose signatures count."""

import json
from bisect import bisect_right
from collections.abc import Sequence
from dataclasses import replace
from itertools import pairwise
from pathlib import Path
from typing import Self

from .ancestry import descends_from
from .chain import INSTITUTIONS_EXTENSION, RETIRED_EXTENSION, Certificate, Epoch, Finality, Handoff, Header
from .crypto import Purpose, digest, signed_bytes, verifies
from .encoding import NewerFormat, ProofError, decode, require, uint
from .genesis import Genesis, Model, liars_max


class BeforeCheckpoint(ProofError):
    """The proof may well be true, but the keys that signed it are no longer believed."""


class NeedsCheckpoint(Exception):
    """The receipt may well be true, but it leaves out handoffs that the checker does not have."""


class Epochs:
    """The first epoch of every era proved so far, and the newest epoch that is known."""

    def __init__(self, genesis: Genesis) -> None:
        self._origin, self._founding_operators = Header.of_genesis(genesis), genesis.operator_keys
        self._epochs = [self._epoch_after(self._origin)]
        # The handoff at index `i` begins the epoch at index `i + 1`.
        self._handoffs: list[Handoff] = []
        self._trusted_from = 0
        # By height, the hashes of the blocks that only a recovery has made final.
        self._sealed: dict[int, bytes] = {}

    @classmethod
    def from_checkpoint(cls, genesis: Genesis, path: Path) -> Self:
        """Reads a file of `switchyard checkpoint`. Keys older than the checkpoint's then prove nothing."""
        fields = json.loads(path.read_text(encoding="utf-8-sig"))
        if (fields.get("format"), fields.get("version")) != ("switchyard checkpoint", 1):
            raise ValueError(f"{path} is not a switchyard checkpoint of version 1")
        if fields["network"] != genesis.network_id.hex():
            raise ValueError(f"{path} belongs to network {fields['network']}")
        epochs = cls(genesis)
        for handoff in fields["handoffs"]:
            epochs.extend(decode(bytes.fromhex(handoff), Handoff.read))
        parents = {handoff.header.parent for handoff in epochs._handoffs}
        for text in fields.get("sealed", []):
            header = decode(bytes.fromhex(text), Header.read)
            if header.hash in parents:
                epochs._sealed[header.height] = header.hash
                parents.add(header.parent)
        epochs.pin()
        return epochs

    def pin(self) -> None:
        """Makes this a checkpoint of itself. A recovery or an upgrade begins an era, but retires no key."""

        def signers(epoch: Epoch) -> object:
            operators = epoch.operator_keys if epoch.era else self._founding_operators
            return epoch.model, {its: (epoch.validator_keys[its], operators[its]) for its in epoch.members()}

        for epoch in reversed(self._epochs):
            if signers(epoch) != signers(self.current()):
                break
            self._trusted_from = epoch.era.first if epoch.era else epoch.number

    def current(self) -> Epoch:
        return self._epochs[-1]

    def get(self, number: int) -> tuple[bytes, Epoch]:
        """What the epoch's statements are signed under, and the configuration of an epoch of its era."""
        index = self._index_of(number)
        epoch = self._epochs[index]
        if epoch.era:
            return digest("epoch scope", epoch.era.id + uint(number, 8)), epoch
        require(epoch.number == number, f"epoch {number} is not proved from this genesis")
        return digest("epoch", self._opening(index).hash), epoch

    def epoch_of(self, header: Header) -> Epoch:
        epoch = self.get(header.epoch)[1]
        return replace(epoch, number=header.epoch, protocol=header.protocol or epoch.protocol)

    def extend(self, handoff: Handoff) -> None:
        header, newest = handoff.header, self._epochs[-1]
        if handoff in self._handoffs:
            return
        self._check(header, handoff.certificate)
        epoch = self._epoch_after(header)
        _require_successor(self.get(header.epoch)[1], epoch, handoff)
        if epoch.number <= newest.number:
            return
        if not newest.begins_era():
            del self._epochs[-1], self._handoffs[-1]
        self._epochs.append(epoch)
        self._handoffs.append(handoff)

    def final_header(self, finality: Finality, height: int) -> Header:
        header = next((header for header in finality.headers if header.height == height), None)
        if header is None:
            raise ProofError(f"the proof has no block {height}")
        self.check_finality(finality)
        return header

    def check_finality(self, finality: Finality) -> None:
        headers = finality.headers
        linked = all(
            (child.parent, child.epoch) == (parent.hash, parent.epoch) for parent, child in pairwise(headers)
        )
        require(bool(headers) and linked, "the headers do not form a chain")
        newest = headers[-1]
        is_listed = any(
            hashes.get(newest.height) == newest.hash for _, hashes, _ in self._rollbacks_over(newest)
        )
        if finality.certificate.signatures or not is_listed:
            self._check(newest, finality.certificate, finality.ancestry)

    def _rollbacks_over(self, header: Header) -> list[tuple[Header, dict[int, bytes], range]]:
        """The next two handoffs, and what each says of the blocks that were only sealed."""
        later = [its.header for its in self._handoffs if its.header.height > header.height][:2]
        return [(end, *end.next_epoch.sealed_blocks()) for end in later if end.next_epoch]

    def _require_kept(self, header: Header, ancestry: Sequence[bytes]) -> None:
        rollbacks, height = self._rollbacks_over(header), header.height
        kept = next((hashes[height] for _, hashes, _ in rollbacks if height in hashes), None)
        require(kept in (None, header.hash), f"a rollback has given block {height} up")
        if kept is None and any(height in left_out for _, _, left_out in rollbacks):
            is_ancestor = any(descends_from(end, header, ancestry) for end, _, _ in rollbacks)
            require(
                is_ancestor,
                f"a rollback has kept a block {height} that was only sealed, and this may be its rival",
            )

    def _index_of(self, number: int) -> int:
        require(number >= 1, "there is no epoch 0")
        return bisect_right(self._epochs, number, key=lambda epoch: epoch.number) - 1

    def _opening(self, index: int) -> Header:
        return self._handoffs[index - 1].header if index else self._origin

    def _epoch_after(self, last: Header) -> Epoch:
        epoch = last.next_epoch
        if epoch is None or epoch.number != last.epoch + 1:
            raise ProofError(f"block {last.height} does not end its epoch")
        return epoch

    def _lies_within_its_epoch(self, header: Header) -> bool:
        index = self._index_of(header.epoch)
        if header.height <= self._opening(index).height:
            return False
        if self._sealed.get(header.height, header.hash) != header.hash:
            return False
        if index == len(self._handoffs) or header == (last := self._handoffs[index].header):
            return True
        if header.height + 1 == last.height and header.hash != last.parent:
            return False
        is_rival = header.next_epoch and (header.next_epoch.begins_era() or header.epoch == last.epoch)
        return header.height < last.height and header.time_us <= last.time_us and not is_rival

    def _signers_needed(self, epoch: Epoch, needs: Model, certificate: Certificate) -> int:
        count = len(epoch.members())
        leaves_crash_epoch = epoch.model is Model.CRASH or certificate.gives_up_crash_epoch()
        if epoch.era and needs is Model.BYZANTINE and leaves_crash_epoch:
            return max(needs.quorum(count), count + liars_max(count) - Model.CRASH.quorum(count) + 1)
        return needs.quorum(count)

    def _check(self, header: Header, certificate: Certificate, ancestry: Sequence[bytes] = ()) -> None:
        scope, epoch = self.get(header.epoch)
        if header.epoch < self._trusted_from:
            pin = self._handoffs[self._index_of(header.epoch)].header
            if pin != header and not descends_from(pin, header, ancestry):
                raise BeforeCheckpoint(f"epoch {header.epoch} had older keys than the checkpoint")
        require(self._lies_within_its_epoch(header), f"block {header.height} lies outside its epoch")
        self._require_kept(header, ancestry)
        needs = max(epoch.model, (header.next_epoch or epoch).model)
        claim = certificate.height, certificate.block_hash, certificate.needs
        require(claim == (header.height, header.hash, needs), f"block {header.height} is not what is sealed")
        signers = [signer for signer, _ in certificate.signatures]
        epoch.require_signers(signers)
        needed = self._signers_needed(epoch, needs, certificate)
        require(len(signers) >= needed, "the certificate has too few signatures")
        signed = signed_bytes(Purpose.STATEMENT, scope, certificate.statement)
        for signer, signature in certificate.signatures:
            require(verifies(epoch.validator_keys[signer], signed, signature), f"signature {signer} is wrong")
        of_next_epoch = header.next_epoch.extensions.keys() - {RETIRED_EXTENSION} if header.next_epoch else ()
        if any(
            number % 2 for number in (*header.extensions.keys() - {INSTITUTIONS_EXTENSION}, *of_next_epoch)
        ):
            raise NewerFormat(f"an extension in block {header.height} that it may not ignore")
        require(header.generation == epoch.generation, f"block {header.height} is of another generation")


def _require_successor(ended: Epoch, epoch: Epoch, handoff: Handoff) -> None:
    require(epoch.version >= ended.version, f"epoch {epoch.number} lowers the version")
    changed, numbers = ended.members() ^ epoch.members(), len(ended.validator_keys)
    is_lawful = len(changed) <= (epoch.model <= ended.model) and len(epoch.validator_keys) >= numbers
    returns = any(member < numbers for member in changed - ended.members())
    require(is_lawful and not returns, f"the members of epoch {epoch.number} cannot follow those before")
    if epoch.era is None:
        return
    if not epoch.begins_era():
        continues = epoch.era == ended.era and epoch.has_signers_of(ended) and not epoch.is_after_recovery()
        require(continues, f"epoch {epoch.number} does not continue its era")
    # The id of an old recovery's era may rest on its decision, which no proof holds.
    elif epoch.version > 2 or not handoff.certificate.is_of_old_recovery():
        is_own = epoch.era == epoch.own_era(handoff.header.parent)
        require(is_own, f"the id of the era that epoch {epoch.number} begins is not that of its keys")
    begins_generation = epoch.is_after_recovery() or ended.version < 3 <= epoch.version
    generation = epoch.era.id if begins_generation else ended.generation
    require(epoch.generation == generation, f"epoch {epoch.number} has the wrong generation")
