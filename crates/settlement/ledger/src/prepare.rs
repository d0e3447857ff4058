//! The first stage of an execution: all the work on a proposal's submissions that needs no state. It decodes them, hashes
//! their ids, and lists what they will touch. The memory of one proposal serves a later one.

use std::ops::Range;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use switchyard_crypto::prefetch;
use switchyard_types::{
    AccountId, Action, Batch, Content, Digest, Glance, Submission, SubmissionDecoder, Transfer,
    contents_marks,
};

use crate::junk::may_change_keys;
use crate::memo::{ID_MEMO_BYTES, id_keys};
use crate::register::{KEY_BYTES, Key};

/// About how many transfers are hashed together, in few enough bytes to stay in the cache.
const WINDOW_TRANSFERS: usize = 128;
/// That is about 5 MB, or the proposals of 80 ms at 100,000 submissions a second.
const SPARE_WINDOWS_MAX: usize = 64;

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

    /// An order has none.
    pub fn line_count(&self) -> usize {
        match &self.submission.content.action {
            action @ (Action::Transfers(_) | Action::Lines(_)) => action.weight(),
            _ => 0,
        }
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
    /// For each line, the account that signs for it and the one at its other end.
    pub parties: Vec<[AccountId; 2]>,
    pub may_change_keys: bool,
    /// Some have a name, or are orders.
    pub may_need_names: bool,
}

/// The number of a candidate's window, and its place in that.
pub type Place = (u32, u32);

/// The batches of one proposal, ready for the ledger.
#[derive(Default)]
pub struct Prepared {
    batches: Vec<Batch>,
    pub(crate) windows: Vec<Window>,
    transfers: usize,
    /// Where the windows go afterwards.
    spare: Option<SyncSender<Window>>,
}

impl Prepared {
    pub fn batches(&self) -> &[Batch] {
        &self.batches
    }

    pub(crate) fn submissions(&self) -> usize {
        self.windows.iter().map(|window| window.candidates.len()).sum()
    }

    pub(crate) fn transfers(&self) -> usize {
        self.transfers
    }

    /// It comes with its encoding.
    pub(crate) fn submission(&self, (window, place): Place) -> (&Submission, &[u8]) {
        let Candidate { submission, batch, bytes, .. } =
            &self.windows[window as usize].candidates[place as usize];
        (submission, &self.batches[*batch as usize].bytes()[bytes.clone()])
    }
}

impl Drop for Prepared {
    fn drop(&mut self) {
        if let Some(spare) = &self.spare {
            self.windows.drain(..).for_each(|window| _ = spare.try_send(window));
        }
    }
}

/// A submission, the place of its batch, and where it starts in that.
type Placed<'a> = (Glance<'a>, u32, usize);

/// The default keeps no windows, and suits a single proposal.
#[derive(Default)]
pub struct Preparer {
    spare_windows: Option<(SyncSender<Window>, Receiver<Window>)>,
    decoder: SubmissionDecoder,
    /// What the marks of a window's contents hash.
    contents: Vec<u8>,
}

impl Preparer {
    /// One that uses its memory again.
    pub fn lasting() -> Self {
        Self { spare_windows: Some(sync_channel(SPARE_WINDOWS_MAX)), ..Self::default() }
    }

    /// The `batches` must have been checked.
    pub fn prepare(&mut self, batches: &[Batch]) -> Prepared {
        let (mut windows, mut placed) = (Vec::new(), Vec::with_capacity(WINDOW_TRANSFERS));
        let (mut transfers, mut open_transfers) = (0, 0);
        for (number, batch) in (0..).zip(batches) {
            let mut start = 0;
            for glance in batch.glances() {
                placed.push((glance, number, start));
                start += glance.encoding.len();
                (transfers, open_transfers) = (transfers + glance.weight, open_transfers + glance.weight);
                if open_transfers >= WINDOW_TRANSFERS {
                    windows.push(self.window(&placed));
                    placed.clear();
                    open_transfers = 0;
                }
            }
        }
        windows.extend((!placed.is_empty()).then(|| self.window(&placed)));
        let spare = self.spare_windows.as_ref().map(|(spare, _)| spare.clone());
        Prepared { batches: batches.to_vec(), windows, transfers, spare }
    }

    fn window(&mut self, placed: &[Placed]) -> Window {
        let spare = self.spare_windows.as_ref().and_then(|(_, spare)| spare.try_recv().ok());
        let Window { mut candidates, mut parties, .. } = spare.unwrap_or_default();
        candidates.iter_mut().for_each(|old| self.decoder.reuse(&mut old.submission));
        candidates.clear();
        candidates.reserve_exact(placed.len());
        parties.clear();
        let id_keys = id_keys(placed.iter().map(|(glance, ..)| (glance.scope, glance.id)));
        let mut window = Window { candidates, id_keys, parties, ..Window::default() };
        let (contents, mut ends) = (&mut self.contents, Vec::with_capacity(placed.len() + 1));
        contents.clear();
        ends.push(0);
        for (&(glance, batch, start), &id_key) in placed.iter().zip(&window.id_keys) {
            let (submission, bytes) = (self.decoder.decode(&glance), start..start + glance.encoding.len());
            let content = &submission.content;
            content.copy_name_and_action(&glance.encoding[Submission::CONTENT_OFFSET..], contents);
            ends.push(contents.len());
            content.lines().for_each(|line| {
                let (actor, &Transfer { from, to, .. }) = (line.actor(), line.transfer);
                window.parties.push([actor, if actor == from { to } else { from }]);
            });
            window.may_change_keys |= may_change_keys(&content.action);
            window.may_need_names |= glance.is_named || glance.is_order;
            window.candidates.push(Candidate { submission, batch, bytes, id_key, contents: [0; 8] });
        }
        let marks = contents_marks(&Vec::from_iter(ends.windows(2).map(|ends| &contents[ends[0]..ends[1]])));
        window.candidates.iter_mut().zip(marks).for_each(|(candidate, mark)| candidate.contents = mark);
        let operating = window.candidates.iter().filter(|candidate| candidate.operation_count() > 0);
        window.records = Content::record_ids_of(operating.map(|candidate| &candidate.submission.content));
        window
    }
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
}
