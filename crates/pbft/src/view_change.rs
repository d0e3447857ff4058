//! Leaving a view, and starting the next.

use std::time::Duration;

use switchyard_protocol::*;

use crate::complaints::LIFETIME;
use crate::notes::{self, Body, PREPARE};
use crate::panel::{Chair, Narrow};
use crate::replica::Replica;
use crate::rules;

/// The core repeats a suspicion several times in this span, for as long as it holds.
const SUSPICION_GAP: Duration = Duration::from_millis(150);

/// Why a validator wants a new view.
#[derive(Clone, Copy, PartialEq)]
pub enum Grievance {
    LeaderFailed,
    Misplaced,
    /// Members can stall a panel by themselves, so this blames no leader.
    PanelStalled,
}

/// A claim with its proof.
#[derive(Clone)]
pub struct ViewChange {
    claim: Verified<Vote>,
    lock: Option<Verified<Quorum>>,
}

impl ViewChange {
    fn view(&self) -> Round {
        self.claim.statement.slot.round
    }
}

impl Replica {
    pub fn complain(&mut self, now: Time, grievance: Grievance, host: &mut dyn Host) {
        self.complained_at[grievance as usize] = Some(now);
        if grievance == Grievance::Misplaced && now < self.quiet_until {
            return;
        }
        let wished = self.preferred_view(now, grievance, host);
        if wished == self.wished && now < self.quiet_until {
            return;
        }
        self.quiet_until = now + resend_interval(host) / 2;
        self.wish_for(now, wished, host);
    }

    fn wish_for(&mut self, now: Time, wished: Round, host: &mut dyn Host) {
        self.wished = wished;
        let Some(complaint) = host.sign(notes::complaint(wished, self.origin)) else { return };
        let note = Note { votes: vec![complaint.clone()], ..Note::of(&Body::Complaint) };
        host.send(Recipient::Others, note, Release::Now);
        self.count_complaint(now, complaint, host);
    }

    /// The first view with a leader of the best merit, among those that this validator can still ask for. Once
    /// as many views have failed as there are validators, merit is of no use and they all take turns.
    fn preferred_view(&self, now: Time, grievance: Grievance, host: &dyn Host) -> Round {
        let (size, first) = (self.committee.size() as u64, self.wished.max(self.view.next()));
        if u64::from(self.failures) > size {
            return first;
        }
        let (merits, current) = (self.schedule.merits(now, host), self.leader());
        let blamed_at = self.complained_at[Grievance::LeaderFailed as usize];
        let keeps_leader =
            grievance == Grievance::PanelStalled && blamed_at.is_none_or(|at| now - at > SUSPICION_GAP);
        let rank = |leader: ValidatorId| {
            let merit = merits[leader.index()];
            let is_wanted = (leader == current) == keeps_leader;
            (!is_wanted, merit == Merit::Unfit, merit != Merit::Unfit && self.is_absent(leader), merit)
        };
        let views = (0..size).map(|ahead| Round(first.0.saturating_add(ahead)));
        views.min_by_key(|view| rank(self.leader_of(*view))).unwrap_or(first)
    }

    fn complains_of(&self, now: Time, grievance: Grievance) -> bool {
        self.complained_at[grievance as usize].is_some_and(|at| now - at < LIFETIME)
    }

    /// Whether it has taken no part in the change to this view, which has certified nothing so far.
    fn is_absent(&self, validator: ValidatorId) -> bool {
        self.anchor.round < self.view && !self.complaints.has_asked(validator, self.view)
    }

    pub fn on_complaint(
        &mut self,
        now: Time,
        sender: ValidatorId,
        note: &Note,
        host: &mut dyn Host,
    ) -> Result<(), Misbehaviour> {
        let complaint = notes::vote_in(note, sender)?;
        if complaint.statement != notes::complaint(complaint.statement.slot.round, self.origin) {
            return Err(Misbehaviour::Malformed);
        }
        self.count_complaint(now, complaint.clone(), host);
        Ok(())
    }

    fn count_complaint(&mut self, now: Time, complaint: Verified<Vote>, host: &mut dyn Host) {
        self.complaints.record(now, complaint);
        // Complaints of a panel must not top up a few of its leader, or the leader would go for the panel's fault.
        let keeps_leader = |view| self.narrow.panel.is_some() && self.leader_of(view) == self.leader();
        let summons = |keeps| self.complaints.summons(now, self.view, |view| keeps_leader(view) == keeps);
        if let Some((view, summons)) = summons(false).or_else(|| summons(true)) {
            self.leave_for(now, view, summons, host);
        }
    }

    pub fn on_summons(
        &mut self,
        now: Time,
        view: Round,
        note: Note,
        host: &mut dyn Host,
    ) -> Result<(), Misbehaviour> {
        require(rules::is_summons(self.committee, view, &note.votes), "a summons holds enough complaints")?;
        if view > self.view {
            self.leave_for(now, view, note.votes, host);
        }
        Ok(())
    }

    fn leave_for(&mut self, now: Time, view: Round, summons: Vec<Verified<Vote>>, host: &mut dyn Host) {
        self.enter(now, view);
        self.summons = summons;
        // This shows the others who is taking part, in case the view fails too.
        if self.wished < view {
            self.wish_for(now, view, host);
        }
        if self.leader() == self.me {
            self.send_summons(host);
        }
        self.send_view_change(now, host);
    }

    fn enter(&mut self, now: Time, view: Round) {
        let leader = self.leader();
        if self.complains_of(now, Grievance::LeaderFailed) {
            self.schedule.reputation.leader_failed(now, leader);
        }
        // A view that was left before it began says nothing of its leader's place.
        if self.leader_of(view) != leader
            && (self.tip.is_some() || self.complains_of(now, Grievance::LeaderFailed))
        {
            self.schedule.reputation.leader_changed(now);
        }
        // Members can show their votes to some validators only, but only a stall keeps the same leader.
        if self.narrow.panel.is_some()
            && (self.leader_of(view) == leader || self.complains_of(now, Grievance::PanelStalled))
        {
            self.schedule.reputation.panel_stalled(now);
        }
        (self.narrow, self.chair) = (Narrow::default(), Chair::new(self.committee));
        self.complained_at = Default::default();
        self.failures = self.failures.saturating_add(1);
        self.view = view;
        self.tip = None;
        self.offers.clear();
        self.backlog = Default::default();
        self.new_view = None;
        self.wait = None;
    }

    pub fn start_view(&mut self, now: Time, view: Round, tip: Place) {
        if view > self.view {
            self.enter(now, view);
        }
        self.tip = Some(tip);
        self.summons.clear();
    }

    pub fn send_summons(&self, host: &mut dyn Host) {
        let note = Note { votes: self.summons.clone(), ..Note::of(&Body::Summons { view: self.view }) };
        host.send(Recipient::Others, note, Release::Now);
    }

    pub fn send_view_change(&mut self, now: Time, host: &mut dyn Host) {
        let Some(claim) = host.sign(notes::view_change(self.view, self.locked())) else { return };
        if self.leader() == self.me {
            self.count_view_change(now, ViewChange { claim, lock: self.lock.clone() }, host);
        } else {
            let quorums = self.lock.iter().cloned().collect();
            let note = Note { votes: vec![claim], quorums, ..Note::of(&Body::ViewChange) };
            host.send(Recipient::One(self.leader()), note, Release::Now);
        }
    }

    pub fn on_view_change(
        &mut self,
        now: Time,
        sender: ValidatorId,
        note: &Note,
        host: &mut dyn Host,
    ) -> Result<(), Misbehaviour> {
        let (claim, lock) = (notes::vote_in(note, sender)?, note.quorum_of(PREPARE)?);
        let is_proved = rules::is_proved_claim(&claim.statement, Place::of_lock(lock, self.origin));
        require(is_proved, "a claim comes with its quorum")?;
        require(self.leader_of(claim.statement.slot.round) == self.me, "a claim goes to the view's leader")?;
        self.count_view_change(now, ViewChange { claim: claim.clone(), lock: lock.cloned() }, host);
        Ok(())
    }

    fn count_view_change(&mut self, now: Time, change: ViewChange, host: &mut dyn Host) {
        let newest = &mut self.view_changes[change.claim.signer.index()];
        if newest.as_ref().is_none_or(|known| known.view() < change.view()) {
            *newest = Some(change);
        }
        let changes = || self.view_changes.iter().flatten().filter(|change| change.view() == self.view);
        if self.tip.is_some() || changes().count() < self.committee.quorum(FaultModel::Byzantine) {
            return;
        }
        let locks = changes().filter_map(|change| change.lock.as_ref());
        let highest = locks.max_by_key(|lock| Place::of_quorum(lock).rank());
        let base = Place::of_lock(highest, self.origin);
        let note = Note {
            votes: changes().map(|change| change.claim.clone()).collect(),
            quorums: highest.into_iter().cloned().collect(),
            ..Note::of(&Body::NewView { view: self.view })
        };
        host.send(Recipient::Others, note.clone(), Release::Now);
        self.start_from(now, self.view, base, host);
        self.new_view = Some(note);
    }

    pub fn on_new_view(
        &mut self,
        now: Time,
        sender: ValidatorId,
        view: Round,
        note: &Note,
        host: &mut dyn Host,
    ) -> Result<(), Misbehaviour> {
        let base = Place::of_lock(note.quorum_of(PREPARE)?, self.origin);
        require(sender == self.leader_of(view), "only a view's leader starts it")?;
        let is_safe = rules::may_start_view(self.committee, view, &note.votes, base);
        require(is_safe, "a view starts from the highest lock that a quorum claims")?;
        if view > self.view || (view == self.view && self.tip.is_none()) {
            self.start_from(now, view, base, host);
        }
        Ok(())
    }

    fn start_from(&mut self, now: Time, view: Round, base: Place, host: &mut dyn Host) {
        self.start_view(now, view, base);
        if base.sequence > self.anchor.sequence {
            host.fetch(base.id, base.sequence);
        }
    }
}
