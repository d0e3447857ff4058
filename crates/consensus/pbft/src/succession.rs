//! Passing the lead on within a view (rule 13), which takes no claims, loses no proposal and keeps the panel.

use std::collections::VecDeque;
use std::time::Duration;

use switchyard_protocol::*;

use crate::replica::Replica;

/// Each heir is sent all waiting batches again. So an honest one leads for this long before it names another, and
/// validators complain of one that leads for under a quarter of that.
const TERM_MIN: Duration = Duration::from_secs(1);
/// Liars can crowd out an heir's first proposals, which costs a change of view at worst.
const UNANNOUNCED_MAX: usize = 16;

/// The state of one view.
#[derive(Default)]
pub struct Succession {
    /// Whom the tip names, and since when.
    heir: Option<(ValidatorId, Time)>,
    /// Proposals that may have overtaken the one that names their proposer, oldest first.
    unannounced: VecDeque<Proposal>,
    was_hasty: bool,
    /// The heir's forerunner left at once. One may, since it may have been named before its planned stop was known.
    follows_short_term: bool,
    pub surety: Surety,
}

impl Succession {
    pub fn heir(&self) -> Option<ValidatorId> {
        self.heir.map(|(heir, _)| heir)
    }

    pub fn keep_unannounced(&mut self, proposal: Proposal) {
        if self.unannounced.len() == UNANNOUNCED_MAX {
            self.unannounced.pop_front();
        }
        self.unannounced.push_back(proposal);
    }
}

impl Replica {
    /// What the leader's next memo names as the heir. A backstop's turn stays with its holder, on whom liveness rests.
    pub fn next_heir(&self, now: Time, host: &dyn Host) -> Option<ValidatorId> {
        let is_leaving = host.is_leaving(self.me);
        let term = match is_leaving {
            true if self.succession.follows_short_term => TERM_MIN / 2,
            true => Duration::ZERO,
            false => TERM_MIN,
        };
        let should_go = self.schedule.should_make_way(now, self.me, host)
            && self.anchor.round == self.view
            && self.holder_of(self.view).is_none()
            && self.succession.heir.is_none_or(|(_, since)| now - since >= term);
        let better = || {
            let merits = self.schedule.merits(now, host);
            let turns =
                (1..=self.committee.size() as u64).map(|ahead| self.schedule.turn(self.view.0 + ahead));
            let best = turns.filter(|&its| its != self.me).min_by_key(|its| merits[its.index()])?;
            let merit_min = if is_leaving { Merit::Benched } else { Merit::WellPlaced };
            (merits[best.index()] <= merit_min && !host.is_leaving(best)).then_some(best)
        };
        should_go.then(better).flatten().or(self.succession.heir())
    }

    /// Takes the heir that the tip names for the leader, once the tip is held. If it names none, the view's first leader
    /// leads: a liar may have named an heir on a branch that a quorum has since replaced.
    pub fn follow_heir(&mut self, now: Time, tip: Place, host: &dyn Host) {
        let Some(seating) = self.seating_of(tip, host) else { return };
        if seating.heir == self.succession.heir() {
            return;
        }
        let last = self.leader();
        let before = std::mem::replace(&mut self.succession.heir, seating.heir.map(|heir| (heir, now)));
        let heir = self.leader();
        if heir == last {
            return;
        }
        self.succession.surety.lead_passes_from(now, last);
        if !host.is_leaving(last) {
            self.schedule.reputation.leader_was_relieved(now);
        }
        let unannounced = std::mem::take(&mut self.succession.unannounced).into_iter().rev();
        self.offers = unannounced.filter(|its| its.proposer == heir).map(|its| (its.sequence, its)).collect();
        self.chair.inherit(seating.handover.unwrap_or(seating.panel));
        self.schedule.pass_tenure(heir, now + TERM_MIN);
        let term = before.map_or(Duration::MAX, |(_, since)| now - since);
        // An heir counts more terms as short than its followers do, so that it never takes an excuse which they deny it.
        let short = if heir == self.me { TERM_MIN / 2 } else { TERM_MIN / 4 };
        let is_second = std::mem::replace(&mut self.succession.follows_short_term, term < short);
        self.succession.was_hasty |= term < TERM_MIN / 4 && (is_second || !host.is_leaving(last));
    }

    pub fn watch_heirs(&mut self, now: Time, host: &mut dyn Host) {
        if std::mem::take(&mut self.succession.was_hasty) {
            self.complain(now, Reason::HastyHeir, host);
        }
    }

    pub fn heir_in(&self, proposal: &Proposal) -> Option<ValidatorId> {
        self.seating_in(&proposal.memo)?.heir
    }
}
