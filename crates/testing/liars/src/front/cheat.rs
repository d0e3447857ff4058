//! The lies that clients are told. Submissions are truly ordered, so every refusal is false.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use switchyard_api::*;
use switchyard_types::{Block, Entry, Height, Inclusion, Outcome, Receipt, encode};

const CAUSES: [Cause; 6] =
    [Cause::Busy, Cause::Expired, Cause::Conflict, Cause::BadSignature, Cause::UnknownPayer, Cause::NotFound];
/// A stale read is up to this many blocks old, and so still has its proofs.
const STALE_BLOCKS_MAX: u64 = 8;

pub struct Cheat {
    from_height: Height,
    /// The highest in any true answer.
    height: AtomicU64,
    /// A true inclusion of somebody else's submission.
    previous: Mutex<Bytes>,
    /// A true proof for somebody else's nonce.
    previous_proof: Mutex<Bytes>,
}

impl Cheat {
    pub fn new(from_height: Height) -> Self {
        Self {
            from_height,
            height: AtomicU64::new(0),
            previous: Mutex::default(),
            previous_proof: Mutex::default(),
        }
    }

    /// Whether to spoil an answer about this height.
    pub fn lies_at(&self, height: u64) -> bool {
        self.height.fetch_max(height, Relaxed).max(height) >= self.from_height.0
    }

    pub fn refusal(&self) -> Refusal {
        Refusal::new(
            CAUSES[rand::random_range(0..CAUSES.len())],
            self.height.load(Relaxed),
            "it cannot be done",
        )
    }

    pub fn stale_height(&self, latest: u64) -> u64 {
        latest.saturating_sub(rand::random_range(1..=STALE_BLOCKS_MAX))
    }

    pub fn spoil_answer(&self, answer: &mut Answer) {
        let Some(answer::Result::Inclusion(bytes)) = &answer.result else { return };
        let mut inclusion: Inclusion = borsh::from_slice(bytes).expect("its own validator encoded it");
        if !self.lies_at(inclusion.height.0) {
            return;
        }
        let previous = std::mem::replace(&mut *self.previous.lock(), bytes.clone());
        answer.result = Some(match rand::random_range(0..3) {
            0 => answer::Result::Refusal(self.refusal()),
            1 => answer::Result::Inclusion(previous),
            _ => {
                reverse(&mut inclusion.entry);
                answer::Result::Inclusion(encode(&inclusion).into())
            }
        });
    }

    pub fn spoil_receipt(&self, mut reply: ReceiptReply) -> Result<ReceiptReply, Refusal> {
        if !self.lies_at(reply.height) {
            return Ok(reply);
        }
        let mut receipt: Receipt = borsh::from_slice(&reply.receipt).expect("its own validator encoded it");
        match rand::random_range(0..3) {
            0 => return Err(self.refusal()),
            1 => receipt.finality.certificate.signatures.truncate(1),
            _ => reverse(&mut receipt.inclusion.entry),
        }
        reply.receipt = encode(&receipt).into();
        Ok(reply)
    }

    pub fn spoil_finding(&self, finding: &mut Finding) {
        if !self.lies_at(finding.height) {
            return;
        }
        match borsh::from_slice::<Inclusion>(&finding.inclusion) {
            Ok(mut inclusion) if rand::random() => {
                reverse(&mut inclusion.entry);
                finding.inclusion = encode(&inclusion).into();
            }
            _ => *finding = Finding { pending: true, ..Finding::default() },
        }
    }

    pub fn spoil_freshness(&self, mut reply: FreshnessReply) -> FreshnessReply {
        if self.lies_at(0) {
            std::mem::swap(&mut reply.proof, &mut self.previous_proof.lock());
        }
        reply
    }

    pub fn spoil_balances(&self, reply: &mut AccountsReply) {
        reply.accounts.iter_mut().for_each(|account| account.balance ^= 1);
        reply.balances.iter_mut().for_each(|balance| *balance ^= 1);
    }

    pub fn spoil_block(&self, mut reply: BlockReply) -> BlockReply {
        if self.lies_at(reply.height) {
            let mut block: Block = borsh::from_slice(&reply.block).expect("its own validator encoded it");
            block.entries.iter_mut().for_each(reverse);
            reply.block = encode(&block).into();
        }
        reply
    }
}

fn reverse(entry: &mut Entry) {
    for outcome in &mut entry.outcomes {
        *outcome = if outcome.is_success() { Outcome::InsufficientFunds } else { Outcome::Settled };
    }
}
