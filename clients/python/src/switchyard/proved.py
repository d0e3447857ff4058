"""What one client has proved of the chain: its epochs, its recent blocks, and how far it reaches."""

from collections import OrderedDict

from .chain import Decision, Finality, Handoff
from .encoding import ProofError, require
from .epochs import Epochs
from .network import Network
from .receipt import Sealed

FINALITIES_KEPT = 512


class Proved:
    def __init__(self, network: Network) -> None:
        genesis, checkpoint = network.genesis, network.checkpoint
        self._genesis = genesis
        self._start = Epochs.from_checkpoint(genesis, checkpoint) if checkpoint else Epochs(genesis)
        self.epochs = self._start.copy()
        self.recovery_round = _recovery_round(self.epochs)
        self.furthest = (0, 0)
        """The greatest `Header.place` that is proved."""
        self.time_us = 0
        """The time of that header."""
        self._recent: OrderedDict[tuple[bytes, ...], Sealed] = OrderedDict()

    def extend(self, handoff: Handoff) -> None:
        self.epochs.extend(handoff)
        self._note_new_epochs()

    def follow_recovery(self, handoffs: list[Handoff], decision: Decision | None) -> None:
        """`handoffs` lead on from the genesis. If they hold a newer recovery, they replace what is known.

        The chain that it gave up may have had epochs of its own with the same numbers.
        """
        if all(
            not handoff.is_recovery() or handoff.certificate.round <= self.recovery_round
            for handoff in handoffs
        ):
            return
        try:
            epochs = self._recovered(self._start.copy(), handoffs)
        except ProofError:
            # The recovery may have given up what the checkpoint pins. Only the present keys vouch for it,
            # so nothing is believed that other keys have signed on the way from the genesis.
            epochs = self._recovered(Epochs(self._genesis), handoffs)
            epochs.pin()
        require(self.epochs.vouches_for(epochs, decision), "its recovery is not that of the present members")
        self.epochs = epochs
        self._note_new_epochs()

    def _recovered(self, epochs: Epochs, handoffs: list[Handoff]) -> Epochs:
        for handoff in handoffs:
            if handoff.header.epoch >= epochs.newest():
                epochs.extend(handoff)
        require(_recovery_round(epochs) > self.recovery_round, "its recovery is not on its own chain")
        return epochs

    def _note_new_epochs(self) -> None:
        self._recent.clear()
        if (round := _recovery_round(self.epochs)) > self.recovery_round:
            header = self.epochs.recoveries()[-1].header
            self.recovery_round, self.furthest, self.time_us = round, header.place(), header.time_us

    def seal(self, finality: Finality) -> Sealed:
        """Headers that are proved already keep the certificate that was checked, whatever this one holds."""
        hashes = tuple(header.hash for header in finality.headers)
        sealed = self._recent.get(hashes)
        if sealed is None:
            sealed = self._recent[hashes] = Sealed(self.epochs, finality)
            if (newest := finality.headers[-1]).place() > self.furthest:
                self.furthest, self.time_us = newest.place(), newest.time_us
            if len(self._recent) > FINALITIES_KEPT:
                self._recent.popitem(last=False)
        return sealed


def _recovery_round(epochs: Epochs) -> int:
    return max((recovery.certificate.round for recovery in epochs.recoveries()), default=0)
