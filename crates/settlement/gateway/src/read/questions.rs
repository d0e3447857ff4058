//! Turns the reads that wait for a [proof of freshness](FreshnessProof) into questions for the engine.
//!
//! The reads that arrive together make one question, and their nonces one tree. The engine probes less often than it is
//! asked, so the root that it is given is that of a second tree, over all the questions that still wait.

use std::collections::VecDeque;
use std::sync::Arc;

use switchyard_engine::{Input, ReadQuestion, ReadVerdict};
use switchyard_types::{Digest, EpochNumber, FreshnessProof, Height, MerkleTree, Nonce, Sibling, encode};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use crate::limits::*;

/// More than are asked while one read waits.
const QUESTIONS_OPEN_MAX: usize =
    (FRESHNESS_WAIT_MAX.as_micros() / FRESHNESS_INTERVAL.as_micros()) as usize + 1;

/// What a quorum has attested since a read arrived.
pub struct Attested {
    /// The state at this height or later is the latest, if the read has asked for that.
    pub height: Height,
    /// The attestations count in this epoch.
    pub epoch: EpochNumber,
    /// From the read's nonce, if it has one, to the root of the question.
    path: Vec<Sibling>,
    /// The engine's proof, for the root of its question.
    above: Arc<FreshnessProof>,
}

impl Attested {
    /// An encoded [`FreshnessProof`].
    pub fn proof(&self) -> Vec<u8> {
        encode(&FreshnessProof {
            path: [&self.path[..], &self.above.path].concat(),
            attestations: self.above.attestations.clone(),
        })
    }
}

struct Waiter {
    /// The leaf of a reader's nonce, or the root of an observer's tree.
    leaf: Option<Digest>,
    wants_latest: bool,
    answer: oneshot::Sender<Attested>,
}

/// Bounded by [`READS_OPEN_MAX`].
pub struct Freshness(mpsc::UnboundedSender<Waiter>);

impl Freshness {
    /// None if no quorum answers in time.
    pub(super) async fn ask(&self, leaf: Option<Digest>, wants_latest: bool) -> Option<Attested> {
        let (answer, answered) = oneshot::channel();
        self.0.send(Waiter { leaf, wants_latest, answer }).ok()?;
        timeout(FRESHNESS_WAIT_MAX, answered).await.ok()?.ok()
    }
}

pub struct Questions {
    arrivals: mpsc::UnboundedReceiver<Waiter>,
    /// They have consecutive tokens, up to `token`.
    open: VecDeque<Question>,
    /// Those of the newest questions' own trees, as far back as an open question's second tree reaches.
    roots: VecDeque<Digest>,
    token: u64,
    due: Option<Instant>,
}

struct Question {
    token: u64,
    /// The oldest question that was open when this was asked.
    oldest: u64,
    /// Over the nonces, and a random leaf that makes the root new.
    tree: MerkleTree,
    /// Those with a nonce come first, each with the place of its leaf.
    waiters: Vec<(usize, Waiter)>,
}

pub fn channel() -> (Freshness, Questions) {
    let ((sender, arrivals), (open, roots)) = (mpsc::unbounded_channel(), Default::default());
    (Freshness(sender), Questions { arrivals, open, roots, token: 0, due: None })
}

impl Questions {
    /// The next question for the engine. Nothing is lost if the wait is cancelled.
    pub async fn next(&mut self) -> Input {
        if let Some(due) = self.due {
            sleep_until(due).await;
            self.due = None;
        }
        let mut waiters = Vec::new();
        self.arrivals.recv_many(&mut waiters, READS_OPEN_MAX).await;
        (self.token, self.due) = (self.token + 1, Some(Instant::now() + FRESHNESS_INTERVAL));

        let is_over = |question: &mut Question| {
            self.token - question.token >= QUESTIONS_OPEN_MAX as u64
                || question.waiters.iter().all(|(_, waiter)| waiter.answer.is_closed())
        };
        while self.open.pop_front_if(is_over).is_some() {}
        let oldest = self.open.front().map_or(self.token, |question| question.token);
        let oldest_root = self.open.front().map_or(self.token, |question| question.oldest);
        self.roots.drain(..self.roots.len() - (self.token - oldest_root) as usize);

        waiters.sort_by_key(|waiter| waiter.leaf.is_none());
        let leaves = waiters.iter().map_while(|waiter| waiter.leaf).chain([Nonce(rand::random()).leaf()]);
        let tree = MerkleTree::new(leaves.collect());
        let (token, wants_latest) = (self.token, waiters.iter().any(|waiter| waiter.wants_latest));
        self.roots.push_back(tree.root());
        self.open.push_back(Question {
            token,
            oldest,
            tree,
            waiters: waiters.into_iter().enumerate().collect(),
        });
        Input::Read(ReadQuestion { token, root: self.second_tree(oldest, token).root(), wants_latest })
    }

    /// Takes the engine's verdict, which it has reached in `epoch`.
    pub fn settle(&mut self, token: u64, verdict: &ReadVerdict, epoch: EpochNumber) {
        let Some(last) = self.open.iter().rposition(|question| question.token == token) else { return };
        let (fresh, proof) = match verdict {
            ReadVerdict::Canonical(proof) => (None, proof),
            ReadVerdict::Fresh(height, proof) => (Some(*height), proof),
            ReadVerdict::Behind => {
                let refuse =
                    |question: &mut Question| question.waiters.retain(|(_, waiter)| !waiter.wants_latest);
                return self.open.range_mut(..=last).for_each(refuse);
            }
        };
        let oldest = self.open[last].oldest;
        let second_tree = self.second_tree(oldest, token);
        for Question { token, tree, waiters, .. } in self.open.range_mut(..=last) {
            for (place, waiter) in
                waiters.extract_if(.., |(_, waiter)| fresh.is_some() || !waiter.wants_latest)
            {
                let path = |_| {
                    tree.sided_path(place).chain(second_tree.sided_path((*token - oldest) as usize)).collect()
                };
                let (path, above) = (waiter.leaf.map(path).unwrap_or_default(), proof.clone());
                waiter.answer.send(Attested { height: fresh.unwrap_or_default(), epoch, path, above }).ok();
            }
        }
    }

    fn second_tree(&self, oldest: u64, newest: u64) -> MerkleTree {
        let place = |token: u64| self.roots.len() - 1 - (self.token - token) as usize;
        MerkleTree::new(self.roots.range(place(oldest)..=place(newest)).copied().collect())
    }
}
