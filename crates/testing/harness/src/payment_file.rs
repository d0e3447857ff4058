//! One large payment file, on top of the workload.

use parking_lot::Mutex;
use switchyard_client::{Client, Confirmation, Job};
use switchyard_types::TestKey;
use switchyard_types::limits::SUBMISSION_TRANSFERS_MAX;
use tokio::time::{Instant, sleep_until};

use crate::bench::{Plan, Progress};
use crate::load::Verdict;

/// A random stream that no slice of the workload uses.
const FILE_STREAM: u64 = u64::MAX - 1;

/// As `submit` pays a file: one payer, one name, and parts that are ordered one after another.
pub(crate) async fn pay(client: &Client, plan: &Plan, start: Instant, progress: &Mutex<Progress>) {
    let Some(workload) = &plan.workload else { return };
    if plan.file_lines == 0 || !plan.members.contains(workload.busiest_member()) {
        return;
    }
    let due = start + plan.warm_up + (plan.schedule.duration() - plan.warm_up) / 3;
    let payer = workload.quiet_account();
    let mut rng = workload.rng(FILE_STREAM);
    let lines: Vec<_> = (0..plan.file_lines).map(|_| workload.transfer(payer, &mut rng)).collect();
    sleep_until(due).await;
    let (key, count) = (plan.test.key(TestKey::Account(payer)), lines.len());
    let job = Job::new(format!("bench-{:x}", rand::random::<u128>()), lines);
    let cut = |first| job.cut(first..count.min(first + SUBMISSION_TRANSFERS_MAX)).expect("no line is linked");
    let cuts = (0..count).step_by(SUBMISSION_TRANSFERS_MAX).map(cut);
    let parts: Vec<_> = cuts.map(|(name, action)| client.sign(&key, Some(name), action)).collect();
    let mut confirmed = 0;
    let confirm = |receipt: Confirmation| {
        confirmed += receipt.outcomes().len();
        progress.lock().cited.note(&receipt);
    };
    let result = client.submit_in_order(&parts, Some(workload.busiest_member()), confirm).await;
    let tally = &mut progress.lock().tally;
    tally.file_waits.record(result.is_ok().then(|| due.elapsed()), 1);
    if let Err(error) = result {
        tally.record_failure(Verdict::of(&error), (count - confirmed) as u64, &error);
    }
}
