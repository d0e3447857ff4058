//! An orderly stop: the adapter takes no more requests, and answers every one that it has taken.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;

use crate::problem::{Kind, Problem, Result, require};

/// A read may be waiting for news, and can be repeated anywhere.
const READ_WAIT: Duration = Duration::from_secs(1);
/// It outlasts an instant payment, and leaves room within the 30 s that Kubernetes gives by default.
const WRITE_WAIT: Duration = Duration::from_secs(15);
/// For callers that do not read their answers.
pub const STOP_WAIT_MAX: Duration = WRITE_WAIT.saturating_add(Duration::from_secs(2));

#[derive(Clone, Default)]
pub struct Shutdown(watch::Sender<bool>);

impl Shutdown {
    pub fn begin(&self) {
        self.0.send_replace(true);
    }

    pub async fn begun(&self) {
        self.0.subscribe().wait_for(|has_begun| *has_begun).await.ok();
    }

    pub fn require_running(&self) -> Result<()> {
        require!(!*self.0.borrow(), Unavailable, "the adapter is stopping");
        Ok(())
    }

    /// What an open request gets once the adapter can wait for it no longer.
    pub async fn cut_off(&self, only_reads: bool) -> Problem {
        self.begun().await;
        let (wait, kind) =
            if only_reads { (READ_WAIT, Kind::Unavailable) } else { (WRITE_WAIT, Kind::Unknown) };
        Box::pin(sleep(wait)).await;
        kind.because("the adapter is stopping. Send the same request again")
    }
}
