//! What to make of a block that every source which answers has pruned, while others do not answer.
//!
//! Any one source may hold what the others lack, so a read waits for all of them until its timeout, and then ends without a
//! verdict. But a validator may be faulty for good, and must not hold up a caller that needs the verdict to go on. The listed
//! observers are the user's own choice, so there is never a verdict without them.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::{Client, Error};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Which sources a read does without, once others have said `pruned`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Dispensable {
    None,
    /// The read ends early, and without a verdict.
    SilentObservers,
    /// The same, whoever is silent.
    Silent,
    /// As many validators as may be faulty count as having pruned the block.
    FaultyValidators,
}

impl Client {
    /// A clone for old blocks that the caller can do without. It gives [`Error::MaybePruned`] before its timeout, if all that
    /// it waits for are observers which have been silent for some seconds.
    #[must_use]
    pub fn without_silent_observers(&self) -> Self {
        Self { dispensable: Dispensable::SilentObservers, ..self.clone() }
    }

    /// As [`Self::without_silent_observers`], and it does not wait for silent validators either. It is for a caller that only
    /// probes how far back it can read, and then asks [`Self::unless_pruned`] for the verdict.
    #[must_use]
    pub fn without_the_silent(&self) -> Self {
        Self { dispensable: Dispensable::Silent, ..self.clone() }
    }

    /// What `read` gives with a clone of this client, or None if it is pruned. That takes the word of every observer. It also
    /// takes that of every validator, or after the `grace`, of all but as many as may be faulty.
    pub async fn unless_pruned<T, F: Future<Output = Result<T, Error>>>(
        &self,
        grace: Duration,
        read: impl Fn(Self) -> F,
    ) -> Result<Option<T>, Error> {
        let end = Instant::now() + grace;
        loop {
            let left = end - Instant::now();
            let client = match left.is_zero() {
                true => Self { dispensable: Dispensable::FaultyValidators, ..self.clone() },
                false => self.with_timeout(left),
            };
            match read(client).await {
                Err(Error::Pruned { .. }) => return Ok(None),
                Err(Error::MaybePruned { .. } | Error::Unavailable { .. } | Error::Behind { .. })
                    if !left.is_zero() =>
                {
                    sleep_until(end.min(Instant::now() + RETRY_PAUSE)).await;
                }
                result => return result.map(Some),
            }
        }
    }
}
