//! One validator's state, its events and its timers.

use std::time::Duration;

use switchyard_protocol::*;

use crate::election::Campaign;
use crate::notes::{ACKNOWLEDGE, Body, Saved};
use crate::rules;

/// Generous, because the core reports a dead or idle leader sooner.
const STALL_SLACK: Duration = Duration::from_millis(500);
const STALL_ROUND_TRIPS: u32 = 4;
/// How long one report against the leader holds. The core repeats them several times as often.
const DOUBT: Duration = Duration::from_millis(200);

pub struct Server {
    pub me: ValidatorId,
    pub committee: Committee,
    pub schedule: Schedule,
    pub state: Saved,
    pub role: Role,
    pub anchor: Place,
    /// An entry that is committed, though this validator may not hold it.
    pub floor: Place,
    /// The acknowledgements of the newest entry known to be committed.
    pub commit: Option<Verified<Quorum>>,
    /// Until when this validator would help to replace its leader.
    pub doubt_until: Time,
    /// Why it last doubted the leader of this term.
    doubt: Option<Reason>,
    change: Option<(Round, Reason)>,
    /// Elections since the last certificate.
    pub failures: u32,
    pub random: u64,
    /// Present while the log waits for a certificate.
    pub wait: Option<Wait>,
    resumed: bool,
}

pub enum Role {
    /// It stands for election at `stand_at`, which is set while it trusts no leader.
    Follower {
        stand_at: Option<Time>,
    },
    Candidate(Campaign),
    /// Its entries wait for the disk until it knows that its leadership is saved.
    Leader {
        proposed: Option<Place>,
        release: Release,
    },
}

#[derive(Clone, Copy)]
pub struct Wait {
    resend_at: Time,
    stalled_at: Time,
}

impl Server {
    pub fn new(start: Start) -> Self {
        let anchor = Place::of_anchor(&start.anchor);
        let state = match &start.saved {
            Some(note) => note.read().expect("the checkpoint is this module's own"),
            None => Saved { term: Round(0), voted_for: None, leader: Some(start.first_leader), log: anchor },
        };
        let mut server = Self {
            me: start.me,
            committee: start.committee,
            schedule: Schedule::new(&start, &crate::PROTOCOL),
            state,
            role: Role::Follower { stand_at: None },
            anchor,
            floor: rules::floor(&start),
            commit: None,
            doubt_until: start.now,
            doubt: None,
            change: None,
            failures: 0,
            random: start.seed,
            wait: None,
            resumed: false,
        };
        server.on_certified(anchor);
        if let Some(term) = rules::spent_term(&start).filter(|term| *term >= server.state.term) {
            server.observe_term(term);
            server.state.voted_for.get_or_insert(start.me);
        }
        if rules::leads_unelected(&start) {
            server.role = Role::Leader { proposed: None, release: Release::WhenDurable };
        } else if server.state.leader == Some(server.me) {
            // Standing again at once tells the followers that their leader is gone.
            server.resign(Some(start.now));
        }
        server
    }

    /// Moves up to `term` if it is later.
    pub fn observe_term(&mut self, term: Round) {
        if term > self.state.term {
            self.change = Some((term, self.doubt.take().unwrap_or(Reason::Followed)));
            self.state = Saved { term, voted_for: None, leader: None, log: self.state.log };
            self.role = Role::Follower { stand_at: None };
            self.failures = self.failures.saturating_add(1);
        }
    }

    fn resign(&mut self, stand_at: Option<Time>) {
        self.state.leader = None;
        self.role = Role::Follower { stand_at };
    }

    fn step_down(&mut self, now: Time, reason: Reason, host: &mut dyn Host) {
        self.schedule.reputation.leader_failed(now, self.me);
        self.doubt = Some(reason);
        self.resign(None);
        host.send(Recipient::Others, Note::of(&Body::Resigned { term: self.state.term }), Release::Now);
    }

    /// A leader that is leaving spares the others the wait for its absence, if they are a majority without it.
    fn make_way(&mut self, now: Time, host: &mut dyn Host) {
        let stays = |its: &ValidatorId| {
            !host.conditions().is_leaving(*its) && host.conditions().fitness(*its) != Fitness::Unfit
        };
        if matches!(self.role, Role::Leader { .. })
            && host.conditions().is_leaving(self.me)
            && rules::is_elected(self.committee, self.committee.validators().filter(stays).collect())
        {
            self.step_down(now, Reason::Absent, host);
        }
    }

    fn doubt_leader(&mut self, until: Time, reason: Reason) {
        (self.doubt_until, self.doubt) = (self.doubt_until.max(until), Some(reason));
    }

    pub fn trusts_leader(&self, now: Time) -> bool {
        self.state.leader.is_some_and(|leader| leader == self.me || now >= self.doubt_until)
    }

    fn on_note(
        &mut self,
        now: Time,
        sender: ValidatorId,
        note: &Note,
        host: &mut dyn Host,
    ) -> Result<(), Misbehaviour> {
        match note.read()? {
            Body::Append => return self.on_append(now, sender, note, host),
            Body::Leading { term } => {
                let commit = note.quorum_of(ACKNOWLEDGE)?;
                self.on_leader(now, sender, term, host);
                commit.into_iter().for_each(|commit| self.on_committed(commit.clone(), host));
            }
            Body::Resigned { term } if (term, Some(sender)) == (self.state.term, self.state.leader) => {
                self.state.leader = None;
                self.schedule.reputation.leader_failed(now, sender);
                self.wait_for_turn(now, 0, host);
            }
            Body::Resigned { .. } => {}
            Body::Stale { term } => self.observe_term(term),
            Body::Request { ballot, log } => self.on_request(now, sender, ballot, log, host),
            Body::Grant { ballot } => self.on_grant(now, sender, ballot, host),
            Body::BetterLog { log } => self.on_better_log(log, host),
        }
        Ok(())
    }

    fn on_certified(&mut self, anchor: Place) {
        self.anchor = anchor;
        self.observe_term(anchor.round);
        // A log that ranks higher and reaches no further can never commit. Only a liar can have sent it.
        if rules::may_adopt(&self.state, anchor) || self.state.log.sequence <= anchor.sequence {
            self.state.log = anchor;
        }
        if self.floor.sequence <= anchor.sequence {
            self.floor = anchor;
        }
        self.failures = 0;
        self.wait = None;
    }

    fn on_timer(&mut self, now: Time, host: &mut dyn Host) {
        if !std::mem::replace(&mut self.resumed, true) {
            self.acknowledge(self.state.log, host);
        }
        let Some(wait) = self.wait.as_mut().filter(|wait| now >= wait.resend_at) else { return };
        let interval = resend_interval(host);
        // The answers to a process that has not run may lie unread, so that time does not count.
        wait.stalled_at = wait.stalled_at + (now - wait.resend_at).saturating_sub(interval);
        wait.resend_at = now + interval;
        match (&self.role, now >= wait.stalled_at) {
            (Role::Leader { .. }, false) => self.resend_log(host),
            // Check-quorum: a leader that no majority follows must not keep its few followers loyal. It lets
            // the others stand first, since it would otherwise win again on the strength of its log.
            (Role::Leader { .. }, true) => self.step_down(now, Reason::Stalled, host),
            (_, true) => self.doubt_leader(now + interval + DOUBT, Reason::Stalled),
            (_, false) => {}
        }
    }

    fn watch(&mut self, now: Time, host: &dyn Host) {
        if self.state.log == self.anchor || self.state.leader.is_none() {
            self.wait = None;
        } else if self.wait.is_none() {
            let timeout =
                backed_off(STALL_SLACK + STALL_ROUND_TRIPS * host.conditions().round_trip(), self.failures);
            self.wait = Some(Wait { resend_at: now + resend_interval(host), stalled_at: now + timeout });
        }
    }
}

impl Module for Server {
    fn step(&mut self, now: Time, event: Event, host: &mut dyn Host) -> Result<(), Misbehaviour> {
        let term = self.state.term;
        match event {
            Event::Note(sender, note) => self.on_note(now, sender, &note, host)?,
            Event::Quorum(quorum) if quorum.statement.slot.kind == ACKNOWLEDGE => {
                self.on_committed(quorum, host)
            }
            Event::Ready(proposal) => self.on_ready(Place::of(&proposal), host),
            Event::Certified(anchor) => self.on_certified(Place::of_anchor(&anchor)),
            Event::Timer => self.on_timer(now, host),
            Event::Suspect(leader, reason) if Some(leader) == self.state.leader => {
                self.doubt_leader(now + DOUBT, reason);
            }
            Event::Quorum(_) | Event::Suspect(..) | Event::Split(_) | Event::Work => {}
        }
        if self.schedule.wants_better_than(now, self.state.leader, None, host) {
            self.doubt_leader(now + DOUBT, Reason::Misplaced);
        }
        self.make_way(now, host);
        self.campaign(now, host);
        if self.state.term > term {
            self.schedule.reputation.leader_changed(now);
        }
        self.propose(host);
        self.watch(now, host);
        Ok(())
    }

    fn status(&self) -> Status {
        let election = match &self.role {
            Role::Follower { stand_at } => *stand_at,
            Role::Candidate(campaign) => Some(campaign.resend_at),
            Role::Leader { .. } => None,
        };
        let timer = election.into_iter().chain(self.wait.map(|wait| wait.resend_at)).min();
        let Saved { leader, term, log, .. } = self.state;
        Status { leader, round: term, timer, lock: log.id, panel: None, change: self.change }
    }

    fn checkpoint(&self) -> Note {
        Note::of(&self.state)
    }

    fn reputation(&self) -> Reputation {
        self.schedule.reputation.clone()
    }
}
