//! The time that one peer's questions may take. What a read will cost is not known beforehand, so it is measured, and the
//! peer's next work waits until it is paid for. All who can lie get half of one thread between them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use switchyard_limits::Debt;

use super::Liars;

/// A peer that has asked nothing lately may take this much at once.
const BURST: Duration = Duration::from_secs(1);
/// What a message counts as, with its signature and each of its bytes.
const MESSAGE_TIME: Duration = Duration::from_micros(100);
const BYTE_TIME: Duration = Duration::from_nanos(50);

tokio::task_local! {
    static RATION: Arc<Ration>;
}

pub struct Ration {
    liars: Liars,
    debt: Mutex<Debt<Instant>>,
}

impl Ration {
    pub(super) fn new(liars: Liars) -> Arc<Self> {
        Arc::new(Self { liars, debt: Debt::none(Instant::now()).into() })
    }

    /// The peer gets one part in so many of a thread.
    fn parts(&self) -> u32 {
        2 * self.liars.count().max(1) as u32
    }

    /// That of the peer for which this task works, if it works for one.
    pub fn current() -> Option<Arc<Self>> {
        RATION.try_with(Arc::clone).ok()
    }

    pub(super) fn govern<F: Future>(self: Arc<Self>, work: F) -> impl Future<Output = F::Output> {
        RATION.scope(self, work)
    }

    pub fn charge(&self, time: Duration) {
        self.debt.lock().charge(Instant::now(), time * self.parts());
    }

    pub(super) fn charge_bytes(&self, bytes: usize) {
        self.charge(MESSAGE_TIME + BYTE_TIME * bytes as u32);
    }

    /// Waits until the peer can afford a question of so many `bytes`.
    pub(super) async fn admit(&self, bytes: usize) {
        self.await_credit().await;
        self.charge_bytes(bytes);
    }

    pub async fn await_credit(&self) {
        while let Some(wait) = self.wait(Instant::now()) {
            tokio::time::sleep(wait).await;
        }
    }

    fn wait(&self, now: Instant) -> Option<Duration> {
        self.debt.lock().owed(now).checked_sub(BURST * self.parts())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn beyond_its_burst_a_peer_among_49_gets_one_part_in_32() {
        let ration = Ration::new(Liars::among(switchyard_types::Committee::new(49)));
        let began = Instant::now();
        ration.charge(BURST / 2);
        assert_eq!(ration.wait(Instant::now()), None);
        let now = began + ration.debt.lock().owed(began) - BURST * 16;
        ration.charge(BURST);
        assert_eq!(ration.wait(now), Some(BURST * 16));
    }
}
