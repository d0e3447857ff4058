//! The moves that an improviser can make, and how a seed picks among them. A habit names no protocol.

use std::time::Duration;

use switchyard_engine::wire::Message;
use switchyard_types::SEAL;

use super::claims::Claim;
use super::forks::Fork;
use super::reuse::Reuse;
use crate::{Dice, Kind};

const DELAYS_MS: &[u64] = &[5, 30, 80, 150, 250, 450, 900, 1_900, 5_000];

/// One thing that all the liars keep doing.
#[derive(Clone, Debug)]
pub struct Habit {
    pub deed: Deed,
    pub aim: Aim,
    pub when: When,
}

#[derive(Clone, Debug)]
pub enum Deed {
    /// Keeps these from its own engine.
    Ignore(Vec<Subject>),
    Drop(Vec<Subject>),
    Delay(Vec<Subject>, Duration),
    /// Sends these again after a while, whoever first sent them.
    Replay(Vec<Subject>, Duration),
    /// Writes an extreme number somewhere in one message of five.
    Garble(Vec<Subject>),
    /// Says this of itself.
    State(Claim),
    /// Tells its own engine that others have said this, and so steers it.
    Mishear(Claim),
    Fork(Fork),
    Reuse(Reuse),
    /// Offers a batch of its own at this interval. Its accomplices always get it.
    Offer {
        transfers: usize,
        gap: Duration,
    },
    /// Tells a lie that has a script, to everybody and always.
    Tell(Kind),
}

/// Whose messages a deed applies to. Accomplices are always spared.
#[derive(Clone, Copy, Debug)]
pub enum Aim {
    Everybody,
    Only(Target),
    AllBut(Target),
}

#[derive(Clone, Copy, Debug)]
pub enum Target {
    Leader,
    NextLeader,
    Victim,
    /// The victim and others, as many as may lie.
    Minority,
    /// One more than that, which with the liars is a bare quorum.
    Stooges,
    /// Those on the newest panel.
    Panel,
}

#[derive(Clone, Copy, Debug)]
pub enum When {
    Always,
    LiarLeads,
    HonestLeads,
    /// For this share of each period.
    Spells {
        period: Duration,
        percent: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    Proposal,
    /// Any other note, such as a complaint.
    Note,
    Vote,
    Seal,
    Batch,
    Heartbeat,
    Pong,
    Request,
    Answer,
    /// What is passed on for others.
    Relayed,
    Other,
}

impl Subject {
    const ALL: [Self; 11] = [
        Self::Proposal,
        Self::Note,
        Self::Vote,
        Self::Seal,
        Self::Batch,
        Self::Heartbeat,
        Self::Pong,
        Self::Request,
        Self::Answer,
        Self::Relayed,
        Self::Other,
    ];

    pub fn of(message: &Message) -> Self {
        match message {
            Message::Note { note, .. } if !note.proposals.is_empty() => Self::Proposal,
            Message::Note { .. } => Self::Note,
            Message::Vote { statement, .. } if statement.slot.kind == SEAL => Self::Seal,
            Message::Vote { .. } => Self::Vote,
            Message::Batch(..) => Self::Batch,
            Message::Heartbeat(_) => Self::Heartbeat,
            Message::Pong { .. } => Self::Pong,
            Message::Request(_) | Message::Lacking { .. } => Self::Request,
            Message::Fetched(..) | Message::Bundle(_) | Message::Proposals { .. } | Message::Stored(_) => {
                Self::Answer
            }
            Message::Shard(_) | Message::Quorum { .. } => Self::Relayed,
            _ => Self::Other,
        }
    }

    /// All but those by which a validator seems alive.
    fn work() -> Vec<Self> {
        Self::ALL.into_iter().filter(|subject| ![Self::Heartbeat, Self::Pong].contains(subject)).collect()
    }

    fn draw(dice: &mut Dice) -> Vec<Self> {
        match dice.pick(&[1, 1, 2, 3, 5, 0, 0]) {
            0 => Self::work(),
            count => dice.sample(Self::ALL, count),
        }
    }
}

impl Habit {
    /// What the liars of one run do. Most begin with what any liar wants: to lead, to keep its friends in the
    /// lead, and to leave somebody's payments out. Many shun somebody, keep their votes back, say something
    /// false or make up proposals. The rest is chance.
    pub fn draw_several(dice: &mut Dice) -> Vec<Self> {
        let always = |deed, aim| Self { deed, aim, when: When::Always };
        let loyal = |deed| Self { deed, aim: Aim::Everybody, when: When::LiarLeads };
        let censored = dice.pick(&[Aim::Everybody, Aim::Only(Target::Victim)]);
        let usual = [
            always(Deed::Tell(Kind::Nearby), Aim::Everybody),
            always(Deed::Ignore(vec![Subject::Batch]), censored),
            loyal(Deed::Drop(vec![Subject::Note])),
        ];
        let shunned = Aim::Only(dice.pick(&[Target::Leader, Target::NextLeader, Target::Victim]));
        let common = [
            always(Deed::Drop(Subject::work()), shunned),
            always(Deed::Drop(vec![Subject::Vote, Subject::Seal]), Aim::Everybody),
            always(Deed::State(Claim::draw(dice)), Aim::Everybody),
            always(Deed::Fork(Fork::draw(dice)), Aim::draw(dice)),
        ];
        let mut habits: Vec<_> = usual.into_iter().filter(|_| dice.percent(60)).collect();
        habits.extend(common.into_iter().filter(|_| dice.percent(25)));
        habits.extend((0..dice.pick(&[1, 1, 1, 2, 2, 3, 5])).map(|_| Self::draw(dice)));
        habits
    }

    pub fn draw(dice: &mut Dice) -> Self {
        let when = match dice.below(10) {
            0..6 => When::Always,
            6 => When::LiarLeads,
            7 => When::HonestLeads,
            _ => When::Spells { period: delay(dice) * 4, percent: dice.pick(&[20, 50, 90]) },
        };
        Self { deed: Deed::draw(dice), aim: Aim::draw(dice), when }
    }
}

impl Deed {
    fn draw(dice: &mut Dice) -> Self {
        match dice.below(24) {
            0..2 => Self::Ignore(Subject::draw(dice)),
            2..8 => Self::Drop(Subject::draw(dice)),
            8..10 => Self::Delay(Subject::draw(dice), delay(dice)),
            10 => Self::Replay(Subject::draw(dice), delay(dice)),
            11 => Self::Garble(Subject::draw(dice)),
            12..15 => Self::State(Claim::draw(dice)),
            15 => Self::Mishear(dice.pick(&[
                Claim::NotVoting,
                Claim::Cramped,
                Claim::Withholders(Aim::Everybody),
            ])),
            16..19 => Self::Fork(Fork::draw(dice)),
            19..21 => Self::Reuse(Reuse::draw(dice)),
            21 => {
                let transfers = dice.pick(&[1, 1, 100, 2_000]);
                Self::Offer { transfers, gap: delay(dice).max(Duration::from_millis(transfers as u64 / 4)) }
            }
            _ => Self::Tell(
                dice.pick(&[Kind::LAWFUL, &[Kind::Equivocate, Kind::Gerrymander, Kind::Misdeal]].concat()),
            ),
        }
    }
}

impl Aim {
    fn draw(dice: &mut Dice) -> Self {
        use Target::*;
        let target = dice.pick(&[Leader, NextLeader, NextLeader, Victim, Minority, Stooges, Panel]);
        dice.pick(&[
            Self::Everybody,
            Self::Everybody,
            Self::Only(target),
            Self::Only(target),
            Self::AllBut(target),
        ])
    }
}

pub fn delay(dice: &mut Dice) -> Duration {
    Duration::from_millis(dice.pick(DELAYS_MS))
}

/// A size around one of the powers of two at which limits lie, up to `max`.
pub fn size(dice: &mut Dice, max: u64) -> u64 {
    let power = 1u64 << dice.below(max.ilog2() as usize + 1);
    dice.pick(&[0, power - 1, power, power + 1, max, max]).min(max)
}
