//! How many lines of each operation some blocks hold.

use std::collections::BTreeMap;
use std::fmt;

use switchyard_types::{Entry, LineDetail};

#[derive(Clone, Default, serde::Serialize)]
pub struct Operations {
    /// A line that has succeeded counts under its operation's name, and any other as `refused`.
    pub operations: BTreeMap<&'static str, u64>,
    /// How many of the lines that have succeeded carry each detail.
    pub details: BTreeMap<&'static str, u64>,
}

impl Operations {
    pub fn add(&mut self, more: &Self) {
        for (own, more) in [(&mut self.operations, &more.operations), (&mut self.details, &more.details)] {
            more.iter().for_each(|(name, count)| *own.entry(name).or_default() += count);
        }
    }

    pub fn count(&mut self, entries: &[Entry]) {
        for (line, outcome) in
            entries.iter().flat_map(|entry| entry.submission.content.lines().zip(&entry.outcomes))
        {
            let LineDetail { operation, linked, tag, digest, is_return } = line.detail;
            *self
                .operations
                .entry(if outcome.is_success() { operation.name() } else { "refused" })
                .or_default() += 1;
            let carried = [
                ("tag", tag.is_some()),
                ("digest", digest.is_some()),
                ("return", *is_return),
                ("linked", *linked),
            ];
            for (detail, _) in carried.into_iter().filter(|(_, is_there)| *is_there && outcome.is_success()) {
                *self.details.entry(detail).or_default() += 1;
            }
        }
    }
}

impl fmt::Display for Operations {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let list = |counts: &BTreeMap<_, _>| {
            Vec::from_iter(counts.iter().map(|(name, count)| format!("{count} {name}"))).join(", ")
        };
        match (self.operations.is_empty(), self.details.is_empty()) {
            (true, _) => out.write_str("none"),
            (_, true) => out.write_str(&list(&self.operations)),
            _ => write!(out, "{} (details: {})", list(&self.operations), list(&self.details)),
        }
    }
}
