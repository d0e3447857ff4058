//! Audits an archive. Its snapshots cut the chain into stretches, which are executed side by side. Each must end in the
//! block from which the next begins. The index, and whatever else it names, is checked too.

use serde_json::json;
use switchyard_archive::{ArchiveError, GivenUp, Range, SnapshotChecker, SnapshotRef, in_order};
use switchyard_node::commits::SignedCommit;
use switchyard_types::{Account, Header, Height, NetworkId};
use switchyard_user_io::{Exit, Failure, Report, note};

use super::auditor::{Auditor, Counted, Flaw, Totals};
use super::money::Money;
use crate::{Offline, Operations};

/// One execution keeps about so many threads busy with signatures.
const CHECKS_AT_ONCE_MAX: usize = 8;
/// What a stretch takes beside its snapshot: the ranges in hand, and the ids of the last minute.
const STRETCH_BYTES: u64 = 256 << 20;
/// About what a snapshot's piece takes once it is restored.
const PIECE_BYTES: u64 = 100 << 10;

pub struct Options {
    pub from_height: Option<Height>,
    /// By default, the archive's newest block.
    pub until_height: Option<Height>,
    /// About how much memory the ledgers may take that are executed side by side.
    pub memory_gib: u32,
}

struct Stretch {
    /// It may lie before the `first` block that counts.
    snapshot: Option<SnapshotRef>,
    first: Height,
    last: Height,
}

struct Audited {
    start: Header,
    end: Header,
    totals: Totals,
    operations: Operations,
    currencies: Vec<Money>,
}

enum Setback {
    /// A quorum has certified it.
    Flaw(Flaw),
    Unread(ArchiveError),
}

impl From<ArchiveError> for Setback {
    fn from(error: ArchiveError) -> Self {
        Self::Unread(error)
    }
}

#[derive(Default)]
struct Findings {
    end: Option<Header>,
    totals: Totals,
    operations: Operations,
    currencies: Vec<Money>,
    stretches: u64,
    problems: Vec<String>,
    unread: Vec<String>,
}

pub fn run(offline: &Offline, options: &Options) -> Result<Report, Failure> {
    let (archive, tip) = (&offline.archive, offline.archive.tip().height);
    let (first, last) =
        (options.from_height.unwrap_or_default().max(Height(1)), options.until_height.unwrap_or(tip));
    if first.max(last) > tip {
        return Err(ArchiveError::Ends(tip).into());
    }
    if first > last {
        return Err(Failure::input(
            "usage",
            "--until-height must be at least 1, and not below --from-height",
        ));
    }
    let mut next = Some(first);
    let stretches = std::iter::from_fn(|| {
        let first = next.take()?;
        let stretch = archive.snapshots_around(Height(first.0 - 1)).map(|[snapshot, later]| {
            let end = later.map_or(last, |later| later.height.min(last));
            next = (end < last).then(|| end.next());
            Stretch { snapshot, first, last: end }
        });
        Some((first, stretch))
    });
    let checker = &SnapshotChecker::default();
    let work = |(first, stretch): (Height, Result<Stretch, ArchiveError>)| match stretch {
        Ok(stretch) => (first, stretch.last, audit(offline, checker, &stretch)),
        Err(error) => (first, last, Err(error.into())),
    };
    let mut findings = Findings::default();
    let snapshots = std::thread::scope(|scope| {
        let index = scope.spawn(|| archive.check_index(first..=last));
        in_order(stretches, stretches_at_once(offline, last, options), work, |(first, end, audited)| {
            note!("block {end} of {last}");
            findings.add(format!("blocks {first} to {end}"), audited)
        })?;
        findings.note("the index", index.join().expect("it does not panic"))
    })?;
    for snapshot in snapshots {
        let what = format!("the snapshot at block {}", snapshot.height);
        findings.note(&what, checker.check(archive, &offline.genesis, &snapshot))?;
    }
    if first == Height(1) {
        findings.note(
            "the genesis",
            switchyard_node::observer::whole_genesis(archive, &offline.genesis).map(drop),
        )?;
    }
    let given_up = findings.note("what was given up", archive.given_up())?;
    let way = findings.end.as_ref().map(|end| archive.require_trusted(end)).transpose();
    findings.note("the way to the checkpoint", way)?;
    Ok(findings.report(first, last, &given_up).followed_by(offline.canonical()))
}

/// Signatures take more time than execution does, so half as many stretches keep the cores busy.
fn stretches_at_once(Offline { archive, genesis, .. }: &Offline, last: Height, options: &Options) -> usize {
    let largest = archive.snapshots_around(last).ok().and_then(|[newest, _]| archive.snapshot(&newest?).ok());
    let at_founding = u64::from(genesis.account_count()) * size_of::<Account>() as u64;
    let ledger_bytes =
        largest.map_or(at_founding, |snapshot| u64::from(snapshot.piece_count()) * PIECE_BYTES);
    let fitting = (u64::from(options.memory_gib) << 30) / (STRETCH_BYTES + ledger_bytes);
    switchyard_node::cores().div_ceil(2).min(fitting as usize)
}

fn audit(
    offline: &Offline,
    checker: &SnapshotChecker,
    &Stretch { ref snapshot, first, last }: &Stretch,
) -> Result<Audited, Setback> {
    // The stretches share their names, so restoring would skip some, and could hand false ones to the others.
    snapshot.iter().try_for_each(|snapshot| checker.check(&offline.archive, &offline.genesis, snapshot))?;
    let mut auditor = offline.auditor(snapshot.as_ref())?;
    let start = auditor.newest().clone();
    auditor.counted = first..=last;
    auditor.watch([last]);
    let at_once = switchyard_node::cores().clamp(2, CHECKS_AT_ONCE_MAX);
    let (ranges, network) =
        (offline.archive.ranges_after(start.height, last), offline.archive.epochs().network());
    in_order(
        ranges,
        at_once,
        |range| check(range?, network),
        |checked| execute(&mut auditor, checked?, last),
    )?;
    let end = auditor.header(last).ok_or(ArchiveError::Ends(auditor.newest().height))?.clone();
    Ok(Audited {
        start,
        end,
        currencies: auditor.money(),
        totals: auditor.totals,
        operations: auditor.operations,
    })
}

fn check(range: Range, network: &NetworkId) -> Result<(Range, Vec<Counted>), Setback> {
    let verdicts = SignedCommit::check_all(range.commits.clone(), network).into_iter();
    let commits: Result<_, _> = verdicts.map(|verdict| verdict.map(Counted::from)).collect();
    Ok((range, commits.map_err(|unsound| Setback::Flaw(unsound.into()))?))
}

fn execute(
    auditor: &mut Auditor,
    (range, commits): (Range, Vec<Counted>),
    last: Height,
) -> Result<(), Setback> {
    for commit in commits {
        if auditor.newest().height >= last {
            break;
        }
        auditor.apply(commit).map_err(|flaw| match flaw {
            Flaw::Diverged { .. } => Setback::Flaw(flaw),
            _ => range.flaw(flaw).into(),
        })?;
    }
    Ok(())
}

impl Findings {
    /// Notes it if `what` could not be read.
    fn note<T: Default>(&mut self, what: &str, read: Result<T, ArchiveError>) -> Result<T, Failure> {
        read.or_else(|error| self.add(what.into(), Err(error.into())).map(|()| T::default()))
    }

    fn add(&mut self, blocks: String, audited: Result<Audited, Setback>) -> Result<(), Failure> {
        match audited {
            Err(Setback::Unread(newer @ ArchiveError::Newer { .. })) => return Err(newer.into()),
            Err(Setback::Unread(error)) => self.unread.push(format!("{blocks}: {error}")),
            Err(Setback::Flaw(flaw)) => self.problems.push(format!("in {blocks}, {flaw}")),
            Ok(Audited { start, end, totals, operations, currencies }) => {
                if self
                    .end
                    .replace(end)
                    .is_some_and(|before| before.height == start.height && before != start)
                {
                    self.problems
                        .push(format!("the archive has two certified blocks at height {}", start.height));
                }
                self.problems.extend(currencies.iter().filter_map(Money::problem));
                self.totals.add(totals);
                self.operations.add(&operations);
                (self.currencies, self.stretches) = (currencies, self.stretches + 1);
            }
        }
        Ok(())
    }

    fn report(self, first: Height, last: Height, given_up: &[GivenUp]) -> Report {
        let Self { end, totals, operations, currencies, stretches, problems, unread } = self;
        let (valid, verdict, exit) = match (problems.is_empty(), unread.is_empty()) {
            (false, _) => (Some(false), "NOT VALID", Exit::Refused),
            (_, false) => (None, "incomplete", Exit::NotNow),
            _ => (Some(true), "valid", Exit::Done),
        };
        let end = end.filter(|end| end.height == last);
        let (hash, state_root) = end.map(|end| (end.hash(), end.state_root)).unzip();
        let mut text = format!("{verdict}: blocks {first} to {last}, {totals}\n");
        text.extend(state_root.map(|root| format!("state root {root}\n")));
        text += &format!("operations: {operations}\n");
        text.extend(currencies.iter().map(|money| money.text() + "\n"));
        text.extend(problems.iter().map(|problem| format!("problem: {problem}\n")));
        text.extend(unread.iter().map(|lack| format!("not audited: {lack}\n")));
        let show = |&GivenUp { first_entry, last_entry, height }: &GivenUp| {
            text += &format!(
                "given up: a chain that had come to block {height}, in the entries {first_entry} to {last_entry}\n"
            );
            json!({"height": height, "first_entry": first_entry, "last_entry": last_entry})
        };
        let json = json!({
            "valid": valid, "from_height": first, "height": last, "hash": hash, "state_root": state_root,
            "currencies": currencies, "stretches": stretches, "problems": problems, "not_audited": unread,
            "given_up": Vec::from_iter(given_up.iter().map(show)),
        });
        Report::new(text, json)
            .exit(exit)
            .followed_by(Report::new("", totals))
            .followed_by(Report::new("", operations))
    }
}
