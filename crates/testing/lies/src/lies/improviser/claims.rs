//! What a heartbeat can be made to say. Nobody can check any of it.

use switchyard_engine::wire::{Heartbeat, Overdue};
use switchyard_types::{BatchId, BatchRef, Digest, ValidatorId};

use super::habit::{Aim, Target, size};
use super::scene::Scene;
use crate::Dice;
use crate::pen::Pen;

/// In tenths of a millisecond.
const DISTANCES: &[Option<u16>] =
    &[None, Some(0), Some(10), Some(70), Some(70), Some(400), Some(4_000), Some(u16::MAX)];

#[derive(Clone, Debug)]
pub enum Claim {
    NotVoting,
    Cramped,
    /// It is this many blocks from where it is.
    Position(i64),
    /// Its clock is off by so many microseconds.
    Clock(i64),
    /// Its processor is so many microseconds late.
    Strain(u32),
    /// It has dispersed so many more payloads than it has.
    Dispersed(u64),
    /// These withhold their batches, and their shards.
    Withholders(Aim),
    /// It holds the late batches of these origins.
    Overdue {
        origins: Aim,
        available: bool,
    },
    /// The liars' own batches are late, so that leaders come to owe them.
    OwnOverdue,
    /// It holds late batches that do not exist.
    Phantoms {
        count: u64,
        bytes: u32,
        available: bool,
    },
    /// The liars form two camps. For each: how far it is from liars, and the least that it is from the others.
    Distances([[Option<u16>; 2]; 2]),
}

impl Claim {
    pub fn draw(dice: &mut Dice) -> Self {
        let (origins, available) =
            (dice.pick(&[Aim::Everybody, Aim::Only(Target::Victim)]), dice.percent(50));
        let offset = size(dice, 1 << 32) as i64 * dice.pick(&[-1, 1]);
        match dice.below(13) {
            0 => Self::NotVoting,
            1 => Self::Cramped,
            2 => Self::Position(offset),
            3 => Self::Clock(offset),
            4 => Self::Withholders(origins),
            5 => Self::Overdue { origins, available },
            6..8 => Self::Phantoms {
                count: size(dice, 64).max(1),
                bytes: size(dice, u32::MAX.into()) as u32,
                available,
            },
            8 => Self::Strain(size(dice, u32::MAX.into()) as u32),
            9 => Self::Dispersed(size(dice, u64::MAX)),
            10 => Self::OwnOverdue,
            _ => Self::Distances([(); 2].map(|()| [dice.pick(DISTANCES), dice.pick(DISTANCES)])),
        }
    }

    pub fn write(&self, pen: &Pen, scene: &Scene, heartbeat: &mut Heartbeat) {
        match *self {
            Self::NotVoting => heartbeat.voting = false,
            Self::Cramped => heartbeat.cramped = true,
            Self::Position(blocks) => {
                let position = &mut heartbeat.position;
                position.height.0 = position.height.0.saturating_add_signed(blocks);
                position.sequence.0 = position.sequence.0.saturating_add_signed(blocks);
            }
            Self::Clock(us) => heartbeat.wall_clock.0 = heartbeat.wall_clock.0.saturating_add_signed(us),
            Self::Strain(us) => heartbeat.strain_us = us,
            Self::Dispersed(more) => heartbeat.dispersed = heartbeat.dispersed.saturating_add(more),
            Self::Withholders(aim) => {
                heartbeat.withholders =
                    pen.cast.honest.iter().filter(|&peer| scene.hits(pen, aim, peer)).collect();
                heartbeat.blamed = heartbeat.withholders;
            }
            Self::Overdue { origins, available } => {
                let batches = scene.batches(pen, origins).into_iter().take(pen.cast.committee.size());
                heartbeat.overdue = batches.map(|batch| Overdue { batch, available }).collect();
            }
            Self::OwnOverdue => {
                let batches = scene.own_batches(pen).into_iter().take(pen.cast.committee.size());
                heartbeat.overdue = batches.map(|batch| Overdue { batch, available: true }).collect();
            }
            Self::Phantoms { count, bytes, available } => {
                let phantom = |number: u64| {
                    let id = BatchId { digest: Digest([number as u8; 32]), bytes };
                    Overdue { batch: BatchRef { id, source: pen.liars()[0] }, available }
                };
                heartbeat.overdue = (0..count).map(phantom).collect();
            }
            Self::Distances(camps) => {
                let Some(ping) = &mut heartbeat.ping else { return };
                let [to_liars, least] = camps[usize::from(pen.liars()[0] == pen.cast.me)];
                for (peer, distance) in (0..).map(ValidatorId).zip(&mut ping.distances) {
                    if pen.cast.honest.contains(peer) {
                        *distance = least.and((*distance).max(least));
                    } else if peer != pen.cast.me {
                        *distance = to_liars;
                    }
                }
            }
        }
    }
}
