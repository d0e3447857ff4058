//! Random submissions, most of them good, that reach every fate and outcome.

mod banking;

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_types::*;

use crate::chain::*;
use crate::model::Model;

pub struct Workload {
    pub random: ChaCha8Rng,
    pub sent: Vec<Submission>,
    deals: Vec<Deal>,
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        Self { random: ChaCha8Rng::seed_from_u64(seed), sent: Vec::new(), deals: Vec::new() }
    }

    pub fn one_in(&mut self, chances: u32) -> bool {
        self.random.random_ratio(1, chances)
    }

    /// Favours the first few and the last few, and may not exist.
    pub fn account(&mut self, model: &Model) -> AccountId {
        let count = model.bank.accounts.len() as u32;
        AccountId(match self.random.random_range(0..3) {
            0 => self.random.random_range(0..6),
            1 => (count + 1).saturating_sub(self.random.random_range(0..12)),
            _ => self.random.random_range(0..=count),
        })
    }

    /// The clock mostly creeps, but also steps back and leaps to the edges of the lifetimes.
    pub fn pass_time(&mut self, chain: &mut Chain) {
        let seconds = match self.random.random_range(0..60) {
            0 => 7 * 24 * 3600 - self.random.random_range(0..70),
            1..=3 => self.random.random_range(50..70),
            4..=9 => return chain.now.0 -= 2_000_000,
            _ => self.random.random_range(0..3),
        };
        chain.wait(Duration::from_secs(seconds));
    }

    /// Now and then a burst that fills blocks and segments.
    pub fn batches(&mut self, chain: &mut Chain, model: &Model) -> Vec<Vec<Submission>> {
        if self.one_in(20) {
            let batch = |_| (0..500).map(|_| self.payment(chain, model, 1)).collect();
            return (0..10).map(batch).collect();
        }
        let mut batches: Vec<Vec<_>> = Vec::new();
        for _ in 0..self.random.random_range(0..5) {
            let batch = match batches.last() {
                Some(last) if self.one_in(8) => last.clone(),
                _ => (0..self.random.random_range(1..12)).map(|_| self.submission(chain, model)).collect(),
            };
            batches.push(batch);
        }
        batches
    }

    fn submission(&mut self, chain: &mut Chain, model: &Model) -> Submission {
        let mut submission = match self.random.random_range(0..180) {
            0..20 if !self.sent.is_empty() => self.retry(chain),
            20..35 => self.order(chain, model),
            35..37 => {
                let validator = self.random.random_range(0..MEMBERS);
                let rejoin = chain.rejoin(validator, self.random.random());
                Submission { key: model.epoch.validators[usize::from(validator)], ..rejoin }
            }
            37..40 => self.motion(chain, model),
            40..43 => self.payment(chain, model, 400),
            43..70 => {
                let label = *["wages", "rent"].choose(&mut self.random).unwrap();
                named(
                    self.payment(chain, model, 2),
                    label,
                    self.random.random_range(0..3),
                    self.one_in(6).into(),
                )
            }
            70..100 => self.payment(chain, model, 1),
            100..102 => self.currency_motion(chain, model),
            102..110 => self.account_order(chain, model),
            _ => self.lines(chain, model),
        };
        if self.one_in(25) {
            submission.key = key(self.random.random());
        }
        if self.one_in(10) {
            let offset = *[-61, -60, -59, 4, 5, 6].choose(&mut self.random).unwrap();
            let time = Timestamp(chain.now.0.strict_add_signed(offset * 1_000_000));
            submission.content.id = SubmissionId::new(time, &self.random.random());
        }
        let terms = &mut submission.content.terms;
        match self.random.random_range(0..30) {
            0 => terms.fence = Some(self.random.random_range(0..4)),
            1 => terms.not_after = Some(Timestamp(chain.now.0 + 1 - self.random.random_range(0..3))),
            2 => {
                terms.after =
                    self.sent.last().map(|last| After { scope: last.content.scope(), id: last.content.id })
            }
            _ => {}
        }
        self.sent.push(submission.clone());
        submission
    }

    /// An earlier submission: as it was, under a new id, or with its id on other contents.
    fn retry(&mut self, chain: &mut Chain) -> Submission {
        let age = if self.one_in(3) { self.sent.len() } else { self.sent.len().min(30) };
        let mut again = self.sent[self.sent.len() - age..].choose(&mut self.random).unwrap().clone();
        match (self.random.random_range(0..4), &mut again.content.action) {
            (0, _) => again.content.id = SubmissionId::new(chain.now, &self.random.random()),
            (1, Action::Transfers(transfers)) => transfers[0].amount ^= 1,
            _ => {}
        }
        again
    }

    fn payment(&mut self, chain: &mut Chain, model: &Model, transfers: usize) -> Submission {
        let payer = self.account(model);
        let transfer = |_| {
            let from = if self.one_in(8 * transfers as u32) { self.account(model) } else { payer };
            let amount = *[0, 1, 7, 1_000, OPENING_BALANCE / 2, u64::MAX].choose(&mut self.random).unwrap();
            transfer(from.0, self.account(model).0, amount)
        };
        let action = Action::Transfers((0..transfers).map(transfer).collect());
        chain.submission(model.key_of(payer), action)
    }

    /// One that many accounts have, or one of a few that come and go.
    fn any_key(&mut self) -> PublicKey {
        match self.one_in(2) {
            true => key(self.random.random()),
            false => SecretKey::from_seed(&[self.random.random_range(0..40); 32]).public_key(),
        }
    }

    fn order(&mut self, chain: &mut Chain, model: &Model) -> Submission {
        let key = if self.one_in(10) { WEAK_KEY } else { self.any_key() };
        let account = self.account(model);
        let order = match self.random.random_range(0..12) {
            0 => rekey_validator(key),
            1..4 => MemberOrder::RekeyAccount { account, key },
            4..8 => MemberOrder::FreezeAccount { account, frozen: self.one_in(3) },
            8 => {
                let count = if self.one_in(20) { 9_000 } else { 3 };
                MemberOrder::OpenAccounts { key, currency: CurrencyId(self.random.random_range(0..3)), count }
            }
            _ => MemberOrder::OpenAccount { key },
        };
        chain.order(self.random.random_range(0..MEMBERS), order)
    }

    fn motion(&mut self, chain: &mut Chain, model: &Model) -> Submission {
        let protocol = *["pbft", "raft", "hotstuff", ""].choose(&mut self.random).unwrap();
        let fresh = switch(protocol, model.header.height.0 + self.random.random_range(0..8));
        let cancel = self.one_in(4);
        let switch = model.header.pending_switch.clone().filter(|_| cancel).unwrap_or(fresh);
        let number = model.header.motions + u64::from(self.one_in(8));
        let approvers = if self.one_in(8) { 2 } else { 3 };
        chain.motion(Motion { number, switch, cancel }, approvers)
    }
}
