//! Decides when a validator may skip blocks by a snapshot.
//!
//! A certificate shows that a block is final, but not that an honest validator has committed it: liars can keep the only
//! one. If those who sealed the block then skipped it, it would be lost. So:
//!
//! 1. Want a snapshot only if more peers than can lie are far ahead, or are ahead and have pruned what is needed.
//! 2. Take none beyond the height that more peers than can lie have reached. The first honest validator to pass a block
//!    has thus executed and stored it.
//! 3. Before skipping proposals that you have sealed, give every peer the time to send their certificate.
//! 4. Fewer peers will do if all who are ahead have pruned, and the rest have long been too few to go on. After a loss
//!    of disks, they may have nobody else to learn the chain from.
//! 5. Never skip to a proposal that is in your log. Commit it by the offer's certificate.
//!
//! Nobody lies in a crash epoch, and one peer alone may hold its newest block. So there one peer's word will do.

use switchyard_types::{FaultModel, Time, ValidatorId, ValidatorSet};

use super::fetcher::Fetching;
use super::requester::patience;
use crate::Output;
use crate::peers::Peers;
use crate::tuning::SNAPSHOT_REMINDER;
use crate::wire::Offer;

/// Further behind than this, a snapshot may be quicker than a replay. The download compares their bytes.
pub const REPLAY_BLOCKS_MAX: u64 = 10_000;

#[derive(Default)]
pub struct Skipping {
    /// Those that lack what follows this validator's position.
    pruned: ValidatorSet,
    /// Since when it has had a reason that rule 3 or 4 makes it wait with.
    waiting_since: Option<Time>,
    /// Rule 4 holds.
    trusts_few: bool,
    next_reminder: Time,
}

impl Skipping {
    pub fn committed(&mut self) {
        *self = Self { next_reminder: self.next_reminder, ..Self::default() };
    }

    pub fn take_pruned(&mut self, peer: ValidatorId) {
        self.pruned.insert(peer);
    }

    /// Rule 2.
    pub fn allows(&self, Offer { opening, header, .. }: &Offer, peers: &Peers) -> bool {
        let reached = peers.others().filter(|&peer| peers[peer].position.height >= header.height);
        // The download checks the opening. With none, the tip is of the first epoch, and so of this validator's.
        let is_crash = match opening.as_ref().and_then(|opening| opening.header.next_epoch.as_ref()) {
            Some(opened) => opened.model == FaultModel::Crash,
            None => peers.liars_max == 0,
        };
        self.trusts_few
            || is_crash && header.next_epoch.is_none()
            || reached.count() > peers.committee().liars_max()
    }

    /// Rules 1, 3 and 4.
    pub fn consider(&mut self, context: &mut Fetching) {
        let Fetching { now, chain, .. } = *context;
        let (peers, position) = (&*context.peers, chain.position());
        let (committee, is_far) = (
            peers.committee(),
            peers.network_height().0.saturating_sub(position.height.0) > REPLAY_BLOCKS_MAX,
        );
        if !is_far && self.pruned.is_empty() {
            return self.committed();
        }
        let ahead: ValidatorSet = context.reached(position.sequence.next()).collect();
        let pruned = ahead.iter().filter(|&peer| self.pruned.contains(peer)).count();
        let (are_many, all_pruned) = (ahead.len() > peers.liars_max, pruned > 0 && pruned == ahead.len());
        let rest = committee.validators().filter(|&its| peers.is_voter(now, its) && !ahead.contains(its));
        let is_stuck = all_pruned && rest.count() < chain.epochs.current().quorum();
        let is_needed = match are_many {
            true => all_pruned || pruned > committee.liars_max(),
            false => is_stuck,
        };
        let has_reason = is_needed || are_many && is_far;
        let must_wait = !are_many || !(all_pruned || chain.sealed().is_empty());
        // A validator in a crash epoch needs rule 4 too, if the snapshot is of a later, Byzantine one.
        let needs_few = is_stuck && ahead.len() <= committee.liars_max();
        self.waiting_since =
            (has_reason && (must_wait || needs_few)).then(|| self.waiting_since.unwrap_or(now));
        let wait = SNAPSHOT_REMINDER + patience(peers) * committee.size() as u32;
        let has_waited = self.waiting_since.is_some_and(|since| now - since > wait);
        let is_wanted = has_reason && (has_waited || !must_wait);
        self.trusts_few = needs_few && has_waited;
        if is_wanted && now >= self.next_reminder {
            self.next_reminder = now + SNAPSHOT_REMINDER;
            context.outbox.push(Output::WantSnapshot { peers: ahead.iter().collect(), is_needed });
        }
    }
}
