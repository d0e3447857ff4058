//! Leaving a view, and starting the next.

use std::time::Duration;

use switchyard_protocol::*;

use crate::complaints::{Complaint, LIFETIME};
use crate::notes::{self, Body, PREPARE};
use crate::panel::{Chair, Narrow};
use crate::replica::Replica;
use crate::rules;

/// The core repeats a suspicion several times in this span, for as long as it holds.
const SUSPICION_GAP: Duration = Duration::from_millis(150);

/// A new leader sends a summons of so many complaints to everybody at once. A longer one would hold up the view, so
/// it waits until those that need none have said so.
const EAGER_SUMMONS_MAX: usize = 33;

/// A complaint and a change of view each cost every validator a message from every other. So beyond some validators,
/// each adds to the least time between two of either. Without that, wishes that differ would lead a large network
/// through dozens of views as they came in.
const GAP_PER_VALIDATOR: Duration = Duration::from_millis(1);
const GAPLESS_VALIDATORS: usize = 64;

/// Among fewer validators, too few complaints can follow a summons to be worth waiting for.
const PATIENT_VALIDATORS_MIN: usize = 13;

/// How long after a quorum's complaints a new leader's own may come, beside a round trip.
const ROLL_CALL_SLACK: Duration = Duration::from_millis(20);

/// Among 1,000 validators, the quorums behind all claims come to 24 MB, and the leader needs only the highest. So beyond
/// one group, a validator sends its quorum with one in so many repeats of its claim, and they take turns to be first.
const CLAIMS_PER_PROOF: u64 = 16;

/// What a validator wants of a new view.
#[derive(Clone, Copy, PartialEq)]
enum Grievance {
    LeaderFailed,
    Misplaced,
    /// Members can stall a panel by themselves, so this blames no leader.
    PanelStalled,
}

impl Grievance {
    fn of(reason: Reason) -> Self {
        match reason {
            Reason::Misplaced => Self::Misplaced,
            Reason::PanelStalled => Self::PanelStalled,
            _ => Self::LeaderFailed,
        }
    }
}

/// A claim, and its proof if that has come.
#[derive(Clone)]
pub struct ViewChange {
    claim: Verified<Vote>,
    lock: Option<Verified<Quorum>>,
}

impl ViewChange {
    fn view(&self) -> Round {
        self.claim.statement.slot.round
    }

    fn claimed(&self) -> Place {
        notes::claimed(&self.claim.statement)
    }

    fn is_proved(&self, origin: ProposalId) -> bool {
        self.claimed() == Place::of_lock(self.lock.as_ref(), origin)
    }
}

impl Replica {
    pub fn complain(&mut self, now: Time, reason: Reason, host: &mut dyn Host) {
        if matches!(reason, Reason::Stalled | Reason::PanelStalled)
            && self.tip.is_some()
            && host.conditions().trails()
        {
            return;
        }
        let blames_panel = reason == Reason::Late && self.is_late_by_panel(now, host);
        let reason = if blames_panel { Reason::PanelStalled } else { reason };
        let grievance = Grievance::of(reason);
        if grievance == Grievance::PanelStalled {
            self.review_stall(now, host);
        }
        self.complained[grievance as usize] = Some((now, reason));
        let is_left_alone = self.holder_of(self.view).is_some() && host.conditions().overdue().is_some();
        let is_quiet = now < self.next_wish || (grievance == Grievance::Misplaced && now < self.quiet_until);
        if is_left_alone || is_quiet {
            return;
        }
        let preferred = self.preferred_views(now, grievance, host);
        if preferred[0] == self.wished && now < self.quiet_until {
            return;
        }
        self.quiet_until = now + resend_interval(host) / 2;
        // After a restart, the core signs no complaint below the furthest that it has signed.
        _ = preferred.into_iter().chain([self.wished]).any(|view| self.wish_for(now, view, self.view, host));
    }

    /// Notes that the leader is late. It must wait for its panel, so a stall or a handover excuses it for the time that it takes to
    /// drop that panel. Any longer, and it could show stalls to a few and keep the others short of a majority.
    fn is_late_by_panel(&mut self, now: Time, host: &dyn Host) -> bool {
        let since = self.late.filter(|(_, last)| now - *last < LIFETIME).map_or(now, |(since, _)| since);
        self.late = Some((since, now));
        let has_waited = self.narrow.handed_over.is_some_and(|at| now - at < resend_interval(host));
        now - since < 2 * resend_interval(host)
            && (has_waited || self.complains_of(now, Grievance::PanelStalled))
    }

    /// An outage may be over by the time that the view ends, so the best excuse of the whole stall counts.
    fn review_stall(&mut self, now: Time, host: &dyn Host) {
        let so_far = self.complains_of(now, Grievance::PanelStalled).then_some(self.narrow.stall);
        self.narrow.stall = self.explain_stall(host).max(so_far.unwrap_or(Stall::Unexplained));
    }

    /// Busy machines need longer, which their round trips show.
    fn gap(&self, host: &dyn Host) -> Duration {
        match self.committee.size().saturating_sub(GAPLESS_VALIDATORS) as u32 {
            0 => Duration::ZERO,
            crowd => (GAP_PER_VALIDATOR * crowd).max(host.conditions().round_trip()).min(RESEND_INTERVAL_MAX),
        }
    }

    /// Complains `of` a view. False if the core will not sign that.
    fn wish_for(&mut self, now: Time, wished: Round, of: Round, host: &mut dyn Host) -> bool {
        let Some(vote) = host.sign(notes::complaint(wished, self.origin)) else { return false };
        (self.wished, self.next_wish) = (wished, now + self.gap(host));
        let note = Note { votes: vec![vote.clone()], ..Note::of(&Body::Complaint { of }) };
        host.send(Recipient::Others, note, Release::Now);
        self.count_complaint(Complaint { vote, of, heard: now }, host);
        true
    }

    /// The next view of each validator, by its merit. Liars can use a complaint to reach any view before it, so it
    /// goes no further. Once as many views have failed as there are validators, merit is of no use.
    fn preferred_views(&self, now: Time, grievance: Grievance, host: &dyn Host) -> Vec<Round> {
        let size = self.committee.size() as u64;
        let mut views: Vec<_> = (1..=size).map(|ahead| Round(self.view.0 + ahead)).collect();
        if u64::from(self.failures) > size {
            return views;
        }
        let (merits, current) = (self.schedule.merits(now, host), self.leader());
        let blamed = self.complained[Grievance::LeaderFailed as usize];
        let keeps_leader =
            grievance == Grievance::PanelStalled && blamed.is_none_or(|(at, _)| now - at > SUSPICION_GAP);
        views.sort_by_cached_key(|view| {
            let leader = self.leader_of(*view);
            let (merit, is_wanted) = (merits[leader.index()], (leader == current) == keeps_leader);
            let is_absent = merit != Merit::Unfit && self.is_absent(leader);
            // Liars can pick any view between those that others want, so fine opinions count only in the first change.
            let merit = if self.failures == 0 { merit } else { merit.max(Merit::Doubtful) };
            (!is_wanted, merit == Merit::Unfit, is_absent, merit, *view < self.wished)
        });
        views
    }

    fn complains_of(&self, now: Time, grievance: Grievance) -> bool {
        self.complained[grievance as usize].is_some_and(|(at, _)| now - at < LIFETIME)
    }

    /// Whether it has taken no part in the change to this view, which has certified nothing so far.
    fn is_absent(&self, validator: ValidatorId) -> bool {
        self.anchor.round < self.view && !self.complaints.has_asked(validator, self.view)
    }

    /// An honest validator joins the complaints that make it leader, so one that has not is not waited for. The wait
    /// starts with a quorum's complaints, which slow disks delay too. It is for one view after a certificate at most,
    /// or liars could keep one honest validator a view ahead of the rest.
    pub fn call_roll(&mut self, now: Time, host: &mut dyn Host) {
        let is_missed = self.may_call_roll
            && self.tip.is_none()
            && self.is_absent(self.leader())
            && self.complaints.has_quorum_asked(self.view);
        let due = || now + ROLL_CALL_SLACK + host.conditions().round_trip() + self.gap(host);
        self.roll_call_at = is_missed.then(|| self.roll_call_at.unwrap_or_else(due));
        if self.roll_call_at.take_if(|due| *due <= now).is_some() {
            self.may_call_roll = false;
            self.complain(now, Reason::Absent, host);
        }
    }

    pub fn on_complaint(
        &mut self,
        now: Time,
        sender: ValidatorId,
        of: Round,
        note: &Note,
        host: &mut dyn Host,
    ) -> Result<(), Misbehaviour> {
        let vote = notes::vote_in(note, sender)?.clone();
        if vote.statement != notes::complaint(vote.statement.slot.round, self.origin) {
            return Err(Misbehaviour::Malformed);
        }
        self.count_complaint(Complaint { vote, of, heard: now }, host);
        Ok(())
    }

    fn count_complaint(&mut self, complaint: Complaint, host: &mut dyn Host) {
        let now = complaint.heard;
        self.complaints.record(complaint);
        self.has_unheeded_complaints = true;
        self.heed_complaints(now, host);
    }

    pub fn heed_complaints(&mut self, now: Time, host: &mut dyn Host) {
        if now < self.next_leave || !std::mem::take(&mut self.has_unheeded_complaints) {
            return;
        }
        let is_quorum =
            self.complaints.count_of(now, self.view) >= self.committee.quorum(FaultModel::Byzantine);
        self.divided_since = is_quorum.then(|| self.divided_since.unwrap_or(now));
        let is_divided = self.divided_since.is_some_and(|since| now - since > host.conditions().round_trip());
        // Complaints of a panel or an earlier view must not top up a few of this leader, or it would go for their fault.
        // But a quorum that stays divided between leader and panel must not wait for the backstop.
        let keeps_leader = |view| self.has_panels && self.leader_of(view) == self.leader();
        let cause = |its: &Complaint| (its.of.min(self.view), keeps_leader(its.wish()) && !is_divided);
        let summons = |needed| self.complaints.summons(now, self.view, needed, cause);
        let Some((view, summons)) = summons(rules::complaints_needed(self.committee)) else {
            let urged = summons(self.committee.liars_max() + 1).map(|(view, _)| keeps_leader(view));
            self.leave_by = None;
            return urged.into_iter().for_each(|keeps_leader| self.second(now, keeps_leader, host));
        };
        // Where wishes differ, the first summons is for the nearest view that any name. Each further complaint would
        // then lead on to another view, and start the claims again.
        self.has_unheeded_complaints = self.committee.size() >= PATIENT_VALIDATORS_MIN
            && self.committee.size() - self.complaints.stopping_by(now, self.view, view) >= summons.len()
            && now < *self.leave_by.get_or_insert(now + host.conditions().round_trip() / 2);
        if !self.has_unheeded_complaints {
            self.leave_for(now, view, summons, host);
        }
    }

    /// Joins the complaints of more validators than can lie, if it would soon find the same fault. Otherwise the
    /// majority would be as late as its slowest member.
    fn second(&mut self, now: Time, keeps_leader: bool, host: &mut dyn Host) {
        let blames_panel = keeps_leader && self.narrow.seated.is_some();
        let reason = if blames_panel { Reason::PanelStalled } else { Reason::Absent };
        if (blames_panel || host.conditions().is_silent(self.leader()))
            && !self.complains_of(now, Grievance::of(reason))
        {
            self.complain(now, reason, host);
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

    pub fn leave_for(&mut self, now: Time, view: Round, summons: Vec<Verified<Vote>>, host: &mut dyn Host) {
        // Liars among the first to complain can pick any view short of the others' wishes. So a validator that had
        // no grievance still says whom it would choose, and most together then lead on to that view.
        let (left, has_a_say) =
            (self.view, self.wished <= self.view && self.leader_of(view) != self.leader());
        let choice = has_a_say.then(|| self.preferred_views(now, Grievance::LeaderFailed, host)[0]);
        self.review_stall(now, host);
        self.enter(now, view);
        if host.conditions().is_loaded() {
            self.chair.stay_wide(now);
        }
        (self.summons, self.next_leave) = (summons, now + self.gap(host));
        // This also shows the others who is taking part, in case the view fails too.
        if self.wished < view {
            self.wish_for(now, choice.map_or(view, |choice| choice.max(view)), left, host);
        }
        // In a large network this would cost far more packets than the few summonses that it spares.
        if self.committee.groups() == 1 {
            host.send(Recipient::Others, Note::of(&Body::Entered { view }), Release::WhenDurable);
        }
        if self.leader() == self.me && self.summons.len() <= EAGER_SUMMONS_MAX {
            self.send_summons(host);
        }
        self.send_view_change(host);
    }

    fn enter(&mut self, now: Time, view: Round) {
        let (leader, is_turn) = (self.leader(), self.holder_of(view).is_some());
        let own =
            self.complained.iter().flatten().filter(|(at, _)| now - *at < LIFETIME).max_by_key(|(at, _)| *at);
        let reason = own.map_or(Reason::Followed, |(_, reason)| *reason);
        self.change = Some((view, if is_turn { Reason::Overdue } else { reason }));
        if is_turn || self.complains_of(now, Grievance::LeaderFailed) {
            // A liar must not escape by naming a transferee at the last moment.
            let answering = self.succession.surety.answering_for(now, leader);
            for failed in ValidatorSet::from_iter([answering, self.leader_of(self.view)]).iter() {
                self.schedule.reputation.leader_failed(now, failed);
            }
        }
        // A view that was left before it began says nothing of its leader's place.
        if self.leader_of(view) != leader
            && (self.tip.is_some() || self.complains_of(now, Grievance::LeaderFailed))
        {
            self.schedule.reputation.leader_changed(now);
        }
        // Members can show their votes to some validators only, but only a stall keeps the same leader.
        if self.narrow.seated.is_some()
            && (self.leader_of(view) == leader || self.complains_of(now, Grievance::PanelStalled))
        {
            let stalled_bytes = self.backlog.bytes_beyond(self.locked().sequence);
            self.schedule.reputation.panel_stalled(now, stalled_bytes, self.narrow.stall);
        }
        (self.narrow, self.chair) = (Narrow::default(), Chair::new(self.committee));
        (self.complained, self.late, self.succession) = Default::default();
        self.failures = self.failures.saturating_add(1);
        (self.may_call_roll, self.roll_call_at) = (self.failures == 1 && !is_turn, None);
        (self.view, self.claims_sent, self.leave_by) = (view, 0, None);
        (self.tip, self.divided_since) = (None, None);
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

    /// A summons is large, so it goes only to those that may need it. The backstop repeats its own.
    pub fn send_summons(&mut self, host: &mut dyn Host) {
        let turn = self.rota.next_turn(self.summons.len());
        let may_need = |peer: &ValidatorId| {
            *peer != self.me && self.entered[peer.index()] < self.view && !self.summons.is_empty()
        };
        let note = Note { votes: self.summons.clone(), ..Note::of(&Body::Summons { view: self.view }) };
        for peer in turn.iter().filter(may_need) {
            host.send(Recipient::One(peer), note.clone(), Release::Now);
        }
    }

    pub fn send_view_change(&mut self, host: &mut dyn Host) {
        let with_proof = self.committee.groups() == 1
            || (u64::from(self.me.0) + self.view.0 + self.claims_sent).is_multiple_of(CLAIMS_PER_PROOF)
            || self.claims_sent == 0 && self.holder_of(self.view).is_some();
        self.claims_sent += 1;
        let Some(claim) = host.sign(notes::view_change(self.view, self.locked())) else { return };
        if self.leader() == self.me {
            self.count_view_change(ViewChange { claim, lock: self.lock.clone() }, host);
        } else {
            let quorums = self.lock.iter().filter(|_| with_proof).cloned().collect();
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
        let (claim, lock) = (notes::vote_in(note, sender)?, note.quorum_of(PREPARE)?);
        let is_bare = lock.is_none() && self.committee.groups() > 1;
        let place =
            if is_bare { notes::claimed(&claim.statement) } else { Place::of_lock(lock, self.origin) };
        require(rules::is_proved_claim(&claim.statement, place), "a claim comes with its quorum")?;
        require(self.leader_of(claim.statement.slot.round) == self.me, "a claim goes to the view's leader")?;
        self.count_view_change(ViewChange { claim: claim.clone(), lock: lock.cloned() }, host);
        Ok(())
    }

    fn count_view_change(&mut self, change: ViewChange, host: &mut dyn Host) {
        let (lock, is_proved) = (change.claimed(), change.is_proved(self.origin));
        let is_of_use = change.view() > self.view || (change.view() == self.view && self.tip.is_none());
        let newest = &mut self.view_changes[change.claim.signer.index()];
        let rank = |change: &ViewChange| (change.view(), change.is_proved(self.origin));
        if newest.as_ref().is_none_or(|known| rank(known) < rank(&change)) {
            *newest = Some(change);
        }
        if is_of_use && is_proved && lock.round >= self.anchor.round && lock.sequence > self.anchor.sequence {
            let alike = self.view_changes.iter().flatten().filter(|change| change.claimed() == lock);
            host.fetch_from(lock.id, lock.sequence, alike.map(|change| change.claim.signer).collect());
        }
    }

    /// Starts the view that this validator leads, once a quorum claims no more than a lock whose proposal it holds.
    /// A liar may prove a lock whose proposal nobody will serve.
    pub fn open_view(&mut self, now: Time, host: &mut dyn Host) {
        if self.tip.is_some() {
            return;
        }
        let changes = || self.view_changes.iter().flatten().filter(|change| change.view() == self.view);
        let is_held = |lock: Place| lock.id == self.anchor.id || host.is_ready(lock.id);
        let held = changes().filter(|change| change.is_proved(self.origin) && is_held(change.claimed()));
        let Some(highest) = held.max_by_key(|change| change.claimed().rank()) else { return };
        let base = highest.claimed();
        let covered = || changes().filter(|change| change.claimed().rank() <= base.rank());
        let quorum = self.committee.quorum(FaultModel::Byzantine);
        if covered().count() < quorum {
            return;
        }
        let note = Note {
            votes: covered().take(quorum).map(|change| change.claim.clone()).collect(),
            quorums: highest.lock.iter().cloned().collect(),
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
            host.fetch_from(base.id, base.sequence, [self.leader()].into_iter().collect());
        }
    }
}
