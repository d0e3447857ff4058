//! The proposals beyond the anchor, as a tree: what is wanted, held, executed and known to be final.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use switchyard_types::{
    Anchor, BatchRef, Certificate, Claim, Committee, Execution, FaultModel, Header, Proposal, ProposalId,
    Sequence, Time, ValidatorSet, Verified, limits,
};

use super::trail::Trail;
use crate::budget::{PINNED_BYTES_MAX, PINNED_OR_UNWRITTEN_BYTES_MAX, PROPOSALS_BYTES_MAX, SEQUENCE_WINDOW};
use crate::mempool::pool::Pool;
use crate::tuning::UNREADY_LIFETIME;
use crate::wire::proposal_bytes;
use crate::{Map, Set};

/// A laggard gathers no more final proposals than this at a time.
const GATHERED_SEQUENCES_MAX: u64 = 2048;
/// Nor more than these bytes. They stay from the request to the commit, which takes over half a second under a heavy load.
const GATHERED_BYTES_MAX: usize = PINNED_OR_UNWRITTEN_BYTES_MAX / 2;
const WANTS_MAX: usize = 1024;
/// Beyond this, ready proposals are shed. The rest of the room is then always free for those that progress needs.
const READY_BYTES_MAX: usize = PROPOSALS_BYTES_MAX / 2;
/// Beyond this, a crash epoch takes only final proposals. Its protocol takes any entry on trust, but members may turn liar
/// once the others have left it, and a laggard needs room for a commit whatever it has been sent.
const TRUSTED_BYTES_MAX: usize = PROPOSALS_BYTES_MAX / 4 * 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// For its parent, or for room.
    Waiting,
    /// Has room, and its batches are being gathered.
    Pinned,
    Ready,
}

/// Who stands behind a proposal or one of its descendants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Backing {
    #[default]
    Proposer,
    Quorum,
    /// A Byzantine quorum has voted for it, so an honest validator has judged its time.
    Prepared,
    Certificate,
}

impl Backing {
    /// No liar's fork can keep out what a quorum has chosen. A final proposal can take its rivals' room too.
    fn pinned_bytes_max(self) -> usize {
        match self {
            Self::Proposer => PINNED_BYTES_MAX,
            Self::Quorum | Self::Prepared | Self::Certificate => PINNED_OR_UNWRITTEN_BYTES_MAX,
        }
    }
}

pub struct Node {
    pub proposal: Proposal,
    pub stage: Stage,
    backing: Backing,
    /// The pool knows that its batches need no check.
    is_vouched: bool,
    /// So many of its first batches are here and checked, and no pass needs to look at them again.
    checked: usize,
    /// What its batches cost beyond their bytes, once they are all here.
    pub surcharge: usize,
    /// The signers of the newest quorum for it or a descendant, all of whom hold it unless they lie.
    pub backers: ValidatorSet,
    /// When it reached its stage.
    pub since: Time,
    /// When it or a descendant was last accepted.
    accepted: Time,
    pub executed: Option<Executed>,
}

pub struct Executed {
    pub execution: Arc<Execution>,
    /// The newest header after it.
    pub newest: Header,
    /// What its seal claims. A seal that is held back is looked at on every tick, which is too often to hash a header.
    pub claim: Claim,
}

/// A proposal that is known only by its id.
pub struct Want {
    pub sequence: Sequence,
    pub backing: Backing,
    pub backers: ValidatorSet,
    pub since: Time,
}

impl Node {
    /// Its batches, from the first that may be missing or unchecked.
    pub fn awaited(&self) -> &[BatchRef] {
        &self.proposal.batches[self.checked..]
    }

    pub fn is_final(&self) -> bool {
        self.backing == Backing::Certificate
    }
}

impl Want {
    pub fn is_final(&self) -> bool {
        self.backing == Backing::Certificate
    }
}

pub struct Tree {
    pub anchor: Anchor,
    model: FaultModel,
    trail: Trail,
    nodes: Map<ProposalId, Node>,
    /// Parents come first.
    unready: BTreeSet<(Sequence, ProposalId)>,
    pub wants: BTreeMap<ProposalId, Want>,
    pinned_bytes: usize,
    proposal_bytes: usize,
    /// The highest final proposal that is linked to the anchor.
    final_reach: Sequence,
    /// Up to here only final proposals get room, so that an evicted rival is never executed again.
    evicted_through: Sequence,
    /// Those that were ready, and so are in the log, and have been discarded since the chain last looked.
    pub abandoned: Vec<ProposalId>,
    /// The module's, once it has started.
    pub lock: Option<ProposalId>,
    /// How often [`Self::gathering`] has been called.
    #[cfg(test)]
    pub passes: std::cell::Cell<usize>,
}

/// The room that a proposal takes. An empty one always fits, so that a filler can end any jam; the others
/// pay for their own size eightfold, which keeps one round's within [`READY_BYTES_MAX`].
fn room_bytes(proposal: &Proposal) -> usize {
    if proposal.batches.is_empty() { 0 } else { proposal.batch_bytes() + 8 * proposal_bytes(proposal) }
}

fn node_bytes(proposal: &Proposal) -> usize {
    proposal_bytes(proposal) + size_of::<Node>()
}

impl Tree {
    pub fn new(anchor: Anchor, model: FaultModel) -> Self {
        let (nodes, unready, wants, abandoned) = Default::default();
        Self {
            final_reach: anchor.sequence,
            evicted_through: anchor.sequence,
            trail: Trail::new(&anchor),
            anchor,
            model,
            nodes,
            unready,
            wants,
            abandoned,
            lock: None,
            pinned_bytes: 0,
            proposal_bytes: 0,
            #[cfg(test)]
            passes: Default::default(),
        }
    }

    pub fn get(&self, id: ProposalId) -> Option<&Node> {
        self.nodes.get(&id)
    }

    pub fn get_mut(&mut self, id: ProposalId) -> Option<&mut Node> {
        self.nodes.get_mut(&id)
    }

    pub fn is_ahead_in_window(&self, sequence: Sequence) -> bool {
        sequence > self.anchor.sequence && sequence.0 - self.anchor.sequence.0 <= SEQUENCE_WINDOW
    }

    /// The stage and sequence of a proposal or the anchor.
    pub fn place(&self, id: ProposalId) -> Option<(Stage, Sequence)> {
        let anchor = (id == self.anchor.id).then_some((Stage::Ready, self.anchor.sequence));
        anchor.or_else(|| self.get(id).map(|node| (node.stage, node.proposal.sequence)))
    }

    pub fn is_ready(&self, id: ProposalId) -> bool {
        self.place(id).is_some_and(|(stage, _)| stage == Stage::Ready)
    }

    /// `id` and its ancestors, as far as they are here.
    pub fn ancestry(&self, id: ProposalId) -> impl Iterator<Item = &Node> {
        std::iter::successors(self.get(id), |node| self.get(node.proposal.parent))
    }

    /// Whether `ancestor` is `id` itself or one of its ancestors beyond the anchor.
    pub fn descends(&self, id: ProposalId, ancestor: ProposalId) -> bool {
        self.ancestry(id).any(|node| node.proposal.id() == ancestor)
    }

    /// A certified proposal that follows another than the anchor at the anchor's sequence.
    pub fn final_rival_of_anchor(&self) -> Option<ProposalId> {
        let next = self.unready.iter().take_while(|(sequence, _)| *sequence == self.anchor.sequence.next());
        next.map(|(_, id)| *id)
            .find(|id| self.nodes[id].is_final() && self.nodes[id].proposal.parent != self.anchor.id)
    }

    pub fn forget_finality(&mut self) {
        self.nodes.values_mut().for_each(|node| node.backing = node.backing.min(Backing::Quorum));
        self.wants.retain(|_, want| !want.is_final());
        (self.final_reach, self.trail) = (self.anchor.sequence, Trail::new(&self.anchor));
    }

    pub fn child_of(&self, id: ProposalId) -> Option<&Node> {
        self.unready.iter().map(|(_, id)| &self.nodes[id]).find(|node| node.proposal.parent == id)
    }

    pub fn ready(&self) -> impl Iterator<Item = &Node> {
        self.nodes.values().filter(|node| node.stage == Stage::Ready)
    }

    /// Those whose batches are being gathered, parents first.
    pub fn gathering(&self) -> impl Iterator<Item = &Node> {
        #[cfg(test)]
        self.passes.set(self.passes.get() + 1);
        self.unready.iter().map(|(_, id)| &self.nodes[id]).filter(|node| node.stage == Stage::Pinned)
    }

    pub fn is_incomplete(&self) -> bool {
        !self.unready.is_empty() || !self.wants.is_empty()
    }

    pub fn final_reach(&self) -> Sequence {
        self.final_reach.max(self.anchor.sequence)
    }

    pub fn pinned_bytes(&self) -> usize {
        self.pinned_bytes
    }

    /// Whether a full proposal might find no room on its proposer's word.
    pub fn is_cramped(&self) -> bool {
        self.pinned_bytes + 2 * limits::PROPOSAL_BYTES_MAX > PINNED_BYTES_MAX
    }

    pub fn proposal_bytes(&self) -> usize {
        self.proposal_bytes + self.trail.bytes()
    }

    /// Whether a laggard should commit some of what it has gathered before it asks for more.
    pub fn is_full(&self) -> bool {
        self.pinned_bytes > GATHERED_BYTES_MAX
            || self.final_reach().0 - self.anchor.sequence.0 > GATHERED_SEQUENCES_MAX
    }

    /// The sequence after which the trail needs more proposals. A Byzantine epoch has no use for one.
    pub fn trail_end(&self) -> Option<Sequence> {
        let has_room = self.proposal_bytes() <= READY_BYTES_MAX;
        self.trail.open_end().filter(|_| self.model == FaultModel::Crash && has_room)
    }

    /// Extends the trail by a certified stretch. True if it did, and the stretch comes too soon for the tree itself.
    pub fn extend_trail(
        &mut self,
        proposals: &[Proposal],
        certificate: &Verified<Certificate>,
        committee: Committee,
    ) -> bool {
        self.trail_end().is_some()
            && self.trail.extend(proposals, certificate, committee)
            && (proposals[0].sequence > self.final_reach().next() || self.is_full())
    }

    /// Asks for `id` and its ancestors, which all have at least its backing.
    pub fn want(
        &mut self,
        now: Time,
        mut id: ProposalId,
        mut sequence: Sequence,
        mut backing: Backing,
        mut backers: ValidatorSet,
    ) {
        while let Some(node) = self.nodes.get_mut(&id) {
            if node.is_final() || (node.stage == Stage::Ready && backing < Backing::Certificate) {
                return;
            }
            backing = backing.max(node.backing);
            backers = if backers.is_empty() { node.backers } else { backers };
            (node.backing, node.backers) = (backing, backers);
            if node.stage != Stage::Ready {
                node.accepted = now;
            }
            if node.is_final() && node.stage >= Stage::Pinned {
                self.final_reach = self.final_reach.max(node.proposal.sequence);
            }
            (id, sequence) = (node.proposal.parent, Sequence(node.proposal.sequence.0 - 1));
        }
        if self.is_ahead_in_window(sequence)
            && (backing == Backing::Certificate || self.wants.len() < WANTS_MAX)
        {
            let want = self.wants.entry(id).or_insert(Want { sequence, backing, backers, since: now });
            want.backers = if backers.is_empty() { want.backers } else { backers };
            want.backing = want.backing.max(backing);
        }
    }

    pub fn insert(&mut self, now: Time, proposal: Proposal, pool: &mut Pool) {
        let (id, sequence) = (proposal.id(), proposal.sequence);
        let (backing, backers) =
            self.wants.remove(&id).map(|want| (want.backing, want.backers)).unwrap_or_default();
        if !self.is_ahead_in_window(sequence) {
            return;
        }
        if !self.nodes.contains_key(&id) {
            self.proposal_bytes += node_bytes(&proposal);
            self.unready.insert((sequence, id));
            self.nodes.insert(
                id,
                Node {
                    proposal,
                    stage: Stage::Waiting,
                    backing: Backing::Proposer,
                    is_vouched: false,
                    checked: 0,
                    surcharge: 0,
                    backers,
                    since: now,
                    accepted: now,
                    executed: None,
                },
            );
        }
        self.want(now, id, sequence, backing, backers);
        let undecided_bytes_max =
            if self.model == FaultModel::Crash { TRUSTED_BYTES_MAX } else { PROPOSALS_BYTES_MAX };
        while self.proposal_bytes() > undecided_bytes_max {
            let usefulness = |node: &Node| {
                let round = (!node.is_final()).then_some(node.proposal.round);
                (node.backing, round, Reverse(node.proposal.sequence))
            };
            let least_useful = self.unready.iter().min_by_key(|(_, id)| usefulness(&self.nodes[id]));
            let must_go = |id| !self.nodes[id].is_final() || self.proposal_bytes() > PROPOSALS_BYTES_MAX;
            let Some(&(_, id)) = least_useful.filter(|(_, id)| must_go(id)) else { break };
            self.discard(id, pool);
        }
    }

    /// Moves proposals on as far as their parents, the room and their batches allow. Returns those that
    /// became ready, parents first, and whether any waits for a signature check.
    pub fn advance(&mut self, now: Time, pool: &mut Pool, room_unlimited: bool) -> (Vec<Proposal>, bool) {
        let (mut ready, mut awaits_check, mut crowded_out) = (Vec::new(), false, None);
        for &(sequence, id) in &self.unready {
            let parent = self.place(self.nodes[&id].proposal.parent);
            let Some((parent_stage, _)) = parent.filter(|(_, its)| its.next() == sequence) else { continue };
            let node = self.nodes.get_mut(&id).expect("it is listed");
            let room = room_bytes(&node.proposal);
            let limit = node.backing.pinned_bytes_max();
            let fits = room == 0 || room_unlimited || self.pinned_bytes + room <= limit;
            let may_win = node.is_final() || sequence > self.evicted_through;
            let is_next = node.stage == Stage::Waiting && parent_stage >= Stage::Pinned && may_win;
            if is_next && !fits && node.is_final() {
                crowded_out = Some(id);
            }
            if is_next && fits {
                (node.stage, node.since) = (Stage::Pinned, now);
                self.pinned_bytes += room;
                node.proposal.batches.iter().for_each(|batch| pool.pin(batch.id));
                if node.is_final() {
                    self.final_reach = self.final_reach.max(sequence);
                }
            }
            if node.stage != Stage::Pinned {
                continue;
            }
            // An honest signer of a Byzantine certificate has checked these batches. A validator that is short of
            // processor time thus falls no further behind than the certificates, which its receipts wait for anyway.
            if node.is_final()
                && !node.is_vouched
                && (self.model == FaultModel::Byzantine || self.trail.vouches_for(&node.proposal))
            {
                node.is_vouched = true;
                node.proposal.batches.iter().for_each(|batch| pool.vouch(batch.id));
            }
            node.checked += node.awaited().iter().map_while(|batch| pool.checked(batch.id)).count();
            if node.awaited().is_empty() && parent_stage == Stage::Ready {
                node.surcharge = pool.surcharge_of(&node.proposal);
                if pool.limits_costs && !room_unlimited && self.is_too_costly(id) {
                    continue;
                }
                let node = self.nodes.get_mut(&id).expect("it is listed");
                (node.stage, node.since) = (Stage::Ready, now);
                ready.push(node.proposal.clone());
            } else if !awaits_check {
                // Hurrying before the last batch has come would only make many small jobs.
                awaits_check = !node.awaited().is_empty()
                    && node.awaited().iter().all(|batch| pool.get(batch.id).is_some());
            }
        }
        for proposal in &ready {
            self.unready.remove(&(proposal.sequence, proposal.id()));
        }
        if crowded_out.is_some_and(|id| self.evict_rivals(id, pool)) {
            ready.retain(|proposal| self.nodes.contains_key(&proposal.id()));
            let (more, awaits_check) = self.advance(now, pool, room_unlimited);
            ready.extend(more);
            return (ready, awaits_check);
        }
        (ready, awaits_check)
    }

    /// Whether a proposal and its ancestors would give the ledger more work than any honest leader has under way. It then gets
    /// no vote until enough of them have committed. Only ancestors count, so no fork keeps a later leader's proposal waiting.
    fn is_too_costly(&self, id: ProposalId) -> bool {
        let node = &self.nodes[&id];
        node.surcharge > 0
            && node.backing == Backing::Proposer
            && self.model == FaultModel::Byzantine
            && self.ancestry(id).map(|its| its.surcharge).sum::<usize>() > PINNED_BYTES_MAX
    }

    /// Discards the rivals of a final proposal that waits for room, since they can never be certified. Those
    /// of a mere quorum must stay: they may yet win, and then their voters must serve them. True if any went.
    fn evict_rivals(&mut self, id: ProposalId, pool: &mut Pool) -> bool {
        // Beyond a gap in its ancestry, an ancestor cannot be told from a rival.
        if self.ancestry(id).last().is_none_or(|oldest| oldest.proposal.parent != self.anchor.id) {
            return false;
        }
        let chain: Set<_> = self.ancestry(id).map(|node| node.proposal.id()).collect();
        let is_rival =
            |id, node: &Node| node.stage >= Stage::Pinned && !node.is_final() && !chain.contains(id);
        let mut rivals: Vec<_> =
            self.nodes.iter().filter(|(id, node)| is_rival(*id, node)).map(|(id, _)| *id).collect();
        rivals.sort_unstable();
        rivals.iter().for_each(|&rival| self.discard(rival, pool));
        if !rivals.is_empty() {
            self.evicted_through = self.evicted_through.max(self.nodes[&id].proposal.sequence);
        }
        !rivals.is_empty()
    }

    /// Discards the forks that failed rounds have left, if they take too much room. What is final, under way or of
    /// the newest round stays, and so do the lock, the `precious` and all their ancestors. A module must therefore
    /// never wait for a proposal that is nobody's lock. True if any went.
    pub fn shed(&mut self, precious: impl Iterator<Item = ProposalId>, pool: &mut Pool) -> bool {
        let Some(lock) = self.lock.filter(|_| self.proposal_bytes > READY_BYTES_MAX) else { return false };
        let unready_bytes: usize =
            self.unready.iter().map(|(_, id)| node_bytes(&self.nodes[id].proposal)).sum();
        if self.proposal_bytes - unready_bytes <= READY_BYTES_MAX {
            return false;
        }
        let newest = self.ready().map(|node| node.proposal.round).max();
        let mut children_first: Vec<_> =
            self.nodes.iter().map(|(id, node)| (Reverse(node.proposal.sequence), *id)).collect();
        children_first.sort_unstable();
        let (mut kept, count): (Set<_>, _) = (precious.chain([lock]).collect(), self.nodes.len());
        for (_, id) in children_first {
            let node = &self.nodes[&id];
            let is_live = node.stage != Stage::Ready || Some(node.proposal.round) == newest;
            if is_live || node.is_final() || kept.contains(&id) {
                kept.insert(node.proposal.parent);
            } else {
                self.discard(id, pool);
            }
        }
        self.nodes.len() < count
    }

    /// Takes a proposal out. Its batches stay pinned if it had them pinned.
    pub fn take(&mut self, id: ProposalId) -> Option<Node> {
        let node = self.nodes.remove(&id)?;
        self.unready.remove(&(node.proposal.sequence, id));
        self.proposal_bytes -= node_bytes(&node.proposal);
        self.pinned_bytes -= if node.stage >= Stage::Pinned { room_bytes(&node.proposal) } else { 0 };
        Some(node)
    }

    fn discard(&mut self, id: ProposalId, pool: &mut Pool) {
        if let Some(node) = self.take(id).filter(|node| node.stage >= Stage::Pinned) {
            node.proposal.batches.iter().for_each(|batch| pool.unpin(batch.id));
            self.abandoned.extend((node.stage == Stage::Ready).then_some(id));
        }
    }

    /// Discards all that cannot descend from `anchor`, once the proposals up to it have been taken.
    pub fn move_anchor(&mut self, anchor: Anchor, pool: &mut Pool) {
        self.wants.retain(|_, want| want.sequence > anchor.sequence);
        let mut by_sequence: Vec<_> =
            self.nodes.iter().map(|(id, node)| (node.proposal.sequence, *id)).collect();
        by_sequence.sort_unstable();
        let mut dead = crate::Set::default();
        for (sequence, id) in by_sequence {
            let parent = self.nodes[&id].proposal.parent;
            let is_rival = sequence <= anchor.sequence.next() && parent != anchor.id;
            if is_rival || dead.contains(&parent) {
                dead.insert(id);
                self.discard(id, pool);
            }
        }
        self.trail.move_anchor(&anchor);
        self.anchor = anchor;
    }

    /// Unpins everything, at the end of an epoch.
    pub fn discard_all(&mut self, pool: &mut Pool) {
        self.nodes.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.discard(id, pool));
    }

    pub fn expire(&mut self, now: Time, pool: &mut Pool) {
        let is_stale = |is_final: bool, since: Time| !is_final && now - since > UNREADY_LIFETIME;
        self.wants.retain(|_, want| !is_stale(want.is_final(), want.since));
        let unready = self.unready.iter().map(|(_, id)| &self.nodes[id]);
        let stale: Vec<_> = unready
            .filter(|node| is_stale(node.is_final(), node.accepted))
            .map(|node| node.proposal.id())
            .collect();
        stale.into_iter().for_each(|id| self.discard(id, pool));
    }
}
