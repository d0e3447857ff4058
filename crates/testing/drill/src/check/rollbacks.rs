//! The answers that a rollback, which the members have accepted, may have undone. No other answer is excused.

use switchyard_types::{Height, Time};

use super::books::Books;
use super::chain::Chain;
use super::order::first_sent;
use crate::record::{Answer, IncidentKind, Record, Span};

struct Undoing {
    kept: Height,
    /// No block after the kept one was final before this span. At its end, every disk that held such a block was gone.
    span: Span,
}

pub struct Rollbacks(Vec<Undoing>);

impl Rollbacks {
    pub fn new(record: &Record, chain: &Chain, books: &Books) -> Self {
        let undoings = record.incidents.iter().filter_map(|incident| {
            let IncidentKind::Recovered { undoes_after: Some(kept), .. } = incident.kind else { return None };
            chain.rollbacks.iter().find(|rollback| rollback.height == kept.next())?;
            let is_kept = |key| books.entries.get(&key).is_some_and(|(height, _)| *height <= kept);
            let sent = first_sent(record).into_iter().filter_map(|(key, sent)| is_kept(key).then_some(sent));
            Some(Undoing {
                kept,
                span: Span { began: sent.max().unwrap_or_default(), ended: incident.span.began },
            })
        });
        Self(undoings.collect())
    }

    /// Whether the block that had this `height` at `time` was given up afterwards.
    pub fn gave_up(&self, height: Height, time: Time) -> bool {
        self.0.iter().any(|rollback| height > rollback.kept && time < rollback.span.ended)
    }

    pub fn undid(&self, answer: &Answer, span: Span) -> bool {
        answer.height().is_some_and(|height| self.gave_up(height, span.ended))
    }

    /// Whether an answer that names no block, and was found during `span`, may rest on one that was given up.
    pub fn may_have_undone(&self, span: Span) -> bool {
        self.0.iter().any(|rollback| rollback.span.began < span.ended && span.began < rollback.span.ended)
    }
}
