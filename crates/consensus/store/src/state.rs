//! What the log amounts to so far. Writing a frame and scanning it change this in the same way.

use foldhash::HashMap;
use switchyard_types::{BatchId, Equivocation, Handoff, Mark, ProposalId, Tip};

use crate::bodies::Body;
use crate::format::*;
use crate::frame::Span;

/// One proof convicts; a few are kept so that a liar cannot fill every segment with more.
const EVIDENCE_PER_SIGNER_MAX: usize = 4;

pub(crate) struct State {
    pub carried: Carried,
    /// Batches that a new proposal may refer to: those pending, or in this segment or the one before.
    pub bodies: HashMap<BatchId, Body>,
    /// This segment's commits.
    pub index: Vec<IndexEntry>,
    /// Those not yet taken by the owner.
    pub handoffs: Vec<Handoff>,
}

impl State {
    pub fn new(carried: Carried) -> Self {
        let bodies = carried.pending.iter().flat_map(|pending| pending.stored.bodies()).collect();
        Self { carried, bodies, index: Vec::new(), handoffs: Vec::new() }
    }

    pub fn pending(&self, proposal: ProposalId) -> Option<&Pending> {
        self.carried.pending.iter().rfind(|pending| pending.stored.proposal.id() == proposal)
    }

    pub fn mark(&self) -> Mark {
        self.carried.checkpoint.as_ref().map(|stored| stored.checkpoint.mark).unwrap_or_default()
    }

    /// The newest checkpoint's state.
    pub fn saved(&self) -> &[u8] {
        self.carried.checkpoint.as_ref().map_or(&[], |stored| &stored.checkpoint.state)
    }

    pub fn lapses(&self) -> u64 {
        self.carried.checkpoint.as_ref().map_or(0, |stored| stored.lapses)
    }

    pub fn wants(&self, evidence: &Equivocation) -> bool {
        let same_signer =
            self.carried.evidence.iter().filter(|kept| kept.first.signer == evidence.first.signer);
        same_signer.count() < EVIDENCE_PER_SIGNER_MAX && !self.carried.evidence.contains(evidence)
    }

    pub fn apply(&mut self, item: Item, span: Span) {
        match item {
            Item::Proposal(stored) => {
                self.bodies.extend(stored.bodies());
                self.carried.pending.push(Pending { stored, span, execution: None });
            }
            Item::Execution(execution) => {
                let is_its = |pending: &&mut Pending| pending.stored.proposal.id() == execution.proposal;
                if let Some(pending) = self.carried.pending.iter_mut().rfind(is_its) {
                    pending.execution = Some(span);
                }
            }
            Item::Checkpoint(checkpoint) => self.carried.checkpoint = Some(checkpoint),
            Item::Amendment { mut start, kept } => {
                let before = self.saved();
                start.checkpoint.state.extend(&before[before.len().saturating_sub(kept as usize)..]);
                self.carried.checkpoint = Some(start);
            }
            Item::Commit(commit) => {
                let StoredCommit { epoch, certificate, tip, keys, .. } = *commit;
                self.index.push(IndexEntry { reach: Reach::of(&tip), keys, span });
                if Point::of(&tip).epoch > epoch {
                    self.handoffs.push(Handoff { header: tip.header.clone(), certificate });
                }
                self.advance(tip);
            }
            Item::Abandoned(ids) => {
                self.carried.pending.retain(|pending| !ids.contains(&pending.stored.proposal.id()));
            }
            Item::Evidence(evidence) => self.carried.evidence.push(*evidence),
            Item::Summary(_)
            | Item::Carried(_)
            | Item::Bodies
            | Item::Packed
            | Item::Index(_)
            | Item::Extent(_) => {}
        }
    }

    pub fn advance(&mut self, tip: Tip) {
        let point = Point::of(&tip);
        self.carried.pending.retain(|pending| pending.stored.point() > point);
        self.carried.tip = tip;
    }

    /// Forgets the settled batches before segment `kept`, and returns the oldest segment still referred to.
    pub fn next_segment(&mut self, kept: u32) -> u32 {
        let pending = self.carried.pending.iter();
        self.index.clear();
        self.bodies.retain(|_, body| body.start.segment >= kept);
        self.bodies.extend(pending.clone().flat_map(|pending| pending.stored.bodies()));
        let places = pending.flat_map(|pending| {
            pending.stored.bodies.iter().map(|body| body.start).chain([pending.span.start])
        });
        places.map(|place| place.segment).fold(kept, u32::min)
    }
}
