//! What a run's answers say of the chain. It is kept until the replay can judge it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, LinkedList};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use switchyard_client::Confirmation;
use switchyard_types::{AccountId, Digest, Height, SubmissionId};

use crate::check::Findings;
use crate::model::Holding;

/// What a read has shown of an account.
#[derive(Clone, Copy)]
pub(crate) enum Reading {
    Spendable(u64),
    Whole(Holding),
}

/// Balances as reads have shown them, by the height of the read.
pub(crate) type Readings = BTreeMap<Height, Vec<(AccountId, Reading)>>;

/// What the answers have said since the replay last asked.
pub(crate) struct News {
    pub readings: Readings,
    pub shed: LinkedList<SubmissionId>,
    /// How far the replay may go. No later reading can be of a lower height.
    pub horizon: Height,
}

#[derive(Default)]
pub struct Cited {
    /// The blocks that receipts name.
    pub(crate) blocks: BTreeMap<Height, Digest>,
    pub(crate) readings: Readings,
    /// Submissions whose only attempt was answered `busy`, which promises that no block will hold them. There can be
    /// millions, and a growing vector would be copied again and again.
    pub(crate) shed: LinkedList<SubmissionId>,
    pub(crate) findings: Findings,
    pub(crate) newest: Newest,
    /// Each lane's last [`Floors::horizon`].
    pub(crate) horizons: Vec<Height>,
}

/// The height of the newest receipt that any lane has had.
#[derive(Clone, Default)]
pub(crate) struct Newest(Arc<AtomicU64>);

impl Newest {
    pub fn get(&self) -> Height {
        Height(self.0.load(SeqCst))
    }

    pub fn raise(&self, height: Height) {
        if height > self.get() {
            self.0.fetch_max(height.0, SeqCst);
        }
    }
}

/// One lane's reads of the latest state.
pub(crate) struct Floors {
    newest: Newest,
    /// How many are under way, by the height that their answers must have at least.
    under_way: BTreeMap<Height, usize>,
}

impl Floors {
    pub fn new(newest: Newest) -> Self {
        Self { newest, under_way: BTreeMap::new() }
    }

    /// Returns the floor of a read that is about to be sent. Give it to [`Self::end`].
    pub fn begin(&mut self) -> Height {
        let floor = self.newest.get();
        *self.under_way.entry(floor).or_default() += 1;
        floor
    }

    pub fn end(&mut self, floor: Height) {
        if let Entry::Occupied(under_way) = self.under_way.entry(floor).and_modify(|count| *count -= 1)
            && *under_way.get() == 0
        {
            under_way.remove();
        }
    }

    /// No right answer that is still to come has a lower height.
    pub fn horizon(&self) -> Height {
        self.under_way.first_key_value().map_or_else(|| self.newest.get(), |(floor, _)| *floor)
    }
}

impl Cited {
    /// For a run with so many lanes of `readers`, which begins once the block at `height` is final.
    pub(crate) fn after(height: Height, readers: usize) -> Self {
        Self { newest: Newest(Arc::new(height.0.into())), horizons: vec![height; readers], ..Self::default() }
    }

    pub fn note(&mut self, receipt: &Confirmation) {
        let (height, hash) = (receipt.height(), receipt.block_hash());
        self.newest.raise(height);
        if *self.blocks.entry(height).or_insert(hash) != hash {
            self.findings.wrong(format!("receipts name two blocks at height {height}"));
        }
    }

    pub fn newest(&self) -> Height {
        self.newest.get()
    }

    pub(crate) fn note_read(&mut self, floor: Height, account: AccountId, answer: Option<(Height, Reading)>) {
        match answer {
            Some((height, _)) if height < floor => {
                self.findings.wrong(format!("a read at height {height} followed a receipt at {floor}"))
            }
            Some((height, reading)) => self.readings.entry(height).or_default().push((account, reading)),
            None => {}
        }
    }

    pub(crate) fn take_news(&mut self) -> News {
        let horizon = self.horizons.iter().copied().fold(self.newest(), Height::min);
        News { readings: std::mem::take(&mut self.readings), shed: std::mem::take(&mut self.shed), horizon }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_balance_from_before_an_earlier_receipt_is_wrong() {
        let mut cited = Cited::after(Height(7), 1);
        for (height, wrong) in [(7, 0), (6, 1)] {
            let floor = Floors::new(cited.newest.clone()).begin();
            cited.note_read(floor, AccountId(0), Some((Height(height), Reading::Spendable(0))));
            assert_eq!(cited.findings.wrong, wrong);
        }
    }

    #[test]
    fn the_replay_waits_for_the_oldest_read_that_is_under_way() {
        let mut cited = Cited::after(Height(7), 1);
        let mut lane = Floors::new(cited.newest.clone());
        let floors = [lane.begin(), lane.begin()];
        cited.newest.raise(Height(9));
        for (floor, horizon) in floors.into_iter().zip([7, 9]) {
            lane.end(floor);
            cited.horizons[0] = lane.horizon();
            assert_eq!(cited.take_news().horizon, Height(horizon));
        }
    }
}
