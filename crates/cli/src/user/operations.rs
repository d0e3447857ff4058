//! How many lines of each operation some blocks hold.

use std::collections::BTreeMap;
use std::fmt;

use switchyard_types::*;

/// A line that has succeeded counts under its operation's name, and any other as `refused`.
#[derive(Clone, Default, serde::Serialize)]
pub struct Operations(BTreeMap<&'static str, u64>);

impl Operations {
    pub fn count(&mut self, entries: &[Entry]) {
        for (line, outcome) in
            entries.iter().flat_map(|entry| entry.submission.content.lines().zip(&entry.outcomes))
        {
            *self
                .0
                .entry(if outcome.is_success() { line.detail.operation.name() } else { "refused" })
                .or_default() += 1;
        }
    }
}

impl fmt::Display for Operations {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let counts: Vec<_> = self.0.iter().map(|(name, count)| format!("{count} {name}")).collect();
        out.write_str(&if counts.is_empty() { "none".into() } else { counts.join(", ") })
    }
}
