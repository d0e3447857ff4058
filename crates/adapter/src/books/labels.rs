//! Gives the answer to a hold the labels of that hold. Its payee writes the answer's line, and the ledger does not compare
//! the two, so the payee could otherwise choose which of the payer's payments a debit seems to be.

use std::time::Duration;

use foldhash::HashMap;
use switchyard_client::{Error, Holder, Row};
use switchyard_types::limits::HOLD_LIFE_MAX;
use switchyard_types::*;

use super::booked::Booked;
use super::index::Index;
use crate::config::DAY;
use crate::problem::Result;
use crate::service::Adapter;

/// How far before its period a statement looks for holds, by steps, since most last only seconds.
const REACHES: [Duration; 4] = [Duration::from_mins(1), Duration::from_hours(1), DAY, HOLD_LIFE_MAX];

/// For each answered hold, the line that has placed it, once that has been found.
pub struct Placings(HashMap<HoldId, Option<Booked>>);

fn answered_hold(row: &Row) -> Option<HoldId> {
    match row.line.detail.operation {
        Operation::Accept { hold, .. } | Operation::Reject { hold, .. } if row.outcome.is_success() => {
            Some(hold)
        }
        _ => None,
    }
}

impl Placings {
    pub fn of<'a>(rows: impl IntoIterator<Item = &'a Row>, index: &Index) -> Result<Self> {
        let find = |hold| {
            let placing = index.of_hold(hold)?.into_iter().find(|booked| booked.placed_hold().is_some());
            Ok((hold, placing))
        };
        rows.into_iter().filter_map(answered_hold).map(find).collect::<Result<_>>().map(Self)
    }

    fn note(&mut self, row: &Row) {
        let is_placing =
            matches!(row.line.detail.operation, Operation::Hold { .. }) && row.outcome.is_success();
        if let Some(placing) = row.hold.filter(|_| is_placing).and_then(|hold| self.0.get_mut(&hold)) {
            *placing = Some(row.clone().into());
        }
    }

    /// The line that has placed the hold which `row` answers.
    pub fn behind(&self, row: &Row) -> Option<&Booked> {
        self.0[&answered_hold(row)?].as_ref()
    }

    /// Whether `row` answers a hold that has not been found.
    pub fn lacks(&self, row: &Row) -> bool {
        answered_hold(row).is_some() && self.behind(row).is_none()
    }

    /// Without the hold's line, the payee's row keeps the labels that the payee has written, and the payer's gets none.
    pub fn label(&self, row: &mut Row) {
        let (reference, detail) = match self.behind(row).map(|placing| placing.line.clone()) {
            Some(Line { transfer, detail }) => (transfer.reference, detail),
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
    /// Labels the `rows` of an account's statement that begins at `since`, which may be before the index does.
    pub async fn label_statement(
        &self,
        account: AccountId,
        since: Timestamp,
        rows: &mut [Row],
    ) -> Result<Placings> {
        let (mut placings, mut until) =
            (tokio::task::block_in_place(|| Placings::of(&*rows, &self.index))?, since);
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
