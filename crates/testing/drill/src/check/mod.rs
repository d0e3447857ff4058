//! Checks a record against each promise. It takes the encodings from the `types` crate, and none of its
//! checks: hashes, signatures, quorums and the ledger's rules are written again from the manual, here and in
//! the harness's model.

mod books;
mod calls;
mod chain;
mod crypto;
mod figures;
mod machines;
mod order;
mod progress;
mod reads;
mod recovery;
mod rollbacks;
mod timeline;
mod writes;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::Context;
pub use figures::Figures;
use serde::Serialize;
use switchyard_harness::model::Model;
use switchyard_types::{Genesis, Height, Time, ValidatorId};

use self::books::Books;
use self::chain::Chain;
use self::rollbacks::Rollbacks;
use self::timeline::Timeline;
use crate::record::{End, IncidentKind, Record};

const EXAMPLES_MAX: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Promise {
    /// The drill ran to its end, so that the other verdicts mean something.
    Complete,
    /// Every block and every receipt has a quorum's certificate.
    Certified,
    /// Honest validators hold one block at each height.
    OneChain,
    /// The protocol changes at the approved height and nowhere else.
    Switches,
    /// What was acknowledged is in the chain, where and as the receipt says.
    Durable,
    /// Only owners move money, once for each id and name, by the ledger's rules.
    Ledger,
    /// What was refused did not settle.
    Refusals,
    /// Nothing is ordered or read as if an earlier answer had not been given.
    RealTime,
    /// A read at a height gives that height's state.
    SameState,
    /// Commits keep up with the load while no more have failed than may.
    Progress,
    /// Without a quorum nothing is acknowledged, and validators say that they are not ready.
    Stalls,
    /// A validator votes again soon after a restart, but not in an epoch that it may have forgotten.
    Recovery,
    /// Buffers stay under their cap, and resident memory is bounded and level.
    Memory,
    /// No process stops by itself, except cleanly on a full disk.
    Survival,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Limits {
    /// The longest time with no receipt, while a quorum is well
    #[arg(long, default_value_t = Self::default().gap_max_ms, value_name = "MS")]
    pub gap_max_ms: u64,
    /// The longest wait for any receipt, while a quorum is well
    #[arg(long, default_value_t = Self::default().wait_max_ms, value_name = "MS")]
    pub wait_max_ms: u64,
    /// Bounds the 99th percentile of the wait, from 5 s after each fault
    #[arg(long, value_name = "MS")]
    pub p99_max_ms: Option<u64>,
    /// Bounds the leader changes under protocols that keep their leader
    #[arg(long, value_name = "COUNT")]
    pub view_changes_max: Option<u64>,
    /// What a validator may hold beside its buffer cap
    #[arg(long, default_value_t = Self::default().resident_max_mb, value_name = "MB")]
    pub resident_max_mb: u64,
    /// An overload is incomplete unless it offers this many times what is committed meanwhile
    #[arg(long, default_value_t = Self::default().overload_ratio_min, value_name = "TIMES")]
    pub overload_ratio_min: u32,
    /// The drill is incomplete unless relays were used
    #[arg(long)]
    pub needs_relays: bool,
    /// The drill is incomplete unless a narrow panel was used
    #[arg(long)]
    pub needs_panel: bool,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            gap_max_ms: 5_000,
            wait_max_ms: 10_000,
            p99_max_ms: None,
            view_changes_max: None,
            resident_max_mb: 450,
            overload_ratio_min: 10,
            needs_relays: false,
            needs_panel: false,
        }
    }
}

#[derive(Debug, Default, Serialize)]
pub struct Finding {
    /// How many things were checked against the promise.
    pub checked: u64,
    pub broken: u64,
    pub examples: Vec<String>,
}

#[derive(Debug, Default, Serialize)]
pub struct Findings(BTreeMap<Promise, Finding>);

impl Findings {
    fn require(&mut self, promise: Promise, holds: bool, describe: impl FnOnce() -> String) {
        let finding = self.0.entry(promise).or_default();
        finding.checked += 1;
        finding.broken += u64::from(!holds);
        if !holds && finding.examples.len() < EXAMPLES_MAX {
            finding.examples.push(describe());
        }
    }
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub findings: Findings,
    pub figures: Figures,
}

impl Report {
    pub fn broken(&self) -> Vec<Promise> {
        self.findings
            .0
            .iter()
            .filter(|(_, finding)| finding.broken > 0)
            .map(|(promise, _)| *promise)
            .collect()
    }

    pub fn checked(&self, promise: Promise) -> u64 {
        self.findings.0.get(&promise).map_or(0, |finding| finding.checked)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (promise, Finding { checked, broken, examples }) in &self.findings.0 {
            let name = clap::ValueEnum::to_possible_value(promise).expect("no promise is hidden");
            match broken {
                0 => writeln!(f, "kept    {:<11} {checked} checked", name.get_name())?,
                _ => writeln!(f, "BROKEN  {:<11} {broken} of {checked}", name.get_name())?,
            }
            examples.iter().try_for_each(|example| writeln!(f, "          {example}"))?;
        }
        self.figures.fmt(f)
    }
}

/// A record, with what all the checks derive from it.
struct Case<'a> {
    record: &'a Record,
    limits: Limits,
    honest: Vec<ValidatorId>,
    end: End,
    chain: Chain<'a>,
    books: Books<'a>,
    rollbacks: Rollbacks,
    timeline: Timeline,
}

pub fn check(record: &Record, limits: Limits) -> anyhow::Result<Report> {
    let genesis: Genesis = serde_json::from_str(&record.setup.genesis_json)?;
    let test = genesis.test.context("the record is not of a test network")?;
    let mut findings = Findings::default();
    let chain = Chain::check(record, &genesis, &mut findings);
    let books = Books::check(record, &chain, Model::founded(&genesis, test), test, &mut findings);
    let rollbacks = Rollbacks::new(record, &chain, &books);
    let honest: Vec<_> =
        genesis.committee().validators().filter(|id| !record.setup.liars.contains(id)).collect();
    let timeline = Timeline::new(record, &chain, &honest);
    let end = check_end(record, &chain, &mut findings);
    let case = Case { record, limits, honest, end, chain, books, rollbacks, timeline };
    let figures = Figures::of(&case);
    chain::check_histories(&case, &mut findings);
    writes::check(&case, &mut findings);
    reads::check(&case, &mut findings);
    calls::check(&case, &mut findings);
    order::check(&case, &mut findings);
    progress::check(&case, &figures, &mut findings);
    recovery::check(&case, &mut findings);
    machines::check(&case, &mut findings);
    Ok(Report { findings, figures })
}

/// For a drill that was cut short, makes up an end so that the rest can be checked.
fn check_end(record: &Record, chain: &Chain, findings: &mut Findings) -> End {
    for incident in &record.incidents {
        if let IncidentKind::Abandoned(reason) = &incident.kind {
            findings.require(Promise::Complete, false, || reason.clone());
        }
    }
    let whole = record.end.is_some_and(|end| Height(0) < end.height && end.height <= chain.height());
    findings.require(Promise::Complete, whole, || "the record has no end, or lacks blocks".into());
    let times = || record.writes.iter().map(|write| write.span.began);
    let load = crate::record::Span {
        began: times().min().unwrap_or_default(),
        ended: times().max().unwrap_or_default(),
    };
    record.end.unwrap_or(End { load, height: chain.height() })
}

/// A time as the drill prints it while it runs.
fn at(time: Time) -> String {
    format!("at {:.3} s", Duration::from_micros(time.0).as_secs_f64())
}

/// `work` on each item, on all cores.
fn map_in_parallel<T: Sync, U: Send>(items: &[T], work: impl Fn(&T) -> U + Sync) -> Vec<U> {
    let share = items.len().div_ceil(switchyard_harness::cores()).max(1);
    std::thread::scope(|scope| {
        let spawn = |items: &'_ [T]| -> Vec<U> { items.iter().map(&work).collect() };
        let parts: Vec<_> = items.chunks(share).map(|items| scope.spawn(move || spawn(items))).collect();
        parts.into_iter().flat_map(|part| part.join().expect("a check does not panic")).collect()
    })
}
