//! What became of each line of a job, and of the job as a whole.
//!
//! If a file has tags, digests or groups, its results end with the columns `tag,digest,return,linked_group`.

use serde::Serialize;
use serde_json::json;
use switchyard_client::{Error, Job, LineResult, Results, Verdict};
use switchyard_types::{Height, Outcome, Transfer};
use switchyard_user_io::causes::{LAPSED, LAPSED_ADVICE, UNFINISHED_AT_UPGRADE, refusal_code};
use switchyard_user_io::table::{Table, Untrusted};
use switchyard_user_io::{Destination, Exit, Failure, Report, note, values};

use crate::payment_file::{RESULT_COLUMNS, details};

#[derive(Serialize)]
struct ResultRow {
    line: usize,
    status: &'static str,
    height: Option<Height>,
    index: Option<u32>,
    id: Option<String>,
}

impl ResultRow {
    fn new(line: usize, verdict: Verdict) -> Self {
        let status = verdict.status();
        match verdict {
            Verdict::Final(LineResult { height, index, id, .. }) => {
                Self { line, status, height: Some(height), index: Some(index), id: Some(id.to_string()) }
            }
            _ => Self { line, status, height: None, index: None, id: None },
        }
    }
}

/// How many lines had one kind of result, and what they add up to.
#[derive(Clone, Copy, Default)]
struct Sum {
    lines: usize,
    amount: u128,
}

#[derive(Default)]
struct Totals {
    settled: Sum,
    refused: Sum,
    used: Sum,
    unknown: Sum,
    not_sent: Sum,
    total: u128,
    repeats: usize,
    conflicts: usize,
}

impl Totals {
    fn of<'a>(transfers: impl IntoIterator<Item = &'a Transfer>, verdicts: &[Verdict]) -> Self {
        let mut totals = Self::default();
        for (transfer, verdict) in transfers.into_iter().zip(verdicts) {
            let sum = match verdict {
                Verdict::Final(LineResult { outcome: Outcome::Settled, .. }) => &mut totals.settled,
                Verdict::Final(_) | Verdict::Conflict => &mut totals.refused,
                Verdict::Used => &mut totals.used,
                Verdict::Unknown => &mut totals.unknown,
                Verdict::NotSent => &mut totals.not_sent,
            };
            *sum = Sum { lines: sum.lines + 1, amount: sum.amount + u128::from(transfer.amount) };
            totals.total += u128::from(transfer.amount);
            totals.repeats += usize::from(matches!(verdict, Verdict::Final(LineResult { repeat: true, .. })));
            totals.conflicts += usize::from(matches!(verdict, Verdict::Conflict));
        }
        totals
    }

    /// What may or may not have been paid.
    fn in_doubt(&self) -> u128 {
        self.used.amount + self.unknown.amount
    }

    fn describe(&self) -> String {
        let Self { settled, refused, used, total, repeats, .. } = self;
        let paid = match self.in_doubt() {
            0 => settled.amount.to_string(),
            doubt => format!("between {} and {}", settled.amount, settled.amount + doubt),
        };
        let mut text =
            format!("{} settled, {} refused; {paid} of {total} is paid", settled.lines, refused.lines);
        if *repeats > 0 {
            text += &format!("; {repeats} lines were final from an earlier run");
        }
        if used.lines > 0 {
            text += &format!(
                "; {} lines are final with unknown results: only a statement of that time shows which settled",
                used.lines
            );
        }
        text
    }
}

/// The code, the exit status and the advice for a job that needs any.
fn trouble(
    label: &str,
    lines: &[usize],
    totals: &Totals,
    results: &Results,
) -> Option<(&'static str, Exit, String)> {
    let (unknown, not_sent) = (totals.unknown.lines, totals.not_sent.lines);
    if let Some(error @ Error::UnfinishedAtUpgrade { open }) = &results.stopped_by {
        let advice =
            format!("{error}. Those lines of the file are {}", in_ranges(open.iter().map(|at| lines[*at])));
        return Some((UNFINISHED_AT_UPGRADE, Exit::Unknown, advice));
    }
    if let Some(error) = results.stopped_by.as_ref().filter(|_| unknown + not_sent > 0) {
        let (code, exit) = match error {
            Error::Refused { cause, .. } if unknown == 0 => (refusal_code(*cause), Exit::Refused),
            Error::Device { may_pass: false, .. } if totals.not_sent.amount == totals.total => {
                ("device_refused", Exit::Input)
            }
            Error::Device { may_pass: true, .. } if totals.not_sent.amount == totals.total => {
                ("device_unavailable", Exit::NotNow)
            }
            _ if totals.not_sent.amount == totals.total => ("unavailable", Exit::NotNow),
            _ => ("unknown", Exit::Unknown),
        };
        let advice = format!(
            "{unknown} unknown, {not_sent} not sent. The job stopped: {error}. Run it again with --name {label}: no \
             line is paid twice"
        );
        return Some((code, exit, advice));
    }
    (totals.conflicts > 0).then(|| {
        let advice = format!(
            "the payers of {} lines have used this name for other contents: see what they paid under it before you \
             pay those lines under a new name",
            totals.conflicts
        );
        ("conflict", Exit::Refused, advice)
    })
}

/// Shows ascending numbers as in "2-4, 7".
fn in_ranges(numbers: impl Iterator<Item = usize>) -> String {
    const RANGES_SHOWN_MAX: usize = 50;
    let numbers: Vec<_> = numbers.collect();
    let mut ranges = numbers.chunk_by(|a, b| a + 1 == *b).map(|range| match range {
        [first, .., last] => format!("{first}-{last}"),
        _ => range[0].to_string(),
    });
    let shown = Vec::from_iter(ranges.by_ref().take(RANGES_SHOWN_MAX)).join(", ");
    if ranges.next().is_some() { shown + ", and more that the results show" } else { shown }
}

fn transfers(job: &Job) -> impl Iterator<Item = &Transfer> {
    job.action().lines().map(|line| line.transfer)
}

/// `lines` says where the payments stand in their file, and `has_details` whether that has tags, digests or links.
pub fn report(
    job: &Job,
    (lines, has_details): (&[usize], bool),
    results: Results,
    destination: Option<Destination>,
) -> Report {
    let Results { verdicts, had_lapsed, .. } = &results;
    let totals = Totals::of(transfers(job), verdicts);
    let Totals { settled, refused, used, unknown, not_sent, total, repeats, .. } = totals;
    let json = json!({
        "name": job.label(), "count": verdicts.len(), "total": values::wide(total),
        "settled_total": values::wide(settled.amount), "unknown_total": values::wide(totals.in_doubt()),
        "settled": settled.lines, "refused": refused.lines, "unknown": unknown.lines, "not_sent": not_sent.lines,
        "repeats": repeats, "used": used.lines,
    });
    let mut json = values::with_texts(json, &["total", "settled_total", "unknown_total"]);
    let lapsed =
        || (LAPSED, Exit::Refused, format!("those earlier lines were not paid now: {LAPSED_ADVICE}"));
    let mut message = totals.describe();
    let mut exit = if settled.lines == verdicts.len() { Exit::Done } else { Exit::Refused };
    if let Some((code, status, advice)) =
        trouble(job.label(), lines, &totals, &results).or_else(|| had_lapsed.then(lapsed))
    {
        (message, exit) = (format!("{message}; {advice}"), status);
        (json["error"], json["message"]) = (json!(code), json!(message));
    }
    note!("{message}");
    let lines: Vec<_> =
        lines.iter().zip(verdicts).map(|(line, verdict)| ResultRow::new(*line, *verdict)).collect();
    let table = table(job, &lines, has_details);
    let saved = destination.map(|destination| save(destination, &table, used.lines));
    if matches!(saved, Some(Ok(()))) {
        return Report::new("", json).exit(exit);
    }
    json["lines"] = json!(lines);
    Report::new(table, json).exit(exit).unless(saved.unwrap_or(Ok(())))
}

/// An older file may be the only record of the lines that are now `used`.
fn save(destination: Destination, table: &str, used: usize) -> Result<(), Failure> {
    let knows_more = |older: Vec<u8>| String::from_utf8_lossy(&older).matches(",used,").count() < used;
    if used > 0 && std::fs::read(destination.path()).is_ok_and(knows_more) {
        let cause =
            "the file that is there may hold results that no validator has any more. Name another file";
        return Err(Failure::output_lost(destination.path().display(), cause));
    }
    destination.write(table)
}

fn table(job: &Job, lines: &[ResultRow], has_details: bool) -> String {
    let width = if has_details { details::WRITTEN.len() } else { 0 };
    let mut table = Table::new(&[&RESULT_COLUMNS[..], &details::WRITTEN[..width]].concat());
    let mut details =
        details::cells(job.action().lines().map(|line| line.detail), lines.iter().map(|its| its.line));
    for (Transfer { from, to, amount, reference }, ResultRow { line, status, height, index, id }) in
        transfers(job).zip(lines)
    {
        table.push((
            line,
            from,
            to,
            amount,
            Untrusted(reference),
            status,
            height,
            index,
            id,
            Untrusted(job.label()),
            &details.next().expect("each line has some")[..width],
        ));
    }
    table.into_text()
}

#[cfg(test)]
mod tests {
    use switchyard_types::AccountId;

    use super::*;

    #[test]
    fn a_line_whose_result_is_unknown_is_not_counted_as_unpaid() {
        let pay =
            |amount| Transfer { from: AccountId(1), to: AccountId(2), amount, reference: String::new() };
        let totals = Totals::of(&[100, 20, 3].map(pay), &[Verdict::Used, Verdict::Unknown, Verdict::NotSent]);
        assert!(totals.describe().contains("between 0 and 120 of 123 is paid"), "{}", totals.describe());
    }

    #[test]
    fn a_device_that_has_refused_every_line_gives_its_own_error() {
        let line = Transfer { from: AccountId(1), to: AccountId(2), amount: 5, reference: String::new() };
        let stopped_by = Some(Error::Device { detail: String::new(), may_pass: false });
        let results = Results { verdicts: vec![Verdict::NotSent], stopped_by, had_lapsed: false };
        let (code, exit, _) =
            trouble("wages", &[2], &Totals::of(&[line], &results.verdicts), &results).unwrap();
        assert_eq!((code, exit), ("device_refused", Exit::Input));
    }

    #[test]
    fn results_that_validators_have_forgotten_do_not_replace_those_that_were_known() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (known, forgotten) = ("2,1,2,5,,settled,7,0,x,a\n", "2,1,2,5,,used,,,,a\n");
        for (older, is_replaced) in [(known, false), (forgotten, true)] {
            std::fs::write(&file, older).unwrap();
            assert_eq!(save(Destination::reserve(file.path()).unwrap(), forgotten, 1).is_ok(), is_replaced);
            assert_eq!(std::fs::read_to_string(&file).unwrap(), older);
        }
    }
}
