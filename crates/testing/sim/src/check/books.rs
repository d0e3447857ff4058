//! A second set of accounts, kept from the committed blocks alone with none of the ledger's code.

use std::collections::BTreeMap;

use switchyard_types::{
    Account, AccountId, Block, Entry, Genesis, Height, HoldId, LineRef, NetworkId, Outcome, PublicKey, Scope,
    Submission, SubmissionId, Transfer,
};

use super::money::Money;
use super::{Funds, Violation};

pub struct Books {
    network: NetworkId,
    owners: Vec<PublicKey>,
    money: Money,
    supply: u64,
    /// By height, then by account.
    funds: Vec<Vec<Funds>>,
    outcomes_seen: Vec<Outcome>,
    included: BTreeMap<(Scope, SubmissionId), Height>,
}

impl Books {
    pub fn new(genesis: &Genesis, accounts: &[Account]) -> Self {
        Self {
            network: genesis.id(),
            owners: accounts.iter().map(|account| account.key).collect(),
            money: Money::new(accounts),
            supply: accounts.iter().map(|account| account.balance).sum(),
            funds: vec![accounts.iter().map(Funds::of).collect()],
            outcomes_seen: Vec::new(),
            included: BTreeMap::new(),
        }
    }

    pub fn height_of(&self, submission: &Submission) -> Option<Height> {
        self.height_of_id(submission.content.scope(), submission.content.id)
    }

    pub fn height_of_id(&self, scope: Scope, id: SubmissionId) -> Option<Height> {
        self.included.get(&(scope, id)).copied()
    }

    pub fn open_holds(&self) -> impl Iterator<Item = (HoldId, &Transfer)> {
        self.money.holds.iter().map(|(id, (transfer, _))| (*id, transfer))
    }

    /// What holds and deals have reserved in all accounts together.
    pub fn held(&self) -> u64 {
        self.money.accounts.iter().map(|funds| funds.held).sum()
    }

    pub fn has_seen(&self, outcome: Outcome) -> bool {
        self.outcomes_seen.contains(&outcome)
    }

    /// Checks all the accounts of a ledger at this height.
    pub fn check_accounts(&self, height: Height, accounts: &[Funds]) -> Result<(), Violation> {
        let found = accounts.iter().map(|funds| funds.balance + funds.held).sum();
        if found != self.supply {
            return Err(Violation::WrongSupply { height, found, expected: self.supply });
        }
        let mut pairs = (0..).map(AccountId).zip(accounts.iter().zip(&self.funds[height.0 as usize]));
        match pairs.find(|(_, (found, expected))| found != expected) {
            Some((account, (&found, &expected))) => {
                Err(Violation::WrongBalance { account, height, found, expected })
            }
            None => Ok(()),
        }
    }

    /// Takes each block once, in order.
    pub(super) fn apply(&mut self, block: &Block) -> Result<(), Violation> {
        for Entry { submission, outcomes, .. } in &block.entries {
            if !submission.is_release() {
                self.admit(submission, block.header.height)?;
            }
            for (expected, &outcome) in
                self.money.run(&submission.content, block.header.time).into_iter().zip(outcomes)
            {
                if expected != Some(outcome).filter(|outcome| outcome.is_success()) {
                    return Err(Violation::WrongOutcome { id: submission.content.id, outcome });
                }
                if !self.has_seen(outcome) {
                    self.outcomes_seen.push(outcome);
                }
            }
        }
        self.money.suspended = block.header.suspended();
        self.funds.push(self.money.accounts.clone());
        Ok(())
    }

    fn admit(&mut self, submission: &Submission, height: Height) -> Result<(), Violation> {
        let (id, second) = (submission.content.id, height);
        if let Some(first) = self.included.insert((submission.content.scope(), id), second) {
            return Err(Violation::AppliedTwice { id, first, second });
        }
        if submission
            .content
            .terms
            .after
            .is_some_and(|after| self.height_of_id(after.scope, after.id).is_none())
        {
            return Err(Violation::OutOfOrder { id });
        }
        if !self.is_authorised(submission) {
            return Err(Violation::Forged { id });
        }
        Ok(())
    }

    fn is_authorised(&self, submission: &Submission) -> bool {
        let owned = |line: LineRef| self.owners.get(line.actor().0 as usize) == Some(&submission.key);
        submission.content.lines().all(owned) && submission.is_signed_for(&self.network)
    }
}
