//! The reference workload: transfers that arrive at random times, unevenly over members and accounts.

use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Exp, Zipf};
use switchyard_types::*;

use crate::schedule::{Planned, SLICE, Schedule};

const AMOUNT_MAX: u64 = 10_000;
/// A prime, so multiplying by it permutes a member's accounts.
const ACCOUNT_STRIDE: u64 = 4_294_967_291;

/// What to send. Machines that share a workload give the same shape, and each its own members.
#[derive(Clone, Debug)]
pub struct Shape {
    /// Decides which members and accounts are busy, and every arrival.
    pub seed: u64,
    /// Transfers a second, from all members together.
    pub rate: f64,
    pub duration: Duration,
    pub transfers_per_signature: usize,
    /// The busiest member's share, in place of its share under the Zipf law.
    pub dominant_share: Option<f64>,
    /// The share of transfers that pay the busiest account, and of its member's that it pays.
    pub hot_share: f64,
    pub bursts: Option<Bursts>,
    pub mishaps: Mishaps,
}

/// Shares of the submissions.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mishaps {
    /// Sent a second time, `retry_after` later.
    pub retried: f64,
    pub retry_after: Duration,
    /// For more than any account holds, which the ledger declines.
    pub overdrawn: f64,
    /// With a bad signature, which the validators refuse.
    pub forged: f64,
}

/// The rate is `factor` times as high for the last `length` of each `period`.
#[derive(Clone, Copy, Debug)]
pub struct Bursts {
    pub factor: f64,
    pub length: Duration,
    pub period: Duration,
}

impl Shape {
    pub fn reference(seed: u64, rate: f64, duration: Duration) -> Self {
        Self {
            seed,
            rate,
            duration,
            transfers_per_signature: 1,
            dominant_share: None,
            hot_share: 0.0,
            bursts: None,
            mishaps: Mishaps::default(),
        }
    }

    fn rate_at(&self, time: Duration) -> f64 {
        let left = |bursts: &Bursts| bursts.period.as_micros() - time.as_micros() % bursts.period.as_micros();
        let burst = self.bursts.filter(|bursts| left(bursts) <= bursts.length.as_micros());
        self.rate * burst.map_or(1.0, |bursts| bursts.factor)
    }
}

/// One member's accounts, from the busiest down.
struct Holding {
    member: ValidatorId,
    share: f64,
    accounts: u64,
    busiest: u64,
    ranks: Zipf<f64>,
}

pub struct Workload {
    shape: Shape,
    committee: Committee,
    /// From the busiest member down.
    holdings: Vec<Holding>,
    anyone: WeightedIndex<f64>,
    /// The members whose transfers this machine sends. None if they hold no accounts.
    senders: Option<WeightedIndex<f64>>,
    members: ValidatorSet,
}

impl Workload {
    pub fn new(shape: Shape, committee: Committee, accounts: u32, members: ValidatorSet) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(shape.seed);
        let mut holders: Vec<_> = committee.validators().take(accounts as usize).collect();
        holders.shuffle(&mut rng);
        let shares = member_shares(holders.len(), shape.dominant_share);
        let holding = |(member, share): (ValidatorId, &f64)| {
            let accounts = u64::from((accounts - u32::from(member.0)).div_ceil(committee.size() as u32));
            let ranks = Zipf::new(accounts as f64, 1.0).expect("a holder has an account");
            Holding { member, share: *share, accounts, busiest: rng.random_range(0..accounts), ranks }
        };
        let holdings: Vec<_> = holders.into_iter().zip(&shares).map(holding).collect();
        let share_here = |held: &Holding| if members.contains(held.member) { held.share } else { 0.0 };
        let senders = WeightedIndex::new(holdings.iter().map(share_here)).ok();
        let anyone = WeightedIndex::new(shares).expect("a network has an account");
        Self { shape, committee, holdings, anyone, senders, members }
    }

    /// The part of the whole workload that this machine sends.
    pub fn share(&self) -> f64 {
        self.senders.as_ref().map_or(0.0, WeightedIndex::total_weight)
    }

    pub fn busiest_member(&self) -> ValidatorId {
        self.holdings[0].member
    }

    /// The account of the busiest member that the workload uses least.
    pub fn quiet_account(&self) -> AccountId {
        self.ranked(&self.holdings[0], self.holdings[0].accounts - 1)
    }

    /// An account of any member.
    pub fn payee(&self, rng: &mut ChaCha8Rng) -> AccountId {
        if rng.random_bool(self.shape.hot_share) {
            return self.ranked(&self.holdings[0], 0);
        }
        let holding = &self.holdings[self.anyone.sample(rng)];
        self.ranked(holding, holding.ranks.sample(rng) as u64 - 1)
    }

    /// An account of one of this machine's members. Panics if [`Self::share`] is zero.
    pub fn payer(&self, rng: &mut ChaCha8Rng) -> AccountId {
        let index = self.senders.as_ref().expect("these members hold accounts").sample(rng);
        let holding = &self.holdings[index];
        let hot = index == 0 && rng.random_bool(self.shape.hot_share);
        self.ranked(holding, if hot { 0 } else { holding.ranks.sample(rng) as u64 - 1 })
    }

    pub fn transfer(&self, from: AccountId, rng: &mut ChaCha8Rng) -> Transfer {
        let mut to = self.payee(rng);
        if to == from {
            to = AccountId(from.0.checked_sub(1).unwrap_or(1));
        }
        Transfer { from, to, amount: rng.random_range(1..=AMOUNT_MAX), reference: String::new() }
    }

    /// Independent of every other `stream`, and of the machines that send for other members.
    pub fn rng(&self, stream: u64) -> ChaCha8Rng {
        let first_member = self.members.iter().next().map_or(0, |member| u64::from(member.0));
        let seed = [self.shape.seed, first_member, stream, 0].map(u64::to_le_bytes);
        ChaCha8Rng::from_seed(seed.as_flattened().try_into().expect("four words make a seed"))
    }

    fn ranked(&self, holding: &Holding, rank: u64) -> AccountId {
        let place = (holding.busiest + rank * ACCOUNT_STRIDE) % holding.accounts;
        AccountId(place as u32 * self.committee.size() as u32 + u32::from(holding.member.0))
    }
}

impl Schedule for Workload {
    fn duration(&self) -> Duration {
        self.shape.duration
    }

    fn slice(&self, index: u32) -> Vec<Planned> {
        let Mishaps { retried, retry_after, .. } = self.shape.mishaps;
        let mut planned = self.first_attempts(index);
        let lag = retry_after.div_duration_f64(SLICE).round() as u32;
        if let Some(earlier) = index.checked_sub(lag).filter(|_| retried > 0.0) {
            // A serial is a random number.
            let chosen = |first: &Planned| first.serial as f64 <= retried * u64::MAX as f64;
            let retry = |first: Planned| Planned { due: first.due + SLICE * lag, is_retry: true, ..first };
            let retries = self.first_attempts(earlier).into_iter().filter(chosen).map(retry);
            planned.extend(retries.filter(|retry| retry.due < self.shape.duration));
            planned.sort_by_key(|planned| planned.due);
        }
        planned
    }
}

impl Workload {
    /// Poisson arrivals have no memory, so each slice can be drawn on its own.
    fn first_attempts(&self, index: u32) -> Vec<Planned> {
        let (start, end) = (SLICE * index, (SLICE * (index + 1)).min(self.shape.duration));
        let count = self.shape.transfers_per_signature;
        let gaps = Exp::new(self.shape.rate_at(start) * self.share() / count as f64)
            .expect("a rate is not negative");
        let mut rng = self.rng(index.into());
        let (mut planned, mut time) = (Vec::new(), start.as_secs_f64());
        loop {
            time += gaps.sample(&mut rng);
            if time >= end.as_secs_f64() {
                return planned;
            }
            let (due, from) = (Duration::from_secs_f64(time), self.payer(&mut rng));
            let mut transfers: Vec<_> = (0..count).map(|_| self.transfer(from, &mut rng)).collect();
            let mut befalls = |share| share > 0.0 && rng.random_bool(share);
            if befalls(self.shape.mishaps.overdrawn) {
                transfers.iter_mut().for_each(|transfer| transfer.amount = u64::MAX);
            }
            let forged = befalls(self.shape.mishaps.forged);
            planned.push(Planned {
                due,
                first_due: due,
                serial: rng.random(),
                is_retry: false,
                row: 0,
                transfers,
                forged,
            });
        }
    }
}

/// From the largest down, adding up to 1.
fn member_shares(members: usize, dominant_share: Option<f64>) -> Vec<f64> {
    let others: f64 = (2..=members).map(|rank| 1.0 / rank as f64).sum();
    let first = dominant_share.filter(|_| members > 1).unwrap_or(1.0 / (1.0 + others));
    std::iter::once(first).chain((2..=members).map(|rank| (1.0 - first) / others / rank as f64)).collect()
}

#[cfg(test)]
mod tests;
