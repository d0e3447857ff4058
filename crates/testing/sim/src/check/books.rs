//! A second set of accounts, kept from the committed blocks alone with none of the ledger's code.

use std::collections::BTreeMap;

use switchyard_types::*;

use super::Violation;

pub struct Books {
    network: NetworkId,
    owners: Vec<PublicKey>,
    /// By height, then by account.
    balances: Vec<Vec<u64>>,
    included: BTreeMap<(Scope, SubmissionId), Height>,
}

impl Books {
    pub fn new(genesis: &Genesis, accounts: &[Account]) -> Self {
        Self {
            network: genesis.id(),
            owners: accounts.iter().map(|account| account.key).collect(),
            balances: vec![accounts.iter().map(|account| account.balance).collect()],
            included: BTreeMap::new(),
        }
    }

    pub fn height_of(&self, submission: &Submission) -> Option<Height> {
        self.height_of_id(submission.content.scope(), submission.content.id)
    }

    pub fn height_of_id(&self, scope: Scope, id: SubmissionId) -> Option<Height> {
        self.included.get(&(scope, id)).copied()
    }

    pub fn check_balance(&self, height: Height, account: AccountId, found: u64) -> Result<(), Violation> {
        let expected = self.balances[height.0 as usize][account.0 as usize];
        if found == expected {
            Ok(())
        } else {
            Err(Violation::WrongBalance { account, height, found, expected })
        }
    }

    /// Takes each block once, in order.
    pub(super) fn apply(&mut self, block: &Block) -> Result<(), Violation> {
        let mut balances = self.balances.last().expect("the genesis is always there").clone();
        for Entry { submission, outcomes, .. } in &block.entries {
            let (id, second) = (submission.content.id, block.header.height);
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
            for (LineRef { transfer, .. }, &outcome) in submission.content.lines().zip(outcomes) {
                if settle(&mut balances, transfer) != (outcome == Outcome::Settled) {
                    return Err(Violation::WrongOutcome { id, outcome });
                }
            }
        }
        self.balances.push(balances);
        Ok(())
    }

    fn is_authorised(&self, submission: &Submission) -> bool {
        let owned = |line: LineRef| self.owners.get(line.actor().0 as usize) == Some(&submission.key);
        submission.content.lines().all(owned) && submission.is_signed_for(&self.network)
    }
}

/// Moves the money if it can be moved.
fn settle(balances: &mut [u64], transfer: &Transfer) -> bool {
    let (from, to) = (transfer.from.0 as usize, transfer.to.0 as usize);
    let possible = to < balances.len() && (1..=balances[from]).contains(&transfer.amount);
    if possible {
        balances[from] -= transfer.amount;
        balances[to] += transfer.amount;
    }
    possible
}
