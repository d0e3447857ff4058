//! Counts votes by slot, and checks their signatures in one batch once there is a quorum.
//!
//! A vote comes only from its signer's own connection, so a bad signature convicts the sender and cannot
//! displace anybody else's vote.

use std::collections::{BTreeMap, VecDeque};

use switchyard_types::{
    Committee, Epoch, ProofError, ProposalId, Quorum, SEAL, Sequence, Signature, Slot, Statement,
    ValidatorId, ValidatorSet, Verified, Vote,
};

use crate::Map;
use crate::budget::KNOWN_QUORUMS_MAX;

/// A signer's oldest vote makes way for its newest: room for two full pipelines and more.
const VOTES_PER_SIGNER_MAX: usize = 256;
/// A vote that is alone in its slot, with the slot.
const VOTE_BYTES_MAX: usize = 640;
const KNOWN_VOTES_PER_SIGNER_MAX: usize = 4;

struct Candidate {
    statement: Statement,
    signatures: Vec<(ValidatorId, Signature)>,
}

#[derive(Default)]
struct Votes {
    voters: ValidatorSet,
    candidates: Vec<Candidate>,
    decided: bool,
}

impl Votes {
    fn of(&self, signer: ValidatorId) -> Option<Vote> {
        self.candidates.iter().filter(|_| self.voters.contains(signer)).find_map(|candidate| {
            let (_, signature) = *candidate.signatures.iter().find(|(voter, _)| *voter == signer)?;
            Some(Vote { statement: candidate.statement, signer, signature })
        })
    }

    /// How many have voted for something other than the favourite.
    fn dissenters(&self) -> usize {
        let favourite = self.candidates.iter().map(|candidate| candidate.signatures.len()).max();
        self.voters.len() - favourite.unwrap_or_default()
    }

    fn remove(&mut self, signer: ValidatorId) {
        self.voters.remove(signer);
        self.candidates.retain_mut(|candidate| {
            candidate.signatures.retain(|(voter, _)| *voter != signer);
            !candidate.signatures.is_empty()
        });
    }

    fn insert(&mut self, vote: Vote) -> &mut Candidate {
        self.voters.insert(vote.signer);
        let known = self.candidates.iter().position(|candidate| candidate.statement == vote.statement);
        let index = known.unwrap_or_else(|| {
            self.candidates.reserve_exact(1);
            self.candidates.push(Candidate { statement: vote.statement, signatures: Vec::with_capacity(1) });
            self.candidates.len() - 1
        });
        self.candidates[index].signatures.push((vote.signer, vote.signature));
        &mut self.candidates[index]
    }
}

pub enum Counted {
    Nothing,
    Quorum(Verified<Quorum>),
    /// No statement can get a quorum in the slot, whoever else votes.
    Split,
    /// These signers' votes had bad signatures, and are gone.
    Forged(Vec<ValidatorId>),
}

pub struct Tally {
    slots: BTreeMap<(Sequence, Slot), Votes>,
    by_signer: Vec<VecDeque<Slot>>,
    /// Lately checked quorums. Another for the same statement is replaced by the one here, unread.
    known: Map<Statement, Verified<Quorum>>,
    known_order: VecDeque<Statement>,
    /// By signer, the last votes checked in notes. During a change of leader everybody repeats the same few.
    known_votes: Vec<VecDeque<Verified<Vote>>>,
}

impl Tally {
    pub fn new(committee: Committee) -> Self {
        let by_signer = vec![VecDeque::new(); committee.numbers()];
        Self {
            slots: BTreeMap::new(),
            by_signer,
            known: Map::default(),
            known_order: VecDeque::new(),
            known_votes: vec![VecDeque::new(); committee.numbers()],
        }
    }

    /// The unchecked vote that `signer` has in `slot`.
    pub fn vote_of(&self, signer: ValidatorId, slot: Slot) -> Option<Vote> {
        self.slots.get(&(slot.sequence, slot))?.of(signer)
    }

    pub fn has_votes(&self, slot: Slot) -> bool {
        self.slots.get(&(slot.sequence, slot)).is_some_and(|votes| !votes.voters.is_empty())
    }

    pub fn remove(&mut self, signer: ValidatorId, slot: Slot) {
        let Some(votes) = self.slots.get_mut(&(slot.sequence, slot)) else { return };
        votes.remove(signer);
        if votes.voters.is_empty() {
            self.slots.remove(&(slot.sequence, slot));
        }
    }

    /// The signer must have no vote in the slot.
    pub fn count(&mut self, epoch: &Epoch, vote: Vote) -> Counted {
        let (signer, slot) = (vote.signer, vote.statement.slot);
        if !vote.statement.may_be_signed_by(signer) {
            return Counted::Forged(vec![signer]);
        }
        self.by_signer[signer.index()].push_back(slot);
        if self.by_signer[signer.index()].len() > VOTES_PER_SIGNER_MAX
            && let Some(oldest) = self.by_signer[signer.index()].pop_front()
        {
            self.remove(signer, oldest);
        }
        let votes = self.slots.entry((slot.sequence, slot)).or_default();
        let decided = votes.decided;
        let candidate = votes.insert(vote);
        let needed = epoch.signers_needed(&vote.statement);
        if decided || candidate.signatures.len() < needed {
            let is_split = !decided && votes.dissenters() > self.by_signer.len() - epoch.quorum();
            return if is_split { Counted::Split } else { Counted::Nothing };
        }
        candidate.signatures.sort_unstable_by_key(|(voter, _)| *voter);
        let quorum = Quorum { statement: vote.statement, signatures: candidate.signatures.clone() };
        if let Ok(quorum) = epoch.check_quorum(quorum) {
            votes.decided = true;
            self.remember(&quorum);
            return Counted::Quorum(quorum);
        }
        let is_forged = |&(signer, signature): &(ValidatorId, Signature)| {
            epoch.check_votes(vec![Vote { signer, signature, ..vote }]).is_err().then_some(signer)
        };
        let forgers: Vec<_> = candidate.signatures.iter().filter_map(is_forged).collect();
        forgers.iter().for_each(|&forger| self.remove(forger, slot));
        Counted::Forged(forgers)
    }

    /// The checked seals that the epoch's own quorum has given, but that need more and lack `missing`'s.
    pub fn short_seals(&self, epoch: &Epoch, missing: ValidatorId) -> Vec<(Statement, ValidatorSet)> {
        let open = self.slots.values().filter(|votes| !votes.decided && !votes.voters.contains(missing));
        let short = |&Candidate { statement, ref signatures }: &Candidate| {
            let votes =
                || signatures.iter().map(|&(signer, signature)| Vote { statement, signer, signature });
            let is_short = statement.slot.kind == SEAL && signatures.len() >= epoch.quorum();
            (is_short && epoch.check_votes(votes().collect()).is_ok())
                .then(|| (statement, votes().map(|vote| vote.signer).collect()))
        };
        open.flat_map(|votes| &votes.candidates).filter_map(short).collect()
    }

    /// The unchecked statements in open slots that more than `count` signers have sent, and `missing` has not.
    pub fn sent_by_more_than(
        &self,
        count: usize,
        missing: ValidatorId,
    ) -> impl Iterator<Item = (Statement, ValidatorSet)> {
        let open = self.slots.values().filter(move |votes| !votes.decided && !votes.voters.contains(missing));
        open.flat_map(|votes| &votes.candidates)
            .filter(move |candidate| candidate.signatures.len() > count)
            .map(|its| (its.statement, its.signatures.iter().map(|(signer, _)| *signer).collect()))
    }

    pub fn is_decided(&self, slot: Slot) -> bool {
        self.slots.get(&(slot.sequence, slot)).is_some_and(|votes| votes.decided)
    }

    /// The slot's votes are still kept, as evidence, but complete no second quorum.
    pub fn decide(&mut self, slot: Slot) {
        self.slots.entry((slot.sequence, slot)).or_default().decided = true;
    }

    pub fn known(&self, statement: &Statement) -> Option<&Verified<Quorum>> {
        self.known.get(statement)
    }

    /// The signers of the newest known quorum for `subject`, if there is one.
    pub fn backers_of(&self, subject: ProposalId) -> ValidatorSet {
        let newest = self.known_order.iter().rfind(|statement| statement.subject == subject);
        newest
            .iter()
            .flat_map(|statement| &self.known[statement].signatures)
            .map(|(signer, _)| *signer)
            .collect()
    }

    pub fn remember(&mut self, quorum: &Verified<Quorum>) {
        if self.known.insert(quorum.statement, quorum.clone()).is_none() {
            self.known_order.push_back(quorum.statement);
        }
        if self.known_order.len() > KNOWN_QUORUMS_MAX
            && let Some(oldest) = self.known_order.pop_front()
        {
            self.known.remove(&oldest);
        }
    }

    /// The same signer, statement and signature.
    fn known_vote(&self, vote: &Vote) -> Option<&Verified<Vote>> {
        self.known_votes.get(vote.signer.index())?.iter().find(|known| ***known == *vote)
    }

    /// Checks those that are not known.
    pub fn check_votes(
        &mut self,
        epoch: &Epoch,
        votes: Vec<Vote>,
    ) -> Result<Vec<Verified<Vote>>, ProofError> {
        let known: Vec<_> = votes.iter().map(|vote| self.known_vote(vote).cloned()).collect();
        let unknown =
            votes.into_iter().zip(&known).filter_map(|(vote, known)| known.is_none().then_some(vote));
        let fresh = epoch.check_votes(unknown.collect())?;
        for vote in &fresh {
            let newest = &mut self.known_votes[vote.signer.index()];
            newest.truncate(KNOWN_VOTES_PER_SIGNER_MAX - 1);
            newest.push_front(vote.clone());
        }
        let mut fresh = fresh.into_iter();
        Ok(known.into_iter().filter_map(|known| known.or_else(|| fresh.next())).collect())
    }

    pub fn forget_before(&mut self, sequence: Sequence) {
        while let Some(oldest) = self.slots.first_entry().filter(|oldest| oldest.key().0 < sequence) {
            oldest.remove();
        }
    }

    pub fn bytes(&self) -> usize {
        let bytes = |votes: &Votes| votes.candidates.len() * VOTE_BYTES_MAX + votes.voters.len() * 66;
        self.slots.values().map(bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::{Claim, Digest, EpochChain, FaultModel, Round, TestKey, TestNetwork, Timestamp};

    use super::*;

    #[test]
    fn a_known_vote_vouches_for_no_other_signer_statement_or_signature() {
        let test = TestNetwork::new(1, 4, 1);
        let epochs =
            EpochChain::new(&test.genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(0)));
        let (epoch, mut tally) = (epochs.current(), Tally::new(Committee::new(4)));
        let slot = Slot { kind: 1, round: Round(1), sequence: Sequence(1) };
        let statement = Statement { slot, subject: Digest::ZERO, claim: Claim::None };
        let [first, known, last] = [0, 1, 2]
            .map(ValidatorId)
            .map(|signer| epoch.sign(signer, &test.key(TestKey::Validator(signer)), statement));
        tally.check_votes(epoch, vec![*known]).unwrap();
        assert!(tally.known_vote(&known).is_some());
        for forged in [
            Vote { signer: ValidatorId(2), ..*known },
            Vote { signer: ValidatorId(4), ..*known },
            Vote { statement: Statement { subject: Digest([1; 32]), ..statement }, ..*known },
            Vote { signature: first.signature, ..*known },
        ] {
            assert!(tally.check_votes(epoch, vec![*known, forged]).is_err());
            assert!(tally.known_vote(&forged).is_none());
        }
        assert_eq!(tally.check_votes(epoch, vec![*first, *known, *last]).unwrap(), [first, known, last]);
    }
}
