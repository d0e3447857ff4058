//! Holds each line that a file of results calls refused against what the chain has made of it.

use futures_util::{StreamExt, TryStreamExt, stream};
use switchyard_client::{Client, Error};
use switchyard_types::*;

use crate::failure::Failure;
use crate::user::payment_file::PaymentFile;

const RECEIPTS_AT_ONCE: usize = 16;
/// A spreadsheet keeps a whole number as it is, up to this many digits.
const PLAIN_DIGITS_MAX: usize = 11;
/// A spreadsheet reads and writes these, or their first three letters, within a number or a date.
const WORDS: &str =
    "e am pm january february march april may june july august september sept october november december";

/// A part of the first job, and the file's lines that name it: each by its place in the part, and among the records.
struct Part {
    /// The first of its submission.
    payer: AccountId,
    is_of_further_payer: bool,
    id: SubmissionId,
    rows: Vec<(usize, usize)>,
}

/// `transfers` are the records of the file, and `lines` where they stand in it. A rewritten reference is returned apart,
/// since it must not stop a job that has been begun with it.
///
/// If a program sent the job as one submission, its first payer is returned too. That one's result does not say whose each
/// line was, so every list of its refused lines must claim its name there, or a line could be paid once by each payer.
pub async fn check(
    client: &Client,
    job: &str,
    file: &PaymentFile,
    transfers: &[Transfer],
    lines: &[usize],
) -> Result<(Option<Failure>, Option<AccountId>), Failure> {
    let bad_line = |(record, cause): (usize, String)| {
        Failure::input("bad_file", format!("line {}: {cause}. Nothing was sent", lines[record]))
            .with("line", lines[record])
    };
    let parts = find(client, job, file).await?.map_err(bad_line)?;
    let first_payer = parts.iter().find(|part| part.is_of_further_payer).map(|part| part.payer);
    let may_be_rewritten =
        |part: &&Part| part.rows.iter().any(|(_, record)| is_number_or_date(&transfers[*record].reference));
    let compare = async |part: &Part| {
        let receipt = match client.receipt(Scope::Account(part.payer), &Lookup::Id(part.id)).await {
            Err(Error::Pruned { .. } | Error::MaybePruned { .. }) => return Ok(None),
            receipt => receipt?,
        };
        let Action::Transfers(sent) = &receipt.entry().submission.content.action else { return Ok(None) };
        Ok::<_, Failure>(part.rows.iter().find_map(|&(place, record)| {
            let cause = check_reference(&sent.get(place)?.reference, &transfers[record].reference).err()?;
            Some(bad_line((record, cause)))
        }))
    };
    let compared =
        stream::iter(parts.iter().filter(may_be_rewritten)).map(compare).buffered(RECEIPTS_AT_ONCE);
    Ok((compared.try_fold(None, async |first, next| Ok(first.or(next))).await?, first_payer))
}

/// The parts that hold the lines, or else a record that the chain does not bear out, and why. Names are kept by payer, so a
/// line that was given another payer could be paid once more by each.
async fn find(
    client: &Client,
    job: &str,
    file: &PaymentFile,
) -> Result<Result<Vec<Part>, (usize, String)>, Error> {
    let (mut parts, mut unseen, mut whole) = (Vec::new(), file.refused.clone(), None);
    for part in 0.. {
        unseen.retain(|_, rows| !rows.is_empty());
        let asked: Vec<_> = unseen.keys().map(|payer| (Scope::Account(*payer), part)).collect();
        if asked.is_empty() {
            break;
        }
        let uses = client.first_uses(job, &asked).await?;
        for (place, (&payer, rows)) in unseen.iter_mut().enumerate() {
            let record = *rows.values().next().expect("it has rows left");
            let Some(first) = uses.uses[place].clone() else {
                return Ok(Err((record, not_its_line(payer, job))));
            };
            let is_of_further_payer = uses.is_further_payer(place);
            if is_of_further_payer && whole.is_none() {
                whole =
                    whole_list(client, job, file, rows.keys().next().expect("it has rows left").0).await?;
            }
            let is_same = |(_, its): &(AccountId, FirstUse)| {
                (its.height, its.job, part) == (first.height, first.job, 0)
            };
            let (payer, first) = match whole.clone().filter(is_same) {
                _ if !is_of_further_payer => (payer, first),
                Some(whole) => whole,
                None => return Ok(Err((record, FURTHER_PAYER.into()))),
            };
            // Release 0.3.0 kept no result with a name. Once its block is pruned too, the file is the only record.
            let result = match first.result {
                Some(result) => result,
                None => match client
                    .receipt(Scope::Account(payer), &Lookup::Name { label: job.into(), part })
                    .await
                {
                    Ok(receipt) => FirstResult::new(receipt.id(), receipt.index(), receipt.outcomes()),
                    Err(Error::Pruned { .. }) => {
                        rows.clear();
                        continue;
                    }
                    Err(error) => return Err(error),
                },
            };
            let mut found = Part { payer, is_of_further_payer, id: result.id, rows: Vec::new() };
            for ((place, outcome), index) in result.outcomes().enumerate().zip(result.index..) {
                match rows.remove(&(result.id, index)) {
                    Some(record) if outcome.is_success() => return Ok(Err((record, HAS_SETTLED.into()))),
                    record => found.rows.extend(record.map(|record| (place, record))),
                }
            }
            parts.push(found);
        }
    }
    Ok(Ok(parts))
}

/// The one of the file's payers that has the result of the submission `id`, with its use of the name.
async fn whole_list(
    client: &Client,
    job: &str,
    file: &PaymentFile,
    id: SubmissionId,
) -> Result<Option<(AccountId, FirstUse)>, Error> {
    let asked: Vec<_> = file.payers.iter().map(|payer| (Scope::Account(*payer), 0)).collect();
    let uses = file.payers.iter().zip(client.first_uses(job, &asked).await?.uses);
    let mut uses = uses.filter_map(|(payer, first)| Some((*payer, first?)));
    Ok(uses.find(|(_, first)| first.result.as_ref().is_some_and(|result| result.id == id)))
}

const HAS_SETTLED: &str = "the file calls this line refused, but it has settled. If a cell under `status` or `index` has \
                           been changed, put it back";

const FURTHER_PAYER: &str = "a program sent this job as one submission with several payers, and the chain keeps the results \
                             with the first. Keep that payer's lines in the file, even if they have settled";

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
