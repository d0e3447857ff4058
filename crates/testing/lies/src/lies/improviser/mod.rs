//! A liar with no script: a true engine behind a few [`Habit`]s that a seed has drawn. It looks for the holes that
//! nobody has thought of.

mod claims;
mod forks;
mod habit;
mod reuse;
mod scene;

use std::time::Duration;

pub use habit::{Deed, Habit};
use habit::{Subject, size};
use reuse::Scrapbook;
use scene::Scene;
use switchyard_engine::wire::{BatchNumber, Message, WireNote};
use switchyard_types::{Proposal, ProposalId, ValidatorId, encode};

use super::{Lie, Metronome};
use crate::pen::{Envelope, Pen};

const GARBLED_PERCENT: u32 = 20;

pub struct Improviser {
    habits: Vec<(Habit, Memory)>,
    scene: Scene,
    scrapbook: Scrapbook,
}

/// What one habit keeps between its deeds.
#[derive(Default)]
struct Memory {
    metronome: Metronome,
    /// The newest fork and the true proposal that it grew from, so that all are shown the same.
    fork: (ProposalId, Vec<Proposal>),
}

impl Improviser {
    pub fn new(habits: &[Habit]) -> Self {
        let habits = habits.iter().map(|habit| (habit.clone(), Memory::default())).collect();
        Self { habits, scene: Scene::default(), scrapbook: Scrapbook::default() }
    }

    fn say_to(&mut self, pen: &mut Pen, peer: ValidatorId, mut message: Message) {
        let (subject, mut delay, mut is_sent, mut forged) =
            (Subject::of(&message), Duration::ZERO, true, Vec::new());
        for (habit, memory) in &mut self.habits {
            match (&habit.deed, &mut message) {
                _ if !self.scene.applies(pen, habit, peer) => {}
                (Deed::Drop(subjects), _) if subjects.contains(&subject) => is_sent = false,
                (Deed::Delay(subjects, more), _) if subjects.contains(&subject) => delay += *more,
                (Deed::Replay(subjects, after), _) if subjects.contains(&subject) => {
                    post(pen, *after, &[peer], &message)
                }
                (Deed::Garble(subjects), _) if subjects.contains(&subject) => message = garble(pen, message),
                (Deed::State(claim), Message::Heartbeat(heartbeat)) => {
                    claim.write(pen, &self.scene, heartbeat)
                }
                (Deed::Fork(fork), Message::Note { epoch, note, mark }) if subject == Subject::Proposal => {
                    let truth = &note.proposals[0];
                    if memory.fork.0 != truth.id() && memory.metronome.beats(pen.now, fork.gap()) {
                        memory.fork = (truth.id(), fork.grow(pen, &self.scene, truth));
                    }
                    for proposal in memory.fork.1.iter().filter(|_| memory.fork.0 == truth.id()) {
                        // The proofs in a note are about its proposal's parent.
                        let bare = WireNote { body: note.body.clone(), ..WireNote::default() };
                        let note = if proposal.parent == truth.parent { note.clone() } else { bare };
                        let note = WireNote { proposals: vec![proposal.clone()], ..note };
                        forged.push(Message::Note { epoch: *epoch, note, mark: *mark });
                    }
                    is_sent &= fork.keeps_truth;
                }
                _ => {}
            }
        }
        if is_sent {
            pen.send_after(delay, &[peer], &message);
        }
        forged.iter().for_each(|message| post(pen, delay + Duration::from_micros(1), &[peer], message));
    }
}

impl Lie for Improviser {
    fn watch(&mut self, pen: &Pen, from: ValidatorId, message: &Message) {
        self.scene.watch(pen, from, message);
        self.scrapbook.watch(pen, from, message);
    }

    fn hear(&mut self, pen: &mut Pen, from: ValidatorId, mut message: Message) -> Option<Message> {
        let (subject, scene, mut is_heard) = (Subject::of(&message), &self.scene, true);
        for (habit, memory) in &mut self.habits {
            let applies = scene.applies(pen, habit, from);
            match (&habit.deed, &mut message) {
                (Deed::Ignore(subjects), _) if applies && subjects.contains(&subject) => is_heard = false,
                // An engine would fetch the batches that it hears of.
                (Deed::Ignore(subjects), Message::Heartbeat(heartbeat))
                    if subjects.contains(&Subject::Batch) =>
                {
                    heartbeat.overdue.retain(|overdue| !scene.applies(pen, habit, overdue.batch.source));
                    heartbeat.holdings.retain(|holdings| !scene.applies(pen, habit, holdings.origin));
                }
                (Deed::Mishear(claim), Message::Heartbeat(heartbeat)) if applies => {
                    claim.write(pen, scene, heartbeat)
                }
                (Deed::Replay(subjects, after), _)
                    if subjects.contains(&subject)
                        && pen.cast.honest.contains(from)
                        && memory.metronome.beats(pen.now, super::TICK) =>
                {
                    let to = aimed_at(pen, scene, habit);
                    post(pen, *after, &to, &message);
                }
                _ => {}
            }
        }
        is_heard.then_some(message)
    }

    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        self.watch(pen, pen.cast.me, &message);
        to.iter().for_each(|&peer| self.say_to(pen, peer, message.clone()));
    }

    fn tick(&mut self, pen: &mut Pen) {
        for (habit, memory) in &mut self.habits {
            let message = match &habit.deed {
                Deed::Reuse(reuse) if memory.metronome.beats(pen.now, reuse.gap) => {
                    reuse.compose(pen, &self.scene, &self.scrapbook)
                }
                Deed::Offer { transfers, gap }
                    if memory.metronome.beats(pen.now, *gap * pen.liars().len() as u32) =>
                {
                    Some(Message::Batch(pen.junk(*transfers), BatchNumber::default()))
                }
                _ => None,
            };
            let Some(message) = message else { continue };
            self.scene.watch(pen, pen.cast.me, &message);
            let to = aimed_at(pen, &self.scene, habit);
            if !to.is_empty() {
                pen.send(&[to, pen.accomplices()].concat(), &message);
            }
        }
    }
}

fn aimed_at(pen: &Pen, scene: &Scene, habit: &Habit) -> Vec<ValidatorId> {
    pen.cast.honest.iter().filter(|&peer| scene.applies(pen, habit, peer)).collect()
}

/// Sends a message as it is, which no other lie then changes.
fn post(pen: &mut Pen, delay: Duration, to: &[ValidatorId], message: &Message) {
    pen.post(delay, Envelope { to: to.to_vec(), lane: message.lane(), frame: message.encode() });
}

fn garble(pen: &mut Pen, message: Message) -> Message {
    if !pen.dice.percent(GARBLED_PERCENT) {
        return message;
    }
    let (mut frame, number) = (encode(&message), size(&mut pen.dice, u64::MAX).to_le_bytes());
    let (place, width) = (pen.dice.below(frame.len()), pen.dice.pick(&[1, 2, 4, 8]));
    frame[place..].iter_mut().zip(&number[..width]).for_each(|(byte, new)| *byte = *new);
    Message::decode(&frame).unwrap_or(message)
}
