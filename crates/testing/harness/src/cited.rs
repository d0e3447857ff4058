//! What a run's answers say of the chain. It is kept until the replay can judge it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, LinkedList};

use switchyard_client::Confirmation;
use switchyard_types::{AccountId, Digest, Height, SubmissionId};

use crate::check::Findings;
use crate::model::Holding;

/// Accounts as reads have shown them, by the height of the read.
pub(crate) type Readings = BTreeMap<Height, Vec<(AccountId, Holding)>>;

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
    /// millions, and a growing vector would stop every lane while it is copied.
    pub(crate) shed: LinkedList<SubmissionId>,
    pub(crate) findings: Findings,
    newest: Height,
    /// How many reads are under way, by the height that their answers must have at least.
    floors: BTreeMap<Height, usize>,
}

impl Cited {
    /// For a run that begins once the block at `newest` is final.
    pub(crate) fn after(newest: Height) -> Self {
        Self { newest, ..Self::default() }
    }

    pub fn note(&mut self, receipt: &Confirmation) {
        let (height, hash) = (receipt.height(), receipt.block_hash());
        self.newest = self.newest.max(height);
        if *self.blocks.entry(height).or_insert(hash) != hash {
            self.findings.wrong(format!("receipts name two blocks at height {height}"));
        }
    }

    pub fn newest(&self) -> Height {
        self.newest
    }

    /// Returns the floor of a read of the latest state that is about to be sent. Give it to [`Self::end_read`].
    pub(crate) fn begin_read(&mut self) -> Height {
        *self.floors.entry(self.newest).or_default() += 1;
        self.newest
    }

    pub(crate) fn end_read(&mut self, floor: Height, account: AccountId, answer: Option<(Height, Holding)>) {
        if let Entry::Occupied(under_way) = self.floors.entry(floor).and_modify(|count| *count -= 1)
            && *under_way.get() == 0
        {
            under_way.remove();
        }
        match answer {
            Some((height, _)) if height < floor => {
                self.findings.wrong(format!("a read at height {height} followed a receipt at {floor}"))
            }
            Some((height, holding)) => self.readings.entry(height).or_default().push((account, holding)),
            None => {}
        }
    }

    pub(crate) fn take_news(&mut self) -> News {
        let horizon = self.floors.first_key_value().map_or(self.newest, |(floor, _)| *floor);
        News { readings: std::mem::take(&mut self.readings), shed: std::mem::take(&mut self.shed), horizon }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_balance_from_before_an_earlier_receipt_is_wrong() {
        let mut cited = Cited::after(Height(7));
        for (height, wrong) in [(7, 0), (6, 1)] {
            let floor = cited.begin_read();
            cited.end_read(floor, AccountId(0), Some((Height(height), Holding::default())));
            assert_eq!(cited.findings.wrong, wrong);
        }
    }

    #[test]
    fn the_replay_waits_for_the_oldest_read_that_is_under_way() {
        let mut cited = Cited::after(Height(7));
        let floors = [cited.begin_read(), cited.begin_read()];
        cited.newest = Height(9);
        for (floor, horizon) in floors.into_iter().zip([7, 9]) {
            cited.end_read(floor, AccountId(0), None);
            assert_eq!(cited.take_news().horizon, Height(horizon));
        }
    }
}
