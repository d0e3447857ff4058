//! What an [inquiry](super::inquiry) asks of a peer, and how the peer answers.

use std::sync::atomic::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;
use switchyard_ledger::{NameKey, NamePage, NameRecord, Shelf};
use switchyard_store::{History, Meter};
use switchyard_types::link::Lane;
use switchyard_types::*;

use crate::Reader;
use crate::archive::{Archive, PAGE_SLOT_BYTES};

const RECORDS: HashDomain = HashDomain::new("switchyard 2 further payers");
/// They take half of the room that a peer has for this validator's requests.
pub(super) const RECORDS_ASKED_MAX: usize = 256;
/// What a frame has around a proof.
const FRAMING_BYTES: usize = 16;

pub(super) type Record = (NameKey, NameRecord);

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Question {
    End,
    Page(u64),
    /// Which of these the peer's copy has.
    Holds(Vec<Record>),
    /// The entry that this record comes from.
    Proof(Record),
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum InquiryAnswer {
    /// How many pages the copy has, and the digest of the last. With no pages, the chain has no such name.
    End(u64, Digest),
    Page(NamePage),
    /// For the records that have this [`digest_of`].
    Holds(Digest, Vec<bool>),
    Proof(Option<Box<(Finality, Inclusion)>>),
    /// In place of an end: the copy is empty, and may not stay so.
    NoneYet,
}

pub(super) fn digest_of(records: &[Record]) -> Digest {
    RECORDS.hash_value(&records)
}

pub(super) fn holds(copy: &Archive, record: &Record) -> bool {
    copy.find(&[record.0], u64::MAX).is_ok_and(|found| found.contains(record))
}

/// None if the history lacks it.
pub(super) fn final_block(history: &History, height: Height) -> Option<(Block, Finality)> {
    let (step, mut finality) = history.step(height).ok()?;
    finality.headers.retain(|header| header.height >= height);
    Some((step.blocks().into_iter().find(|block| block.header.height == height)?, finality))
}

impl Reader {
    pub(crate) fn answer_inquiry(&self, question: &[u8], meter: &Meter) -> Option<InquiryAnswer> {
        let has_all = self.old_names.has_all_further_payers.load(Ordering::Acquire);
        let copy = self.old_names.further_payers();
        Some(match borsh::from_slice(question).ok()? {
            Question::End if copy.is_none() && !has_all => InquiryAnswer::NoneYet,
            Question::End => {
                let (pages, digest) = copy.map(|copy| copy.end()).unwrap_or_default();
                InquiryAnswer::End(pages, digest)
            }
            Question::Page(number) => InquiryAnswer::Page(copy?.serve(number, meter)?),
            Question::Holds(records) => {
                let is_held = |record| copy.as_ref().is_some_and(|copy| holds(copy, record));
                let held: Vec<_> = records.iter().take(RECORDS_ASKED_MAX).map(is_held).collect();
                // Names of one block are mostly on one page, and the page that was read last is kept.
                let found = records.iter().zip(&held).filter(|(_, is_held)| **is_held);
                let heights: Vec<_> = found.map(|((_, record), _)| record.first.height).collect();
                meter.count(heights.chunk_by(|one, next| one >= next).count() * PAGE_SLOT_BYTES);
                InquiryAnswer::Holds(digest_of(&records), held)
            }
            Question::Proof(record) => {
                let fits = |proof: &_| encode(proof).len() + FRAMING_BYTES <= Lane::Bulk.frame_bytes_max();
                InquiryAnswer::Proof(self.prove(&record).filter(fits).map(Box::new))
            }
        })
    }

    fn prove(&self, record: &Record) -> Option<(Finality, Inclusion)> {
        let height = record.1.first.height;
        let (block, finality) = final_block(&self.history, height)?;
        let is_source = |entry: &Entry| NameRecord::of_further_payers(entry, &block.header).contains(record);
        let position = block.entries.iter().position(is_source)?;
        let (entry, position) = (block.entries[position].clone(), position as u32);
        Some((finality, Inclusion { height, position, entry, path: block.tree().path(position) }))
    }
}
