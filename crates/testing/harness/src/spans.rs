//! The waits of each span of a long run, small enough to be written while it goes on.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use switchyard_client::FileError;

use crate::load::Answer;
use crate::waits::Waits;

#[derive(Clone, Debug)]
pub struct Spans {
    warm_up: Duration,
    length_seconds: u64,
    /// Of the transfers that were due in each, by its first second after the warm-up.
    waits: BTreeMap<u64, Waits>,
}

impl Spans {
    pub fn new(warm_up: Duration, length_seconds: u64) -> Self {
        Self { warm_up, length_seconds, waits: BTreeMap::new() }
    }

    pub fn record(&mut self, answer: &Answer) {
        if let Some(due) = answer.due.checked_sub(self.warm_up).filter(|_| !answer.forged) {
            let waits = self.waits.entry(due.as_secs() - due.as_secs() % self.length_seconds).or_default();
            waits.record(answer.wait(), answer.transfers());
        }
    }

    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        let rows = self.waits.iter().map(|(second, waits)| {
            let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| waits.quantile_ms(quantile));
            (second, waits.count(), waits.answered(), p50, p99, max)
        });
        crate::trace::write_csv(path, &["second", "due", "receipts", "p50_ms", "p99_ms", "max_ms"], rows)
    }
}
