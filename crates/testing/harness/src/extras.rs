//! Work on top of the transfers: reads of the latest balance, and one large payment file.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::RngExt;
use rand_distr::Exp1;
use switchyard_client::{Client, Confirmation, Error, Job};
use switchyard_types::limits::SUBMISSION_TRANSFERS_MAX;
use switchyard_types::*;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::bench::{Plan, Progress};
use crate::load::Verdict;
use crate::workload::Workload;

/// Random streams that no slice of the workload uses.
const READS_STREAM: u64 = u64::MAX;
const FILE_STREAM: u64 = u64::MAX - 1;

pub struct Extras {
    /// Decides who reads what, and who pays whom.
    pub workload: Arc<Workload>,
    /// From all members together.
    pub reads_per_s: f64,
    /// The busiest member submits them a third of the way into the measured window.
    pub file_lines: usize,
}

pub(crate) async fn run(client: &Client, plan: &Plan, start: Instant, progress: &Arc<Mutex<Progress>>) {
    let Some(extras) = &plan.extras else { return };
    let file = async {
        if extras.file_lines > 0 && plan.members.contains(extras.workload.busiest_member()) {
            let due = start + plan.warm_up + (plan.schedule.duration() - plan.warm_up) / 3;
            pay_file(client, plan.test, extras, due, progress).await;
        }
    };
    tokio::join!(file, read_balances(client, extras, start, plan.schedule.duration(), progress));
}

async fn read_balances(
    client: &Client,
    extras: &Extras,
    start: Instant,
    duration: Duration,
    progress: &Arc<Mutex<Progress>>,
) {
    let workload = &extras.workload;
    let (mut rng, mut reads, mut time) = (workload.rng(READS_STREAM), JoinSet::new(), 0.0);
    loop {
        time += rng.sample::<f64, _>(Exp1) / (extras.reads_per_s * workload.share());
        if time >= duration.as_secs_f64() {
            break;
        }
        let (due, account) = (Duration::from_secs_f64(time), workload.payer(&mut rng));
        if start + due > Instant::now() {
            sleep_until(start + due).await;
        }
        let (client, progress) = (client.clone(), progress.clone());
        reads.spawn(async move {
            let acknowledged = progress.lock().cited.newest();
            let height = client.account(account, None).await.map(|(height, _)| height);
            let wait = height.is_ok().then(|| start.elapsed().saturating_sub(due));
            let tally = &mut progress.lock().tally;
            match height {
                Ok(height) if height < acknowledged => {
                    tally
                        .findings
                        .wrong(format!("a read at height {height} followed a receipt at {acknowledged}"));
                }
                Err(error @ Error::Wrong { .. }) => tally.findings.wrong(error.to_string()),
                _ => {}
            }
            if tally.run.window.contains(&due) {
                tally.read_waits.record(wait, 1);
            }
        });
        while reads.try_join_next().is_some() {}
    }
    reads.join_all().await;
}

/// As `submit` pays a file: one payer, one name, and parts that are ordered one after another.
async fn pay_file(
    client: &Client,
    test: TestNetwork,
    extras: &Extras,
    due: Instant,
    progress: &Mutex<Progress>,
) {
    let (workload, payer) = (&extras.workload, extras.workload.quiet_account());
    let mut rng = workload.rng(FILE_STREAM);
    let lines: Vec<_> = (0..extras.file_lines).map(|_| workload.transfer(payer, &mut rng)).collect();
    sleep_until(due).await;
    let (key, count) = (test.key(TestKey::Account(payer)), lines.len());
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
