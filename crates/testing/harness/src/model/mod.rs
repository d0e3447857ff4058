//! A plain model of what lines do to money, which `bench` and the drill both check the chain against.
//!
//! It is written from crates/settlement/ledger/README.md, and must share no rule with the ledger or with the postings of `types`. Each
//! operation lists its causes of refusal in the manual's order, and changes nothing until it has passed them all.

mod accounts;
mod deals;
mod holds;

use std::collections::BTreeMap;

pub use accounts::Accounts;
pub use deals::DealProgress;
use foldhash::HashMap;
use switchyard_client::Hold;
use switchyard_types::{
    Account, AccountId, AccountOrder, Action, Content, Currency, CurrencyId, CurrencyMotion, DealId, Digest,
    Entry, FaultModel, FormatVersion, FoundingCurrency, Genesis, Header, HoldId, HoldRecord, Line,
    MemberOrder, Operation, Outcome, TestNetwork, Transfer, ValidatorSet,
};

use crate::hashes::{hash, hash_padded};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Holding {
    pub balance: u64,
    pub held: u64,
    pub currency: CurrencyId,
    pub frozen: bool,
}

impl Holding {
    pub fn money(self) -> u128 {
        u128::from(self.balance) + u128::from(self.held)
    }
}

impl From<Account> for Holding {
    fn from(Account { balance, held, currency, frozen, .. }: Account) -> Self {
        Self { balance, held, currency, frozen }
    }
}

/// The balances and held amounts of each currency, added up.
pub fn totals(accounts: impl IntoIterator<Item = Holding>) -> BTreeMap<CurrencyId, u128> {
    let mut totals = BTreeMap::new();
    for holding in accounts {
        *totals.entry(holding.currency).or_default() += holding.money();
    }
    totals
}

/// What [`totals`] must come to.
pub fn supplies(currencies: &[Currency]) -> BTreeMap<CurrencyId, u128> {
    currencies
        .iter()
        .zip(0..)
        .map(|(currency, number)| (CurrencyId(number), currency.supply.into()))
        .collect()
}

pub struct Model {
    pub accounts: Accounts,
    pub currencies: Vec<Currency>,
    pub holds: HashMap<HoldId, Hold>,
    pub deals: HashMap<DealId, DealProgress>,
    /// It does not know all the holds and deals that have ended, since it began after the genesis or has forgotten some.
    has_gaps: bool,
    /// The members whose accounts a rollback has suspended.
    suspended: ValidatorSet,
    /// Issuers wait while more members than this are suspended.
    suspended_max: usize,
}

/// One line that is being run.
#[derive(Clone, Copy)]
struct Step<'a> {
    block: &'a Header,
    transfer: &'a Transfer,
    /// The id of its hold or deal, if it has one.
    id: Digest,
    /// The chain's outcome. It decides only where the manual allows for two.
    found: Outcome,
}

/// The outcome of a line that has succeeded, or else the cause of its refusal.
type Ruling = Result<Outcome, Outcome>;

fn refuse_if(applies: bool, cause: Outcome) -> Result<(), Outcome> {
    if applies { Err(cause) } else { Ok(()) }
}

impl Model {
    /// A test network as it is founded.
    pub fn founded(genesis: &Genesis, test: TestNetwork) -> Self {
        let found = |FoundingCurrency { code, exponent, issuer }| Currency {
            code,
            exponent,
            issuer,
            ..Currency::default()
        };
        let mut currencies: Vec<_> = genesis.currencies.iter().cloned().map(found).collect();
        currencies.resize(currencies.len().max(1), Currency::default());
        let accounts = Accounts::founded(genesis, test);
        currencies
            .iter_mut()
            .zip(0..)
            .for_each(|(currency, number)| currency.supply = accounts.founding_supply(number));
        Self { has_gaps: false, ..Self::resumed(accounts, currencies, &[]) }
    }

    /// A network as it stands after some later block, at which the holds, deals and shares in `open` are open.
    pub fn resumed(accounts: Accounts, currencies: Vec<Currency>, open: &[HoldRecord]) -> Self {
        let holds = open.iter().filter_map(|record| Some((record.id, Hold::of(*record)?))).collect();
        Self {
            accounts,
            currencies,
            holds,
            deals: deals::under_way(open),
            has_gaps: true,
            suspended: ValidatorSet::default(),
            suspended_max: usize::MAX,
        }
    }

    /// Runs an entry of `block`, and fills `outcomes` with what it must have. A member's order is taken as it is found.
    pub fn run(&mut self, block: &Header, entry: &Entry, outcomes: &mut Vec<Outcome>) {
        let content = &entry.submission.content;
        let found = |line: usize| entry.outcomes.get(line).copied().unwrap_or(Outcome::Settled);
        outcomes.clear();
        match &content.action {
            Action::Transfers(transfers) => outcomes
                .extend(transfers.iter().map(|transfer| self.pay(transfer).unwrap_or_else(|cause| cause))),
            Action::Lines(lines) => {
                for group in lines.split_inclusive(|line| !line.detail.linked) {
                    let steps = group.iter().zip(outcomes.len()..).map(|(line, number)| {
                        let (id, found) = (record_id(content, line, number), found(number));
                        (line, Step { block, transfer: &line.transfer, id, found })
                    });
                    let steps = Vec::from_iter(steps);
                    self.run_group(&steps, outcomes);
                }
            }
            Action::Account { account, order: AccountOrder::ResumeCurrency } => {
                outcomes.push(self.resume(*account).unwrap_or_else(|cause| cause))
            }
            Action::Member { member, order } if *order == MemberOrder::RESUME => {
                let was_suspended = self.suspended.contains(*member);
                self.suspended.remove(*member);
                outcomes.push(if was_suspended { Outcome::Settled } else { found(0) });
            }
            Action::Member { member, order } => {
                self.accounts
                    .opened
                    .extend(order.opened(*member, found(0)).map(|(run, each)| (run, each.member)));
                outcomes.push(self.obey(order, found(0)));
            }
            _ => outcomes.push(found(0)),
        }
    }

    /// Call it after the entries of `block`. A block that accepts a rollback retires numbers, pauses currencies and
    /// suspends the members.
    pub fn end_block(&mut self, block: &Header) {
        self.accounts.frozen_members = block.roster().frozen;
        self.suspended = block.suspended();
        let Some(rollback) = block.next_epoch.as_ref().and_then(|next| next.recovery()?.rollback) else {
            return;
        };
        if block.next_epoch.as_ref().is_some_and(|next| next.version >= FormatVersion::V4) {
            self.deals.values_mut().for_each(|deal| deal.has_lapsed = true);
        }
        if let Some(members) = block.next_epoch.as_ref().map(|next| next.committee()) {
            self.suspended_max = members.size() - members.quorum(FaultModel::Byzantine);
        }
        let retired = Holding { frozen: true, ..Holding::default() };
        self.accounts.extend_to(rollback.next_account, retired);
        self.currencies.iter_mut().for_each(|currency| currency.paused |= currency.issuer.is_some());
    }

    /// Runs lines that settle together or not at all.
    fn run_group(&mut self, group: &[(&Line, Step)], outcomes: &mut Vec<Outcome>) {
        let (before, first) = (Excerpt::of(self, &group[..group.len() - 1]), outcomes.len());
        for (place, (line, step)) in group.iter().enumerate() {
            match self.run_line(&line.detail.operation, *step) {
                Ok(outcome) => outcomes.push(outcome),
                Err(cause) => {
                    outcomes.truncate(first);
                    outcomes.resize(first + group.len(), Outcome::LinkedFailed);
                    outcomes[first + place] = cause;
                    return before.put_back(self);
                }
            }
        }
    }

    fn run_line(&mut self, operation: &Operation, step: Step) -> Ruling {
        match operation {
            Operation::Pay => self.pay(step.transfer),
            Operation::Hold { until } => self.hold(step, *until),
            Operation::Accept { held, .. } => self.accept(step, *held),
            Operation::Reject { reason, .. } => self.reject(step, *reason),
            Operation::Release { .. } if self.deals.contains_key(&step.id) => self.release_share(step),
            Operation::Release { .. } => self.expire(step),
            Operation::Join(deal) => self.join(step, deal),
            Operation::Cancel(deal) => self.cancel(step, deal),
            Operation::Issue => self.issue(step.transfer),
            Operation::Redeem => self.redeem(step.transfer),
        }
    }

    fn account(&self, account: AccountId) -> Result<Holding, Outcome> {
        self.accounts.get(account).ok_or(Outcome::UnknownAccount)
    }

    pub fn account_mut(&mut self, account: AccountId) -> &mut Holding {
        self.accounts.get_mut(account)
    }

    fn currency_of(&mut self, account: Holding) -> &mut Currency {
        &mut self.currencies[usize::from(account.currency.0)]
    }

    fn check_resumed(&self, account: AccountId) -> Result<(), Outcome> {
        let is_suspended =
            !self.suspended.is_empty() && self.suspended.contains(self.accounts.member_of(account));
        refuse_if(is_suspended, Outcome::Paused)
    }

    /// The members whose accounts are suspended, and whether all issuers are.
    pub fn suspension(&self) -> (ValidatorSet, bool) {
        (self.suspended, self.suspended.len() > self.suspended_max)
    }

    fn check_issuer_resumed(&self, issuer: AccountId) -> Result<(), Outcome> {
        self.check_resumed(issuer).and(refuse_if(self.suspension().1, Outcome::Paused))
    }

    fn check_payment(&mut self, &Transfer { from, to, amount, .. }: &Transfer) -> Result<(), Outcome> {
        let (payer, payee) = (self.account(from)?, self.account(to)?);
        refuse_if(amount == 0, Outcome::ZeroAmount)?;
        refuse_if(payer.frozen || payee.frozen, Outcome::Frozen)?;
        refuse_if(payer.currency != payee.currency, Outcome::WrongCurrency)?;
        refuse_if(self.currency_of(payer).paused, Outcome::Paused)?;
        self.check_resumed(from)?;
        refuse_if(payer.balance < amount, Outcome::InsufficientFunds)
    }

    fn pay(&mut self, transfer: &Transfer) -> Ruling {
        self.check_payment(transfer)?;
        self.account_mut(transfer.from).balance -= transfer.amount;
        self.account_mut(transfer.to).balance += transfer.amount;
        Ok(Outcome::Settled)
    }

    fn issuer(&mut self, account: AccountId) -> Result<Holding, Outcome> {
        let issuer = self.account(account)?;
        refuse_if(self.currency_of(issuer).issuer != Some(account), Outcome::NotIssuer).map(|()| issuer)
    }

    fn issue(&mut self, &Transfer { from, to, amount, .. }: &Transfer) -> Ruling {
        let (issuer, payee) = (self.issuer(from)?, self.account(to)?);
        refuse_if(amount == 0, Outcome::ZeroAmount)?;
        refuse_if(issuer.frozen || payee.frozen, Outcome::Frozen)?;
        refuse_if(issuer.currency != payee.currency, Outcome::WrongCurrency)?;
        self.check_issuer_resumed(from)?;
        let supply = &mut self.currency_of(issuer).supply;
        *supply = supply.checked_add(amount).ok_or(Outcome::SupplyFull)?;
        self.account_mut(to).balance += amount;
        Ok(Outcome::Settled)
    }

    fn redeem(&mut self, &Transfer { from, amount, .. }: &Transfer) -> Ruling {
        let issuer = self.issuer(from)?;
        refuse_if(amount == 0, Outcome::ZeroAmount)?;
        refuse_if(issuer.frozen, Outcome::Frozen)?;
        self.check_issuer_resumed(from)?;
        refuse_if(issuer.balance < amount, Outcome::InsufficientFunds)?;
        self.currency_of(issuer).supply -= amount;
        self.account_mut(from).balance -= amount;
        Ok(Outcome::Settled)
    }

    fn resume(&mut self, account: AccountId) -> Ruling {
        let issuer = self.issuer(account)?;
        refuse_if(issuer.frozen, Outcome::Frozen)?;
        self.check_issuer_resumed(account)?;
        self.currency_of(issuer).paused = false;
        Ok(Outcome::Settled)
    }

    /// Does what `order` has done if its outcome was `found`. It returns another outcome if that one is impossible.
    fn obey(&mut self, order: &MemberOrder, found: Outcome) -> Outcome {
        match (order, found) {
            (MemberOrder::OpenAccount { .. }, Outcome::Opened(_)) => self.open(CurrencyId(0), 1),
            (MemberOrder::OpenAccounts { currency, count, .. }, Outcome::Opened(_)) => {
                self.open(*currency, *count)
            }
            (MemberOrder::SetCurrency(approved), Outcome::Opened(issuer)) => {
                let CurrencyMotion { currency, code, exponent, .. } = approved.motion.clone();
                if usize::from(currency.0) == self.currencies.len() {
                    self.currencies.push(Currency::default());
                }
                if let Some(set) = self.currencies.get_mut(usize::from(currency.0)) {
                    *set = Currency { code, exponent, issuer: Some(issuer), ..*set };
                }
                self.open(currency, 1)
            }
            (MemberOrder::FreezeAccount { account, frozen }, Outcome::Settled) => {
                let Ok(_) = self.account(*account) else { return Outcome::UnknownAccount };
                self.account_mut(*account).frozen = *frozen;
                found
            }
            _ => found,
        }
    }

    fn open(&mut self, currency: CurrencyId, count: u32) -> Outcome {
        if usize::from(currency.0) >= self.currencies.len() {
            return Outcome::UnknownCurrency;
        }
        let first = self.accounts.count();
        self.accounts.extend_to(first + count, Holding { currency, ..Holding::default() });
        Outcome::Opened(AccountId(first))
    }
}

/// The id of the hold or deal that the line with this `number` in `content` concerns, or else zero.
fn record_id(content: &Content, line: &Line, number: usize) -> Digest {
    match &line.detail.operation {
        Operation::Hold { .. } => {
            let generation = content.terms.generation.map_or([0; 8], |mark| mark.0);
            let [mut own, kin] = [number as u32, u32::MAX]
                .map(|number| hash_padded("hold", &(generation, line.transfer.from, content.id, number)));
            own.0[16..].copy_from_slice(&kin.0[16..]);
            own
        }
        Operation::Accept { hold, .. } | Operation::Reject { hold, .. } | Operation::Release { hold } => {
            *hold
        }
        Operation::Join(deal) | Operation::Cancel(deal) => hash("deal", deal),
        Operation::Pay | Operation::Issue | Operation::Redeem => Digest::ZERO,
    }
}

/// A copy of all that some lines can change.
#[derive(Default)]
struct Excerpt {
    accounts: Vec<(AccountId, Holding, Currency)>,
    records: Vec<(Digest, Option<Hold>, Option<DealProgress>)>,
}

impl Excerpt {
    fn of(model: &mut Model, lines: &[(&Line, Step)]) -> Self {
        let mut excerpt = Self::default();
        for (line, Step { id, .. }) in lines {
            for account in line.as_ref().accounts() {
                let Ok(holding) = model.account(account) else { continue };
                excerpt.accounts.push((account, holding, model.currency_of(holding).clone()));
            }
            excerpt.records.push((*id, model.holds.get(id).copied(), model.deals.get(id).cloned()));
        }
        excerpt
    }

    fn put_back(self, model: &mut Model) {
        for (account, holding, currency) in self.accounts {
            *model.account_mut(account) = holding;
            *model.currency_of(holding) = currency;
        }
        for (id, hold, deal) in self.records {
            model.holds.remove(&id);
            model.deals.remove(&id);
            model.holds.extend(hold.map(|hold| (id, hold)));
            model.deals.extend(deal.map(|deal| (id, deal)));
        }
    }
}
