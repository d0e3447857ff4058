//! All that a run counts, in a form that merges across machines without loss.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use switchyard_types::*;

use crate::check::Findings;
use crate::load::{Answer, Verdict};
use crate::waits::Waits;

pub const TIMELINE_STEP: Duration = Duration::from_millis(100);

/// Counts are of transfers, and include the warm-up. Waits are of those that were due in the window.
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
    pub unanswered: u64,
    /// Sent with a bad signature. They are in no other count, and have no waits.
    pub forged: u64,
    /// The first reason that the client gave for each way to end without a receipt.
    pub reasons: Vec<String>,
    pub receipts_in_window: u64,
    pub waits: BTreeMap<ValidatorId, Waits>,
    /// The waits again, by the second of the run in which they were due, the warm-up included.
    pub seconds: BTreeMap<u64, Waits>,
    /// The same for each member. Kept only with a timeline.
    pub members_seconds: BTreeMap<ValidatorId, BTreeMap<u64, Waits>>,
    /// How late submissions left this process, which is part of their waits.
    pub send_delays: Waits,
    /// One bit for each millisecond of the window, set if a receipt arrived in it.
    arrivals: Vec<u32>,
    /// Empty unless it was asked for.
    pub timeline: Vec<Moment>,
    pub read_waits: Waits,
    pub file_waits: Waits,
    pub findings: Findings,
}

/// What the machines that share a workload have in common.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub network: Option<NetworkId>,
    pub seed: u64,
    pub start_unix_ms: u64,
    /// The measured part, counted from the start.
    pub window: Range<Duration>,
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
    #[error("it is of another run: the network, the seed, the start or the length differs")]
    OtherRun,
    #[error("member {member} is in two of the results")]
    Overlap { member: ValidatorId },
}

impl Tally {
    pub fn new(run: Run, members: ValidatorSet, with_timeline: bool) -> Self {
        let arrivals = vec![0; (run.window.end - run.window.start).as_millis() as usize / 32 + 1];
        let timeline = if with_timeline { vec![Moment::default()] } else { Vec::new() };
        Self { run, members: members.iter().collect(), arrivals, timeline, ..Self::default() }
    }

    pub fn record(&mut self, answer: &Answer) {
        let transfers = answer.submission.content.weight() as u64;
        if answer.forged {
            if answer.result.is_ok() {
                self.findings
                    .wrong(format!("{} has a bad signature and a receipt", answer.submission.content.id));
            }
            return self.forged += transfers;
        }
        self.sent += transfers;
        match &answer.result {
            Ok(receipt) => self.record_receipt(answer.ended, receipt.outcomes()),
            Err(Some(error)) => self.record_failure(answer.verdict(), transfers, error),
            Err(None) => {
                self.record_failure(Verdict::Refused, transfers, &"too many were outstanding to send more")
            }
        }
        let wait = answer.wait();
        if self.run.window.contains(&answer.due) {
            self.waits.entry(answer.member).or_default().record(wait, transfers);
            self.send_delays.record(Some(answer.sent.saturating_sub(answer.due)), 1);
        }
        let second = answer.due.as_secs();
        self.seconds.entry(second).or_default().record(wait, transfers);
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

    fn record_receipt(&mut self, arrived: Duration, outcomes: &[Outcome]) {
        let transfers = outcomes.len() as u64;
        let settled = outcomes.iter().filter(|outcome| outcome.is_success()).count() as u64;
        self.settled += settled;
        self.declined += transfers - settled;
        if self.run.window.contains(&arrived) {
            self.receipts_in_window += transfers;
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
        self.members.extend(other.members);
        self.sent += other.sent;
        self.settled += other.settled;
        self.declined += other.declined;
        self.refused += other.refused;
        self.unanswered += other.unanswered;
        self.forged += other.forged;
        if self.reasons.is_empty() {
            self.reasons = other.reasons;
        }
        self.receipts_in_window += other.receipts_in_window;
        self.waits.extend(other.waits);
        other
            .seconds
            .iter()
            .for_each(|(second, waits)| self.seconds.entry(*second).or_default().merge(waits));
        self.members_seconds.extend(other.members_seconds);
        self.send_delays.merge(&other.send_delays);
        self.arrivals.iter_mut().zip(other.arrivals).for_each(|(ours, theirs)| *ours |= theirs);
        self.timeline.resize_with(self.timeline.len().max(other.timeline.len()), Moment::default);
        for (ours, theirs) in self.timeline.iter_mut().zip(other.timeline) {
            ours.receipts += theirs.receipts;
            ours.waits.merge(&theirs.waits);
        }
        self.read_waits.merge(&other.read_waits);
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
            .for_each(|&ms| tally.record_receipt(Duration::from_millis(ms), &[Outcome::Settled]));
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
    fn a_member_is_never_counted_twice() {
        let merged = with_receipts(0, &[]).merge(with_receipts(0, &[]));
        assert!(matches!(merged, Err(MergeError::Overlap { .. })));
    }
}
