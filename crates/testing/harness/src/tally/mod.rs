//! All that a run counts, in a form that merges across machines without loss.

mod reads;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use switchyard_types::{LineRef, NetworkId, Operation, Outcome, ValidatorId, ValidatorSet};

pub(crate) use self::reads::ReadTimes;
pub use self::reads::Reads;
use crate::check::Findings;
use crate::load::{Answer, Verdict};
use crate::shape::Surge;
use crate::waits::Waits;

pub const TIMELINE_STEP: Duration = Duration::from_millis(100);
/// What leaves later than this after it was due is behind its schedule.
pub const SEND_DELAY_MAX: Duration = Duration::from_millis(10);
/// A longer run has periods of several seconds, so that its figures take no more memory.
const PERIODS_MAX: u64 = 600;
const EDGE_MAX: Duration = Duration::from_secs(300);

/// Counts are of [transfers](Answer::transfers), and include the warm-up. Waits are of those that were due in the window.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub run: Run,
    /// Whose transfers were sent.
    pub members: Vec<ValidatorId>,
    pub sent: u64,
    pub settled: u64,
    /// With a receipt that gives the ledger's reason, such as insufficient funds.
    pub declined: u64,
    pub refused: u64,
    /// Those among the refused that never left, since too many were outstanding.
    pub unsent: u64,
    pub unanswered: u64,
    /// Offered once in an overload, and answered `busy`. They have no waits.
    pub shed: u64,
    /// Sent with a bad signature. They are in no other count, and have no waits.
    pub forged: u64,
    /// The first reason that the client gave for each way to end without a receipt.
    pub reasons: Vec<String>,
    /// Those that were given to the client library during the surge, whenever they were due.
    pub offered_in_surge: u64,
    pub receipts_in_window: u64,
    /// The transfers among those that have moved money, which a hold does only when it is accepted.
    pub payments_in_window: u64,
    pub waits: BTreeMap<ValidatorId, Waits>,
    /// The waits again, for each of [`Run::edges`].
    pub edge_waits: [Waits; 2],
    /// From when a hold was due until its acceptance had a receipt.
    pub held_waits: Waits,
    /// Of the light clients' submissions that were due in the surge.
    pub light_waits: Waits,
    /// The waits again, by the [period](Run::period_of) in which they were due, the warm-up included.
    pub periods: BTreeMap<u64, Waits>,
    /// The same for each member and second. Kept only with a timeline.
    pub members_seconds: BTreeMap<ValidatorId, BTreeMap<u64, Waits>>,
    /// How late submissions left this process, which is part of their waits.
    pub send_delays: Waits,
    /// How many writes and reads have left behind their schedule.
    pub sent_late: u64,
    /// The [`Self::delays_p99_ms`] of the results that were merged into these.
    pub merged_delays_p99_ms: [f64; 2],
    /// One bit for each millisecond of the window, set if a receipt arrived in it.
    arrivals: Vec<u32>,
    /// Empty unless it was asked for, or the run has a surge.
    pub timeline: Vec<Moment>,
    pub reads: Reads,
    pub file_waits: Waits,
    pub findings: Findings,
    pub spent: Spent,
    /// How many submissions the clients have sent again, by cause.
    #[serde(default)]
    pub copies: BTreeMap<String, u64>,
}

/// The processor time of this process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spent {
    pub signing: Duration,
    /// On sending submissions and checking their receipts.
    pub writing: Duration,
    pub reading: Duration,
    /// All the rest, which is the opening balances, the replay and the closing balances.
    pub checking: Duration,
}

/// What the machines that share a workload have in common.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub network: Option<NetworkId>,
    pub seed: u64,
    pub start_unix_ms: u64,
    /// The measured part, counted from the start.
    pub window: Range<Duration>,
    pub surge: Option<Surge>,
}

impl Run {
    /// The first and the last five minutes of the window, or its first and last third if that is less.
    pub fn edges(&self) -> [Range<Duration>; 2] {
        let Range { start, end } = self.window;
        let length = EDGE_MAX.min((end - start) / 3);
        [start..start + length, end - length..end]
    }

    /// The number of the period that holds this `second` of the run. Up to ten minutes, a period is a second.
    pub fn period_of(&self, second: u64) -> u64 {
        second / self.window.end.as_secs().div_ceil(PERIODS_MAX).max(1)
    }

    fn is_surging(&self, time: Duration) -> bool {
        self.surge.as_ref().is_some_and(|surge| surge.span.contains(&time))
    }
}

/// One step of the timeline.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Moment {
    /// Transfers whose receipts arrived in it.
    pub receipts: u64,
    /// Of transfers that were due in it.
    pub waits: Waits,
}

#[derive(Debug, thiserror::Error)]
pub enum MergeError {
    #[error("it is of another run: the network, the seed, the start, the length or the surge differs")]
    OtherRun,
    #[error("member {member} is in two of the results")]
    Overlap { member: ValidatorId },
}

impl Tally {
    pub fn new(run: Run, members: ValidatorSet, with_timeline: bool) -> Self {
        let arrivals = vec![0; (run.window.end - run.window.start).as_millis() as usize / 32 + 1];
        let timeline =
            if with_timeline || run.surge.is_some() { vec![Moment::default()] } else { Vec::new() };
        Self { run, members: members.iter().collect(), arrivals, timeline, ..Self::default() }
    }

    pub fn record(&mut self, answer: &Answer) {
        let transfers = answer.transfers();
        if answer.forged {
            if answer.result.is_ok() {
                self.findings
                    .wrong(format!("{} has a bad signature and a receipt", answer.submission.content.id));
            }
            return self.forged += transfers;
        }
        self.sent += transfers;
        self.record_departure(answer, transfers);
        match &answer.result {
            _ if answer.is_shed => return self.shed += transfers,
            Ok(receipt) => {
                let lines = answer.submission.content.lines().zip(receipt.outcomes());
                self.record_receipt(
                    answer.ended,
                    lines.filter(|(line, _)| !line.detail.linked).map(|(_, outcome)| *outcome),
                )
            }
            Err(Some(error)) => self.record_failure(answer.verdict(), transfers, error),
            Err(None) => {
                self.unsent += transfers;
                self.record_failure(Verdict::Refused, transfers, &"too many were outstanding to send more")
            }
        }
        self.record_wait(answer, transfers);
    }

    fn record_departure(&mut self, answer: &Answer, transfers: u64) {
        let delay = answer.sent.saturating_sub(answer.due);
        self.sent_late += u64::from(delay > SEND_DELAY_MAX);
        // An acceptance follows its hold's receipt, and has no schedule to keep.
        if self.run.window.contains(&answer.due) && answer.held_since.is_none() {
            self.send_delays.record(Some(delay), 1);
        }
        if self.run.is_surging(answer.sent) && !matches!(answer.result, Err(None)) {
            self.offered_in_surge += transfers;
        }
    }

    fn record_wait(&mut self, answer: &Answer, transfers: u64) {
        let wait = answer.wait();
        if self.run.window.contains(&answer.due) {
            self.waits.entry(answer.member).or_default().record(wait, transfers);
        }
        if let Some(edge) = self.run.edges().iter().position(|edge| edge.contains(&answer.due)) {
            self.edge_waits[edge].record(wait, transfers);
        }
        if answer.is_light && self.run.is_surging(answer.due) {
            self.light_waits.record(wait, 1);
        }
        let is_hold = |line: LineRef| matches!(line.detail.operation, Operation::Hold { .. });
        let failed_hold =
            (wait.is_none() && answer.submission.content.lines().any(is_hold)).then_some(answer.due);
        if let Some(began) = answer.held_since.or(failed_hold).filter(|began| self.run.window.contains(began))
        {
            self.held_waits.record(wait.map(|_| answer.ended.saturating_sub(began)), 1);
        }
        let second = answer.due.as_secs();
        self.periods.entry(self.run.period_of(second)).or_default().record(wait, transfers);
        if let Some(moment) = self.moment(answer.due) {
            moment.waits.record(wait, transfers);
            let seconds = self.members_seconds.entry(answer.member).or_default();
            seconds.entry(second).or_default().record(wait, transfers);
        }
    }

    pub(crate) fn record_failure(&mut self, verdict: Verdict, transfers: u64, reason: &dyn ToString) {
        let count = match verdict {
            Verdict::Wrong => return self.findings.wrong(reason.to_string()),
            Verdict::Unanswered => &mut self.unanswered,
            _ => &mut self.refused,
        };
        if *count == 0 {
            self.reasons.push(reason.to_string());
        }
        *count += transfers;
    }

    fn record_receipt(&mut self, arrived: Duration, outcomes: impl IntoIterator<Item = Outcome>) {
        let (mut transfers, mut settled, mut payments) = (0, 0, 0);
        for outcome in outcomes {
            transfers += 1;
            settled += u64::from(outcome.is_success());
            payments += u64::from(outcome == Outcome::Settled);
        }
        self.settled += settled;
        self.declined += transfers - settled;
        if self.run.window.contains(&arrived) {
            self.receipts_in_window += transfers;
            self.payments_in_window += payments;
            let millisecond = (arrived - self.run.window.start).as_millis() as usize;
            self.arrivals[millisecond / 32] |= 1 << (millisecond % 32);
        }
        if let Some(moment) = self.moment(arrived) {
            moment.receipts += transfers;
        }
    }

    fn moment(&mut self, time: Duration) -> Option<&mut Moment> {
        let step = (time.as_millis() / TIMELINE_STEP.as_millis()) as usize;
        if (1..=step).contains(&self.timeline.len()) {
            self.timeline.resize_with(step + 1, Moment::default);
        }
        self.timeline.get_mut(step)
    }

    /// Whether on every machine 99% of the writes, and of the reads, have left on time.
    pub fn has_kept_schedule(&self) -> bool {
        self.delays_p99_ms().iter().all(|delay| *delay <= SEND_DELAY_MAX.as_millis() as f64)
    }

    /// How late the writes and the reads have left, on the machine that was latest with each.
    pub fn delays_p99_ms(&self) -> [f64; 2] {
        let delays = [&self.send_delays, &self.reads.send_delays];
        [0, 1].map(|kind| delays[kind].quantile_ms(0.99).max(self.merged_delays_p99_ms[kind]))
    }

    /// The longest stretch of the window without a receipt, its two ends included.
    pub fn longest_gap_ms(&self) -> usize {
        let length = (self.run.window.end - self.run.window.start).as_millis() as usize;
        let arrived = |ms: &usize| self.arrivals.get(ms / 32).is_some_and(|word| word >> (ms % 32) & 1 == 1);
        let ends = (0..length).filter(arrived).chain([length]);
        ends.fold((0, 0), |(longest, last), next| (longest.max(next - last), next)).0
    }

    /// Adds the results of another machine's members in the same run.
    pub fn merge(&mut self, other: Self) -> Result<(), MergeError> {
        if self.run != other.run {
            return Err(MergeError::OtherRun);
        }
        if let Some(&member) = other.members.iter().find(|member| self.members.contains(member)) {
            return Err(MergeError::Overlap { member });
        }
        let (ours, theirs) = (self.delays_p99_ms(), other.delays_p99_ms());
        self.merged_delays_p99_ms = [0, 1].map(|kind| ours[kind].max(theirs[kind]));
        self.sent_late += other.sent_late;
        self.members.extend(other.members);
        self.sent += other.sent;
        self.settled += other.settled;
        self.declined += other.declined;
        self.refused += other.refused;
        self.unsent += other.unsent;
        self.unanswered += other.unanswered;
        self.shed += other.shed;
        self.forged += other.forged;
        if self.reasons.is_empty() {
            self.reasons = other.reasons;
        }
        self.offered_in_surge += other.offered_in_surge;
        self.receipts_in_window += other.receipts_in_window;
        self.waits.extend(other.waits);
        self.payments_in_window += other.payments_in_window;
        self.edge_waits.iter_mut().zip(&other.edge_waits).for_each(|(ours, theirs)| ours.merge(theirs));
        self.held_waits.merge(&other.held_waits);
        self.light_waits.merge(&other.light_waits);
        other
            .periods
            .iter()
            .for_each(|(period, waits)| self.periods.entry(*period).or_default().merge(waits));
        self.members_seconds.extend(other.members_seconds);
        self.send_delays.merge(&other.send_delays);
        self.arrivals.iter_mut().zip(other.arrivals).for_each(|(ours, theirs)| *ours |= theirs);
        self.timeline.resize_with(self.timeline.len().max(other.timeline.len()), Moment::default);
        for (ours, theirs) in self.timeline.iter_mut().zip(other.timeline) {
            ours.receipts += theirs.receipts;
            ours.waits.merge(&theirs.waits);
        }
        self.reads.merge(other.reads);
        other
            .copies
            .iter()
            .for_each(|(cause, count)| *self.copies.entry(cause.clone()).or_default() += count);
        self.spent.signing += other.spent.signing;
        self.spent.writing += other.spent.writing;
        self.spent.reading += other.spent.reading;
        self.spent.checking += other.spent.checking;
        self.file_waits.merge(&other.file_waits);
        self.findings.merge(other.findings);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One member's tally of a window from 1 s to 2 s, with receipts at these milliseconds.
    fn with_receipts(member: u16, arrivals_ms: &[u64]) -> Tally {
        let run = Run { window: Duration::from_secs(1)..Duration::from_secs(2), ..Run::default() };
        let mut tally = Tally::new(run, [ValidatorId(member)].into_iter().collect(), false);
        arrivals_ms
            .iter()
            .for_each(|&ms| tally.record_receipt(Duration::from_millis(ms), [Outcome::Settled]));
        tally
    }

    #[test]
    fn a_stall_that_outlasts_the_window_is_a_gap() {
        assert_eq!(with_receipts(0, &[900, 1100, 1300, 5000]).longest_gap_ms(), 700);
    }

    #[test]
    fn one_machines_receipts_fill_the_gaps_of_another() {
        let mut tally = with_receipts(0, &[1100, 1900]);
        tally.merge(with_receipts(1, &[1400])).unwrap();
        assert_eq!((tally.longest_gap_ms(), tally.receipts_in_window), (500, 3));
    }

    #[test]
    fn one_late_machine_is_not_hidden_by_a_busier_one() {
        let (mut prompt, mut late) = (with_receipts(0, &[]), with_receipts(1, &[]));
        prompt.send_delays.record(Some(Duration::ZERO), 1_000);
        late.reads.send_delays.record(Some(2 * SEND_DELAY_MAX), 1);
        prompt.reads.send_delays.record(Some(Duration::ZERO), 1_000);
        assert!(prompt.has_kept_schedule());
        prompt.merge(late).unwrap();
        assert!(!prompt.has_kept_schedule());
    }

    #[test]
    fn half_an_hour_has_edges_of_five_minutes_and_few_periods() {
        let seconds = |span: Range<u64>| Duration::from_secs(span.start)..Duration::from_secs(span.end);
        let run = Run { window: seconds(5..1805), ..Run::default() };
        assert_eq!(run.edges(), [5..305, 1505..1805].map(seconds));
        assert!(run.period_of(1805) <= PERIODS_MAX);
    }

    #[test]
    fn a_member_is_never_counted_twice() {
        let merged = with_receipts(0, &[]).merge(with_receipts(0, &[]));
        assert!(matches!(merged, Err(MergeError::Overlap { .. })));
    }
}
