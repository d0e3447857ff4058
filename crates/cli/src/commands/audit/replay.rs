//! One validator's turn at serving the chain.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use switchyard_api::{Cause, CommitReply, Refusal, Span};
use switchyard_client::Client;
use switchyard_engine::budget::{COMMIT_BYTES_MAX, COMMIT_RELEASES_BYTES_MAX};
use switchyard_types::*;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tonic::{Status, Streaming};

use super::auditor::{Auditor, Flaw, SignedCommit};
use super::sources::Stop;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// A liar may serve true commits as slowly as it likes.
pub const TURN_MAX: Duration = Duration::from_secs(30);

pub async fn replay(
    client: &Client,
    source: ValidatorId,
    until: Height,
    commit_wait_max: Duration,
    auditor: &mut Auditor,
) -> Result<(), Stop> {
    let from = auditor.newest().height.next();
    if from > until {
        return Ok(());
    }
    let span = Span { from_height: from.0, until_height: Some(until.0), in_pieces: true, ..Span::default() };
    let mut api = client.api(source).expect("it is of this network");
    // An audit without a quorum still checks what there is, and does not call that valid.
    let mut commits = served(client, source, api.follow_commits(switchyard_api::checked_by_client(span)))
        .await?
        .into_inner();
    let (network, threads) = (*client.network_id(), switchyard_harness::cores());
    let (mut checks, mut stop, began, mut shown) = (VecDeque::new(), None, Instant::now(), Instant::now());
    let release = switchyard_node::release(&client.network().genesis);
    while auditor.newest().height < until {
        release.require(auditor.epochs.current().version).map_err(|_| Stop::Done)?;
        while stop.is_none() && checks.len() < threads {
            let next = timeout(commit_wait_max, served(client, source, next_commit(&mut commits)));
            match next.await.unwrap_or(Err(Stop::Silent)) {
                Ok((steps, rest)) => {
                    checks.push_back(spawn_blocking(move || SignedCommit::check(&network, &steps, &rest)));
                    stop =
                        (began.elapsed() > TURN_MAX).then(|| Stop::Unserved("it sends nothing new".into()));
                }
                Err(its) => stop = Some(its),
            }
        }
        let check = checks.pop_front().ok_or_else(|| stop.take().expect("only that leaves no check"))?;
        let commit = check.await.expect("a check does not panic");
        commit.and_then(|commit| auditor.apply(commit)).map_err(|flaw| match flaw {
            // Its history may begin after commits without blocks.
            Flaw::Gap => Stop::Pruned,
            flaw => Stop::Flaw(auditor.newest().height, flaw),
        })?;
        if shown.elapsed() > PROGRESS_INTERVAL {
            note!("block {} of {until}", auditor.newest().height);
            shown = Instant::now();
        }
    }
    Ok(())
}

/// Its steps, and the rest of it.
async fn next_commit(commits: &mut Streaming<CommitReply>) -> tonic::Result<(Vec<u8>, Bytes)> {
    let mut steps = Vec::new();
    while steps.len() <= COMMIT_BYTES_MAX + COMMIT_RELEASES_BYTES_MAX {
        let reply = commits.message().await?.ok_or_else(|| Status::unknown("its stream ended early"))?;
        steps.extend_from_slice(&reply.steps);
        if !reply.commit.is_empty() {
            return Ok((steps, reply.commit));
        }
    }
    Err(Status::unknown("its commit has no end"))
}

async fn served<T>(
    client: &Client,
    source: ValidatorId,
    call: impl Future<Output = tonic::Result<T>>,
) -> Result<T, Stop> {
    let answer = client.await_answer(source, call).await.ok_or(Stop::Silent)?;
    answer.map_err(|status| match Refusal::from_status(&status) {
        Some(refusal) if refusal.cause() == Cause::Pruned => Stop::Pruned,
        _ => Stop::Unserved(status.message().into()),
    })
}
