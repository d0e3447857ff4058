//! All the work on a proposal's submissions that needs no state: decoding, hashing, and listing what they will touch.
//! It needs no lock on the ledger.

use std::ops::Range;

use switchyard_crypto::prefetch;
use switchyard_parallel as parallel;
use switchyard_types::*;

use crate::junk::may_change_keys;
use crate::memo::{ID_MEMO_BYTES, id_keys};
use crate::register::{KEY_BYTES, Key};

/// About how many transfers are pulled into the cache before the first of them is applied.
const WINDOW_TRANSFERS: usize = 128;
/// The work on fewer transfers is not worth waking a thread.
pub const PART_TRANSFERS_MIN: usize = 2 * WINDOW_TRANSFERS;

/// A submission whose signature has been checked, with the hashes that admission needs.
pub struct Candidate {
    pub submission: Submission,
    /// The place of its batch in the proposal, and of its encoding in the batch.
    pub batch: u32,
    pub bytes: Range<usize>,
    pub id_key: Key,
    /// Covers the name and the action, so it is the same under another id, key or signature, and under other terms.
    pub contents: [u8; 8],
}

impl Candidate {
    pub fn id_memo(&self) -> [u8; ID_MEMO_BYTES] {
        let mut memo = [0; ID_MEMO_BYTES];
        memo[..KEY_BYTES].copy_from_slice(&self.id_key);
        memo[KEY_BYTES..].copy_from_slice(&self.contents[..ID_MEMO_BYTES - KEY_BYTES]);
        memo
    }

    /// How many of its lines can concern a hold or a deal.
    pub fn operation_count(&self) -> usize {
        if let Action::Lines(lines) = &self.submission.content.action { lines.len() } else { 0 }
    }
}

/// Consecutive submissions of a proposal.
#[derive(Default)]
pub struct Window {
    pub candidates: Vec<Candidate>,
    pub id_keys: Vec<Key>,
    /// The [`Content::record_ids`] of those that have [operations](Candidate::operation_count), end to end.
    pub records: Vec<Option<Digest>>,
    /// The accounts that sign for the lines, and those at their other ends.
    pub actors: Vec<AccountId>,
    pub others: Vec<AccountId>,
    pub may_change_keys: bool,
}

/// A submission, the place of its batch, and where it starts in that.
type Placed<'a> = (Glance<'a>, u32, usize);

pub fn windows(batches: &[Batch]) -> Vec<Window> {
    let (mut placed, mut ends, mut open_transfers) = (Vec::new(), vec![0], 0);
    for (number, batch) in (0..).zip(batches) {
        let mut start = 0;
        for glance in batch.glances() {
            if open_transfers >= WINDOW_TRANSFERS {
                ends.push(placed.len());
                open_transfers = 0;
            }
            placed.push((glance, number, start));
            start += glance.encoding.len();
            open_transfers += glance.weight;
        }
    }
    ends.push(placed.len());
    ends.windows(2).map(|ends| Window::new(&placed[ends[0]..ends[1]])).collect()
}

/// In a replay other cores have allocated them, which makes freeing them slow.
pub fn discard(windows: Vec<Window>) {
    parallel::discard(windows.len() * WINDOW_TRANSFERS >= 2 * PART_TRANSFERS_MIN, windows);
}

impl Window {
    /// Another core may have decoded the candidates, so each is pulled into this one's cache a little ahead of its turn.
    pub fn warm_candidates(&self) -> impl Iterator<Item = &Candidate> {
        const AHEAD: usize = 3;
        self.candidates.iter().take(2 * AHEAD).for_each(prefetch);
        self.candidates.iter().enumerate().map(|(place, candidate)| {
            self.candidates.get(place + 2 * AHEAD).into_iter().for_each(prefetch);
            match self.candidates.get(place + AHEAD).map(|next| &next.submission.content.action) {
                Some(Action::Transfers(transfers)) => prefetch(&transfers[0]),
                Some(Action::Lines(lines)) => prefetch(&lines[0]),
                _ => {}
            }
            candidate
        })
    }

    fn new(placed: &[Placed]) -> Self {
        let id_keys = id_keys(placed.iter().map(|(glance, ..)| (glance.scope, glance.id)));
        let mut window = Self { candidates: Vec::with_capacity(placed.len()), id_keys, ..Self::default() };
        let (mut contents, mut ends) = (Vec::with_capacity(128 * WINDOW_TRANSFERS), vec![0]);
        for (&(glance, batch, start), &id_key) in placed.iter().zip(&window.id_keys) {
            let (submission, bytes) = (glance.decode(), start..start + glance.encoding.len());
            let content = &submission.content;
            content.copy_name_and_action(&glance.encoding[Submission::CONTENT_OFFSET..], &mut contents);
            ends.push(contents.len());
            content.lines().for_each(|line| {
                let (actor, &Transfer { from, to, .. }) = (line.actor(), line.transfer);
                if window.actors.last() != Some(&actor) {
                    window.actors.push(actor);
                }
                window.others.push(if actor == from { to } else { from });
            });
            window.may_change_keys |= may_change_keys(&content.action);
            window.candidates.push(Candidate { submission, batch, bytes, id_key, contents: [0; 8] });
        }
        let marks = contents_marks(&Vec::from_iter(ends.windows(2).map(|ends| &contents[ends[0]..ends[1]])));
        window.candidates.iter_mut().zip(marks).for_each(|(candidate, mark)| candidate.contents = mark);
        let operating = window.candidates.iter().filter(|candidate| candidate.operation_count() > 0);
        window.records = Content::record_ids_of(operating.map(|candidate| &candidate.submission.content));
        window
    }
}
