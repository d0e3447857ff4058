//! Gives the answer to a hold the labels of that hold. Its payee writes the answer's line, and may leave out the reference.
//! Before version 4 it could write any labels, and so choose which of the payer's payments a debit seemed to be.

use std::time::Duration;

use foldhash::HashMap;
use switchyard_client::{Error, Holder, Row};
use switchyard_types::limits::HOLD_LIFE_MAX;
use switchyard_types::{AccountId, FormatVersion, HoldId, Line, LineDetail, Operation, Timestamp};

use super::booked::Booked;
use crate::config::DAY;
use crate::problem::Result;
use crate::service::Adapter;

/// How far before its period a statement looks for holds, by steps, since most last only seconds.
const REACHES: [Duration; 4] = [Duration::from_mins(1), Duration::from_hours(1), DAY, HOLD_LIFE_MAX];

pub struct Placings {
    /// For each answered hold, the line that has placed it, once that has been found.
    lines: HashMap<HoldId, Option<Booked>>,
    checked_since: Timestamp,
}

/// Whether the labels of the `end` of a hold, in a block of this `time`, are known to be the hold's. See
/// [`Adapter::labels_checked_since`].
pub fn has_true_labels(end: &Line, time: Timestamp, checked_since: Timestamp) -> bool {
    time > checked_since || matches!(end.detail.operation, Operation::Release { .. })
}

fn answered_hold(row: &Row) -> Option<HoldId> {
    match row.line.detail.operation {
        Operation::Accept { hold, .. } | Operation::Reject { hold, .. } if row.outcome.is_success() => {
            Some(hold)
        }
        _ => None,
    }
}

impl Placings {
    fn note(&mut self, row: &Row) {
        let is_placing =
            matches!(row.line.detail.operation, Operation::Hold { .. }) && row.outcome.is_success();
        if let Some(placing) = row.hold.filter(|_| is_placing).and_then(|hold| self.lines.get_mut(&hold)) {
            *placing = Some(row.clone().into());
        }
    }

    /// The line that has placed the hold which `row` answers.
    pub fn behind(&self, row: &Row) -> Option<&Booked> {
        self.lines[&answered_hold(row)?].as_ref()
    }

    /// Whether `row` answers a hold that has not been found.
    pub fn lacks(&self, row: &Row) -> bool {
        answered_hold(row).is_some() && self.behind(row).is_none()
    }

    /// Without the hold's line, the payee's row keeps the labels that the payee has written, and the payer's gets none
    /// unless the ledger has checked them.
    pub fn label(&self, row: &mut Row) {
        let (reference, detail) = match self.behind(row).map(|placing| placing.line.clone()) {
            Some(Line { transfer, detail }) => (transfer.reference, detail),
            None if has_true_labels(&row.line, row.time, self.checked_since) => return,
            None if self.lacks(row) && row.effect.posting.account == row.line.transfer.from => {
                Default::default()
            }
            None => return,
        };
        let LineDetail { operation, linked, .. } = row.line.detail.clone();
        (row.line.transfer.reference, row.line.detail) =
            (reference, LineDetail { operation, linked, ..detail });
    }
}

impl Adapter {
    /// After this time, every hold that is answered was placed in version 4 or later.
    pub(super) fn labels_checked_since(&self) -> Timestamp {
        match self.client.epochs().handoffs().time_before(&self.client.network().genesis, FormatVersion::V4) {
            Some(Timestamp(0)) => Timestamp(0),
            time => time.map_or(Timestamp(u64::MAX), |time| time + HOLD_LIFE_MAX),
        }
    }

    /// As far as the index has them.
    pub fn placings<'a>(&self, rows: impl IntoIterator<Item = &'a Row>) -> Result<Placings> {
        let find = |hold| {
            let placing = self.index.of_hold(hold)?.into_iter().find(|booked| booked.placed_hold().is_some());
            Ok((hold, placing))
        };
        let lines = rows.into_iter().filter_map(answered_hold).map(find).collect::<Result<_>>()?;
        Ok(Placings { lines, checked_since: self.labels_checked_since() })
    }

    /// Labels the `rows` of an account's statement that begins at `since`, which may be before the index does.
    pub async fn label_statement(
        &self,
        account: AccountId,
        since: Timestamp,
        rows: &mut [Row],
    ) -> Result<Placings> {
        let (mut placings, mut until) = (tokio::task::block_in_place(|| self.placings(&*rows))?, since);
        rows.iter().for_each(|row| placings.note(row));
        for reach in REACHES {
            if !rows.iter().any(|row| placings.lacks(row)) {
                break;
            }
            let start = Timestamp(since.0.saturating_sub((Timestamp(0) + reach).0));
            let read = async {
                let mut earlier = self.client.statement(Holder::Account(account), start, Some(until)).await?;
                while let Some(page) = earlier.next().await? {
                    page.iter().for_each(|one| placings.note(&one.row));
                }
                Ok(())
            };
            match read.await {
                Err(Error::Pruned { .. } | Error::MaybePruned { .. }) => break,
                read => read?,
            }
            until = start;
        }
        rows.iter_mut().for_each(|row| placings.label(row));
        Ok(placings)
    }
}
