//! One validator's turn at serving the chain.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use switchyard_api::{Cause, Refusal, Span};
use switchyard_client::Client;
use switchyard_node::commits::{CHECK_BYTES_AMPLE, EncodedCommit, SignedCommit, Unsound};
use switchyard_types::{Height, NetworkId, ValidatorId};
use switchyard_user_io::note;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::auditor::{Auditor, Counted, Flaw};
use super::sources::Stop;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
const GROUP_COMMITS_MAX: usize = 64;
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
    let (network, threads) = (*client.network_id(), switchyard_node::cores());
    let (mut checks, mut stop, began, mut shown) = (VecDeque::new(), None, Instant::now(), Instant::now());
    let mut checked = VecDeque::new();
    let release = switchyard_node::release();
    while auditor.newest().height < until {
        release.require(auditor.epochs.current().version).map_err(|_| Stop::Done)?;
        while stop.is_none() && checks.len() < threads {
            let (mut group, mut bytes) = (Vec::new(), 0);
            while stop.is_none() && bytes < CHECK_BYTES_AMPLE && group.len() < GROUP_COMMITS_MAX {
                let next =
                    timeout(commit_wait_max, served(client, source, EncodedCommit::receive(&mut commits)));
                match next.await.unwrap_or(Err(Stop::Silent)) {
                    Ok(commit) => {
                        bytes += commit.bytes();
                        group.push(commit);
                        stop = (began.elapsed() > TURN_MAX)
                            .then(|| Stop::Unserved("it sends nothing new".into()));
                    }
                    Err(its) => stop = Some(its),
                }
            }
            checks.extend((!group.is_empty()).then(|| spawn_blocking(move || check(group, &network))));
        }
        if checked.is_empty() {
            let check = checks.pop_front().ok_or_else(|| stop.take().expect("only that leaves no check"))?;
            checked = check.await.expect("a check does not panic");
        }
        let commit = checked.pop_front().expect("no group is empty");
        commit.map_err(Flaw::from).and_then(|commit| auditor.apply(commit)).map_err(|flaw| match flaw {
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

/// A verdict for each commit, up to the first that cannot be decoded.
fn check(group: Vec<EncodedCommit>, network: &NetworkId) -> VecDeque<Result<Counted, Unsound>> {
    let mut malformed = None;
    let commits =
        group.into_iter().map_while(|commit| commit.decode().map_err(|flaw| malformed = Some(flaw)).ok());
    let verdicts = SignedCommit::check_all(commits.collect(), network).into_iter();
    verdicts.map(|verdict| verdict.map(Counted::from)).chain(malformed.map(Err)).collect()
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
