//! What this validator has sealed beyond the anchor, and what it may seal next.

use switchyard_types::{FaultModel, FormatVersion, Height, ProposalId, Round, SEAL, Slot, Statement};

use super::Chain;
use super::tree::{Node, Tree};
use crate::Map;

/// The newest sealed proposal of each uncertified fork, with its newest block. A checkpoint holds it.
pub type Sealed = Vec<(ProposalId, Height)>;

#[derive(Default)]
pub struct Seals {
    /// Those that wait for an execution.
    wanted: Map<ProposalId, Round>,
    sealed: Sealed,
}

impl Seals {
    pub fn forget_settled(&mut self, tree: &Tree) {
        self.sealed.retain(|(id, _)| tree.get(*id).is_some());
        self.wanted.retain(|id, _| tree.get(*id).is_some() || tree.wants.contains_key(id));
    }
}

impl Chain {
    pub fn want_seal(&mut self, subject: ProposalId, round: Round) {
        self.seals.wanted.insert(subject, round);
    }

    /// The same, and gives up every other seal that is waiting.
    pub fn want_only_seal(&mut self, subject: ProposalId, round: Round) {
        self.seals.wanted = [(subject, round)].into_iter().collect();
    }

    /// The seal of `subject`, if one is wanted and it has been executed.
    pub fn due_seal(&self, subject: ProposalId) -> Option<Statement> {
        let (round, node) = (*self.seals.wanted.get(&subject)?, self.tree.get(subject)?);
        let slot = Slot { kind: SEAL, round, sequence: node.proposal.sequence };
        Some(Statement { slot, subject, claim: node.executed.as_ref()?.claim })
    }

    /// All such seals, lowest first.
    pub fn due_seals(&self) -> Vec<Statement> {
        let mut due: Vec<_> =
            self.seals.wanted.keys().filter_map(|&subject| self.due_seal(subject)).collect();
        due.sort_unstable_by_key(|seal| (seal.slot, seal.subject));
        due
    }

    /// In a crash epoch a validator neither seals nor votes for a rival of what it has sealed. No honest leader asks for
    /// that, but members may turn liar once the network has left the epoch, and mislead those still in it.
    /// So many seal the epoch's last block that the rest and the liars are no majority. They can then certify no rival, and
    /// commit none that would bar a laggard from sealing that block.
    pub fn is_barred(&self, subject: ProposalId) -> bool {
        let is_rival = |&(sealed, _): &(ProposalId, Height)| {
            !self.tree.descends(subject, sealed) && !self.tree.descends(sealed, subject)
        };
        self.epochs.current().config.model == FaultModel::Crash && self.seals.sealed.iter().any(is_rival)
    }

    /// Moves the due seal of a proposal beyond a crash epoch's last block to the one that made that block, and returns its subject.
    /// All seals of that block then match, however liars extend it, and each stays its signer's highest, which a restart can repeat.
    /// Release 0.9 seals whichever proposal it sees committed, and would wait for matching seals in vain.
    pub fn move_seal_to_exit(&mut self, subject: ProposalId) -> ProposalId {
        let is_moved = |seal: &Statement| {
            self.is_exit(seal.claim)
                && !seal.slot.round.is_decided()
                && self.epochs.current().version >= FormatVersion::V6
        };
        let Some(seal) = self.due_seal(subject).filter(is_moved) else { return subject };
        let has_its_claim = |node: &&Node| node.executed.as_ref().is_some_and(|its| its.claim == seal.claim);
        let exit = self.tree.ancestry(subject).take_while(has_its_claim).last();
        let exit = exit.map_or(subject, |node| node.proposal.id());
        self.seals.wanted.remove(&subject);
        self.want_seal(exit, seal.slot.round);
        exit
    }

    /// The due seal of `subject`, which is then no longer wanted. A decision has been judged against the earlier seals already.
    pub fn take_due_seal(&mut self, subject: ProposalId) -> Option<Statement> {
        let seal = self.due_seal(subject)?;
        self.seals.wanted.remove(&subject);
        (seal.slot.round.is_decided() || !self.is_barred(subject)).then_some(seal)
    }

    /// Takes in that `subject`, which is executed, has been sealed.
    pub fn note_sealed(&mut self, subject: ProposalId) {
        let height = self.newest_after(subject).expect("a seal follows an execution").height;
        self.seals.sealed.retain(|(earlier, _)| !self.tree.descends(subject, *earlier));
        self.seals.sealed.push((subject, height));
    }

    pub fn sealed(&self) -> &Sealed {
        &self.seals.sealed
    }

    /// Puts back what a checkpoint held, once the log's proposals are in the tree.
    pub fn restore_sealed(&mut self, sealed: Sealed) {
        self.seals.sealed = sealed;
        self.seals.forget_settled(&self.tree);
    }

    /// The highest block that this validator has sealed and that may be, or may become, certified.
    pub fn sealed_height(&self) -> Height {
        self.seals.sealed.iter().map(|(_, height)| *height).fold(self.tip.height, Height::max)
    }
}
