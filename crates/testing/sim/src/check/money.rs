//! What each line must do to the money, by the rules of `crates/settlement/ledger/README.md` for one currency and no frozen account.

use std::collections::BTreeMap;
use std::rc::Rc;

use switchyard_types::{
    Account, AccountId, Action, Content, Deal, DealId, Digest, HoldId, LineRef, MemberOrder, Operation,
    Outcome, Timestamp, Transfer, ValidatorId, ValidatorSet,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Funds {
    pub balance: u64,
    pub held: u64,
}

#[derive(Clone)]
pub(super) struct Money {
    pub accounts: Vec<Funds>,
    /// The open ones, with their deadlines.
    pub holds: BTreeMap<HoldId, (Transfer, Timestamp)>,
    deals: BTreeMap<DealId, Joined>,
    /// Each account's member.
    members: Rc<[ValidatorId]>,
    pub suspended: ValidatorSet,
}

#[derive(Clone)]
struct Joined {
    debits: BTreeMap<AccountId, u64>,
    /// None once it has settled or been cancelled.
    until: Option<Timestamp>,
}

impl Funds {
    pub fn of(&Account { balance, held, .. }: &Account) -> Self {
        Self { balance, held }
    }
}

impl Joined {
    fn is_open(&self, time: Timestamp) -> bool {
        Some(time) <= self.until
    }
}

impl Money {
    pub fn new(accounts: &[Account]) -> Self {
        Self {
            accounts: accounts.iter().map(Funds::of).collect(),
            holds: BTreeMap::new(),
            deals: BTreeMap::new(),
            members: accounts.iter().map(|account| account.member).collect(),
            suspended: ValidatorSet::default(),
        }
    }

    /// Runs a submission in a block of this `time`. Returns each line's outcome, or none for a refusal.
    pub fn run(&mut self, content: &Content, time: Timestamp) -> Vec<Option<Outcome>> {
        if let Action::Member { member, order } = &content.action
            && *order == MemberOrder::RESUME
        {
            self.suspended.remove(*member);
        }
        let (mut outcomes, mut group) = (Vec::new(), None);
        for (line, id) in content.lines().zip(content.record_ids()) {
            if line.detail.linked && group.is_none() {
                group = Some((outcomes.len(), self.clone()));
            }
            outcomes.push(self.run_line(line, id, time));
            if let Some((first, before)) = group.take_if(|_| !line.detail.linked)
                && outcomes[first..].contains(&None)
            {
                outcomes[first..].fill(None);
                *self = before;
            }
        }
        outcomes
    }

    fn run_line(&mut self, line: LineRef, id: Option<Digest>, time: Timestamp) -> Option<Outcome> {
        let &Transfer { from, to, amount, .. } = line.transfer;
        let has_funds = amount <= self.of(from).balance;
        let can_pay = has_funds && amount > 0 && (to.0 as usize) < self.accounts.len();
        let deadline_of = |held| {
            let (hold, until) = self.holds.get(&id?)?;
            ((hold.from, hold.to, hold.amount) == (from, to, held)).then_some(*until)
        };
        let is_suspended =
            |id: AccountId| self.members.get(id.0 as usize).is_some_and(|its| self.suspended.contains(*its));
        match line.detail.operation {
            Operation::Accept { .. } | Operation::Join(_) if line.accounts().any(is_suspended) => None,
            ref operation
                if !matches!(operation, Operation::Release { .. }) && is_suspended(line.actor()) =>
            {
                None
            }
            Operation::Pay if can_pay => Some(self.pay(from, to, amount)),
            Operation::Hold { until } if can_pay && time <= until => {
                self.holds.insert(id?, (line.transfer.clone(), until));
                Some(self.hold(from, amount))
            }
            Operation::Accept { hold, held } if amount > 0 && time <= deadline_of(held)? => {
                self.holds.remove(&hold);
                self.free(from, held);
                Some(self.pay(from, to, amount))
            }
            Operation::Reject { hold, .. } if time <= deadline_of(amount)? => {
                self.holds.remove(&hold).map(|_| self.free(from, amount))
            }
            Operation::Release { hold } if deadline_of(amount).is_some_and(|until| time > until) => {
                self.holds.remove(&hold).map(|_| self.free(from, amount))
            }
            Operation::Release { hold } => {
                let debit =
                    self.deals.get_mut(&hold).filter(|deal| !deal.is_open(time))?.debits.remove(&from)?;
                (debit == amount).then(|| self.free(from, amount))
            }
            Operation::Join(ref deal) if has_funds => self.join(deal, from, amount, time),
            Operation::Cancel(ref deal) => {
                self.open_deal(deal, time)?.until.take().map(|_| Outcome::Released)
            }
            _ => None,
        }
    }

    fn open_deal(&mut self, deal: &Deal, time: Timestamp) -> Option<&mut Joined> {
        let new = Joined { debits: BTreeMap::new(), until: Some(deal.until) };
        Some(self.deals.entry(deal.id()).or_insert(new)).filter(|joined| joined.is_open(time))
    }

    fn join(&mut self, deal: &Deal, party: AccountId, debit: u64, time: Timestamp) -> Option<Outcome> {
        let joined = self.open_deal(deal, time).filter(|joined| !joined.debits.contains_key(&party))?;
        joined.debits.insert(party, debit);
        if joined.debits.len() < deal.parties.len() {
            return Some(self.hold(party, debit));
        }
        *joined = Joined { debits: BTreeMap::new(), until: None };
        self.hold(party, debit);
        for party in &deal.parties {
            self.of(party.account).held -= party.debit();
            self.of(party.account).balance += party.credit();
        }
        Some(Outcome::Settled)
    }

    fn pay(&mut self, from: AccountId, to: AccountId, amount: u64) -> Outcome {
        self.of(from).balance -= amount;
        self.of(to).balance += amount;
        Outcome::Settled
    }

    fn hold(&mut self, account: AccountId, amount: u64) -> Outcome {
        self.of(account).balance -= amount;
        self.of(account).held += amount;
        Outcome::Held
    }

    fn free(&mut self, account: AccountId, amount: u64) -> Outcome {
        self.of(account).held -= amount;
        self.of(account).balance += amount;
        Outcome::Released
    }

    fn of(&mut self, account: AccountId) -> &mut Funds {
        &mut self.accounts[account.0 as usize]
    }
}
