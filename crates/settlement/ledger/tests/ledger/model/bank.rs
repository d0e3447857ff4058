//! The model's money. It moves every amount by hand, and knows nothing of postings.

use std::collections::BTreeMap;

use switchyard_ledger::Capacity;
use switchyard_types::Outcome::*;
use switchyard_types::*;

use super::{ANY_SALT, DAY, SECOND};
use crate::chain::MEMBERS;

#[derive(Clone)]
pub struct Bank {
    pub accounts: Vec<Account>,
    pub currencies: Vec<Currency>,
    pub fences: BTreeMap<PublicKey, u64>,
    pub records: BTreeMap<Digest, HoldRecord>,
    /// The ended ones that have left `records`, named or not.
    pub forgotten: BTreeMap<Digest, HoldRecord>,
    /// The deals that had a record at the last rollback.
    pub stale: Vec<HoldRecord>,
    /// The line that has placed each hold, and the version then.
    pub placings: BTreeMap<HoldId, (Line, FormatVersion)>,
    pub version: FormatVersion,
    /// The parties that cannot begin a deal in this submission.
    pub nameless: Vec<AccountId>,
    pub suspended: ValidatorSet,
    capacity: Capacity,
    height: Height,
    now: u64,
}

fn unless(fails: bool, refusal: Outcome) -> Result<(), Outcome> {
    if fails { Err(refusal) } else { Ok(()) }
}

impl Bank {
    pub fn new(genesis: &Genesis, capacity: Capacity) -> Self {
        let founded = |FoundingCurrency { code, exponent, issuer }| Currency {
            code,
            exponent,
            issuer,
            ..Currency::default()
        };
        let mut currencies: Vec<_> = genesis.currencies.iter().cloned().map(founded).collect();
        currencies.resize(currencies.len().max(1), Currency::default());
        genesis.accounts.iter().for_each(|its| currencies[usize::from(its.currency.0)].supply += its.balance);
        let (fences, records, forgotten, height, now) = Default::default();
        Self {
            stale: Vec::new(),
            nameless: Vec::new(),
            placings: BTreeMap::new(),
            version: genesis.format_version(),
            suspended: ValidatorSet::default(),
            accounts: genesis.accounts.clone(),
            currencies,
            fences,
            records,
            forgotten,
            capacity,
            height,
            now,
        }
    }

    pub fn account(&mut self, id: AccountId) -> &mut Account {
        &mut self.accounts[id.0 as usize]
    }

    pub fn is_suspended(&self, id: AccountId) -> bool {
        self.accounts.get(id.0 as usize).is_some_and(|account| self.suspended.contains(account.member))
    }

    /// Three of the four members are a quorum.
    pub fn must_wait_as_issuer(&self, id: AccountId) -> bool {
        self.is_suspended(id) || self.suspended.len() > 1
    }

    fn currency_of(&mut self, id: AccountId) -> &mut Currency {
        &mut self.currencies[usize::from(self.accounts[id.0 as usize].currency.0)]
    }

    pub fn open_block(&mut self, height: Height, now: u64) {
        (self.height, self.now) = (height, now);
        let is_old =
            |_: &_, record: &mut HoldRecord| record.ended.is_some() && record.until.0 + 65 * SECOND < now;
        for (id, record) in self.records.extract_if(.., is_old) {
            assert_eq!(self.forgotten.insert(id, record), None, "it has ended twice");
        }
    }

    pub fn open(&mut self, member: ValidatorId, key: PublicKey, currency: CurrencyId, count: u32) -> Outcome {
        let (first, fence) = (self.accounts.len(), self.fence_of(key));
        self.accounts
            .resize(first + count as usize, Account { currency, fence, ..Account::new(member, key, 0) });
        Opened(AccountId(first as u32))
    }

    pub fn fence_of(&self, key: PublicKey) -> u64 {
        self.fences.get(&key).copied().unwrap_or(0)
    }

    pub fn obey(&mut self, id: AccountId, order: AccountOrder) -> Result<Outcome, Outcome> {
        let Account { key, fence, frozen, .. } = *self.account(id);
        match order {
            AccountOrder::RaiseFence { number } => {
                unless(number <= fence, Lapsed)?;
                self.fences.insert(key, number);
                self.accounts.iter_mut().filter(|its| its.key == key).for_each(|its| its.fence = number);
            }
            AccountOrder::ResumeCurrency => {
                unless(self.currency_of(id).issuer != Some(id), NotIssuer)?;
                unless(frozen, Frozen)?;
                unless(self.must_wait_as_issuer(id), Paused)?;
                self.currency_of(id).paused = false;
            }
        }
        Ok(Settled)
    }

    pub fn execute(&mut self, content: &Content) -> Vec<Outcome> {
        let (lines, mut outcomes): (Vec<_>, _) = ((0..).zip(content.lines()).collect(), Vec::new());
        for group in lines.split_inclusive(|(_, line)| !line.detail.linked) {
            let before = (group.len() > 1).then(|| self.clone());
            let run = |&(number, line)| self.line(content, number, line).map_err(|cause| (number, cause));
            match group.iter().map(run).collect::<Result<Vec<_>, _>>() {
                Ok(successes) => outcomes.extend(successes),
                Err((failed, cause)) => {
                    outcomes.extend(
                        group.iter().map(|(number, _)| if *number == failed { cause } else { LinkedFailed }),
                    );
                    before.into_iter().for_each(|before| *self = before);
                }
            }
        }
        outcomes
    }

    fn line(&mut self, content: &Content, number: u32, line: LineRef) -> Result<Outcome, Outcome> {
        let (&Transfer { from, to, amount, .. }, is_named) = (line.transfer, content.name.is_some());
        let is_short = self.account_is_short(from, amount);
        match line.detail.operation {
            Operation::Pay => {
                self.check_parties(from, to, amount)?;
                unless(self.currency_of(from).paused || self.is_suspended(from), Paused)?;
                unless(is_short, InsufficientFunds)?;
                self.account(from).balance -= amount;
                self.account(to).balance += amount;
            }
            Operation::Hold { until } => {
                let id = hold_id(content.terms.generation.unwrap(), from, content.id, number);
                self.check_parties(from, to, amount)?;
                unless(self.currency_of(from).paused || self.is_suspended(from), Paused)?;
                unless(is_short, InsufficientFunds)?;
                unless(self.records.contains_key(&id), DuplicateHold)?;
                let kind = HoldKind::Hold { payer: from, payee: to, amount, state: HoldState::Open };
                self.record(&[(id, kind)], from, until, is_named)?;
                self.reserve(from, amount);
                self.placings.insert(id, (line.to_line(), self.version));
                return Ok(Held);
            }
            Operation::Accept { hold, held } => {
                self.check_open(&hold, (from, to, held))?;
                self.check_labels(&hold, line)?;
                self.check_parties(from, to, amount)?;
                unless(self.currency_of(from).paused || self.is_suspended(from), Paused)?;
                unless(self.is_suspended(to), Paused)?;
                self.end_hold(&hold, HoldState::Accepted { amount });
                self.account(from).balance -= amount;
                self.account(to).balance += amount;
            }
            Operation::Reject { hold, reason } => {
                self.check_open(&hold, (from, to, amount))?;
                self.check_labels(&hold, line)?;
                unless(self.is_suspended(to), Paused)?;
                self.end_hold(&hold, HoldState::Rejected { reason });
                return Ok(Released);
            }
            Operation::Join(ref deal) => return self.join(deal, from, amount, is_named),
            Operation::Cancel(ref deal) => {
                let new = self.unrecorded(deal)?;
                unless(self.is_suspended(from), Paused)?;
                self.record(new.as_slice(), from, deal.until, is_named)?;
                self.advance(&deal.id(), 0, DealState::Cancelled, is_named);
                for party in &deal.parties {
                    self.records
                        .entry(share_id(deal.id(), party.account))
                        .and_modify(|share| share.until.0 = 0);
                }
                return Ok(Released);
            }
            Operation::Issue => {
                unless(self.currency_of(from).issuer != Some(from), NotIssuer)?;
                self.check_parties(from, to, amount)?;
                unless(self.must_wait_as_issuer(from), Paused)?;
                self.currency_of(from).supply =
                    self.currency_of(from).supply.checked_add(amount).ok_or(SupplyFull)?;
                self.account(to).balance += amount;
            }
            Operation::Redeem => {
                unless(self.currency_of(from).issuer != Some(from), NotIssuer)?;
                self.check_parties(from, to, amount)?;
                unless(self.must_wait_as_issuer(from), Paused)?;
                unless(is_short, InsufficientFunds)?;
                self.currency_of(from).supply -= amount;
                self.account(from).balance -= amount;
            }
            Operation::Release { .. } => unreachable!("no batch holds one"),
        }
        Ok(Settled)
    }

    fn account_is_short(&self, id: AccountId, amount: u64) -> bool {
        self.accounts.get(id.0 as usize).is_none_or(|account| account.balance < amount)
    }

    fn check_parties(&self, from: AccountId, to: AccountId, amount: u64) -> Result<(), Outcome> {
        let (payer, payee) =
            (self.accounts[from.0 as usize], self.accounts.get(to.0 as usize).ok_or(UnknownAccount)?);
        unless(amount == 0, ZeroAmount)?;
        unless(payer.frozen || payee.frozen, Frozen)?;
        unless(payer.currency != payee.currency, WrongCurrency)
    }

    fn reserve(&mut self, id: AccountId, amount: u64) {
        self.account(id).balance -= amount;
        self.account(id).held += amount;
    }

    fn free(&mut self, id: AccountId, amount: u64) {
        self.account(id).held -= amount;
        self.account(id).balance += amount;
    }

    /// Adds all the `new` records or none.
    fn record(
        &mut self,
        new: &[(Digest, HoldKind)],
        by: AccountId,
        until: Timestamp,
        is_named: bool,
    ) -> Result<(), Outcome> {
        unless(until.0 < self.now, DeadlinePassed)?;
        unless(until.0 > self.now + 31 * DAY, DeadlineTooFar)?;
        let (signer, is_long) = (*self.account(by), until.0 > self.now + 300 * SECOND);
        let [pooled, own] = [true, false].map(|is_pooled| self.room(signer, is_long, is_pooled, new.len()));
        let is_deal = |(_, kind): &(_, _)| matches!(kind, HoldKind::Deal { .. });
        unless(new.iter().any(is_deal) && self.nameless.contains(&by), TooManyHolds)?;
        for &(id, kind) in new {
            let room = pooled.or(own).ok_or(TooManyHolds)?;
            let record = HoldRecord { id, until, placed: self.height, ended: None, room, is_named, kind };
            self.records.insert(id, record);
        }
        Ok(())
    }

    fn room(&self, signer: Account, is_long: bool, is_pooled: bool, more: usize) -> Option<HoldRoom> {
        let allowance = if is_long { self.capacity.long_holds } else { self.capacity.short_holds };
        let rooms = self.records.values().map(|its| its.room);
        let all = Vec::from_iter(rooms.filter(|its| (its.is_long, its.is_pooled) == (is_long, is_pooled)));
        let members = Vec::from_iter(all.iter().filter(|its| its.member == signer.member));
        let left = match is_pooled {
            true => (allowance.pool as usize - all.len()).saturating_sub(members.len()) / 2,
            false => allowance.own as usize / usize::from(MEMBERS) - members.len(),
        };
        let key = signer.key.0.first_chunk().copied().filter(|_| members.len() >= left);
        let keys = members.iter().filter(|its| key.is_some() && its.key == key).count();
        (keys + more <= left).then_some(HoldRoom { member: signer.member, is_long, is_pooled, key })
    }

    fn check_open(&self, id: &HoldId, terms: (AccountId, AccountId, u64)) -> Result<(), Outcome> {
        let record = self.records.get(id).ok_or(UnknownHold)?;
        let HoldKind::Hold { payer, payee, amount, state } = record.kind else { return Err(UnknownHold) };
        unless((payer, payee, amount) != terms, UnknownHold)?;
        unless(matches!(state, HoldState::Accepted { .. }), AlreadyAccepted)?;
        unless(matches!(state, HoldState::Rejected { .. }), AlreadyRejected)?;
        unless(record.until.0 < self.now, DeadlinePassed)
    }

    fn check_labels(&self, id: &HoldId, answer: LineRef) -> Result<(), Outcome> {
        let (placed, version) = &self.placings[id];
        let [own, its] = [answer.detail, &placed.detail].map(|its| (its.tag, its.digest, its.is_return));
        let may_be_blank = *version < FormatVersion::V5 && own == (None, None, false);
        let has_reference = ["", &placed.transfer.reference].contains(&&*answer.transfer.reference);
        unless(*version >= FormatVersion::V4 && !(has_reference && (own == its || may_be_blank)), UnknownHold)
    }

    /// Gives all of the money back to the payer.
    fn end_hold(&mut self, id: &HoldId, state: HoldState) {
        let record = self.records.get_mut(id).unwrap();
        let HoldKind::Hold { payer, payee, amount, state: HoldState::Open } = record.kind else {
            panic!("it ends twice")
        };
        (record.kind, record.ended) = (HoldKind::Hold { payer, payee, amount, state }, Some(self.height));
        self.free(payer, amount);
    }

    /// The record that an open deal still lacks.
    fn unrecorded(&self, deal: &Deal) -> Result<Option<(DealId, HoldKind)>, Outcome> {
        let kind = self.records.get(&deal.id()).map(|record| record.kind);
        unless(matches!(kind, Some(HoldKind::Deal { state: DealState::Settled, .. })), AlreadySettled)?;
        unless(matches!(kind, Some(HoldKind::Deal { state: DealState::Cancelled, .. })), AlreadyCancelled)?;
        unless(kind.is_none() && deal.until.0 + 65 * SECOND < self.now, UnknownHold)?;
        unless(deal.until.0 < self.now, DeadlinePassed)?;
        let new = HoldKind::Deal { parties: deal.parties.len() as u16, joined: 0, state: DealState::Open };
        Ok(kind.is_none().then_some((deal.id(), new)))
    }

    fn advance(&mut self, id: &DealId, joins: u16, state: DealState, is_named: bool) {
        let record = self.records.get_mut(id).unwrap();
        let HoldKind::Deal { parties, joined, state: DealState::Open } = record.kind else {
            panic!("it ends twice")
        };
        record.kind = HoldKind::Deal { parties, joined: joined + joins, state };
        record.ended = Some(self.height).filter(|_| state != DealState::Open);
        record.is_named |= is_named;
    }

    fn join(
        &mut self,
        deal: &Deal,
        account: AccountId,
        amount: u64,
        is_named: bool,
    ) -> Result<Outcome, Outcome> {
        let (id, mut new) = (deal.id(), Vec::from_iter(self.unrecorded(deal)?));
        let has_joined = |party| self.records.contains_key(&share_id(id, party));
        unless(has_joined(account), AlreadyJoined)?;
        unless(self.stale.iter().any(|its| its.id == id), Lapsed)?;
        let is_last = deal.parties.iter().all(|party| party.account == account || has_joined(party.account));
        let state = |party: &Party| Some((*self.accounts.get(party.account.0 as usize)?, party.net));
        let parties: Vec<_> = deal.parties.iter().map(state).collect::<Option<_>>().ok_or(UnknownAccount)?;
        let sum =
            |currency| parties.iter().filter(|its| its.0.currency == currency).map(|its| its.1).sum::<i128>();
        unless(parties.iter().any(|its| its.0.frozen), Frozen)?;
        unless(parties.iter().any(|its| sum(its.0.currency) != 0), Unbalanced)?;
        unless(deal.parties.iter().any(|party| self.currency_of(party.account).paused), Paused)?;
        unless(deal.parties.iter().any(|party| self.is_suspended(party.account)), Paused)?;
        unless(self.account_is_short(account, amount), InsufficientFunds)?;
        if !is_last {
            new.push((share_id(id, account), HoldKind::Share { account, amount }));
            self.record(&new, account, deal.until, is_named)?;
        }
        self.reserve(account, amount);
        self.advance(&id, 1, if is_last { DealState::Settled } else { DealState::Open }, is_named);
        for party in deal.parties.iter().filter(|_| is_last) {
            self.records.remove(&share_id(id, party.account));
            self.account(party.account).held -= party.debit();
            self.account(party.account).balance += party.credit();
        }
        Ok(if is_last { Settled } else { Held })
    }

    pub fn open_records(&self) -> impl Iterator<Item = HoldRecord> {
        self.records.values().copied().filter(|record| record.ended.is_none())
    }

    /// The workload never has more overdue at once than a proposal may release.
    pub fn expire(&mut self) -> Vec<Release> {
        let (mut releases, salt) = (Vec::new(), (self.version >= FormatVersion::V6).then_some(ANY_SALT));
        for HoldRecord { id, kind, .. } in
            Vec::from_iter(self.open_records().filter(|its| its.until.0 < self.now))
        {
            match kind {
                HoldKind::Deal { .. } => self.advance(&id, 0, DealState::Expired, false),
                HoldKind::Hold { payer, payee, amount, .. } => {
                    self.end_hold(&id, HoldState::Expired);
                    let (line, version) = &self.placings[&id];
                    let labels = if *version >= FormatVersion::V5 {
                        HoldLabels::of(line.as_ref())
                    } else {
                        HoldLabels::BLANK
                    };
                    releases.push(Release { payer, payee, amount, hold: id, labels, salt });
                }
                HoldKind::Share { account, amount } => {
                    self.records.remove(&id);
                    self.free(account, amount);
                    releases.push(Release {
                        payer: account,
                        payee: account,
                        amount,
                        hold: share_id(id, account),
                        labels: HoldLabels::BLANK,
                        salt,
                    });
                }
            }
        }
        releases.sort();
        releases
    }
}
