//! Everything that submits or reads, and records what it got.

pub mod banking;
pub mod calls;
pub mod flood;
pub mod load;
pub mod probes;

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};

use crate::scene::Scene;

/// Spawns what `begin` gives once in each `period` until the load is over, and waits for all of them.
async fn repeat<F>(scene: &Scene, period: Duration, mut begin: impl FnMut() -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    let (mut ticks, mut outstanding) = (interval(period), JoinSet::new());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while scene.is_loading() {
        ticks.tick().await;
        outstanding.spawn(begin());
        while outstanding.try_join_next().map(pass_on_panic).is_some() {}
    }
    while outstanding.join_next().await.map(pass_on_panic).is_some() {}
}

/// An interrupted drill cancels its clients, which is no error.
fn pass_on_panic(ended: Result<(), tokio::task::JoinError>) {
    if let Err(Ok(panic)) = ended.map_err(tokio::task::JoinError::try_into_panic) {
        std::panic::resume_unwind(panic);
    }
}
