//! The backstop: what a Byzantine module does once work is long [overdue](Conditions::overdue). Ranks, benches, panels and short
//! timeouts only make a network quicker. The promise of progress rests on these rules alone.
//!
//! Every millionth round opens a *turn*, whose *holder* follows from the turn's number and from nothing else. A
//! module's own changes of leader use the rounds in between. So no old complaint can skip a turn, or bring one back.
//!
//! # Rules
//!
//! 1. **Demand the next turn** while work is overdue, if your last turn began a whole wait ago, or if its holder
//!    leads and is absent or convicted. Nothing but a later turn starts that wait again. A demand binds nobody.
//! 2. **Enter a turn** that more validators than can lie have demanded. Those demands are its *summons*.
//!    Repeat it to whoever has not entered, until the turn has a certificate. In a large network those copies would be a
//!    flood, so *offer* it instead: demand the turn yourself, and repeat that one vote. Whoever is still behind a round
//!    trip after hearing of a later turn asks the f + 1 that say they are furthest ahead.
//! 3. **Leave the holder alone.** While work is overdue, blame a holder for nothing but rule 1.
//! 4. **Turns outlive the epoch.** While work is overdue in a new epoch, demand your last turn again for the rest of its wait.
//! 5. **Agree again.** A restart forgets the turns of earlier epochs, so honest demands may differ. If yours has gone
//!    unanswered for a wait, demand the furthest turn that more validators than can lie have demanded or passed.
//! 6. **One turn in k gets longer** after more than k have failed in a row, in case the wait is too short. If all did,
//!    an outage would leave long waits for the liars' turns that follow it. Here k is the least number above f that
//!    shares no factor with n, so that the long turns come to every validator, and not to a few that may all lie.
//!
//! # What they give
//!
//! Let the network be stable, and some work be overdue at every honest validator from some time on. Let T be the
//! last turn that any of them has entered by then. No honest validator has demanded more than T + 1, so there is no
//! summons beyond it (2).
//!
//! *Each turn ends.* Once one honest validator has entered a turn, all have within a resend and a delay (2). In a large
//! network it can take two round trips more: liars can claim to be ahead, but the furthest honest validator is among
//! those asked. A wait later all demand the next (1, 4), and their demands are its summons.
//!
//! *An honest holder's turn lasts.* To leave it takes an honest complaint or demand. Rule 3 forbids the first. The
//! second comes a whole wait after the first honest validator entered, since on a stable network an honest holder is
//! neither absent nor convicted.
//!
//! Any f + 1 turns in a row have f + 1 different holders. So one of T + 1 to T + f + 1 is honest, and begins within
//! f + 1 waits and delays, or three waits more after an outage (6). Each module shows that such a holder certifies the work
//! within its wait.
//!
//! That takes the vote of every honest validator, and a lying leader may have kept one behind. While it catches up no
//! quorum forms without the liars, and so the turns go on. The bound then counts from when it has caught up.
//!
//! A validator that has forgotten T demands another turn. A demand counts only for the turn that it names, so that lets
//! liars move the rotation once, and never step by step past the honest holders. Whoever enters a turn remembers it
//! in place of T, and the argument starts again from there.

mod wrapper;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::wrapper::{Steerable, wrap};
use crate::*;

/// The kind of a demand. A module's own kinds are lower.
pub const DEMAND: u8 = KINDS_MAX - 1;
pub const ROUNDS_PER_TURN: u64 = 1_000_000;
/// The wait already follows measured delays, and a longer one would outlast the fault that caused it.
const DOUBLINGS_MAX: u32 = 2;
/// A network is large if a summons for everybody would come to more demands, which is beyond 96 validators.
const DEMANDS_PER_RESEND_MAX: usize = 3072;
/// No module's own note begins with this byte.
const TAG: u8 = u8::MAX;

/// A note's body. Its votes are demands: none, the sender's own, or a summons.
#[derive(BorshSerialize, BorshDeserialize)]
struct Body {
    tag: u8,
    /// The last turn that the sender has entered in this epoch.
    entered: u64,
    purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Purpose {
    Tells,
    /// The sender has a summons, and does not know whether the receiver needs it.
    Offers,
    Asks,
}

/// The part of the backstop that outlives an epoch.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Rotation {
    turn: u64,
    /// None if that turn is over.
    began: Option<Time>,
    /// Turns entered since work was last not overdue.
    failures: u32,
}

struct Backstop {
    me: ValidatorId,
    committee: Committee,
    origin: ProposalId,
    /// The newest demand that each validator has sent itself.
    demands: Vec<Option<Verified<Vote>>>,
    /// The last turn that each validator has entered in this epoch, by its own word.
    entered: Vec<u64>,
    /// Of the last turn that had one, until that turn has a certificate.
    summons: Vec<Verified<Vote>>,
    resend_summons_at: Time,
    /// Who has been sent the summons on request since the last resend.
    answered: ValidatorSet,
    /// A peer has said that it is in a later turn.
    is_outrun: bool,
    /// The furthest such turn, and when to ask unless this validator has reached it.
    awaited: Option<(u64, Time)>,
    /// Present while this validator wants a turn.
    wish: Option<Wish>,
}

#[derive(Clone, Copy)]
struct Wish {
    turn: u64,
    since: Time,
    resend_at: Time,
}

/// The number of the last turn that opens at or before `round`. Turn 0 has no holder.
pub fn turn_of(round: Round) -> u64 {
    round.0 / ROUNDS_PER_TURN
}

/// Who leads `round`, if it is among the first `rounds` of a turn.
pub fn holder_of(committee: Committee, round: Round, rounds: u64) -> Option<ValidatorId> {
    let (turn, size) = (turn_of(round), committee.size() as u64);
    // Validators with neighbouring numbers tend to fail together, so a long stride keeps them apart.
    (turn > 0 && round.0 % ROUNDS_PER_TURN < rounds)
        .then(|| committee.in_turn(turn % size * stride_from(size * 5 / 13, committee)))
}

/// The first number from `least` on whose multiples come to every validator.
fn stride_from(least: u64, committee: Committee) -> u64 {
    let size = committee.size() as u64;
    let is_coprime =
        |stride: &u64| (2..=*stride).all(|by| !stride.is_multiple_of(by) || !size.is_multiple_of(by));
    (least.max(1)..).find(is_coprime).expect("one more than the size will do")
}

fn opening(turn: u64) -> Round {
    Round(turn * ROUNDS_PER_TURN)
}

fn demanded(demand: &Vote) -> u64 {
    turn_of(demand.statement.slot.round)
}

impl Backstop {
    /// Takes its summons out of the saved checkpoint.
    fn new(start: &mut Start) -> Self {
        let is_demand = |vote: &mut Verified<Vote>| vote.statement.slot.kind == DEMAND;
        Self {
            me: start.me,
            committee: start.committee,
            origin: start.origin,
            demands: vec![None; start.committee.numbers()],
            entered: vec![0; start.committee.numbers()],
            summons: start.saved.iter_mut().flat_map(|saved| saved.votes.extract_if(.., is_demand)).collect(),
            resend_summons_at: start.now,
            answered: ValidatorSet::default(),
            is_outrun: false,
            awaited: None,
            wish: None,
        }
    }

    /// Whether `note` is for [`Self::on_note`].
    fn owns(note: &Note) -> bool {
        note.body.first() == Some(&TAG)
    }

    fn on_note(&mut self, sender: ValidatorId, note: Note, host: &mut dyn Host) -> Result<(), Misbehaviour> {
        let Body { entered, purpose, .. } = note.read()?;
        let turn = note.votes.first().map_or(0, |first| demanded(first));
        require(note.votes.iter().all(|vote| vote.statement == self.demand(turn)), "demands name one turn")?;
        let signers: ValidatorSet = note.votes.iter().map(|vote| vote.signer).collect();
        let is_summons = signers.len() == note.votes.len() && signers.len() == self.committee.liars_max() + 1;
        match &note.votes[..] {
            [] => {}
            [own] if own.signer == sender => self.count(own.clone()),
            _ if !is_summons => return Err(Misbehaviour::Malformed),
            _ if turn > self.entered[self.me.index()] => self.summons = note.votes,
            _ => {}
        }
        let own = self.entered[self.me.index()];
        if is_summons && turn <= own || purpose == Purpose::Offers && entered <= own {
            host.send(Recipient::One(sender), self.note(Vec::new()), Release::Now);
        } else if purpose == Purpose::Asks && !self.summons.is_empty() && !self.answered.contains(sender) {
            self.answered.insert(sender);
            host.send(Recipient::One(sender), self.note(self.summons.clone()), Release::Now);
        }
        self.is_outrun |= entered > own && self.is_large();
        self.entered[sender.index()] = entered;
        Ok(())
    }

    /// For a leader that the core suspects.
    fn on_suspicion(
        &self,
        leader: ValidatorId,
        reason: Reason,
        reputation: &mut Reputation,
        host: &dyn Host,
    ) {
        let rotation = &mut reputation.rotation;
        let is_holder = holder_of(self.committee, opening(rotation.turn), 1) == Some(leader);
        if is_holder
            && matches!(reason, Reason::Absent | Reason::Convicted)
            && host.conditions().overdue().is_some()
        {
            rotation.began = None;
        }
    }

    /// It runs on every event, with the module's round and its anchor's. Returns the round that the module must go to.
    fn step(
        &mut self,
        now: Time,
        round: Round,
        certified: Round,
        reputation: &mut Reputation,
        host: &mut dyn Host,
    ) -> Option<Round> {
        self.enter(now, turn_of(round), reputation, host);
        match host.conditions().overdue() {
            Some(wait) => self.make_demand(now, wait, reputation.rotation, host),
            None => (reputation.rotation.failures, self.wish) = (0, None),
        }
        self.ask_for_summons(now, host);
        let summoned = demanded(self.summons.first()?);
        self.enter(now, summoned, reputation, host);
        if summoned <= turn_of(certified) || summoned < turn_of(round) {
            self.summons.clear();
        } else if now >= self.resend_summons_at {
            self.resend_summons_at = now + resend_interval(host);
            self.answered = ValidatorSet::default();
            let note =
                if self.is_large() { self.offer(summoned, host) } else { self.note(self.summons.clone()) };
            for absent in self.committee.validators().filter(|peer| self.entered[peer.index()] < summoned) {
                host.send(Recipient::One(absent), note.clone(), Release::Now);
            }
        }
        Some(opening(summoned)).filter(|opening| *opening > round)
    }

    fn is_large(&self) -> bool {
        self.committee.size() * (self.committee.liars_max() + 1) > DEMANDS_PER_RESEND_MAX
    }

    /// Rule 2. The offers of f + 1 validators are a summons themselves, so a laggard seldom needs to ask.
    fn offer(&mut self, turn: u64, host: &mut dyn Host) -> Note {
        let me = self.me.index();
        if self.demands[me].as_ref().is_none_or(|own| demanded(own) < turn) {
            self.demands[me] = host.sign(self.demand(turn));
        }
        self.note_that(Purpose::Offers, self.demands[me].iter().cloned().collect())
    }

    /// Rule 2.
    fn ask_for_summons(&mut self, now: Time, host: &mut dyn Host) {
        let (entered, own) = (&self.entered, self.entered[self.me.index()]);
        if self.awaited.take_if(|(_, ask_at)| *ask_at <= now).is_some_and(|(turn, _)| turn > own) {
            let mut ahead: Vec<_> =
                self.committee.validators().filter(|peer| entered[peer.index()] > own).collect();
            ahead.sort_by_key(|peer| std::cmp::Reverse(entered[peer.index()]));
            for &peer in ahead.iter().take(self.committee.liars_max() + 1) {
                host.send(Recipient::One(peer), self.note_that(Purpose::Asks, Vec::new()), Release::Now);
            }
        }
        if self.awaited.is_none() && std::mem::take(&mut self.is_outrun) {
            self.awaited =
                entered.iter().max().map(|&furthest| (furthest, now + host.conditions().round_trip()));
        }
    }

    /// Rules 1, 4, 5 and 6.
    fn make_demand(&mut self, now: Time, wait: Duration, rotation: Rotation, host: &mut dyn Host) {
        let span = stride_from(self.committee.liars_max() as u64 + 1, self.committee) as u32;
        let doublings = DOUBLINGS_MAX.min(rotation.failures.saturating_sub(1) / span);
        let wait = if rotation.turn.is_multiple_of(span.into()) { wait * (1 << doublings) } else { wait };
        let turn = rotation.turn + u64::from(rotation.began.is_none_or(|began| now - began >= wait));
        if turn <= self.entered[self.me.index()] {
            return;
        }
        let wish =
            self.wish.filter(|wish| wish.turn == turn).unwrap_or(Wish { turn, since: now, resend_at: now });
        if now < wish.resend_at {
            return;
        }
        self.wish = Some(Wish { resend_at: now + resend_interval(host), ..wish });
        let turn = if now - wish.since < wait { turn } else { turn.max(self.furthest_sure_demand()) };
        // After a restart, the core signs no demand below the furthest that it has signed.
        let demand = (turn..).find_map(|turn| host.sign(self.demand(turn))).expect("a further one is new");
        host.send(Recipient::Others, self.note(vec![demand.clone()]), Release::Now);
        self.count(demand);
    }

    fn furthest_sure_demand(&self) -> u64 {
        let mut turns: Vec<_> = self.demands.iter().flatten().map(|demand| demanded(demand)).collect();
        turns.sort_unstable();
        turns.into_iter().nth_back(self.committee.liars_max()).unwrap_or(0)
    }

    /// Rule 2.
    fn count(&mut self, demand: Verified<Vote>) {
        let (signer, statement) = (demand.signer, demand.statement);
        self.demands[signer.index()] = Some(demand);
        let alike: Vec<_> =
            self.demands.iter().flatten().filter(|other| other.statement == statement).collect();
        if let Some(summons) = alike.get(..=self.committee.liars_max())
            && turn_of(statement.slot.round) > self.entered[self.me.index()]
        {
            self.summons = summons.iter().copied().cloned().collect();
        }
    }

    fn enter(&mut self, now: Time, turn: u64, reputation: &mut Reputation, host: &mut dyn Host) {
        if turn <= self.entered[self.me.index()] {
            return;
        }
        (self.entered[self.me.index()], self.answered) = (turn, ValidatorSet::default());
        host.send(Recipient::Others, self.note(Vec::new()), Release::WhenDurable);
        // Most will have said by then that they need no summons.
        self.resend_summons_at = now + host.conditions().round_trip();
        // An epoch's end can leave validators one turn apart, and that must give no holder a second wait.
        if ![turn, turn + 1].contains(&reputation.rotation.turn) {
            let failures = reputation.rotation.failures + 1;
            reputation.rotation = Rotation { turn, began: Some(now), failures };
            if !self.summons.is_empty() {
                reputation.backstop_acted(now);
            }
        }
    }

    fn demand(&self, turn: u64) -> Statement {
        Place { round: opening(turn), sequence: Sequence(0), id: self.origin }.vote(DEMAND)
    }

    fn note(&self, votes: Vec<Verified<Vote>>) -> Note {
        self.note_that(Purpose::Tells, votes)
    }

    fn note_that(&self, purpose: Purpose, votes: Vec<Verified<Vote>>) -> Note {
        Note { votes, ..Note::of(&Body { tag: TAG, entered: self.entered[self.me.index()], purpose }) }
    }
}

/// Sends a leader's proposal. While work is overdue it also goes to each validator by itself, past any relay.
pub fn send_proposal(committee: Committee, me: ValidatorId, note: Note, host: &mut dyn Host) {
    let direct = host.conditions().overdue().map(|_| note.clone());
    host.send(Recipient::Others, note, Release::Now);
    if let Some(note) = direct {
        for peer in committee.validators().filter(|peer| *peer != me) {
            host.send(Recipient::One(peer), note.clone(), Release::Now);
        }
    }
}
