//! One validator's state and its events.

use switchyard_protocol::*;

use crate::doubts::{Doubts, Promptness};
use crate::notes::{Body, Saved, Timeout, VOTE};
use crate::pacemaker::{RoundTimes, Wait};
use crate::rota::Rota;
use crate::timeouts::Timeouts;
use crate::voting::Offer;

pub struct Replica {
    pub me: ValidatorId,
    pub committee: Committee,
    pub schedule: Schedule,
    origin: ProposalId,
    pub anchor: Anchor,

    pub voted: Round,
    pub timeout: Option<Verified<Vote>>,
    pub lock: Option<Verified<Quorum>>,

    pub round: Round,
    pub current: CurrentRound,
    /// Each validator's newest offer. Whose turn it is may not be known until the parent arrives.
    pub offers: Vec<Option<Offer>>,
    pub timeouts: Timeouts,
    pub round_times: RoundTimes,
    pub entered_since_certificate: u32,
    pub doubts: Doubts,
    pub change: Option<(Round, Reason)>,
    /// Whether it has given up a round with nothing to order since there was last something.
    pub has_skipped_idle: bool,
    resumed: bool,
}

/// What is forgotten when a round ends.
#[derive(Default)]
pub struct CurrentRound {
    /// None until the proposal to extend is known.
    pub leader: Option<ValidatorId>,
    /// Whether somebody needs this round to run, even with nothing to order.
    pub is_wanted: bool,
    pub proposed: Option<Note>,
    /// Those that have been sent it again because they asked.
    pub answered: ValidatorSet,
    pub promptness: Promptness,
    /// Why this validator has given the round up, if that was its own judgement.
    pub given_up: Option<Reason>,
    /// Present while the round has something to do.
    pub wait: Option<Wait>,
}

impl Replica {
    pub fn new(start: Start) -> Self {
        let schedule = Schedule::new(&start, &crate::PROTOCOL);
        let mut note = start.saved.clone().unwrap_or_else(|| Note::of(&Saved::default()));
        let Saved { voted } = note.read().expect("the checkpoint is this module's own");
        let lock = note.quorum_of(VOTE).map(Option::<&_>::cloned);
        let mut replica = Self {
            me: start.me,
            committee: start.committee,
            schedule,
            origin: start.origin,
            anchor: start.anchor,
            voted,
            timeout: note.votes.pop(),
            lock: lock.clone().unwrap_or_default(),
            round: Round(0),
            current: CurrentRound::default(),
            offers: vec![None; start.committee.numbers()],
            timeouts: Timeouts::new(start.committee),
            round_times: RoundTimes::default(),
            entered_since_certificate: 0,
            doubts: Doubts::default(),
            change: None,
            has_skipped_idle: false,
            resumed: false,
        };
        replica.round = replica.highest().round.next().max(voted).max(replica.timed_out());
        // A saved timeout claims the lock that was refused, so it will never count. One for the next round will.
        if lock.is_err() {
            replica.round = replica.round.next();
        }
        replica
    }

    pub fn locked(&self) -> Place {
        Place::of_lock(self.lock.as_ref(), self.origin)
    }

    /// The highest proposal known to have a quorum: the one to extend.
    pub fn highest(&self) -> Place {
        std::cmp::max_by_key(self.locked(), Place::of_anchor(&self.anchor), |place| place.round)
    }

    pub fn timed_out(&self) -> Round {
        self.timeout.as_ref().map_or(Round(0), |vote| vote.statement.slot.round)
    }

    /// Rounds count as failed from that of the `parent`'s quorum, which is later than its own after a repeat.
    pub fn rota_after(&self, parent: Place, host: &dyn Host) -> Option<Rota<'_>> {
        let proposed = if parent.id == self.anchor.id {
            self.anchor.clone()
        } else {
            host.proposal(parent.id)?.anchor()
        };
        let backed = Anchor { round: parent.round, ..proposed };
        Some(Rota::after(self.committee, self.schedule.succession(), &backed))
    }

    /// Whether the current round's leader has proposed.
    pub fn is_offered(&self) -> bool {
        let offer = self.current.leader.and_then(|leader| self.offers[leader.index()].as_ref());
        offer.is_some_and(|offer| offer.place.round == self.round)
    }

    /// Moves up to `round` if it is later.
    pub fn enter(&mut self, round: Round) {
        if round > self.round {
            self.round = round;
            self.entered_since_certificate = self.entered_since_certificate.saturating_add(1);
            self.current = CurrentRound::default();
        }
    }

    /// Moves up to a `round` that timeouts have opened.
    pub fn enter_after_timeouts(&mut self, round: Round) {
        if round > self.round {
            let is_turn = backstop::holder_of(self.committee, round, 1).is_some();
            let reason = if is_turn { Some(Reason::Overdue) } else { self.current.given_up };
            self.change = Some((round, reason.unwrap_or(Reason::Followed)));
            self.enter(round);
        }
    }

    fn on_note(
        &mut self,
        now: Time,
        sender: ValidatorId,
        note: &Note,
        host: &mut dyn Host,
    ) -> Result<(), Misbehaviour> {
        let lock = note.quorum_of(VOTE)?;
        let wanted = match note.read()? {
            Body::Propose => {
                self.on_proposal(sender, note, host)?;
                None
            }
            Body::Repeat { round } => {
                self.on_repeat(sender, round, note)?;
                None
            }
            Body::Nudge { round } => {
                if round == self.round {
                    self.answer_nudge(sender, host);
                }
                Some(round)
            }
            Body::Timeout => {
                let [vote] = &note.votes[..] else { return Err(Misbehaviour::Malformed) };
                let timeout =
                    Timeout::of(vote).filter(|_| vote.signer == sender).ok_or(Misbehaviour::Malformed)?;
                self.timeouts.record(timeout, vote.clone());
                Some(timeout.round)
            }
        };
        if let Some(lock) = lock {
            self.on_quorum(now, lock.clone(), host);
        }
        self.current.is_wanted |= wanted.is_some_and(|round| round >= self.round);
        Ok(())
    }

    /// Picks up what a restart interrupted.
    fn resume(&mut self, now: Time, host: &mut dyn Host) {
        if let Some(vote) = self.timeout.clone()
            && let Some(timeout) = Timeout::of(&vote)
        {
            self.timeouts.record(timeout, vote);
        }
        if let Some(lock) = self.lock.clone() {
            self.on_quorum(now, lock, host);
        }
    }
}

impl backstop::Steerable for Replica {
    fn take(&mut self, now: Time, event: Event, host: &mut dyn Host) -> Result<(), Misbehaviour> {
        match event {
            Event::Note(sender, note) => self.on_note(now, sender, &note, host)?,
            Event::Quorum(quorum) if quorum.statement.slot.kind == VOTE => self.on_quorum(now, quorum, host),
            Event::Certified(anchor) => {
                self.enter(anchor.round.next());
                self.anchor = anchor;
                self.entered_since_certificate = 0;
            }
            Event::Timer if !std::mem::replace(&mut self.resumed, true) => self.resume(now, host),
            Event::Timer => {
                self.judge_leader(now, host);
                self.on_timer(now, host);
            }
            Event::Suspect(leader, reason) if Some(leader) == self.current.leader => {
                self.on_suspicion(reason, host)
            }
            Event::Split(round) if round == self.round => self.give_up(Reason::Split, host),
            Event::Quorum(_) | Event::Suspect(..) | Event::Split(_) | Event::Ready(_) | Event::Work => {}
        }
        self.schedule.survey(now, host);
        Ok(())
    }

    fn leave_for_turn(&mut self, _now: Time, round: Round, host: &mut dyn Host) {
        self.leave_all_before(round, host);
    }

    fn act(&mut self, now: Time, host: &mut dyn Host) {
        self.follow_timeouts(host);
        self.current.leader = self.rota_after(self.highest(), host).map(|rota| rota.leader(self.round));
        self.propose(now, host);
        self.vote(host);
        self.time_leader(now, host);
        self.watch(now, host);
    }

    fn status(&self) -> Status {
        let judgement = self.current.promptness.timer();
        Status {
            leader: self.current.leader,
            round: self.round,
            timer: self.current.wait.map(|wait| wait.next_at).into_iter().chain(judgement).min(),
            lock: self.locked().id,
            panel: None,
            change: self.change,
        }
    }

    fn checkpoint(&self, summons: &[Verified<Vote>]) -> Note {
        Note {
            votes: summons.iter().chain(&self.timeout).cloned().collect(),
            quorums: self.lock.iter().cloned().collect(),
            ..Note::of(&Saved { voted: self.voted })
        }
    }

    fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    fn schedule_mut(&mut self) -> &mut Schedule {
        &mut self.schedule
    }
}
