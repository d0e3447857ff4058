//! What every validator does about panels: it follows their memos and quorums, and notices when one has stalled.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_protocol::*;

use super::rules::{self, Seating};
use crate::replica::Replica;

/// How long a narrow quorum may take beside a round trip. It outlasts a disk's usual stall.
const QUORUM_SLACK: Duration = Duration::from_millis(110);
/// The same under a load, when a change of view costs about as much. It outlasts the repair of a batch that some members lack.
const QUORUM_SLACK_UNDER_LOAD: Duration = Duration::from_millis(350);
/// While quorums keep coming, a proposal may wait so many times as long for its own.
const BACKLOG_STALLS: u32 = 2;
/// What the leader proposes behind a late quorum. It is a fifth of its widest window.
const LATE_BYTES_MAX: usize = 2 << 20;

/// The state of one view.
#[derive(Default)]
pub struct Narrow {
    /// The panel of the tip's child, as last known.
    pub panel: Panel,
    /// The panel that the view depends on: the tip's own, or else its child's.
    pub seated: Panel,
    /// When a narrow panel last had a handover to prepare, for which the leader must wait.
    pub handed_over: Option<Time>,
    /// Quorums that wait for rule 3 or 12.
    unchecked: BTreeMap<Sequence, Verified<Quorum>>,
    /// Present while a narrow tip waits for its quorum: the highest proposal that has one, and when to complain.
    awaited: Option<(Sequence, Time)>,
    /// What would explain a stall, as of the last complaint of it or the end of the view.
    pub stall: Stall,
}

impl Narrow {
    pub fn timer(&self) -> Option<Time> {
        self.awaited.map(|(_, due)| due)
    }
}

impl Replica {
    /// None if the memo cannot be read. Plain PBFT heeds only its transferee.
    pub fn seating_in(&self, memo: &[u8]) -> Option<Seating> {
        let seating = Seating::read(memo, self.committee);
        let transferee = seating.and_then(|its| its.transferee);
        if self.has_panels { seating } else { Some(Seating { transferee, ..Seating::default() }) }
    }

    /// None if the proposal is not held. An earlier view's memo counts for nothing in this one (rule 7).
    pub fn seating_of(&self, proposal: Place, host: &dyn Host) -> Option<Seating> {
        if self.is_inherited(proposal, host) {
            Some(Seating::default())
        } else if proposal.id == self.anchor.id {
            self.seating_in(&self.anchor_memo)
        } else {
            self.seating_in(&host.proposal(proposal.id)?.memo)
        }
    }

    /// The panel of the tip's child, once such a child may be taken.
    pub fn panel_after(&self, tip: Place, host: &dyn Host) -> Option<Panel> {
        let seating = self.seating_of(tip, host)?;
        rules::may_extend(self.view, tip, seating, self.locked(), self.anchor)
            .then(|| rules::panel_of_child(self.view, tip, seating))
    }

    /// The panel of `child`, if it may follow the tip.
    pub fn panel_for(&self, tip: Place, child: &Proposal, host: &dyn Host) -> Option<Panel> {
        let (panel, seating) = (self.panel_after(tip, host)?, self.seating_in(&child.memo)?);
        let may_hand_over = rules::may_hand_over(self.view, self.anchor);
        (seating.panel == panel && (seating.handover.is_none() || may_hand_over)).then_some(panel)
    }

    /// The lock, if it is the quorum that lets a child follow the tip. Relays may have passed a validator by.
    pub fn handover_quorum(&self, tip: Place, host: &dyn Host) -> Option<Verified<Quorum>> {
        let hands_over = self.seating_of(tip, host).is_some_and(|seating| seating.handover.is_some());
        self.lock.clone().filter(|lock| hands_over && lock.statement.subject == tip.id)
    }

    pub fn cast_prepare(&self, proposal: Place, panel: Panel, host: &mut dyn Host) {
        // A lock from a release up to 0.5.0 may name a validator that does not exist.
        if rules::is_within(panel, self.committee)
            && let Some(statement) = rules::prepare(self.me, proposal, panel)
        {
            host.vote(statement);
        }
    }

    pub fn locked_panel(&self) -> Panel {
        self.lock.as_ref().and_then(|lock| rules::panel_of(lock))
    }

    /// Commits on a quorum of this view, as soon as rules 3 and 12 allow.
    pub fn take_quorum(&mut self, quorum: Verified<Quorum>, host: &mut dyn Host) {
        if rules::panel_of(&quorum).is_none() && host.is_ready(quorum.statement.subject) {
            return self.commit(quorum, host);
        }
        self.narrow.unchecked.insert(quorum.statement.slot.sequence, quorum);
        if self.narrow.unchecked.len() > CHAIN_DEPTH_MAX as usize {
            self.narrow.unchecked.pop_first();
        }
    }

    pub fn commit_checked(&mut self, host: &mut dyn Host) {
        let certified = self.anchor.sequence;
        self.narrow.unchecked.retain(|sequence, _| *sequence > certified);
        let is_checked = |_: &_, quorum: &mut Verified<Quorum>| match rules::panel_of(quorum) {
            None => host.is_ready(quorum.statement.subject),
            Some(_) => rules::is_checked(Place::of_quorum(quorum), host),
        };
        let checked: Vec<_> = self.narrow.unchecked.extract_if(.., is_checked).collect();
        checked.into_iter().for_each(|(_, quorum)| self.commit(quorum, host));
    }

    /// Whether the leader should propose nothing until its panel has caught up. A heavy load behind a stalled panel would
    /// take the room that the next view needs.
    pub fn awaits_panel(&self, now: Time, host: &dyn Host) -> bool {
        self.narrow.awaited.is_some_and(|(prepared, _)| {
            self.backlog.age_beyond(now, prepared) > QUORUM_SLACK / 3 + host.conditions().round_trip()
                && self.backlog.bytes_beyond(prepared) > LATE_BYTES_MAX
        })
    }

    pub fn explain_stall(&self, host: &dyn Host) -> Stall {
        let Some(panel) = self.narrow.seated else { return Stall::default() };
        let needed = self.committee.panel_quorum(panel.len());
        let lacks = |is_out: &dyn Fn(ValidatorId) -> bool| {
            let is_in = |member: &ValidatorId| *member == self.me || !is_out(*member);
            !is_in(&self.leader()) || panel.iter().filter(is_in).count() < needed
        };
        let is_ailing = |member| {
            host.conditions().is_silent(member) || host.conditions().fitness(member) >= Fitness::Slow
        };
        if !self.has_seen_certificate || lacks(&|member| host.conditions().is_leaving(member)) {
            Stall::Departure
        } else if lacks(&|member| host.conditions().is_leaving(member) || is_ailing(member)) {
            Stall::Silence
        } else {
            Stall::Unexplained
        }
    }

    /// Complains of a panel that has stopped preparing, and of a leader that narrows before its time.
    pub fn watch_panel(&mut self, now: Time, host: &mut dyn Host) {
        let Some((tip, seating)) = self.tip.and_then(|tip| Some((tip, self.seating_of(tip, host)?))) else {
            self.narrow.awaited = None;
            return;
        };
        self.narrow.panel = rules::panel_of_child(self.view, tip, seating);
        let unchecked = self.narrow.unchecked.keys().next_back().copied();
        let in_view = [self.locked(), self.anchor].into_iter().filter(|place| place.round == self.view);
        let prepared = in_view.map(|place| place.sequence).chain(unchecked).max().unwrap_or_default();
        let waiting = seating.panel.filter(|_| tip.sequence > prepared);
        self.narrow.seated = waiting.or(self.narrow.panel);
        if waiting.is_some() && seating.handover.is_some() {
            self.narrow.handed_over = Some(now);
        }
        let patience = if host.conditions().is_loaded() { QUORUM_SLACK_UNDER_LOAD } else { QUORUM_SLACK }
            + host.conditions().round_trip();
        let is_dripping = self.backlog.age_beyond(now, prepared) > patience * BACKLOG_STALLS;
        let is_late =
            self.narrow.awaited.is_some_and(|(known, due)| is_dripping || known == prepared && now >= due);
        if seating.panel.is_none() || tip.sequence <= prepared {
            self.narrow.awaited = None;
        } else if is_late || self.narrow.awaited.is_none_or(|(known, _)| known != prepared) {
            self.narrow.awaited = Some((prepared, now + patience));
        }
        if is_late {
            self.complain(now, Reason::PanelStalled, host);
        } else if self.narrow.panel.is_some() && self.schedule.reputation.must_surely_stay_wide(now) {
            self.complain(now, Reason::HastyPanel, host);
        }
    }
}
