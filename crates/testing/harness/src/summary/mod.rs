//! The figures that a run reports.

mod effort;
mod reads;
mod surge;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use serde::Serialize;
use switchyard_client::FileError;
use switchyard_types::ValidatorId;

pub use self::effort::Effort;
pub use self::reads::ReadFigures;
pub use self::surge::SurgeFigures;
use crate::tally::{TIMELINE_STEP, Tally};
use crate::waits::{ENDLESS_MS, Waits};

/// See [`Tally`] for what is counted.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    pub seed: u64,
    pub start_unix_ms: u64,
    pub seconds: f64,
    pub members: usize,
    pub receipts_per_s: f64,
    pub payments_per_s: f64,
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    /// A held payment's whole time.
    pub held_p50_ms: Option<f64>,
    pub held_p99_ms: Option<f64>,
    /// Of the first and the last `edge_seconds`.
    pub first_p99_ms: f64,
    pub last_p99_ms: f64,
    pub edge_seconds: f64,
    pub worst_member: Option<ValidatorId>,
    pub worst_member_p99_ms: f64,
    pub p99_ms_by_member: BTreeMap<ValidatorId, f64>,
    /// From the start, the warm-up included. Zero where nothing was due.
    pub p99_ms_by_second: Vec<f64>,
    pub longest_gap_ms: usize,
    pub sent: u64,
    pub settled: u64,
    pub declined: u64,
    pub refused: u64,
    pub unsent: u64,
    pub unanswered: u64,
    pub shed: u64,
    pub forged: u64,
    pub wrong: u64,
    /// Whether the replay and the comparisons ran to their end.
    pub checked: bool,
    pub blocks: u64,
    pub largest_block: u32,
    pub validators_compared: usize,
    pub balances_compared: u64,
    #[serde(flatten)]
    pub reads: ReadFigures,
    pub surge: Option<SurgeFigures>,
    #[serde(flatten)]
    pub effort: Effort,
    pub file_clear_ms: Option<f64>,
    pub problems: Vec<String>,
}

impl Summary {
    pub fn of(tally: &Tally) -> Self {
        let all: Waits = tally.waits.values().sum();
        let member_p99s = tally.waits.iter().map(|(member, waits)| (*member, waits.quantile_ms(0.99)));
        let worst = member_p99s.clone().max_by(|a, b| a.1.total_cmp(&b.1));
        let seconds = (tally.run.window.end - tally.run.window.start).as_secs_f64();
        let p99_in = |second| {
            tally.periods.get(&tally.run.period_of(second)).map_or(0.0, |waits| waits.quantile_ms(0.99))
        };
        let [edge, _] = tally.run.edges();
        let findings = &tally.findings;
        Self {
            seed: tally.run.seed,
            start_unix_ms: tally.run.start_unix_ms,
            seconds,
            members: tally.members.len(),
            receipts_per_s: per_second(tally.receipts_in_window, &tally.run.window),
            payments_per_s: per_second(tally.payments_in_window, &tally.run.window),
            p50_ms: all.quantile_ms(0.5),
            p90_ms: all.quantile_ms(0.9),
            p99_ms: all.quantile_ms(0.99),
            p999_ms: all.quantile_ms(0.999),
            max_ms: all.quantile_ms(1.0),
            held_p50_ms: tally.held_waits.quantile_if_any_ms(0.5),
            held_p99_ms: tally.held_waits.quantile_if_any_ms(0.99),
            first_p99_ms: tally.edge_waits[0].quantile_ms(0.99),
            last_p99_ms: tally.edge_waits[1].quantile_ms(0.99),
            edge_seconds: rounded((edge.end - edge.start).as_secs_f64(), 1),
            worst_member: worst.map(|worst| worst.0),
            worst_member_p99_ms: worst.map_or(0.0, |worst| worst.1),
            p99_ms_by_member: member_p99s.collect(),
            p99_ms_by_second: (0..tally.run.window.end.as_secs_f64().ceil() as u64).map(p99_in).collect(),
            longest_gap_ms: tally.longest_gap_ms(),
            sent: tally.sent,
            settled: tally.settled,
            declined: tally.declined,
            refused: tally.refused,
            unsent: tally.unsent,
            unanswered: tally.unanswered,
            shed: tally.shed,
            forged: tally.forged,
            wrong: findings.wrong,
            checked: findings.unchecked.is_none(),
            blocks: findings.blocks,
            largest_block: findings.largest_block,
            validators_compared: findings.validators_compared,
            balances_compared: findings.balances_compared,
            reads: ReadFigures::of(tally),
            surge: SurgeFigures::of(tally),
            effort: Effort::of(tally),
            file_clear_ms: tally.file_waits.quantile_if_any_ms(1.0),
            problems: findings
                .examples
                .iter()
                .chain(&findings.unchecked)
                .chain(&tally.reasons)
                .cloned()
                .collect(),
        }
    }
}

fn rounded(number: f64, places: i32) -> f64 {
    (number * 10f64.powi(places)).round() / 10f64.powi(places)
}

fn per_second(count: u64, span: &Range<Duration>) -> f64 {
    rounded(count as f64 / (span.end - span.start).as_secs_f64(), 1)
}

/// Shows a wait in milliseconds.
pub struct Wait(pub f64);

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0 >= ENDLESS_MS { f.write_str("endless") } else { write!(f, "{:.1} ms", self.0) }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, seconds, sent, settled, declined, refused, unanswered, wrong, blocks, .. } = self;
        writeln!(f, "rate       {:.0} receipts/s over {seconds:.1} s (seed {seed})", self.receipts_per_s)?;
        let [p50, p99, max] = [self.p50_ms, self.p99_ms, self.max_ms].map(Wait);
        writeln!(f, "wait       p50 {p50}, p99 {p99}, longest {max}")?;
        if let Some(member) = self.worst_member {
            writeln!(
                f,
                "           p99 {} for member {member}, the worst served",
                Wait(self.worst_member_p99_ms)
            )?;
        }
        if let Some((p99, second)) = self.p99_ms_by_second.iter().zip(0..).max_by(|a, b| a.0.total_cmp(b.0)) {
            writeln!(f, "           p99 {} in second {second} from the start, the worst", Wait(*p99))?;
        }
        let (first, last) = (Wait(self.first_p99_ms), Wait(self.last_p99_ms));
        writeln!(f, "           p99 {first} in the first {} s, and {last} in the last", self.edge_seconds)?;
        if let Some((p50, p99)) = self.held_p50_ms.map(Wait).zip(self.held_p99_ms.map(Wait)) {
            writeln!(
                f,
                "payments   {:.0}/s; from a hold to its acceptance's receipt p50 {p50}, p99 {p99}",
                self.payments_per_s
            )?;
        }
        writeln!(f, "gap        {} ms at most between receipts", self.longest_gap_ms)?;
        self.reads.fmt(f)?;
        self.surge.iter().try_for_each(|surge| surge.fmt(f))?;
        if let Some(clear) = self.file_clear_ms {
            writeln!(f, "file       cleared in {}", Wait(clear))?;
        }
        write!(f, "transfers  {sent} sent: {settled} settled, {declined} declined by the ledger, ")?;
        writeln!(f, "{refused} refused, {unanswered} unanswered")?;
        if self.shed > 0 {
            writeln!(
                f,
                "           {} were turned away as busy in the overload, and have no wait",
                self.shed
            )?;
        }
        if self.unsent > 0 {
            writeln!(f, "           {} of the refused never left bench", self.unsent)?;
        }
        write!(f, "check      {}{wrong} wrong; ", if self.checked { "" } else { "NOT FINISHED; " })?;
        write!(f, "{blocks} blocks replayed, the largest of {} transfers; ", self.largest_block)?;
        writeln!(f, "{} validators compared", self.validators_compared)?;
        self.effort.fmt(f)?;
        self.problems.iter().try_for_each(|problem| writeln!(f, "problem    {problem}"))
    }
}

/// A row for each step from the start of the run, the warm-up included.
pub fn write_timeline(path: &Path, tally: &Tally) -> Result<(), FileError> {
    let rows = tally.timeline.iter().zip(0..).map(|(moment, step)| {
        let quantile = |quantile| (moment.waits.count() > 0).then(|| moment.waits.quantile_ms(quantile));
        let at_ms = (TIMELINE_STEP * step).as_millis();
        (at_ms, moment.receipts, moment.waits.count(), quantile(0.5), quantile(0.99), quantile(1.0))
    });
    crate::trace::write_csv(path, &["at_ms", "receipts", "due", "p50_ms", "p99_ms", "max_ms"], rows)
}

/// A row for each member and each second in which transfers of its were due.
pub fn write_tails(path: &Path, tally: &Tally) -> Result<(), FileError> {
    let rows = tally.members_seconds.iter().flat_map(|(member, seconds)| {
        seconds.iter().map(move |(second, waits)| {
            let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| waits.quantile_ms(quantile));
            (member, second, waits.count(), p50, p99, max)
        })
    });
    crate::trace::write_csv(path, &["member", "second", "due", "p50_ms", "p99_ms", "max_ms"], rows)
}
