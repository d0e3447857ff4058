//! Holds each line that a file of results calls refused against what the chain has made of it.
//!
//! If the blocks of an earlier release's job are pruned, the chain may no longer show whose lines were refused. The error is
//! then `unknown`, and only a statement of that time can tell.

use std::collections::BTreeMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use switchyard_client::{Client, Error, Job, LineResult, RefusedLine};
use switchyard_types::{AccountId, Lookup};
use switchyard_user_io::Failure;

use crate::payment_file::PaymentFile;

const RECEIPTS_AT_ONCE: usize = 16;
/// A spreadsheet keeps a whole number as it is, up to this many digits.
const PLAIN_DIGITS_MAX: usize = 11;
/// A spreadsheet reads and writes these, or their first three letters, within a number or a date.
const WORDS: &str =
    "e am pm january february march april may june july august september sept october november december";

/// Where the file says that each of its records was refused.
pub fn listed_in(file: &PaymentFile) -> impl Iterator<Item = RefusedLine> + use<> {
    let rows =
        file.refused.values().flatten().map(|(&(id, index), record)| (*record, RefusedLine { id, index }));
    rows.collect::<BTreeMap<_, _>>().into_values()
}

fn bad_line(line: usize, cause: &str) -> Failure {
    Failure::input("bad_file", format!("line {line}: {cause}. Nothing was sent")).with("line", line)
}

/// `retry` holds the records of the file, and `lines` says where they stand in it. What only receipts show is returned apart,
/// since it must not stop a job that has been begun with it.
pub async fn check(
    client: &Client,
    first_job: &str,
    retry: &Job,
    lines: &[usize],
    is_one_group: bool,
    has_checked_references: bool,
) -> Result<Option<Failure>, Failure> {
    let records: Vec<_> = retry.action().lines().collect();
    let refusals = client.refusals(retry).await.map_err(|error| match error {
        Error::NotRefused { line: Some(record), has_succeeded: true } => bad_line(lines[record], HAS_SETTLED),
        Error::NotRefused { line: Some(record), .. } => {
            bad_line(lines[record], &not_its_line(records[record].actor(), first_job))
        }
        error => error.into(),
    })?;
    if let Some(record) = client.line_without_its_group(retry).await? {
        let remedy = if is_one_group {
            ""
        } else {
            ", and keep them in its linked_group or give --all-or-nothing again"
        };
        return Ok(Some(bad_line(lines[record], &format!("{LOST_LINK}{remedy}"))));
    }
    let mut by_submission = BTreeMap::<_, Vec<_>>::new();
    for (record, &LineResult { scope, id, position, .. }) in refusals.iter().enumerate() {
        if is_number_or_date(&records[record].transfer.reference) {
            by_submission.entry((scope, id)).or_default().push((position as usize, record));
        }
    }
    let compare = async |((scope, id), rows): (_, Vec<(usize, usize)>)| {
        let receipt = match client.receipt(scope, &Lookup::Id(id)).await {
            Err(Error::Pruned { .. } | Error::MaybePruned { .. }) => {
                let mut rows = rows.iter().filter(|_| !has_checked_references);
                let doubtful =
                    rows.find(|(_, record)| may_be_rewritten(&records[*record].transfer.reference));
                return Ok(doubtful.map(|(_, record)| bad_line(lines[*record], UNCOMPARED)));
            }
            receipt => receipt?,
        };
        let sent: Vec<_> = receipt.entry().submission.content.lines().collect();
        Ok::<_, Failure>(rows.into_iter().find_map(|(position, record)| {
            let (before, now) =
                (&sent.get(position)?.transfer.reference, &records[record].transfer.reference);
            Some(bad_line(lines[record], &check_reference(before, now).err()?))
        }))
    };
    let compared = stream::iter(by_submission).map(compare).buffered(RECEIPTS_AT_ONCE);
    compared.try_fold(None, async |first, next| Ok(first.or(next))).await
}

const LOST_LINK: &str = "it was to settle only together with other lines. Put back all the rows of its group";

const UNCOMPARED: &str = "its reference looks like a number or a date, which a spreadsheet may have rewritten, and the block \
                          that could show it is pruned. Compare the references with your first file, and add \
                          --checked-references";

const HAS_SETTLED: &str = "the file calls this line refused, but it has settled. If a cell under `status` or `index` has \
                           been changed, put it back";

fn not_its_line(payer: AccountId, job: &str) -> String {
    format!(
        "this is no line that account {payer} sent under the name {job:?}. If a cell under `from`, `index`, `id` or `name` \
         has been changed, put it back. If a recovery has undone that job, run it again for its new results"
    )
}

fn is_number_or_date(text: &str) -> bool {
    let is_known =
        |word: &str| WORDS.split(' ').any(|known| [known, known.get(..3).unwrap_or(known)].contains(&word));
    text.contains(|c: char| c.is_ascii_digit())
        && text
            .to_lowercase()
            .split(|c: char| !c.is_alphabetic())
            .all(|word| word.is_empty() || is_known(word))
}

/// No spreadsheet writes a whole number with a zero in front.
fn may_be_rewritten(text: &str) -> bool {
    let is_padded = text.len() > 1 && text.starts_with('0') && text.bytes().all(|byte| byte.is_ascii_digit());
    is_number_or_date(text) && !is_padded
}

/// A spreadsheet saves a number or a date in a form of its own, whereas a person who mends one keeps its form.
fn check_reference(before: &str, now: &str) -> Result<(), String> {
    let is_kept = before.len() <= PLAIN_DIGITS_MAX
        && before.parse::<u64>().is_ok_and(|number| number.to_string() == before);
    let kind = |c: char| match c {
        '0'..='9' => '0',
        'a'..='z' => 'a',
        'A'..='Z' => 'A',
        _ => c,
    };
    let has_its_form = before.chars().map(kind).eq(now.chars().map(kind));
    if is_kept || has_its_form || !is_number_or_date(before) || !is_number_or_date(now) {
        return Ok(());
    }
    Err(format!(
        "its reference was {before:?} and is now {now:?}, as when a spreadsheet takes it for a number or a date. Put it \
         back, and have that column read as text. If you mean the change, write a word beside it, as in \"invoice {now}\""
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reference_that_a_spreadsheet_has_rewritten_is_told_from_one_that_was_mended() {
        for (before, now) in [
            ("000123", "123"),
            ("202701050000123", "2.02701E+14"),
            ("2027-01", "Jan-27"),
            ("01/02/2027", "1/2/2027"),
            ("12e3", "12000"),
            ("4.10", "4.1"),
            ("MAR-27", "27-Mar"),
            ("January 2027", "Jan-27"),
        ] {
            assert!(check_reference(before, now).is_err(), "{before} {now}");
        }
        for (before, now) in [
            ("000123", "000124"),
            ("4711", "47110"),
            ("2027-01", "2027-02"),
            ("000123", "invoice 123"),
            ("INV-1", "17"),
            ("Jan 2027", "Feb 2027"),
            ("", "17"),
            ("007", ""),
        ] {
            assert_eq!(check_reference(before, now), Ok(()));
        }
    }
}
