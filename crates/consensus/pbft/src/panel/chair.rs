//! What the leader does about panels: it seats the best one, and replaces members that are lost or late.

use std::time::Duration;

use switchyard_protocol::*;

use super::rules::{self, Seating};
use crate::replica::Replica;

/// How often the leader looks for members that may no longer sit, and for a better panel.
const REVIEW_INTERVAL: Duration = Duration::from_millis(50);
const PLAN_INTERVAL: Duration = Duration::from_millis(250);
/// How long a view stays wide at first, if the last one failed under a load. A panel would stall again on that backlog.
const WIDE_AFTER_CHANGE: Duration = Duration::from_secs(10);
/// A member is *overtaken* by a quorum that lacks it, but has a signer whose way from the leader and on to here is this much longer.
const OVERTAKING: Duration = Duration::from_millis(10);
/// A member is late once so many quorums in a row have overtaken it, for so long.
const LATE_QUORUMS: u32 = 8;
const LATE_SPAN: Duration = Duration::from_millis(300);

/// The state of one view.
pub struct Chair {
    /// The panel that the leader would hand over to.
    wanted: Panel,
    next_review: Time,
    next_plan: Time,
    /// For each member, since when and how often it has been overtaken.
    overtaken: Vec<Option<(Time, u32)>>,
}

impl Chair {
    pub fn new(committee: Committee) -> Self {
        Self {
            wanted: None,
            next_review: Time(0),
            next_plan: Time(0),
            overtaken: vec![None; committee.numbers()],
        }
    }

    pub fn stay_wide(&mut self, now: Time) {
        self.next_plan = now + WIDE_AFTER_CHANGE;
    }

    /// A transferee keeps the panel that it finds, until it sees a better one.
    pub fn inherit(&mut self, panel: Panel) {
        self.wanted = panel;
    }
}

impl Replica {
    /// The memo for a child of `tip`, and whether the panel calls for that child even with nothing to order.
    /// None while a handover waits for its quorum.
    pub fn next_memo(&self, now: Time, tip: Place, host: &dyn Host) -> Option<(Vec<u8>, bool)> {
        let panel = self.panel_after(tip, host)?;
        let wanted = Some(self.chair.wanted).filter(|wanted| *wanted != panel);
        let has_depth = tip.sequence.0 < self.anchor.sequence.0 + PIPELINE_DEPTH_MAX;
        let handover = wanted.filter(|_| has_depth && rules::may_hand_over(self.view, self.anchor));
        // An idle epoch has yet to get the certificate that rule 11 asks for.
        let is_called_for = handover.is_some() || (wanted.is_some() && tip.id == self.origin);
        let transferee = self.next_transferee(now, host);
        let makes_way = has_depth && transferee.is_some_and(|transferee| transferee != self.me);
        Some((Seating { panel, handover, transferee }.memo(), is_called_for || makes_way))
    }

    /// A handover holds up the next proposal for the old panel's round trip, so a panel stays unless one of its
    /// members may no longer sit or another panel is clearly better.
    pub fn review_panel(&mut self, now: Time, host: &dyn Host) {
        if host.conditions().overdue().is_some() {
            self.chair.wanted = None;
            return;
        }
        if !self.has_panels || now < self.chair.next_review || self.schedule.reputation.must_stay_wide(now) {
            return;
        }
        self.chair.next_review = now + REVIEW_INTERVAL;
        let (seated, eligible) = (self.chair.wanted, self.schedule.eligible(now, host));
        let is_whole = seated.is_none_or(|members| members.iter().all(|member| eligible.contains(member)));
        let Some((map, position)) = self.schedule.map().and_then(|map| Some((map, map.position(self.me)?)))
        else {
            self.chair.wanted = seated.filter(|_| is_whole);
            return;
        };
        // A handover is a pause, which must not come on top of a backlog.
        if is_whole
            && (now < self.chair.next_plan
                || host.conditions().is_loaded() && host.conditions().is_congested())
        {
            return;
        }
        self.chair.next_plan = now + PLAN_INTERVAL;
        let best = map.plan(position, eligible);
        if !is_whole
            || best.wait + (best.wait / 100).max(Duration::from_millis(2)) < map.wait(position, seated)
        {
            self.chair.wanted = best.panel;
        }
    }

    /// Notes who is missing from a quorum. Wide ones count too, since they show which panel would stall before it is tried.
    /// Followers do the same, so that they neither blame the leader for staying wide nor try that panel themselves.
    pub fn take_attendance(&mut self, now: Time, quorum: &Quorum, host: &dyn Host) {
        let (panel, leader) = (rules::panel_of(quorum), self.leader());
        let leg = |end, member| {
            if end == member {
                Some(Duration::ZERO)
            } else {
                Some(host.conditions().distance(end, member)?.now)
            }
        };
        let way = |member| Some((leg(leader, member)? + leg(self.me, member)?) / 2);
        let signers: ValidatorSet = quorum.signatures.iter().map(|(signer, _)| *signer).collect();
        let furthest = signers.iter().filter_map(way).max().unwrap_or_default();
        for (member, overtaken) in (0..).map(ValidatorId).zip(&mut self.chair.overtaken) {
            let is_excused = |members: ValidatorSet| {
                !members.contains(member)
                    || host.conditions().is_congested() && host.conditions().fitness(member) < Fitness::Slow
            };
            if signers.contains(member) || panel.is_some_and(is_excused) || !self.committee.has(member) {
                *overtaken = None;
            } else if way(member).is_some_and(|way| way + OVERTAKING < furthest) {
                let (since, count) = overtaken.get_or_insert((now, 0));
                *count += 1;
                if *count >= LATE_QUORUMS && now - *since >= LATE_SPAN {
                    *overtaken = None;
                    self.schedule.reputation.member_was_late(now, member);
                }
            }
        }
    }
}
