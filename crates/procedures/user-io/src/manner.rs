//! What a user may ask of any payment, whether it is one line or a file.

use std::time::{Duration, Instant};

use switchyard_client::{Client, Error, Job};
use switchyard_types::Timestamp;

/// What a command may ask of a payment, beyond its contents.
#[derive(Clone, Copy, Default)]
pub struct Manner {
    pub expires_in: Option<Duration>,
    /// The ledger has refused the payment under its name, and it is to be tried again.
    pub is_retry: bool,
    /// See [`Job::checked_unpaid`].
    pub is_checked_unpaid: bool,
    /// See [`Job::checked_groups`].
    pub has_checked_groups: bool,
    pub fence: Option<switchyard_client::Fence>,
}

impl Manner {
    /// The network's time is known only after some waits, but the deadline has been running since the command `began`.
    pub async fn not_after(self, client: &Client, began: Instant) -> Result<Option<Timestamp>, Error> {
        let Some(span) = self.expires_in else { return Ok(None) };
        let present = client.network_time().await?;
        Ok(Some(Timestamp(present.0.saturating_sub(began.elapsed().as_micros() as u64)) + span))
    }

    /// Gives `job` that deadline and the rest.
    pub fn impose(self, job: Job, not_after: Option<Timestamp>) -> Job {
        let job = not_after.into_iter().fold(job, Job::not_after);
        self.fence
            .into_iter()
            .fold(job, Job::fence)
            .checked_unpaid(self.is_checked_unpaid)
            .checked_groups(self.has_checked_groups)
    }
}
