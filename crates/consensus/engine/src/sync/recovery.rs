//! Decides at each start whether this validator may sign. An old disk looks like a current one, so it asks
//! its peers how far they have seen it sign. One that may have forgotten a vote waits for a new epoch.

use std::time::Duration;

use switchyard_protocol::Reported;
use switchyard_types::{
    Action, Commit, Committee, Decision, Entry, Epoch, FaultModel, Mark, Outcome, ProposalId, Rejoin,
    StartId, Step, Time, ValidatorId, start_id,
};

use crate::Phase;
use crate::tuning::{FULL_QUORUM_WAIT, REJOIN_REPEAT};
use crate::wire::Position;

enum State {
    Asking,
    /// It may have forgotten a vote, for this reason.
    Following(String),
    /// Its ledger falls short of its log, for this reason. It is as one that follows, but asks for no rejoin.
    StandingStill(String),
    Voting {
        since: Time,
    },
}

pub struct Recovery {
    state: State,
    started: Time,
    vouched: bool,
    has_suggested_vouching: bool,
    /// How far the log reached at the start.
    pub logged: Mark,
    /// What the mark held then.
    pub marked: Mark,
    /// Only checkpoints beyond this mark know that it has been readmitted.
    pub readmitted_at: Option<Mark>,
    /// The position of each peer that has reported with its own disk intact.
    reports: Vec<Option<Position>>,
    /// What each had saved, and where it was then.
    reported: Vec<Option<(Position, Reported)>>,
    next_rejoin: Time,
    /// A rejoin of its has been refused as too soon, since it last voted.
    pub is_rationed: bool,
    /// This start, as a rejoin names it.
    start: Rejoin,
    /// As a decision names it. It outlasts a start from a snapshot within the process, until the validator votes.
    pub id: StartId,
    /// How old that id was when this engine started.
    earlier_uptime: Duration,
    has_voted: bool,
    /// It follows only because it has sealed a decision without a rollback, and so has forgotten nothing.
    pub follows_intact: bool,
    /// The members want it to take part in a recovery.
    pub is_summoned: bool,
    /// Some client says so, perhaps without their approvals.
    pub is_drafted: bool,
    /// The proposals of the decisions that name this start.
    readmitting: Vec<ProposalId>,
}

impl Recovery {
    pub fn new(
        now: Time,
        committee: Committee,
        start: Rejoin,
        earlier_start: Option<(StartId, Duration)>,
        logged: Mark,
        vouched: bool,
    ) -> Self {
        let (has_suggested_vouching, next_rejoin, readmitting) = Default::default();
        let (id, earlier_uptime) = earlier_start.unwrap_or((start_id(start.nonce), Duration::ZERO));
        let (state, reports) = (State::Asking, vec![None; committee.numbers()]);
        Self {
            state,
            started: now,
            vouched,
            has_suggested_vouching,
            logged,
            marked: logged,
            readmitted_at: None,
            reports,
            reported: vec![None; committee.numbers()],
            next_rejoin,
            is_rationed: false,
            start,
            id,
            earlier_uptime,
            has_voted: false,
            follows_intact: false,
            is_summoned: false,
            is_drafted: false,
            readmitting,
        }
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.reports.resize_with(committee.numbers(), Default::default);
        self.reported.resize_with(committee.numbers(), Default::default);
    }

    /// Of the start that a decision names.
    pub fn uptime(&self, now: Time) -> Duration {
        self.earlier_uptime + (now - self.started)
    }

    pub fn is_asking(&self) -> bool {
        matches!(self.state, State::Asking)
    }

    /// Whether peers that are up may have yet to be heard.
    pub fn is_young(&self, now: Time) -> bool {
        now - self.started < FULL_QUORUM_WAIT
    }

    /// Whether some validator that is running may not have been heard yet.
    pub fn is_hearing(&self, now: Time) -> bool {
        now - self.started < crate::tuning::HEARING
    }

    pub fn voting_since(&self) -> Option<Time> {
        match self.state {
            State::Voting { since } => Some(since),
            _ => None,
        }
    }

    pub fn amnesia(&self) -> Option<&str> {
        match &self.state {
            State::Following(reason) | State::StandingStill(reason) => Some(reason),
            _ => None,
        }
    }

    pub fn awaits_report_of(&self, peer: ValidatorId) -> bool {
        self.is_asking() && self.reports[peer.index()].is_none()
    }

    /// The lowest position counts: a peer may have crashed since, and lost a certificate that it alone held.
    pub fn take_report(&mut self, peer: ValidatorId, position: Position, saved: Option<Reported>) {
        self.reported[peer.index()] = saved.map(|saved| (position, saved));
        let known = self.reports[peer.index()].get_or_insert(position);
        *known = position.min(*known);
    }

    /// For the first module of this process, which starts at `own`. In a Byzantine epoch no peer's word is taken.
    pub fn take_reported(&mut self, epoch: &Epoch, own: Position) -> Vec<Reported> {
        let counts = |its: &Position| {
            (its.epoch, its.era) == (own.epoch, own.era) && epoch.config.model == FaultModel::Crash
        };
        let reported = self.reported.iter_mut().filter_map(Option::take);
        reported.filter(|(position, _)| counts(position)).map(|(_, saved)| saved).collect()
    }

    pub fn follow(&mut self, reason: String) {
        (self.state, self.follows_intact) = (State::Following(reason), false);
    }

    /// As at a start whose log reaches that mark.
    pub fn ask(&mut self, logged: Mark) {
        (self.state, self.logged) = (State::Asking, logged);
        self.reports.fill(None);
    }

    pub fn stand_still(&mut self, reason: String) {
        self.state = State::StandingStill(reason);
    }

    pub fn stands_still(&self) -> bool {
        matches!(self.state, State::StandingStill(_))
    }

    pub fn start_voting(&mut self, now: Time) {
        (self.state, self.has_voted, self.is_rationed) = (State::Voting { since: now }, true, false);
    }

    pub fn unused_start(&self) -> Option<StartId> {
        (!self.has_voted).then_some(self.id)
    }

    pub fn take_summons(&mut self, start: StartId, is_approved: bool) {
        self.is_drafted |= start == self.id;
        self.is_summoned |= start == self.id && is_approved;
    }

    /// From now on only a later draft names it, as after a restart.
    pub fn take_new_name(&mut self) {
        self.id = start_id(u128::from_le_bytes(*self.id.0.first_chunk().expect("a digest has 32 bytes")));
        self.readmitting.clear();
    }

    pub fn is_named_by(&self, decision: &Decision) -> bool {
        decision.starts.contains(&(self.start.validator, self.id))
    }

    /// Whether a validator that is `Following` should ask for a new epoch now. It asks again until it has one.
    pub fn take_turn_to_rejoin(&mut self, now: Time) -> bool {
        let is_due = matches!(self.state, State::Following(_)) && now >= self.next_rejoin;
        if is_due {
            self.put_off_rejoin(now);
        }
        is_due
    }

    pub fn look_for_refused_rejoin(&mut self, step: &Step) {
        if self.amnesia().is_some() && step.execution.outcomes.contains(&Outcome::TooSoon) {
            let is_own = |entry: &Entry| matches!(entry.submission.content.action, Action::Rejoin(rejoin) if rejoin == self.start);
            let mut entries = step.blocks().into_iter().flat_map(|block| block.entries);
            self.is_rationed |= entries.any(|entry| is_own(&entry) && entry.outcomes == [Outcome::TooSoon]);
        }
    }

    pub fn put_off_rejoin(&mut self, now: Time) {
        self.next_rejoin = now + REJOIN_REPEAT;
    }

    /// It must name this start.
    pub fn take_decision(&mut self, decision: &Decision) {
        let proposal = decision.proposal().id();
        if !self.readmitting.contains(&proposal) {
            self.is_summoned = true;
            self.readmitting.push(proposal);
        }
    }

    /// Whether this is the proposal of a decision that names this start.
    pub fn awaits(&self, proposal: ProposalId) -> bool {
        self.readmitting.contains(&proposal)
    }

    /// Whether a validator that is `Following` may vote in the epoch that `commit` opens. If what ended the last
    /// one names this start, the new epoch is younger than this start, so the validator cannot have voted in it.
    pub fn is_readmitted(&self, commit: &Commit, opened: &Epoch) -> bool {
        let is_decided = |step: &Step| self.awaits(step.proposal.id()) && !step.execution.headers.is_empty();
        self.amnesia().is_some()
            && (opened.config.rejoined.contains(&self.start) || commit.steps.iter().any(is_decided))
    }

    /// A report counts once this validator has come as far, which leaves a liar's inflated one out.
    fn reports_covered(&self, epoch: &Epoch, position: Position) -> usize {
        let reports = epoch.committee().validators().filter_map(|member| self.reports[member.index()]);
        reports.filter(|report| *report <= position).count()
    }

    /// Any quorum that this validator has been in must hold an honest reporter. In a crash epoch it is enough
    /// that they outnumber those outside a quorum, and only the operator's word makes up for fewer.
    fn reports_needed(&self, now: Time, epoch: &Epoch) -> usize {
        let (validators, quorum) = (epoch.committee().size(), epoch.quorum());
        let needed = match epoch.config.model {
            _ if self.vouched => quorum - 1,
            FaultModel::Crash => validators - quorum + 1,
            FaultModel::Byzantine => quorum - usize::from(!self.is_young(now)),
        };
        needed.min(validators - 1)
    }

    /// That every peer has answered is not enough: all the witnesses of a rollback may have lost their disks.
    pub fn is_complete(&self, now: Time, epoch: &Epoch, position: Position) -> bool {
        self.is_asking() && self.reports_covered(epoch, position) >= self.reports_needed(now, epoch)
    }

    /// True once, when the validator has waited a while for a report that its operator's word could replace.
    pub fn take_turn_to_suggest_vouching(&mut self, now: Time, epoch: &Epoch, position: Position) -> bool {
        let is_due = !self.is_young(now) && self.may_vouch(now, epoch, position);
        is_due && !std::mem::replace(&mut self.has_suggested_vouching, true)
    }

    fn may_vouch(&self, now: Time, epoch: &Epoch, position: Position) -> bool {
        let enough_with_word = epoch.quorum() - 1..self.reports_needed(now, epoch);
        self.is_asking()
            && epoch.config.model == FaultModel::Crash
            && enough_with_word.contains(&self.reports_covered(epoch, position))
    }

    pub fn phase(&self, now: Time, epoch: &Epoch, position: Position) -> Phase {
        match &self.state {
            State::Asking => Phase::Recovering {
                reports: self.reports_covered(epoch, position),
                reports_needed: self.reports_needed(now, epoch),
                may_vouch: self.may_vouch(now, epoch, position),
            },
            State::Following(reason) | State::StandingStill(reason) => {
                Phase::Following { reason: reason.clone() }
            }
            State::Voting { .. } => Phase::Voting,
        }
    }
}
