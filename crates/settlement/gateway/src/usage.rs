//! What each caller's work has lately cost. That is not known beforehand, so it is measured.
//!
//! A caller within its ration goes first. Beyond it nothing is refused, and an idle validator serves it as fast as before, but
//! its calls run at a low priority and its jobs wait behind others'.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use switchyard_limits::Debt;

use crate::limits::{CONNECTION_THREAD_PARTS, PARTY_THREAD_PARTS, RATION_PERIOD};
use crate::owner::{Backer, Level, Owner};

tokio::task_local! {
    static USAGE: Arc<Usage>;
}

#[derive(Clone, Copy)]
pub enum Work {
    /// On the `calls` thread.
    Calls,
    /// On the threads that read the ledger and the disk.
    Jobs,
}

/// One connection's.
pub struct Usage {
    own: Debts,
    /// So that more connections or certificates buy no more time.
    party: OnceLock<Arc<Debts>>,
}

/// Those of each backer's clients, and of its institutions.
#[derive(Default)]
pub struct Parties(Mutex<HashMap<Owner, Arc<Debts>>>);

/// For one part in so many of a thread, by kind of work.
struct Debts(u32, [Mutex<Debt<Instant>>; 2]);

impl Debts {
    fn new(parts: u32) -> Self {
        Self(parts, [(); 2].map(|()| Debt::none(Instant::now()).into()))
    }

    fn owed(&self, work: Work) -> Duration {
        self.1[work as usize].lock().owed(Instant::now())
    }
}

impl Usage {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { own: Debts::new(CONNECTION_THREAD_PARTS), party: OnceLock::new() })
    }

    /// Without TLS nothing tells clients apart, so each connection stands alone.
    pub fn join(&self, parties: &Parties, owner: Owner) {
        if owner.backer != Backer::Nobody {
            let parties = &mut *parties.0.lock();
            let owes =
                |debts: &Debts| [Work::Calls, Work::Jobs].iter().any(|its| !debts.owed(*its).is_zero());
            parties.retain(|_, debts| Arc::strong_count(debts) > 1 || owes(debts));
            let party = parties.entry(owner.party(Level::Half));
            self.party.get_or_init(|| party.or_insert_with(|| Debts::new(PARTY_THREAD_PARTS).into()).clone());
        }
    }

    /// That of the caller for which this task works, if it works for one.
    pub fn current() -> Option<Arc<Self>> {
        USAGE.try_with(Arc::clone).ok()
    }

    pub fn govern<F: Future>(self: Arc<Self>, work: F) -> impl Future<Output = F::Output> {
        USAGE.scope(self, work)
    }

    pub fn is_overdrawn(&self, work: Work) -> bool {
        self.debts().any(|debts| debts.owed(work) > RATION_PERIOD)
    }

    /// For work that has gone first.
    pub fn charge(&self, work: Work, time: Duration) {
        let now = Instant::now();
        self.debts().for_each(|Debts(parts, debts)| debts[work as usize].lock().charge(now, time * *parts));
    }

    fn debts(&self) -> impl Iterator<Item = &Debts> {
        [&self.own].into_iter().chain(self.party.get().map(Arc::as_ref))
    }
}

/// Unlike the wall's clock, it charges nobody for the time in which a busy machine has run something else.
pub fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use switchyard_types::ValidatorId;

    use super::*;

    #[test]
    fn an_institutions_debt_outlasts_its_connection_and_is_not_its_sponsors() {
        let parties = Parties::default();
        let connect = |is_institution| {
            let (usage, backer) = (Usage::new(), Backer::Member(ValidatorId(1)));
            usage.join(&parties, Owner { backer, is_institution, ..Owner::default() });
            usage
        };
        connect(true).charge(Work::Jobs, Duration::from_secs(3600));
        let (sponsor, again) = (connect(false), connect(true));
        assert!(again.is_overdrawn(Work::Jobs) && !again.is_overdrawn(Work::Calls));
        assert!(!sponsor.is_overdrawn(Work::Jobs));
    }
}
