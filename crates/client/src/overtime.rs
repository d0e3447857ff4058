//! How long arriving bytes may keep a call open past its timeout. Bytes prove nothing until their message is whole, so a
//! liar's look just like those of a slow uplink. They count only while [proofs](crate::canonical) show that a quorum is live.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

use crate::Client;

/// On an uplink that a long answer has filled, the next proof can take this long.
const PROOF_WAIT_MIN: Duration = Duration::from_secs(5);
/// How often a call whose bytes are arriving reviews its end.
pub(crate) const REVIEW_INTERVAL: Duration = Duration::from_millis(500);

/// When a call first reviews its end: well before a second sender shares its uplink, and so as to leave [`PROOF_WAIT_MIN`].
pub(crate) fn first_review(timeout: Duration) -> Duration {
    timeout.saturating_sub(PROOF_WAIT_MIN).max(REVIEW_INTERVAL).min(timeout / 4)
}

impl Client {
    /// The latest end for a wait that `began` then, whatever bytes arrive. It asks for a proof if one is due.
    pub(crate) fn overtime_until(&self, began: Instant) -> Instant {
        if self.only.is_some() {
            return began + self.overtime_for_one;
        }
        let patience = self.timeout.max(PROOF_WAIT_MIN);
        let proved_at =
            self.shared.canonical.newest().map(|newest| newest.checked_at).filter(|at| *at >= began);
        let due = proved_at.map_or(began + first_review(self.timeout), |at| at + patience / 3);
        if due <= Instant::now() && !self.shared.is_reviewing.swap(true, Relaxed) {
            let client = self.with_timeout(patience);
            tokio::spawn(async move {
                client.is_canonical(client.asking()).await.ok();
                client.shared.is_reviewing.store(false, Relaxed);
            });
        }
        proved_at.map_or(began + self.timeout, |at| at + patience)
    }
}
