//! Fills its parcels with batches of one byte, each of which takes many times that in memory.

use switchyard_engine::Deal;
use switchyard_engine::wire::{LadenNote, Message, Parcel, Piece};
use switchyard_types::*;

use super::Lie;
use crate::pen::Pen;

const CRUMBS: usize = 40_000;

pub struct Crumbs;

impl Lie for Crumbs {
    fn deal(&mut self, pen: &mut Pen, deal: &Deal) -> bool {
        let Parcel::Note(truth) = &deal.parcel else { return false };
        let crumb = Batch::new(vec![7].into()).expect("a batch may have one byte");
        let parcel = Parcel::Note(LadenNote { batches: vec![crumb; CRUMBS], ..truth.clone() });
        let contents = parcel.contents(pen.now, &mut Default::default());
        let deal = Deal { pieces: Piece::cut(&pen.network, &pen.key, deal.label, contents), ..deal.clone() };
        for (dealer, frame) in deal.sends() {
            pen.send(&[dealer], &Message::decode(frame).expect("it has just been encoded"));
        }
        true
    }
}
