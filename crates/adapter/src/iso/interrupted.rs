//! A pacs.008 whose hold has outlasted a recovery, and has then expired.
//!
//! If a loss has undone its accept, its bank has heard no rejection, and the message may be held again. The standing chain does
//! not show that, so any other adapter calls the payment rejected, and the bank may then replace it. Two rules keep those apart:
//!
//! - Only a process that has paid since before the loss, and has seen the accept, holds the message again. No other adapter has
//!   had a [tenure](crate::paying::tenure) meanwhile, since a process never takes the keys back from a successor.
//! - Any other process calls the payment rejected only during a tenure of its own.

use foldhash::HashSet;
use parking_lot::Mutex;
use switchyard_types::{FormatVersion, HoldId, HoldState};
use tokio::time::timeout;

use super::inbox::Letter;
use super::outgoing::DELIVERY_WAIT;
use super::standing::generation_at;
use crate::books::booked::Booked;
use crate::books::index::Index;
use crate::books::payment::Payment;
use crate::paying::mark::is_marked;
use crate::paying::payments::is_same;
use crate::problem::{Kind, Result, require};
use crate::service::Adapter;
use crate::tag::Tag;

const SEND_AGAIN: &str = "a loss has undone the end of this payment's hold. Send its message again unchanged";

/// The standing holds whose accepts this process has seen undone since its first tenure began.
#[derive(Default)]
pub struct UndoneAccepts(Mutex<HashSet<HoldId>>);

impl UndoneAccepts {
    pub fn note(&self, undone_ends: &[Booked]) {
        let holds = &mut *self.0.lock();
        for (hold, state) in undone_ends.iter().filter_map(|end| end.hold.zip(end.hold_end())) {
            match state {
                HoldState::Accepted { .. } => holds.insert(hold),
                _ => holds.remove(&hold),
            };
        }
    }

    pub fn forget(&self) {
        self.0.lock().clear();
    }
}

impl Adapter {
    pub(super) fn is_interrupted(&self, Payment { first, end }: &Payment) -> bool {
        let generation = |booked: &Booked| generation_at(&self.client, booked.height);
        let has_expired_later =
            |end: &Booked| end.hold_end() == Some(HoldState::Expired) && generation(end) != generation(first);
        first.has_message() && end.as_ref().is_some_and(has_expired_later)
    }

    /// The interrupted holds of these standing `letters`. It gives none if the index is far behind, which must not stop the inbox.
    pub(super) async fn interrupted_among(&self, letters: &[Letter]) -> HashSet<HoldId> {
        let present = self.client.generation().mark();
        let earlier = letters.iter().map(|letter| &letter.proved).filter(|its| its.generation != present);
        let holds = Vec::from_iter(earlier.filter_map(|its| Some((its.booked.hold?, &its.booked))));
        let read = |index: &Index| {
            let mut interrupted = HashSet::default();
            for &(hold, first) in &holds {
                interrupted.extend(self.is_interrupted(&index.complete(first.clone())?).then_some(hold));
            }
            Ok(interrupted)
        };
        if holds.is_empty() {
            return HashSet::default();
        }
        timeout(DELIVERY_WAIT, self.read_fresh(read)).await.ok().and_then(Result::ok).unwrap_or_default()
    }

    /// An adapter of release 0.7.0 reports the first line under a key, so it would call a settled second hold rejected. It can run
    /// on any network that was founded before version 4.
    fn has_second_holds(&self) -> bool {
        self.client.network().genesis.format_version() >= FormatVersion::V4
    }

    /// Whether the message of this payment is held anew when it comes again.
    pub(super) fn may_be_held_again(&self, payment: &Payment) -> bool {
        payment.first.hold.is_some_and(|hold| self.iso.undone_accepts.0.lock().contains(&hold))
            && self.has_second_holds()
            && self.is_interrupted(payment)
    }

    /// Whether `later` holds the message of an interrupted hold again.
    pub(super) fn is_held_again(&self, index: &Index, first: &Booked, later: &Booked) -> Result<bool> {
        Ok(first.height < later.height
            && later.placed_hold().is_some()
            && is_same(&first.line, &later.line)
            && self.is_interrupted(&index.complete(first.clone())?))
    }

    /// Makes sure that no adapter holds the message of this payment again once its payer has heard of its state.
    pub async fn require_final(&self, payment: &Payment) -> Result<()> {
        let (first, payer) = (&payment.first, payment.payer());
        if !self.is_interrupted(payment) || !self.has_second_holds() || !self.is_members(payer).await? {
            return Ok(());
        }
        loop {
            match self.pays_alone_from(&[payer]).await {
                Ok(None) => {}
                // It is the payee's adapter, or the bank has given up the account.
                Err(problem) if problem.kind == Kind::WrongKey => break,
                alone => break alone.map(drop)?,
            }
        }
        require!(!self.may_be_held_again(payment), Unknown, "{SEND_AGAIN}");
        // A predecessor may have held it again since it was read.
        let key = Tag::key_of(&first.line.detail).expect("a line with a message has a key");
        let mut later = self.index.with_key(key)?.into_iter().skip_while(|its| its != first).skip(1);
        let is_next_try =
            |its: Booked| its.is_payment() && is_marked(&its.id.0) && is_same(&its.line, &first.line);
        require!(!later.any(is_next_try), Unknown, "{SEND_AGAIN}");
        Ok(())
    }
}
