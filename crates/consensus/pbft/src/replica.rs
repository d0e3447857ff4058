//! One validator's state, its events and its timers.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_protocol::*;

use crate::backlog::Backlog;
use crate::complaints::Complaints;
use crate::notes::{Body, PREPARE, Saved};
use crate::panel::{Chair, Narrow};
use crate::rota::Rota;
use crate::rules;
use crate::succession::Succession;
use crate::view_change::ViewChange;

/// Generous, because the core reports a dead or idle leader sooner.
const STALL_SLACK: Duration = Duration::from_millis(500);
const STALL_ROUND_TRIPS: u32 = 4;

pub struct Replica {
    pub me: ValidatorId,
    pub committee: Committee,
    pub has_panels: bool,
    pub schedule: Schedule,
    pub origin: ProposalId,
    pub anchor: Place,
    pub anchor_memo: Vec<u8>,

    pub view: Round,
    /// None until the view has started.
    pub tip: Option<Place>,
    pub lock: Option<Verified<Quorum>>,
    pub wished: Round,
    /// Why this validator entered the view, until the view starts.
    pub summons: Vec<Verified<Vote>>,
    /// The last view that each validator says it has entered.
    pub entered: Vec<Round>,
    pub rota: Rota,
    /// In this view.
    pub claims_sent: u64,
    pub change: Option<(Round, Reason)>,

    /// The leader's first proposal for each sequence beyond the tip.
    pub offers: BTreeMap<Sequence, Proposal>,
    pub backlog: Backlog,
    pub complaints: Complaints,
    /// Each validator's newest view change to a view that this one leads.
    pub view_changes: Vec<Option<ViewChange>>,
    /// The note with which this validator started the view, if it did.
    pub new_view: Option<Note>,

    pub narrow: Narrow,
    pub chair: Chair,
    pub succession: Succession,

    /// When this validator last had each grievance in this view, and why.
    pub complained: [Option<(Time, Reason)>; 3],
    /// When the leader's latest spell of lateness in this view began, and when it was last late.
    pub late: Option<(Time, Time)>,
    /// Views entered since the last certificate.
    pub failures: u32,
    pub quiet_until: Time,
    /// The earliest times for its next complaint, and for leaving the view on complaints.
    pub next_wish: Time,
    pub next_leave: Time,
    /// Until when it waits for complaints that could lead further than the summons that it has.
    pub leave_by: Option<Time>,
    pub has_unheeded_complaints: bool,
    /// Since when a quorum has complained of this view, for whatever causes.
    pub divided_since: Option<Time>,
    /// Whether, and when, it gives up on a new leader that has sent no complaint.
    pub may_call_roll: bool,
    pub roll_call_at: Option<Time>,
    /// Present while something waits for a certificate.
    pub wait: Option<Wait>,
    resumed: bool,
    /// For a proposal that has become ready since it started.
    pub has_seen_certificate: bool,
}

#[derive(Clone, Copy)]
pub struct Wait {
    resend_at: Time,
    complain_at: Time,
}

impl Replica {
    pub fn new(start: Start, protocol: &Protocol) -> Self {
        let schedule = Schedule::new(&start, protocol);
        let fresh = Saved { view: Round(0), tip: Some(Place::of_lock(None, start.origin)), wished: Round(0) };
        let note = start.saved.clone().unwrap_or_else(|| Note::of(&fresh));
        let saved: Saved = note.read().expect("the checkpoint is this module's own");
        let lock = note.quorum_of(PREPARE).unwrap_or_default().cloned();
        // Releases up to 0.4.0 saved a shorter summons, for which peers would convict this validator.
        let summons = Some(note.votes).filter(|votes| rules::is_summons(start.committee, saved.view, votes));
        let mut replica = Self {
            me: start.me,
            committee: start.committee,
            has_panels: !protocol.panel_votes.is_empty(),
            schedule,
            origin: start.origin,
            anchor: Place::of_anchor(&start.anchor),
            anchor_memo: start.anchor.memo,
            view: saved.view,
            tip: saved.tip,
            lock,
            wished: saved.wished,
            summons: summons.unwrap_or_default(),
            entered: vec![Round(0); start.committee.numbers()],
            rota: Rota::new(start.me, start.committee),
            claims_sent: 0,
            change: None,
            offers: BTreeMap::new(),
            backlog: Backlog::default(),
            complaints: Complaints::new(start.committee),
            view_changes: vec![None; start.committee.numbers()],
            new_view: None,
            narrow: Narrow::default(),
            chair: Chair::new(start.committee),
            succession: Succession::default(),
            complained: Default::default(),
            late: None,
            failures: 0,
            quiet_until: start.now,
            next_wish: start.now,
            next_leave: start.now,
            leave_by: None,
            has_unheeded_complaints: false,
            divided_since: None,
            may_call_roll: false,
            roll_call_at: None,
            wait: None,
            resumed: false,
            has_seen_certificate: false,
        };
        replica.follow(start.now, replica.anchor);
        replica
    }

    pub fn leader_of(&self, view: Round) -> ValidatorId {
        self.holder_of(view).unwrap_or_else(|| self.schedule.turn(view.0))
    }

    /// Its leader, if the view is one of the backstop's turns.
    pub fn holder_of(&self, view: Round) -> Option<ValidatorId> {
        backstop::holder_of(self.committee, view, 1)
    }

    pub fn leader(&self) -> ValidatorId {
        self.succession.transferee().unwrap_or_else(|| self.leader_of(self.view))
    }

    pub fn locked(&self) -> Place {
        Place::of_lock(self.lock.as_ref(), self.origin)
    }

    fn on_note(
        &mut self,
        now: Time,
        sender: ValidatorId,
        note: Note,
        host: &mut dyn Host,
    ) -> Result<(), Misbehaviour> {
        match note.read()? {
            Body::PrePrepare => self.on_pre_prepare(now, sender, &note, host),
            Body::Complaint { of } => self.on_complaint(now, sender, of, &note, host),
            Body::Summons { view } => self.on_summons(now, view, note, host),
            Body::Entered { view } => {
                self.entered[sender.index()] = view;
                Ok(())
            }
            Body::ViewChange => self.on_view_change(sender, &note, host),
            Body::NewView { view } => self.on_new_view(now, sender, view, &note, host),
        }
    }

    fn on_certified(&mut self, now: Time, certified: Anchor) {
        let anchor = Place::of_anchor(&certified);
        (self.anchor, self.anchor_memo) = (anchor, certified.memo);
        self.has_seen_certificate |= self.backlog.has(anchor.sequence);
        self.backlog.settle(anchor.sequence);
        // Without a tip, nothing else drops them while an earlier view goes on.
        self.offers.retain(|sequence, _| *sequence > anchor.sequence);
        self.follow(now, anchor);
        if anchor.round == self.view {
            self.failures = 0;
            self.wait = None;
        }
    }

    fn on_timer(&mut self, now: Time, host: &mut dyn Host) {
        if !std::mem::replace(&mut self.resumed, true) {
            self.resume(now, host);
        }
        let Some(wait) = &mut self.wait else { return };
        if now < wait.resend_at {
            return;
        }
        let is_stalled = now >= wait.complain_at;
        let until_complaint = if is_stalled { Duration::MAX } else { wait.complain_at - now };
        wait.resend_at = now + resend_interval(host).min(until_complaint);
        self.resend(host);
        if is_stalled {
            self.complain(now, Reason::Stalled, host);
        }
    }

    /// Picks up what a restart interrupted.
    fn resume(&mut self, now: Time, host: &mut dyn Host) {
        if self.tip.is_none() {
            self.send_view_change(host);
        } else if let Some(lock) = self.lock.clone() {
            self.on_prepared(now, lock, host);
        }
    }

    fn resend(&mut self, host: &mut dyn Host) {
        match self.tip {
            None => {
                self.send_summons(host);
                self.send_view_change(host);
            }
            // A leader that has made way still answers for its own proposals.
            Some(tip) if self.leader() == self.me || self.succession.transferee().is_some() => {
                self.resend_lead(tip, host)
            }
            Some(_) => {}
        }
    }

    fn watch(&mut self, now: Time, host: &mut dyn Host) {
        // Under load a quorum may be fetching what it has missed, and a new view would only have it start again.
        let patience = (STALL_SLACK + STALL_ROUND_TRIPS * host.conditions().round_trip())
            * if host.conditions().is_loaded() { 2 } else { 1 };
        let timeout = backed_off(patience, self.failures);
        let is_certified = |tip: Place| tip.round == self.view && tip.sequence <= self.anchor.sequence;
        // An offer counts although it has no vote: it may be too old to get one, and block all after it.
        if self.tip.is_some_and(is_certified) && self.offers.is_empty() {
            self.wait = None;
        } else if self.wait.is_none() {
            self.wait = Some(Wait { resend_at: now + resend_interval(host), complain_at: now + timeout });
        }
    }
}

impl backstop::Steerable for Replica {
    fn take(&mut self, now: Time, event: Event, host: &mut dyn Host) -> Result<(), Misbehaviour> {
        match event {
            Event::Note(sender, note) => self.on_note(now, sender, note, host)?,
            Event::Quorum(quorum) if quorum.statement.slot.kind == PREPARE => {
                self.take_attendance(now, &quorum, host);
                self.on_prepared(now, quorum, host);
            }
            Event::Certified(anchor) => self.on_certified(now, anchor),
            Event::Ready(ready) if ready.round == self.view => self.backlog.add(now, &ready),
            Event::Timer => self.on_timer(now, host),
            Event::Suspect(leader, reason) if leader == self.leader() => self.complain(now, reason, host),
            Event::Split(view) if view == self.view => self.complain(now, Reason::Split, host),
            Event::Quorum(_) | Event::Suspect(..) | Event::Split(_) | Event::Ready(_) | Event::Work => {}
        }
        self.call_roll(now, host);
        self.heed_complaints(now, host);
        Ok(())
    }

    fn leave_for_turn(&mut self, now: Time, round: Round, host: &mut dyn Host) {
        self.leave_for(now, round, Vec::new(), host);
    }

    fn act(&mut self, now: Time, host: &mut dyn Host) {
        self.commit_checked(host);
        self.prepare(now, host);
        if self.leader() == self.me {
            self.open_view(now, host);
            self.review_panel(now, host);
            self.propose(now, host);
        }
        self.watch_panel(now, host);
        self.watch_transferees(now, host);
        if self.schedule.wants_better_than(now, Some(self.leader()), self.narrow.panel, host) {
            self.complain(now, Reason::Misplaced, host);
        }
        self.watch(now, host);
    }

    fn status(&self) -> Status {
        let leave_by =
            self.leave_by.filter(|_| self.has_unheeded_complaints).map(|by| by.max(self.next_leave));
        let timer = [self.wait.map(|wait| wait.resend_at), self.narrow.timer(), self.roll_call_at, leave_by]
            .into_iter()
            .flatten()
            .min();
        let (lock, panel, change) = (self.locked().id, self.narrow.panel, self.change);
        Status { leader: Some(self.leader()), round: self.view, timer, lock, panel, change }
    }

    fn checkpoint(&self, summons: &[Verified<Vote>]) -> Note {
        Note {
            votes: [&self.summons, summons].concat(),
            quorums: self.lock.iter().cloned().collect(),
            ..Note::of(&Saved { view: self.view, tip: self.tip, wished: self.wished })
        }
    }

    fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    fn schedule_mut(&mut self) -> &mut Schedule {
        &mut self.schedule
    }
}
