//! Follows the commits of one source after another.
//!
//! A source keeps its turn while the observer keeps up with the chain. It loses it at once by failing or lying. Once the
//! observer lags, each gets a quarter of that lag, in an order drawn by chance. So a source that drips or holds back
//! takes only its share of the time, and on a slow uplink the turns grow until the longest commit gets through.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use rand::seq::SliceRandom;
use switchyard_api::{Cause, Refusal, Span, checked_by_client};
use switchyard_engine::{Halt, LedgerJob, REPLAY_BLOCKS_MAX};
use switchyard_gateway::Gateway;
use switchyard_replica::SnapshotThrottle;
use switchyard_types::{Commit, EpochChain, Execution, Header, Record, Step, Tip, ValidatorId, ValidatorSet};
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tonic::Status;

use super::archived;
use super::lookout::LOOK_INTERVAL;
use super::post::REPLY_BYTES_MAX;
use super::{Observer, Reached};
use crate::commits::{EncodedCommit, SignedCommit, Unsound};
use crate::workers::Workers;

const TURN_MIN: Duration = Duration::from_millis(500);
const TURN_MAX: Duration = Duration::from_secs(30);
/// A round of sources that all fail at once takes this long.
const ROUND_MIN: Duration = Duration::from_millis(500);
/// Each has a thread, and holds one commit.
const CHECKS_AT_ONCE_MAX: usize = 8;
const UPKEEP_INTERVAL: Duration = Duration::from_millis(100);
const SNAPSHOT_POLL: Duration = Duration::from_millis(10);
/// An archive that has failed is left alone this many times as long as that and a round took.
const ARCHIVE_REST: u32 = 10;
/// How often it asks for a snapshot, since the last download may have failed.
const SNAPSHOT_REMINDER: Duration = Duration::from_secs(2);

/// Why a source's turn has ended.
#[derive(Debug, thiserror::Error)]
enum Stop {
    #[error("it has pruned the next block")]
    Pruned,
    #[error("the observer lags")]
    Slow,
    #[error("{0}")]
    Unserved(String),
    #[error("it sent what is false: {0}")]
    Flaw(String),
    #[error(transparent)]
    Halt(Halt),
}

impl From<Status> for Stop {
    fn from(status: Status) -> Self {
        match Refusal::from_status(&status) {
            Some(refusal) if refusal.cause() == Cause::Pruned => Self::Pruned,
            _ => Self::Unserved(status.message().into()),
        }
    }
}

fn flaw(error: impl ToString) -> Stop {
    Stop::Flaw(error.to_string())
}

pub(super) struct Follower<'a> {
    observer: &'a Observer,
    workers: &'a Workers,
    gateway: &'a Gateway,
    reached: &'a watch::Sender<Reached>,
    executions: mpsc::UnboundedReceiver<Arc<Execution>>,
    snapshots: SnapshotThrottle,
    /// The epochs that lie ahead, as far as any source has proved them. They rule out what a recovery has given up.
    known: EpochChain,
    /// The sources that have failed since the last commit, and those of them that have pruned what follows it.
    failed: ValidatorSet,
    pruned: ValidatorSet,
    /// Its replay has met a hole. It then executes nothing, and only finds out whether it needs a snapshot to get past that.
    stands_still: bool,
    is_unsynced: bool,
    upkeep_due: Instant,
    reminder_due: Instant,
    archive_due: Instant,
}

impl<'a> Follower<'a> {
    pub fn new(
        observer: &'a Observer,
        workers: &'a Workers,
        gateway: &'a Gateway,
        reached: &'a watch::Sender<Reached>,
        executions: mpsc::UnboundedReceiver<Arc<Execution>>,
        snapshots: SnapshotThrottle,
        stands_still: bool,
    ) -> Self {
        let (known, [upkeep_due, reminder_due, archive_due]) =
            (observer.client.epochs(), [Instant::now(); 3]);
        let (failed, pruned, is_unsynced) = Default::default();
        Self {
            observer,
            workers,
            gateway,
            reached,
            executions,
            snapshots,
            known,
            failed,
            pruned,
            stands_still,
            is_unsynced,
            upkeep_due,
            reminder_due,
            archive_due,
        }
    }

    pub async fn run(mut self) -> Halt {
        let progress = &self.observer.progress;
        let mut sources = self.observer.sources();
        sources.shuffle(&mut rand::rng());
        self.observer.learn_of_recoveries().await;
        loop {
            if let Err(halt) = self.catch_up_with_archive().await {
                return halt;
            }
            let present = self.observer.sources();
            if ValidatorSet::from_iter(present.clone()) != sources.iter().copied().collect() {
                sources = present;
                sources.shuffle(&mut rand::rng());
            }
            let (source, name) = (sources[0], self.observer.name_of(sources[0]));
            sources.rotate_left(1);
            progress.note_source(name.clone());
            let Err(stop) = self.follow(source).await;
            let is_news = self.failed.insert(source);
            match stop {
                Stop::Halt(halt) => return halt,
                Stop::Flaw(_) => progress.count_flaw(),
                Stop::Pruned => _ = self.pruned.insert(source),
                Stop::Slow | Stop::Unserved(_) => {}
            }
            if is_news {
                tracing::info!(source = name, reason = %stop, "leaving a source");
            }
            progress.note_trouble(format!("{name}: {stop}"));
            self.upkeep();
            if !matches!(stop, Stop::Slow) {
                sleep(ROUND_MIN / sources.len() as u32).await;
            }
        }
    }

    async fn follow(&mut self, source: ValidatorId) -> Result<std::convert::Infallible, Stop> {
        self.require_rules()?;
        let (client, network) = (self.observer.client.for_bulk(), *self.observer.client.network_id());
        let mut api =
            client.api(source).expect("it is one of the client's").max_decoding_message_size(REPLY_BYTES_MAX);
        let from_height = self.reached.borrow().tip.header.height.next().0;
        // With an end, a stream is not held to the source's own check for recoveries.
        let span = Span { from_height, until_height: Some(u64::MAX), in_pieces: true, ..Span::default() };
        let open = async {
            client.learn_from(source).await.map_err(|error| Stop::Unserved(error.to_string()))?;
            Ok::<_, Stop>(api.follow_commits(checked_by_client(span)).await?.into_inner())
        };
        let replies = timeout(super::SOURCE_WAIT_MAX.max(self.turn()), open).await;
        let replies = replies.map_err(|_| Stop::Unserved("it does not answer".into()))??;
        let receive = async |mut replies| Some((EncodedCommit::receive(&mut replies).await, replies));
        let check = async |commit: tonic::Result<EncodedCommit>| {
            let commit = commit?;
            spawn_blocking(move || commit.check(&network))
                .await
                .expect("a check does not panic")
                .map_err(flaw)
        };
        let threads = crate::cores().min(CHECKS_AT_ONCE_MAX);
        let mut commits = pin!(stream::unfold(replies, receive).map(&check).buffered(threads));
        let began = Instant::now();
        self.known = client.epochs();
        while self.observer.progress.lag() < 2 * LOOK_INTERVAL || began.elapsed() < self.turn() {
            if let Ok(Some(commit)) = timeout(UPKEEP_INTERVAL, commits.next()).await {
                self.apply(commit?).await?;
                self.require_rules()?;
            }
            self.upkeep();
        }
        Err(Stop::Slow)
    }

    /// The archive goes before the other sources whenever it is ahead, since they may have pruned what it holds.
    async fn catch_up_with_archive(&mut self) -> Result<(), Halt> {
        let (Observer { archive, genesis, progress, .. }, mut began) = (self.observer, Instant::now());
        let Some(store) = archive.clone().filter(|_| self.is_archive_ahead()) else { return Ok(()) };
        progress.note_source("the archive".into());
        let (known, height) = (self.observer.client.epochs(), self.reached.borrow().tip.header.height);
        let mut ranges = archived::commits_after(store, genesis.clone(), known, height);
        let promised = self.observer.monitor.archive.lock().furthest();
        let follow = async {
            while let Some(commits) = ranges.next().await {
                self.known = self.observer.client.epochs();
                for commit in commits.map_err(|error| Stop::Unserved(error.to_string()))? {
                    self.require_rules()?;
                    self.apply(commit).await?;
                    self.upkeep();
                }
                began = Instant::now();
            }
            // The index may list what a recovery has undone, and the follower must not wait for that.
            let reached = self.reached.borrow().tip.header.height;
            if reached < promised {
                Err(Stop::Unserved(format!("it ends at block {reached}")))
            } else {
                Ok(())
            }
        };
        match follow.await {
            Ok(()) => {}
            Err(Stop::Halt(halt)) => return Err(halt),
            Err(stop) => {
                tracing::warn!(reason = %stop, "leaving the archive");
                progress.note_trouble(format!("the archive: {stop}"));
                self.archive_due = Instant::now() + (began.elapsed() + ROUND_MIN) * ARCHIVE_REST;
            }
        }
        Ok(())
    }

    fn is_archive_ahead(&self) -> bool {
        !self.stands_still
            && Instant::now() >= self.archive_due
            && self.observer.monitor.archive.lock().furthest() > self.reached.borrow().tip.header.height
    }

    fn require_rules(&self) -> Result<(), Stop> {
        let version = self.reached.borrow().epochs.current().version;
        crate::release().require(version).map_err(|outdated| Stop::Halt(Halt::Outdated(outdated)))
    }

    fn turn(&self) -> Duration {
        (self.observer.progress.lag() / 4).clamp(TURN_MIN, TURN_MAX)
    }

    fn upkeep(&mut self) {
        let (Observer { client, progress, .. }, now) = (self.observer, Instant::now());
        let sources = self.observer.sources();
        if now < self.upkeep_due {
            return;
        }
        (self.upkeep_due, self.known) = (now + UPKEEP_INTERVAL, client.epochs());
        // A quorum has every commit on disk, so no answer waits for this sync.
        if std::mem::take(&mut self.is_unsynced) {
            self.workers.write(Vec::new(), Some(0));
        }
        let is_pruned = self.pruned.len() >= client.witnesses()
            || !self.pruned.is_empty() && sources.iter().all(|source| self.failed.contains(*source));
        // An archiver needs every block, so it skips none that it can get.
        let is_far = progress.blocks_behind() > REPLAY_BLOCKS_MAX && !self.observer.writes_archive;
        if now >= self.reminder_due && (is_pruned || is_far) && !self.is_archive_ahead() {
            self.reminder_due = now + SNAPSHOT_REMINDER;
            self.workers.want_snapshot(client.validators().take(sources.len()).collect(), is_pruned);
        }
    }

    async fn apply(&mut self, commit: SignedCommit) -> Result<(), Stop> {
        let certified = self.reached.borrow().certify(commit, &self.known)?;
        let Some((mut commit, sealed)) = certified else { return Ok(()) };
        if self.stands_still {
            return Err(Stop::Unserved("the observer must first mend its own history".into()));
        }
        while self.workers.is_log_overwhelmed(0) {
            sleep(UPKEEP_INTERVAL).await;
        }
        while !self.snapshots.admits(&commit) {
            // The snapshot waits for the log's sync.
            self.upkeep();
            sleep(SNAPSHOT_POLL).await;
        }
        // The source's executions are mostly its own word, so none of them is kept.
        for Step { proposal, batches, .. } in &commit.steps {
            self.workers.run(LedgerJob::Execute { proposal: proposal.clone(), batches: batches.clone() });
        }
        for step in &mut commit.steps {
            step.execution = self.executions.recv().await.expect("the post outlasts the follower");
        }
        let before = self.reached.borrow().tip.header.clone();
        let computed = commit.headers().next_back().unwrap_or(&before);
        if *computed != sealed {
            let (first, height) = (before.height.next(), sealed.height);
            return Err(Stop::Halt(Halt::Diverged {
                first,
                height,
                computed: computed.hash(),
                certified: sealed.hash(),
            }));
        }
        let commit = Arc::new(commit);
        self.workers.run(LedgerJob::Commit(commit.clone()));
        self.workers.write(vec![Record::Commit(commit.clone())], None);
        self.gateway.committed(commit.clone());
        self.observer.monitor.outcomes.count(&commit);
        self.reached.send_modify(|own| {
            own.advance(&commit, sealed);
            self.observer.progress.note_reached(own.tip.header.height, own.epochs.current().epoch);
        });
        (self.failed, self.pruned, self.is_unsynced) =
            (ValidatorSet::default(), ValidatorSet::default(), true);
        Ok(())
    }
}

impl Reached {
    /// The part of `commit` that is new, if any, and the header that its certificate makes final. Another source's commits
    /// may have ended elsewhere.
    fn certify(
        &self,
        SignedCommit(mut commit): SignedCommit,
        known: &EpochChain,
    ) -> Result<Option<(Commit, Header)>, Stop> {
        let (epoch, Tip { header, anchor }) = (self.epochs.current().epoch, &self.tip);
        commit.steps.retain(|step| (commit.epoch, step.proposal.sequence) > (epoch, anchor.sequence));
        let Some(first) = commit.steps.first() else { return Ok(None) };
        // The source's history may begin after commits without blocks.
        if (commit.epoch, first.proposal.sequence) != (epoch, anchor.sequence.next()) {
            return Err(Stop::Pruned);
        }
        let sealed = commit.headers().next_back().unwrap_or(header).clone();
        self.epochs.check_commit(epoch, &sealed, &commit.certificate).map_err(flaw)?;
        if known.rules_out_seal(epoch, &commit.certificate.statement) {
            return Err(Stop::Unserved("it is on a chain that a recovery has given up".into()));
        }
        match first.follows(anchor) {
            true => Ok(Some((commit, sealed))),
            false if commit.handoff().is_some_and(|end| end.recovery().is_some() && known.holds(&end)) => {
                Err(Stop::Halt(self.halt_for(known)))
            }
            false => Err(flaw(Unsound::BrokenChain)),
        }
    }

    fn advance(&mut self, commit: &Commit, header: Header) {
        let last = commit.steps.last().expect("a commit is never empty");
        self.tip = Tip { header, anchor: last.proposal.anchor() };
        if let Some(handoff) = commit.handoff() {
            self.epochs.extend(&handoff).expect("it is certified, and the observer's own ledger has made it");
            let epoch = self.epochs.current();
            tracing::info!(epoch = %epoch.epoch, protocol = epoch.config.protocol, height = %epoch.first_height, "new epoch");
            self.tip.anchor = epoch.origin();
        }
    }
}
