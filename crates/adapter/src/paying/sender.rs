//! Signs the lines that are waiting, stores the signed bytes, and only then sends them. The lines that arrive during one
//! sync share the next, and those of one key and [mark](super::mark) share a submission.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use foldhash::HashMap;
use futures_util::future::join_all;
use parking_lot::Mutex;
use rusqlite::Transaction;
use switchyard_client::{Cause, Client, Confirmation, Error, FileError, Movement};
use switchyard_types::limits::ID_LATE_MAX;
use switchyard_types::{Action, Line, Submission, SubmissionId, Terms, Timestamp, encode};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::claims::Claim;
use super::keys::KeyNumber;
use super::mark::{Count, Mark};
use super::payments::Conditions;
use super::strays::Strays;
use super::tenure::{Ending, Tenure};
use crate::books::booked::Booked;
use crate::caller::Caller;
use crate::database::{self, Readers, decode};
use crate::monitor::Stage;
use crate::problem::{Kind, Problem, Result};
use crate::service::Adapter;
use crate::tag::Tag;

const SETTINGS: &str = "PRAGMA synchronous = FULL";
const TABLES: &str =
    "CREATE TABLE IF NOT EXISTS signed (number INTEGER PRIMARY KEY, submissions BLOB NOT NULL)";
/// A longer submission saves little more, and the receipt of each of its lines takes longer to make.
pub const SUBMISSION_LINES_MAX: usize = 100;
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A submission is given up once the network has answered twice in a row, so far apart, and it still has no end.
const PATIENCE: Duration = Duration::from_secs(10);
const EARLIER_RUN_WAIT: Duration = Duration::from_secs(2);

pub struct Sender {
    queue: mpsc::Sender<Order>,
    client: Client,
    readers: Readers,
    /// What the last run stored, and did not see to its end.
    unfinished: Mutex<Vec<Submission>>,
    pub(super) strays: Strays,
}

/// A line whose key has been claimed, and has been found unused during `tenure`.
struct Order {
    adapter: Arc<Adapter>,
    caller: &'static str,
    tenure: Arc<Tenure>,
    key: KeyNumber,
    line: Line,
    /// The time from which its deadline has been counted.
    dated: Timestamp,
    mark: Option<Mark>,
    not_after: Option<Timestamp>,
    claims: Vec<Claim>,
    queued: Instant,
    /// The submission that has the line, once it is signed.
    signed: Arc<OnceLock<SubmissionId>>,
    reply: oneshot::Sender<Result<Included>>,
}

pub struct Included {
    pub booked: Booked,
    pub receipt: Arc<Confirmation>,
}

/// A stored row, which the next commit deletes once all its submissions have ended.
pub struct Stored(i64, mpsc::Sender<i64>);

impl Drop for Stored {
    fn drop(&mut self) {
        self.1.send(self.0).ok();
    }
}

impl Sender {
    pub fn open(data: &Path, client: Client) -> Result<Self, FileError> {
        let path = data.join("signed.db");
        let mut database = database::open(&path, SETTINGS, TABLES)?;
        let (runtime, (finish, finished)) = (Handle::current(), mpsc::channel());
        let (mut unfinished, strays) = (Vec::new(), Strays::default());
        for (number, submissions) in database.write(read_all).map_err(database::damaged(&path))? {
            let stored = Arc::new(Stored(number, finish.clone()));
            submissions.iter().for_each(|submission| strays.add(submission.clone(), Some(stored.clone())));
            unfinished.extend(submissions);
        }
        let readers = database.readers();
        let (mut lines_max, mut marked) = (HashMap::default(), Count::default());
        let queue = database::group_commit("signer", move |orders| {
            let (submissions, groups) = sign_all(orders, &mut lines_max, &mut marked);
            log_callers(&groups);
            match database.write(|transaction| store(transaction, &submissions, finished.try_iter())) {
                Ok(number) => {
                    let stored = Arc::new(Stored(number, finish.clone()));
                    for (submission, orders) in submissions.into_iter().zip(groups) {
                        runtime.spawn(see_through(submission, orders, stored.clone()));
                    }
                }
                Err(error) => {
                    // The bytes may be on the disk all the same, and the next run would send them.
                    for (submission, orders) in submissions.into_iter().zip(&groups) {
                        orders[0].tenure.end(Ending::Interrupted);
                        orders[0].adapter.sender.strays.add(submission, None);
                    }
                    fail(groups.into_iter().flatten(), &error.into());
                }
            }
        });
        Ok(Self { queue, client, readers, unfinished: unfinished.into(), strays })
    }

    pub fn check_custody(&self) -> Result<()> {
        Ok(self.readers.check_custody()?)
    }

    /// Sends the last run's bytes once more before new fences shut them out, so that a quick restart drops no payment.
    pub async fn finish_earlier_run(&self) {
        let (client, mut unfinished) =
            (self.client.with_timeout(EARLIER_RUN_WAIT), std::mem::take(&mut *self.unfinished.lock()));
        unfinished.retain(|submission| submission.content.last_time() > client.id_time());
        join_all(unfinished.iter().map(|submission| client.submit(submission, None))).await;
    }
}

impl Adapter {
    /// Has `line` included, and keeps the `claims` until the index has it, even if this call is dropped. It gives None once
    /// the line is dead or the tenure has ended. The caller then looks its key up again, and knows its own line by the ids in `signings`.
    pub async fn send(
        self: &Arc<Self>,
        caller: &Caller,
        (tenure, key): (Arc<Tenure>, KeyNumber),
        (line, dated): (Line, Timestamp),
        &Conditions { mark, not_after, .. }: &Conditions<'_>,
        claims: Vec<Claim>,
        signings: &mut Vec<SubmissionId>,
    ) -> Result<Option<Included>> {
        let (reply, answer) = oneshot::channel();
        let signed = Arc::new(OnceLock::new());
        let order = Order {
            adapter: self.clone(),
            caller: caller.name(),
            tenure,
            key,
            line,
            dated,
            mark,
            not_after,
            claims,
            queued: Instant::now(),
            signed: signed.clone(),
            reply,
        };
        self.sender.queue.send(order).expect("the signer runs as long as the adapter");
        let answer = answer.await;
        signings.extend(signed.get());
        answer.ok().transpose()
    }
}

/// A device may sign only a few kilobytes at once. `lines_max` has what each key's has signed after it refused more.
/// `marked` counts the marked ids.
fn sign_all(
    mut orders: Vec<Order>,
    lines_max: &mut HashMap<KeyNumber, usize>,
    marked: &mut Count,
) -> (Vec<Submission>, Vec<Vec<Order>>) {
    // If the clock has been set back since a line was dated, its request dates it again.
    let latest = orders[0].adapter.client.id_time() + ID_LATE_MAX;
    orders.retain(|order| !order.tenure.has_ended() && order.dated <= latest);
    // The sort is stable, so an account's lines with one mark keep the order of their requests.
    orders.sort_by_key(|order| (order.key, order.mark, order.not_after));
    let (mut orders, mut signed) = (VecDeque::from(orders), (Vec::new(), Vec::new()));
    let shared = |order: &Order| (order.key, order.mark, order.not_after);
    while let Some((its @ (key, ..), tenure)) =
        orders.front().map(|first| (shared(first), first.tenure.clone()))
    {
        // A copy over the index may have shown only since these keys were looked up.
        if let Err(problem) = orders[0].adapter.index.check_custody() {
            fail(orders, &problem);
            break;
        }
        let fits = |next: &&Order| shared(next) == its && Arc::ptr_eq(&next.tenure, &tenure);
        let most = lines_max.get(&key).copied().unwrap_or(SUBMISSION_LINES_MAX);
        let wanted = orders.iter().take(most).take_while(fits).count();
        let (count, signing) = sign_most(wanted, |count| sign(&orders.make_contiguous()[..count], marked));
        lines_max.extend((count < wanted && signing.is_ok()).then_some((key, count)));
        let group = Vec::from_iter(orders.drain(..count));
        match signing {
            Ok(submission) if submission.content.terms.generation == Some(tenure.generation.mark()) => {
                group.iter().for_each(|order| _ = order.signed.set(submission.content.id));
                signed.extend([(submission, group)]);
            }
            // The client has signed for a newer generation than the one in which the keys were looked up.
            Ok(_) => tenure.end(Ending::Interrupted),
            Err(error) => {
                let problem = Problem::from(error);
                if problem.kind == Kind::Device {
                    tenure.silent_devices.lock().insert(key, problem.clone());
                }
                fail(group, &problem);
            }
        }
    }
    signed
}

/// A line of the log for each payment would take a sixth of the adapter's processor time, so those of one commit share lines.
fn log_callers(groups: &[Vec<Order>]) {
    let mut orders = Vec::from_iter(groups.iter().flatten());
    orders.sort_by_key(|order| order.caller);
    let show = |Order { line, .. }: &Order| {
        format!("{}:{}", line.transfer.from, Tag::key_of(&line.detail).expect("the line has been stamped"))
    };
    for its in orders.chunk_by(|a, b| a.caller == b.caller).flat_map(|all| all.chunks(SUBMISSION_LINES_MAX)) {
        let payments = || Vec::from_iter(its.iter().copied().map(show)).join(" ");
        tracing::info!(target: "payment", caller = its[0].caller, count = its.len(), payments = payments(), "signed");
    }
}

/// Halves the `count` of lines for as long as the device refuses them.
fn sign_most<T>(
    mut count: usize,
    mut sign: impl FnMut(usize) -> Result<T, Error>,
) -> (usize, Result<T, Error>) {
    loop {
        match sign(count) {
            Err(Error::Device { may_pass: false, .. }) if count > 1 => count /= 2,
            signing => return (count, signing),
        }
    }
}

fn sign(group: &[Order], marked: &mut Count) -> Result<Submission, Error> {
    let Order { adapter, tenure, key, mark, not_after, .. } = &group[0];
    let terms = tenure.terms(*key).expect("a payment's tenure has the fence of its key");
    let terms = Terms { not_after: *not_after, ..terms };
    let action = Action::Lines(group.iter().map(|order| order.line.clone()).collect());
    let (client, signer) = (&adapter.client, &*adapter.keys.get(*key).signer);
    let Some(mark) = mark else { return client.try_sign(terms, signer, None, action) };
    let time = client.id_time();
    client.try_sign_as(mark.id(time, marked.next(time)), terms, signer, None, action)
}

fn fail(orders: impl IntoIterator<Item = Order>, problem: &Problem) {
    orders.into_iter().for_each(|order| drop(order.reply.send(Err(problem.clone()))));
}

fn read_all(transaction: &Transaction) -> rusqlite::Result<Vec<(i64, Vec<Submission>)>> {
    transaction
        .prepare("SELECT * FROM signed")?
        .query_map([], |row| Ok((row.get(0)?, decode(row, 1)?)))?
        .collect()
}

fn store(
    transaction: &Transaction,
    signed: &[Submission],
    finished: impl Iterator<Item = i64>,
) -> rusqlite::Result<i64> {
    for number in finished {
        transaction.prepare_cached("DELETE FROM signed WHERE number = ?")?.execute([number])?;
    }
    transaction.prepare_cached("INSERT INTO signed VALUES (NULL, ?)")?.insert([encode(&signed)])
}

/// Once the tenure has ended, the claims can go: the submission is then a [stray](super::strays).
async fn see_through(submission: Submission, mut orders: Vec<Order>, stored: Arc<Stored>) {
    let (adapter, tenure, key) = (orders[0].adapter.clone(), orders[0].tenure.clone(), orders[0].key);
    let sent = adapter.monitor.end(Stage::Sign, orders[0].queued);
    let has_receipt = AtomicBool::new(false);
    let settle = async {
        let receipt = loop {
            match adapter.client.submit(&submission, None).await {
                Ok(receipt) => break Arc::new(receipt),
                Err(error)
                    if matches!(error, Error::Refused { .. })
                        || error.refusal_for_now() == Some(Cause::Unauthorised) =>
                {
                    submission.content.lines().for_each(|line| adapter.accounts.forget_key(line.actor()));
                    adapter.lasts(&tenure, Some(key)).await.ok();
                    // Only an expiry shows that no block can ever hold these bytes. After any other refusal, it takes a new tenure.
                    if !error.is_refusal(Cause::Expired) {
                        tenure.end(Ending::Interrupted);
                    }
                    return sleep(RETRY_PAUSE).await;
                }
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        };
        let confirmed = adapter.monitor.end(Stage::Receipt, sent);
        let (mut claims, mut rejections) = (Vec::with_capacity(orders.len()), Vec::new());
        for (order, movement) in orders.drain(..).zip(Movement::all_in(receipt.entry(), receipt.header())) {
            let included = Included { booked: movement.into(), receipt: receipt.clone() };
            match included.booked.outcome.is_success() {
                true => drop(order.reply.send(Ok(included))),
                false => rejections.push((order.reply, included)),
            }
            claims.push(order.claims);
        }
        has_receipt.store(true, Ordering::Relaxed);
        match adapter.reach(tenure.generation, receipt.height()).await {
            // A rejection outlasts a recovery only if the index has had it.
            Ok(true) => rejections.into_iter().for_each(|(reply, included)| drop(reply.send(Ok(included)))),
            _ => tenure.end(Ending::Interrupted),
        }
        adapter.monitor.end(Stage::Index, confirmed);
    };
    // Validators may never decide on these bytes, as when they are dated ahead. New fences and the index then do.
    let give_up = async {
        let mut answers = 0;
        while answers < 2 {
            sleep(PATIENCE).await;
            let is_overdue =
                adapter.lasts(&tenure, Some(key)).await.is_ok() && !has_receipt.load(Ordering::Relaxed);
            answers = if is_overdue { answers + 1 } else { 0 };
        }
        tenure.end(Ending::Interrupted);
    };
    tokio::select! {
        () = settle => {}
        () = give_up => {}
        _ = tenure.ended() => {}
    }
    if !orders.is_empty() && tenure.has_ended() {
        adapter.sender.strays.add(submission, Some(stored));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_submission_shrinks_until_its_device_signs_it() {
        let signed = |most, may_pass| {
            let device = |count| {
                if count <= most { Ok(()) } else { Err(Error::Device { detail: String::new(), may_pass }) }
            };
            let (count, signing) = sign_most(100, device);
            (count, signing.is_ok())
        };
        assert_eq!(
            [signed(30, false), signed(0, false), signed(0, true)],
            [(25, true), (1, false), (100, false)]
        );
    }
}
