//! A pacs.008 whose hold has outlasted a recovery, and has then expired.
//!
//! A rollback may have undone its accept, so its message leaves the inbox. Its key stays used, since any adapter may have called the
//! payment rejected, and the bank may then have replaced it.

use foldhash::HashSet;
use switchyard_types::{HoldId, HoldState};
use tokio::time::timeout;

use super::canonical::generation_at;
use super::inbox::InboxMessage;
use super::outgoing::DELIVERY_WAIT;
use crate::books::booked::Booked;
use crate::books::index::Index;
use crate::books::payment::Payment;
use crate::problem::Result;
use crate::service::Adapter;

impl Adapter {
    fn is_interrupted(&self, Payment { first, end }: &Payment) -> bool {
        let generation = |booked: &Booked| generation_at(&self.client, booked.height);
        let has_expired_later =
            |end: &Booked| end.hold_end() == Some(HoldState::Expired) && generation(end) != generation(first);
        first.has_message() && end.as_ref().is_some_and(has_expired_later)
    }

    /// The interrupted holds of these canonical `inbox_messages`. It gives none if the index is far behind, which must not stop the inbox.
    pub(super) async fn interrupted_among(&self, inbox_messages: &[InboxMessage]) -> HashSet<HoldId> {
        let present = self.client.generation().mark();
        let earlier = inbox_messages
            .iter()
            .map(|inbox_message| &inbox_message.proved)
            .filter(|its| its.generation != present);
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
}
