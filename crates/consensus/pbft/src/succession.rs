//! Passing the lead on within a view (rule 13), which takes no claims, loses no proposal and keeps the panel.

use std::collections::VecDeque;
use std::time::Duration;

use switchyard_protocol::*;

use crate::replica::Replica;

/// Each transferee is sent all waiting batches again. So an honest one leads for this long before it names another, and
/// validators complain of one that leads for under a quarter of that.
const TERM_MIN: Duration = Duration::from_secs(1);
/// Liars can crowd out a transferee's first proposals, which costs a change of view at worst.
const UNANNOUNCED_MAX: usize = 16;

/// The state of one view.
#[derive(Default)]
pub struct Succession {
    /// Whom the tip names, and since when.
    transferee: Option<(ValidatorId, Time)>,
    /// Proposals that may have overtaken the one that names their proposer, oldest first.
    unannounced: VecDeque<Proposal>,
    was_hasty: bool,
    /// The transferee's forerunner left at once. One may, since it may have been named before its planned stop was known.
    follows_short_term: bool,
    pub surety: Surety,
}

impl Succession {
    pub fn transferee(&self) -> Option<ValidatorId> {
        self.transferee.map(|(transferee, _)| transferee)
    }

    pub fn keep_unannounced(&mut self, proposal: Proposal) {
        if self.unannounced.len() == UNANNOUNCED_MAX {
            self.unannounced.pop_front();
        }
        self.unannounced.push_back(proposal);
    }
}

impl Replica {
    /// What the leader's next memo names as the transferee. A backstop's turn stays with its holder, on whom liveness rests.
    pub fn next_transferee(&self, now: Time, host: &dyn Host) -> Option<ValidatorId> {
        let is_leaving = host.conditions().is_leaving(self.me);
        let term = match is_leaving {
            true if self.succession.follows_short_term => TERM_MIN / 2,
            true => Duration::ZERO,
            false => TERM_MIN,
        };
        let should_go = self.schedule.should_make_way(now, self.me, host)
            && self.anchor.round == self.view
            && self.holder_of(self.view).is_none()
            && self.succession.transferee.is_none_or(|(_, since)| now - since >= term);
        let better = || {
            let merits = self.schedule.merits(now, host);
            let turns =
                (1..=self.committee.size() as u64).map(|ahead| self.schedule.turn(self.view.0 + ahead));
            let best = turns.filter(|&its| its != self.me).min_by_key(|its| merits[its.index()])?;
            let merit_min = if is_leaving { Merit::Benched } else { Merit::WellPlaced };
            (merits[best.index()] <= merit_min && !host.conditions().is_leaving(best)).then_some(best)
        };
        should_go.then(better).flatten().or(self.succession.transferee())
    }

    /// Takes the transferee that the tip names for the leader, once the tip is held. If it names none, the view's first leader
    /// leads: a liar may have named a transferee on a branch that a quorum has since replaced.
    pub fn follow_transferee(&mut self, now: Time, tip: Place, host: &dyn Host) {
        let Some(seating) = self.seating_of(tip, host) else { return };
        if seating.transferee == self.succession.transferee() {
            return;
        }
        let last = self.leader();
        let before = std::mem::replace(
            &mut self.succession.transferee,
            seating.transferee.map(|transferee| (transferee, now)),
        );
        let transferee = self.leader();
        if transferee == last {
            return;
        }
        self.succession.surety.lead_passes_from(now, last);
        if !host.conditions().is_leaving(last) {
            self.schedule.reputation.leader_was_relieved(now);
        }
        let unannounced = std::mem::take(&mut self.succession.unannounced).into_iter().rev();
        self.offers =
            unannounced.filter(|its| its.proposer == transferee).map(|its| (its.sequence, its)).collect();
        self.chair.inherit(seating.handover.unwrap_or(seating.panel));
        self.schedule.pass_tenure(transferee, now + TERM_MIN);
        let term = before.map_or(Duration::MAX, |(_, since)| now - since);
        // A transferee counts more terms as short than its followers do, so that it never takes an excuse which they deny it.
        let short = if transferee == self.me { TERM_MIN / 2 } else { TERM_MIN / 4 };
        let is_second = std::mem::replace(&mut self.succession.follows_short_term, term < short);
        self.succession.was_hasty |=
            term < TERM_MIN / 4 && (is_second || !host.conditions().is_leaving(last));
    }

    pub fn watch_transferees(&mut self, now: Time, host: &mut dyn Host) {
        if std::mem::take(&mut self.succession.was_hasty) {
            self.complain(now, Reason::HastyTransferee, host);
        }
    }

    pub fn transferee_in(&self, proposal: &Proposal) -> Option<ValidatorId> {
        self.seating_in(&proposal.memo)?.transferee
    }
}
