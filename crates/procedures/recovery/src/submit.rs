//! Gives an approved decision to the validators until payments can go on.

use std::time::Duration;

use futures_util::future::join_all;
use serde_json::json;
use switchyard_client::Client;
use switchyard_motions::LostChains;
use switchyard_motions::decision::undone_text;
use switchyard_types::{Approved, Decision};
use switchyard_user_io::values::list;
use switchyard_user_io::{Failure, Report};
use tokio::time::{Instant, sleep};

use super::findings::Findings;
use super::summonses::Summonses;
use super::{DELIVERY_INTERVAL, Inquiry, chains};

/// Once the decision is certified, the rest are given it for this long. One that misses it, or is restarted before it is
/// readmitted, must end another epoch with a rejoin.
const STRAGGLERS_WAIT_MAX: Duration = Duration::from_secs(10);
/// Those that must copy blocks before the decision is certified get it so much sooner at most. A liar may be among them.
const HEAD_START_MAX: Duration = Duration::from_secs(10);

pub async fn run(
    client: &Client,
    approved: &Approved<Decision>,
    lost: &LostChains,
    inquiry: &Inquiry,
) -> Result<Findings, Failure> {
    let (decision, later) = (&approved.motion, &lost.approvals[..]);
    let mut findings = inquiry.findings(client, lost).await?.with_terms_of(decision);
    if findings.has_carried_out(decision) {
        findings.require_receipts_kept(decision)?;
    } else {
        findings.require_sound(decision)?;
        findings.require_sealed_listed((client, inquiry.timeout), decision).await?;
        inquiry.outside.require_kept((client, inquiry.timeout), &findings.epochs, decision).await?;
        findings.require_fit_to_send(decision)?;
        findings.require_approved(approved, later)?;
    }
    let mut summonses = Summonses::new(client, approved, later, findings.newest_lost());
    let (mut deadline, mut reached) = (Instant::now() + inquiry.timeout, findings.epoch());
    let (mut done_at, mut recovered_at) = (None, None);
    let head_start_ends = Instant::now() + HEAD_START_MAX.min(inquiry.timeout / 4);
    loop {
        let is_carried_out = findings.has_carried_out(decision);
        let is_recovered = is_carried_out && findings.is_ready_for_payments();
        let needs_restarts = is_carried_out && !is_recovered && findings.needs_restarts(decision);
        // A client goes over only once the rollback is confirmed, which may be long after the restarts were first needed.
        recovered_at = recovered_at.or(is_recovered.then(Instant::now));
        if is_recovered || needs_restarts {
            let since = *done_at.get_or_insert(Instant::now());
            let patience_ends = deadline.min(since + STRAGGLERS_WAIT_MAX);
            let mut awaited = findings.unready_for_restart(decision);
            awaited.extend(if is_recovered {
                findings.stragglers(decision)
            } else {
                findings.missing_outcome(decision)
            });
            if awaited.iter().all(|its| inquiry.without.contains(its)) || Instant::now() > patience_ends {
                let Some(since) = recovered_at.filter(|_| is_recovered) else {
                    return Err(restarts_needed(&findings));
                };
                // Until then, a running client may still believe old machines.
                tokio::time::sleep_until(since + switchyard_client::RECOVERY_NOTICE).await;
                return Ok(findings);
            }
        } else if findings.epoch() > decision.epoch {
            findings.require_no_new_keys(decision)?;
        }
        let hasty = client.with_timeout(DELIVERY_INTERVAL);
        let mut first = findings.must_copy_first(decision);
        first.retain(|its| !inquiry.without.contains(its) && Instant::now() < head_start_ends);
        let deliver = async |validator| {
            let is_due = first.is_empty() || first.contains(&validator);
            if is_due { hasty.recover_with(validator, approved, later, &[]).await } else { Ok(()) }
        };
        let answers = join_all(chains::everyone(client).map(deliver)).await;
        summonses.follow_up(&answers, &findings.epochs, &findings.missing_outcome(decision));
        if !(is_recovered || needs_restarts) && Instant::now() > deadline {
            let refusals = answers.iter().enumerate().filter_map(|(validator, answer)| {
                Some(format!(
                    "\nvalidator {validator}: {}",
                    answer.as_ref().err().filter(|_| !is_carried_out)?
                ))
            });
            let message = format!(
                "validators have the decision, but no quorum votes in a new epoch yet. Their logs say why one refuses. \
                 It is safe to submit it again, or to propose another{}{}",
                refusals.collect::<String>(),
                restart_text(&findings)
            );
            return Err(Failure::unknown("unknown", message));
        }
        sleep(DELIVERY_INTERVAL).await;
        findings = Findings::gather((client, chains::ANSWER_WAIT_MIN), &inquiry.without, &[])
            .await
            .unwrap_or(findings);
        // Each retirement takes an epoch.
        if findings.epoch() > reached {
            (deadline, reached) = (Instant::now() + inquiry.timeout, findings.epoch());
        }
    }
}

fn restarts_needed(findings: &Findings) -> Failure {
    let message = format!(
        "the decision is carried out, and payments wait for validators whose keys it has replaced. Restart those, and run \
         this command again{}",
        restart_text(findings)
    );
    Failure::not_now("not_enough_validators", message).with("other_key", findings.unlisted())
}

fn restart_text(findings: &Findings) -> String {
    match &findings.unlisted()[..] {
        [] => String::new(),
        these => {
            format!("\nrestart     these validators on the same disks, with their new keys: {}", list(these))
        }
    }
}

pub fn report(decision: &Decision, findings: &Findings) -> Report {
    let (height, epoch) = (decision.base.height, findings.epoch());
    let mut text = format!("the network goes on in epoch {epoch}, with every block up to {height}");
    text += &undone_text(decision);
    text += &restart_text(findings);
    if decision.accepts_loss {
        text += "\nGive the undone orders and motions again, and then run `switchyard member resume`: see \"After a rollback\" in docs/operations/recovering.md";
    }
    Report::new(
        text,
        json!({"status": "recovered", "epoch": epoch, "height": height, "other_key": findings.unlisted()}),
    )
}
