//! Fills its payloads with batches of one byte, each of which takes many times that in memory.

use switchyard_engine::Dispersal;
use switchyard_engine::wire::{LadenNote, Message, Payload, Shard};
use switchyard_types::Batch;

use super::Lie;
use crate::pen::Pen;

const CRUMBS: usize = 40_000;

pub struct Crumbs;

impl Lie for Crumbs {
    fn disperse(&mut self, pen: &mut Pen, dispersal: &Dispersal) -> bool {
        let Payload::Note(truth) = &dispersal.payload else { return false };
        let crumb = Batch::new(vec![7].into()).expect("a batch may have one byte");
        let payload = Payload::Note(LadenNote { batches: vec![crumb; CRUMBS], ..truth.clone() });
        let contents = payload.contents(pen.now, &mut Default::default());
        let dispersal = Dispersal {
            shards: Shard::cut(&pen.network, &pen.key, dispersal.label, contents),
            ..dispersal.clone()
        };
        for (disperser, frame) in dispersal.sends() {
            pen.send(&[disperser], &Message::decode(frame).expect("it has just been encoded"));
        }
        true
    }
}
