//! When an adapter that has had a tenure leaves the keys to another. It never takes them back from a successor. But two that
//! raise their fences together each get only some, and then one of them must go on.

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use switchyard_client::FeedBlock;
use switchyard_types::{AccountId, Height};
use tokio::time::Instant;

use super::keys::KeyNumber;

pub type Fences = HashMap<KeyNumber, u64>;

#[derive(Default)]
pub struct Contest {
    pub has_had_tenure: bool,
    /// Its first tenure has replaced a fence that an adapter of release 0.8.0 may hold, which has `noticed` that by this time.
    pub may_follow_0_8: bool,
    pub noticed: Option<Instant>,
    /// Its fences that have all stood together, and that it has not begun to raise again.
    held: Fences,
    /// Those that it has raised, and that no tenure has used.
    pub raised: Fences,
    /// The keys whose fences it has ever begun to raise.
    tried: HashSet<KeyNumber>,
}

impl Contest {
    /// Whether the adapter may raise the `standing` fences. A number `is_news` if it has come since the first tenure began.
    pub fn enter(&mut self, standing: &Fences, is_news: impl Fn(u64) -> bool) -> bool {
        let is_overtaken = |own: &Fences| own.iter().any(|(key, fence)| standing.get(key) > Some(fence));
        let has_some = self.raised.iter().any(|(key, fence)| standing.get(key) == Some(fence));
        let has_successor = || {
            is_overtaken(&self.held)
                || is_overtaken(&self.raised) && !has_some
                || standing.iter().any(|(key, fence)| !self.tried.contains(key) && is_news(*fence))
        };
        if self.has_had_tenure && has_successor() {
            return false;
        }
        self.held.retain(|key, _| !standing.contains_key(key));
        self.tried.extend(standing.keys());
        true
    }

    /// Whether all `standing` fences are those that it has raised.
    pub fn wins(&mut self, standing: &Fences) -> bool {
        let has_all = *standing == self.raised;
        self.held.extend(standing.iter().filter(|_| has_all));
        has_all
    }
}

/// The latest raise that has named each of the member's accounts. It shows a successor under a key whose fence the adapter
/// could not watch, since it knew no account with that key.
#[derive(Default)]
pub struct Raises(Mutex<HashMap<AccountId, (Height, u64)>>);

impl Raises {
    pub fn note(&self, blocks: &[FeedBlock]) {
        let raises =
            blocks.iter().flat_map(|block| &block.rows).filter(|row| row.order == Some("raise_fence"));
        self.0.lock().extend(raises.filter_map(|row| {
            Some((row.line.transfer.from, (row.height, row.line.transfer.reference.parse().ok()?)))
        }));
    }

    pub fn forget_up_to(&self, height: Height) {
        self.0.lock().retain(|_, (its, _)| *its > height);
    }

    pub fn has(&self, fence: u64) -> bool {
        self.0.lock().values().any(|(_, its)| *its == fence)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    enum Step {
        Enter,
        Raise(Vec<KeyNumber>),
        Pay(Fences),
        Superseded,
    }

    #[test]
    fn of_two_adapters_that_raise_their_fences_together_exactly_one_goes_on() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for _ in 0..1_000 {
            let mut standing = Fences::from_iter((0..4).map(|key| (key, 0)));
            let mut adapters =
                [(); 2].map(|()| (Contest { has_had_tenure: true, ..Contest::default() }, Step::Enter));
            for number in 1..1_000 {
                let (contest, step) = &mut adapters[random.random_range(0..2)];
                match step {
                    Step::Enter if contest.enter(&standing, |_| false) => {
                        contest.raised.retain(|key, fence| standing[key] == *fence);
                        *step = Step::Raise((0..4).filter(|key| !contest.raised.contains_key(key)).collect());
                    }
                    Step::Raise(rest) if !rest.is_empty() => {
                        let key = rest.swap_remove(random.random_range(0..rest.len()));
                        standing.insert(key, number);
                        contest.raised.insert(key, number);
                    }
                    Step::Raise(_) if contest.wins(&standing) => {
                        *step = Step::Pay(std::mem::take(&mut contest.raised))
                    }
                    Step::Raise(_) => *step = Step::Enter,
                    Step::Pay(own) if *own == standing => {}
                    _ => *step = Step::Superseded,
                }
            }
            assert_eq!(adapters.iter().filter(|(_, step)| matches!(step, Step::Pay(_))).count(), 1);
        }
    }
}
