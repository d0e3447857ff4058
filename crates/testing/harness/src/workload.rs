//! Draws a workload: transfers and reads that arrive at random times, unevenly over members and accounts.

use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Exp, Zipf};
use switchyard_types::{AccountId, Committee, Transfer, ValidatorId, ValidatorSet};

use crate::schedule::{Form, Planned, PlannedRead, ReadKind, SLICE, Schedule};
pub use crate::shape::Shape;
use crate::shape::{Mishaps, Payments, Senders};

const AMOUNT_MAX: u64 = 10_000;
/// A prime, so multiplying by it permutes a member's accounts.
const ACCOUNT_STRIDE: u64 = 4_294_967_291;
/// A machine's members may have only one account between them.
const PAYEE_DRAWS_MAX: usize = 16;
/// Shares of the retail payments.
const HELD_SHARE: f64 = 0.5;
const LINKED_SHARE: f64 = 0.05;
/// Shares of mixed reads.
const STATUS_SHARE: f64 = 0.5;
const PROVED_SHARE: f64 = 0.1;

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
        let (busy, busy_share) = match shape.senders {
            Senders::Zipf => (0, 0.0),
            Senders::Dominant(share) => (1, share),
            Senders::Busy { members, share } => {
                holders.sort_by_key(|holder| !members.contains(*holder));
                (holders.partition_point(|holder| members.contains(*holder)), share)
            }
        };
        let shares = member_shares(holders.len(), busy, busy_share);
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

    pub fn shape(&self) -> &Shape {
        &self.shape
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
        let to = Some(self.payee(rng)).filter(|to| *to != from);
        payment(from, to.unwrap_or(AccountId(from.0.checked_sub(1).unwrap_or(1))), rng)
    }

    /// The payee of a hold must accept it, so it is a customer of a member that this machine sends for.
    fn hold(&self, from: AccountId, rng: &mut ChaCha8Rng) -> Transfer {
        let mut draws = std::iter::repeat_with(|| self.payer(rng)).take(PAYEE_DRAWS_MAX);
        match draws.find(|to| *to != from) {
            Some(to) => payment(from, to, rng),
            None => self.transfer(from, rng),
        }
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

    fn busiest_slice(&self) -> u32 {
        let surge = self.shape.surge.as_ref().filter(|surge| surge.rate > self.shape.rate);
        surge.map_or(0, |surge| (surge.span.start + surge.rise).div_duration_f64(SLICE).ceil() as u32)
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
    fn first_attempts(&self, index: u32) -> Vec<Planned> {
        let transfers_per_payment = match self.shape.payments {
            Payments::Plain { per_signature } => per_signature as f64,
            Payments::Retail => 1.0 + HELD_SHARE,
        };
        let light = self.shape.light_rate();
        let all = light + self.shape.rate_at(SLICE * index) / transfers_per_payment;
        self.arrivals(index, all, &mut self.rng(index.into()), |due, rng| {
            let (is_light, from) = (befalls(light / all, rng), self.payer(rng));
            let (form, mut transfers) = self.draw_payment(from, is_light, rng);
            if befalls(self.shape.mishaps.overdrawn, rng) {
                transfers.iter_mut().for_each(|transfer| transfer.amount = u64::MAX);
            }
            let (forged, serial) = (befalls(self.shape.mishaps.forged, rng), rng.random());
            Planned {
                due,
                first_due: due,
                serial,
                is_retry: false,
                row: 0,
                transfers,
                forged,
                form,
                is_light,
            }
        })
    }

    fn draw_payment(&self, from: AccountId, is_light: bool, rng: &mut ChaCha8Rng) -> (Form, Vec<Transfer>) {
        let (form, lines) = match self.shape.payments {
            _ if is_light => (Form::Plain, 1),
            Payments::Plain { per_signature } => (Form::Plain, per_signature),
            Payments::Retail => match rng.random::<f64>() {
                lot if lot < HELD_SHARE => return (Form::Held, vec![self.hold(from, rng)]),
                lot if lot < HELD_SHARE + LINKED_SHARE => (Form::Tagged, 2),
                _ => (Form::Tagged, 1),
            },
        };
        (form, (0..lines).map(|_| self.transfer(from, rng)).collect())
    }

    /// The reads that one `lane` of so many `lanes` sends in a slice, and a stream for its further choices.
    pub(crate) fn reads(&self, index: u32, lane: usize, lanes: usize) -> (Vec<PlannedRead>, ChaCha8Rng) {
        let mut rng = self.rng((lane as u64 + 1) << 32 | u64::from(index));
        let reads =
            self.arrivals(index, self.shape.reads_at(SLICE * index) / lanes as f64, &mut rng, |due, rng| {
                let kind = match self.shape.has_mixed_reads {
                    true => ReadKind {
                        is_status: befalls(STATUS_SHARE, rng),
                        is_proved: befalls(PROVED_SHARE, rng),
                    },
                    false => ReadKind { is_status: false, is_proved: true },
                };
                PlannedRead { due, kind, account: self.payer(rng) }
            });
        (reads, rng)
    }

    /// This machine's part of what arrives in a slice, at `rate` from all members together. Poisson arrivals have no memory,
    /// so each slice can be drawn on its own.
    fn arrivals<T>(
        &self,
        index: u32,
        rate: f64,
        rng: &mut ChaCha8Rng,
        mut draw: impl FnMut(Duration, &mut ChaCha8Rng) -> T,
    ) -> Vec<T> {
        let (start, end) = (SLICE * index, (SLICE * (index + 1)).min(self.shape.duration));
        let gaps = Exp::new(rate * self.share()).expect("a rate is not negative");
        let (mut drawn, mut time) = (Vec::new(), start.as_secs_f64());
        loop {
            time += gaps.sample(rng);
            if time >= end.as_secs_f64() {
                return drawn;
            }
            drawn.push(draw(Duration::from_secs_f64(time), rng));
        }
    }
}

fn befalls(share: f64, rng: &mut ChaCha8Rng) -> bool {
    share > 0.0 && rng.random_bool(share)
}

fn payment(from: AccountId, to: AccountId, rng: &mut ChaCha8Rng) -> Transfer {
    Transfer { from, to, amount: rng.random_range(1..=AMOUNT_MAX), reference: String::new() }
}

/// They add up to 1. The first `busy` members have `busy_share` between them, and the rest follow the Zipf law.
fn member_shares(members: usize, busy: usize, busy_share: f64) -> Vec<f64> {
    let others: f64 = (busy + 1..=members).map(|rank| 1.0 / rank as f64).sum();
    let busy_share = match busy {
        0 => 0.0,
        _ if busy == members => 1.0,
        _ => busy_share,
    };
    let share = |rank| {
        if rank <= busy { busy_share / busy as f64 } else { (1.0 - busy_share) / others / rank as f64 }
    };
    (1..=members).map(share).collect()
}

#[cfg(test)]
mod tests;
