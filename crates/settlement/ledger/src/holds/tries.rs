//! From version 4 on, a refused join or accept ends its sender's earlier tries, which may still be on their way.
//!
//! No name ties such tries together. So the refusal leaves a memo among the ids, with the time of its own id, and that memo
//! outlives the window of every earlier id. Only submissions of one line count, so none leaves more than one such memo.

use switchyard_types::limits::ID_EARLY_MAX;
use switchyard_types::{AccountId, Action, Content, Digest, Fate, Operation, Outcome, Timestamp};

use crate::memo::{ID_MEMO_BYTES, try_key};
use crate::register::{KEY_BYTES, Key, Stamp};
use crate::state::State;

const BUCKETS: usize = 4096;

/// No try with a later id than these has been refused. They only spare look-ups, so no undo lowers them and no root covers them.
pub struct TryBounds {
    of_all: Timestamp,
    /// By the start of the record's id.
    buckets: Vec<Timestamp>,
}

impl TryBounds {
    /// For a state whose newest block has this `time`.
    pub fn new(time: Timestamp) -> Self {
        Self { of_all: time + ID_EARLY_MAX, buckets: vec![time + ID_EARLY_MAX; BUCKETS] }
    }
}

fn bucket_of(record: &Digest) -> usize {
    usize::from(u16::from_le_bytes([record.0[0], record.0[1]])) % BUCKETS
}

/// The actor, and its hold or deal.
fn try_in(content: &Content) -> Option<(AccountId, Digest)> {
    let Action::Lines(lines) = &content.action else { return None };
    let [line] = &lines[..] else { return None };
    let operation @ (Operation::Join(_) | Operation::Accept { .. }) = &line.detail.operation else {
        return None;
    };
    Some((line.as_ref().actor(), operation.record_id()?))
}

/// The second, and the millisecond in it. Each second has its own key, so that few memos can share one.
fn split(time: Timestamp) -> (u64, u16) {
    (time.0 / 1_000_000, (time.0 / 1000 % 1000) as u16)
}

impl State {
    /// The millisecond of the latest refused try under `key`.
    fn latest_try(&self, key: &Key) -> Option<u16> {
        let (memo, _) = self.ids.find(key, &self.ids.extent())?;
        Some(u16::from_le_bytes([memo[KEY_BYTES], memo[KEY_BYTES + 1]]))
    }

    /// For a submission that is within its window.
    pub fn check_later_tries(&self, content: &Content, now: Timestamp) -> Result<(), Fate> {
        let (born, TryBounds { of_all, buckets }) = (content.id.time(), &self.try_bounds);
        let may_be_outdated = |(_, record): &_| born < buckets[bucket_of(record)];
        let Some((actor, record)) =
            (born < *of_all).then(|| try_in(content)).flatten().filter(may_be_outdated)
        else {
            return Ok(());
        };
        let own = split(content.id.time());
        let is_later =
            |second| self.latest_try(&try_key(actor, record, second)).is_some_and(|ms| (second, ms) > own);
        if (own.0..=split(now + ID_EARLY_MAX).0).any(is_later) { Err(Fate::Late) } else { Ok(()) }
    }

    /// After any other refusal, the same line could never succeed.
    pub fn record_refused_try(&mut self, content: &Content, stamp: Stamp, outcome: Outcome) {
        use Outcome::*;
        if matches!(
            outcome,
            InsufficientFunds | Frozen | Paused | TooManyHolds | UnknownAccount | DeadlineTooFar
        ) && let Some((actor, record)) = try_in(content)
            && let (second, ms) = split(content.id.time())
            && let key = try_key(actor, record, second)
            && self.latest_try(&key) < Some(ms)
        {
            let mut memo = [0; ID_MEMO_BYTES];
            borsh::to_writer(&mut memo[..], &(key, ms)).expect("they fit a memo");
            self.ids.push(memo, stamp);
            let TryBounds { of_all, buckets } = &mut self.try_bounds;
            for bound in [of_all, &mut buckets[bucket_of(&record)]] {
                *bound = content.id.time().max(*bound);
            }
        }
    }
}
