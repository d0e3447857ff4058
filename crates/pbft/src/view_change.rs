//! Leaving a view, and starting the next.

use std::time::Duration;

use switchyard_protocol::*;

use crate::notes::{self, Body};
use crate::replica::Replica;
use crate::rules;

/// A view that is left sooner than this had a poor leader.
const SHORT_VIEW: Duration = Duration::from_secs(5);
/// After this many poor views in a row, the central validators may all be liars.
const CENTRAL_ATTEMPTS: u32 = 3;
/// How long a new leader's own complaint may take to come, beside a round trip.
const ROLL_CALL_SLACK: Duration = Duration::from_millis(20);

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
    pub fn complain(&mut self, now: Time, host: &mut dyn Host) {
        let wished = self.wished.max(self.preferred_view(host));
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

    /// The next view with a good leader. The longer that fails, the less picky it gets, until every
    /// validator has its turn. Any liar can claim to be central, so that counts only while views certify.
    fn preferred_view(&self, host: &dyn Host) -> Round {
        let size = self.committee.size() as u32;
        let good_enough = match self.poor_views {
            failed if failed < CENTRAL_ATTEMPTS && self.anchor.round >= self.view => Standing::Central,
            failed if failed < CENTRAL_ATTEMPTS + size => Standing::Live,
            _ => Standing::Unfit,
        };
        let rank = |leader| {
            let standing = host.standing(leader).max(good_enough);
            let is_fit = standing != Standing::Unfit;
            (!is_fit, is_fit && self.is_absent(leader), is_fit && host.has_withheld(leader), standing)
        };
        (1..size)
            .map(|ahead| Round(self.view.0 + u64::from(ahead)))
            .min_by_key(|view| rank(self.leader_of(*view)))
            .unwrap_or(self.view.next())
    }

    /// Whether it has taken no part in the change to this view, which has certified nothing so far.
    fn is_absent(&self, validator: ValidatorId) -> bool {
        self.anchor.round < self.view && !self.complaints.has_asked(validator, self.view)
    }

    /// An honest validator joins the complaints that make it leader, so one that has not is not waited for.
    pub fn call_roll(&mut self, now: Time, host: &mut dyn Host) {
        if self.roll_call_at.take_if(|due| *due <= now).is_some() && self.is_absent(self.leader()) {
            self.complain(now, host);
        }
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
        if let Some((view, summons)) = self.complaints.summons(now, self.view) {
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
        // Only once, or liars could keep one honest validator a view ahead of the rest for ever.
        self.roll_call_at = (self.failures == 1).then(|| now + ROLL_CALL_SLACK + host.round_trip());
        // This shows the others who is taking part, in case the view fails too.
        if self.wished < view {
            self.wish_for(now, view, host);
        }
        if self.leader() == self.me {
            self.send_summons(host);
        }
        self.send_view_change(host);
    }

    fn enter(&mut self, now: Time, view: Round) {
        let was_poor = self.anchor.round < self.view || now - self.entered_at < SHORT_VIEW;
        self.poor_views = if was_poor { self.poor_views.saturating_add(1) } else { 0 };
        self.failures = self.failures.saturating_add(1);
        self.entered_at = now;
        self.view = view;
        self.tip = None;
        self.offers.clear();
        self.new_view = None;
        self.wait = None;
    }

    pub fn start_view(&mut self, now: Time, view: Round, tip: Place) {
        if view > self.view {
            self.enter(now, view);
        }
        self.tip = Some(tip);
        self.roll_call_at = None;
        self.summons.clear();
    }

    pub fn send_summons(&self, host: &mut dyn Host) {
        let note = Note { votes: self.summons.clone(), ..Note::of(&Body::Summons { view: self.view }) };
        host.send(Recipient::Others, note, Release::Now);
    }

    pub fn send_view_change(&mut self, host: &mut dyn Host) {
        let Some(claim) = host.sign(notes::view_change(self.view, self.locked())) else { return };
        if self.leader() == self.me {
            self.count_view_change(ViewChange { claim, lock: self.lock.clone() }, host);
        } else {
            let quorums = self.lock.iter().cloned().collect();
            let note = Note { votes: vec![claim], quorums, ..Note::of(&Body::ViewChange) };
            host.send(Recipient::One(self.leader()), note, Release::Now);
        }
    }

    pub fn on_view_change(
        &mut self,
        sender: ValidatorId,
        note: &Note,
        host: &mut dyn Host,
    ) -> Result<(), Misbehaviour> {
        let (claim, lock) = (notes::vote_in(note, sender)?, notes::lock_in(note)?);
        let is_proved = rules::is_proved_claim(&claim.statement, Place::of_lock(lock, self.origin));
        require(is_proved, "a claim comes with its quorum")?;
        require(self.leader_of(claim.statement.slot.round) == self.me, "a claim goes to the view's leader")?;
        self.count_view_change(ViewChange { claim: claim.clone(), lock: lock.cloned() }, host);
        Ok(())
    }

    fn count_view_change(&mut self, change: ViewChange, host: &mut dyn Host) {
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
        self.start_from(self.entered_at, self.view, base, host);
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
        let base = Place::of_lock(notes::lock_in(note)?, self.origin);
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
