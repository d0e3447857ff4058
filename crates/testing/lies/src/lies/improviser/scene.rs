//! What an improviser has learned from the messages that it has seen.

use std::collections::VecDeque;

use switchyard_engine::wire::Message;
use switchyard_hotstuff::Rota;
use switchyard_protocol::backstop;
use switchyard_types::{BatchRef, Claim, Committee, Digest, Round, Statement, ValidatorId, ValidatorSet};

use super::habit::{Aim, Habit, Target, When};
use crate::Dice;
use crate::pen::Pen;

const BATCHES_KEPT: usize = 256;

#[derive(Default)]
pub struct Scene {
    epoch: Digest,
    succession: Vec<ValidatorId>,
    /// The honest validators, in an order on which all liars agree. The first is the victim.
    marked: Vec<ValidatorId>,
    /// The newest round in which a leader has been named, and who should lead after the present one.
    next_leader: (Round, Option<ValidatorId>),
    panel: ValidatorSet,
    /// Newest first.
    batches: VecDeque<BatchRef>,
}

impl Scene {
    /// Takes in a message of anybody's, the liar's own engine included.
    pub fn watch(&mut self, pen: &Pen, from: ValidatorId, message: &Message) {
        if self.epoch != pen.epoch.id {
            let (marked, batches) = (
                Dice::new(pen.cast.plot).sample(pen.honest(), usize::MAX),
                std::mem::take(&mut self.batches),
            );
            *self = Self {
                epoch: pen.epoch.id,
                succession: pen.epoch.succession(),
                marked,
                batches,
                ..Self::default()
            };
        }
        match message {
            Message::Batch(batch, _) => self.keep(BatchRef { id: batch.id(), source: from }),
            Message::Vote { statement: Statement { claim: Claim::Panel(panel), .. }, .. } => {
                self.panel = *panel
            }
            Message::Note { epoch, note, .. } if *epoch == pen.epoch.config.number => {
                let news = if pen.epoch.config.protocol == switchyard_hotstuff::PROTOCOL.name {
                    note.proposals.first().map(|proposal| {
                        let rota = Rota::after(pen.cast.committee, &self.succession, &proposal.anchor());
                        (proposal.round, Some(rota.leader(Round(proposal.round.0.saturating_add(1)))))
                    })
                } else {
                    let asked = note.votes.first().filter(|vote| pen.cast.honest.contains(vote.signer));
                    asked.map(|vote| vote.statement.slot.round).map(|round| (round, Some(self.turn(round))))
                };
                self.next_leader =
                    news.filter(|news| news.0 >= self.next_leader.0).unwrap_or(self.next_leader);
            }
            _ => {}
        }
    }

    fn keep(&mut self, batch: BatchRef) {
        if !self.batches.contains(&batch) {
            self.batches.truncate(BATCHES_KEPT - 1);
            self.batches.push_front(batch);
        }
    }

    /// Who leads `round` under a protocol with a steady leader.
    pub fn turn(&self, round: Round) -> ValidatorId {
        let holder = backstop::holder_of(Committee::new(self.succession.len()), round, 1);
        holder.unwrap_or(self.succession[(round.0 % self.succession.len() as u64) as usize])
    }

    /// The newest first, from the validators that `origins` aims at.
    pub fn batches(&self, pen: &Pen, origins: Aim) -> Vec<BatchRef> {
        self.batches.iter().copied().filter(|batch| self.hits(pen, origins, batch.source)).collect()
    }

    /// The newest first.
    pub fn own_batches(&self, pen: &Pen) -> Vec<BatchRef> {
        self.batches.iter().copied().filter(|batch| !pen.cast.honest.contains(batch.source)).collect()
    }

    /// Whether the habit applies now to a message from or to `peer`.
    pub fn applies(&self, pen: &Pen, habit: &Habit, peer: ValidatorId) -> bool {
        let liar_leads = pen.leader.is_some_and(|leader| !pen.cast.honest.contains(leader));
        let is_time = match habit.when {
            When::Always => true,
            When::LiarLeads => liar_leads,
            When::HonestLeads => !liar_leads,
            When::Spells { period, percent } => {
                let period_us = period.as_micros() as u64;
                pen.network_time.0 % period_us < period_us * percent / 100
            }
        };
        is_time && self.hits(pen, habit.aim, peer)
    }

    pub fn hits(&self, pen: &Pen, aim: Aim, peer: ValidatorId) -> bool {
        let is = |target| {
            let among_first = |count| self.marked.iter().take(count).any(|&marked| marked == peer);
            match target {
                Target::Leader => pen.leader == Some(peer),
                Target::NextLeader => self.next_leader.1 == Some(peer),
                Target::Victim => among_first(1),
                Target::Minority => among_first(pen.cast.committee.liars_max()),
                Target::Stooges => among_first(pen.cast.committee.liars_max() + 1),
                Target::Panel => self.panel.contains(peer),
            }
        };
        pen.cast.honest.contains(peer)
            && match aim {
                Aim::Everybody => true,
                Aim::Only(target) => is(target),
                Aim::AllBut(target) => !is(target),
            }
    }
}
