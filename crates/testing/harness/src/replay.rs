//! A second, plain account of what a chain of blocks must do. It shares no code with the ledger.

use std::collections::BTreeMap;

use foldhash::HashSet;
use switchyard_types::limits::{BLOCK_TRANSFERS_MAX, ID_EARLY_MAX, ID_LATE_MAX};
use switchyard_types::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holding {
    pub balance: u64,
    pub frozen: bool,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("block {height} does not follow the one before it")]
    BrokenChain { height: Height },
    #[error("block {height} holds {transfers} transfers")]
    Oversized { height: Height, transfers: usize },
    #[error("block {height} orders {id} a second time")]
    Repeated { height: Height, id: SubmissionId },
    #[error("block {height} orders {id} outside the window of its id")]
    Untimely { height: Height, id: SubmissionId },
    #[error("block {height} gives {id} the outcomes {found:?} at index {index}, and a replay does not")]
    Outcome { height: Height, id: SubmissionId, index: u32, found: Vec<Outcome> },
}

pub struct Replay {
    pub accounts: Vec<Holding>,
    /// Whether any replayed transfer names the account.
    pub touched: Vec<bool>,
    pub newest: Header,
    /// Ids that could still be ordered again, by the second in the id.
    ids: BTreeMap<u64, HashSet<(Scope, SubmissionId)>>,
}

impl Replay {
    /// `accounts` are as they stand after the block `newest`.
    pub fn new(newest: Header, accounts: Vec<Holding>) -> Self {
        Self { touched: vec![false; accounts.len()], accounts, newest, ids: BTreeMap::new() }
    }

    /// Applies the next block, and returns all that is wrong with it.
    pub fn apply(&mut self, block: &Block) -> Vec<Fault> {
        let (Header { height, time, .. }, mut faults) = (block.header.clone(), Vec::new());
        if block.header.parent != self.newest.hash() || height != self.newest.height.next() {
            faults.push(Fault::BrokenChain { height });
        }
        let mut transfers = 0;
        for Entry { submission: Submission { content, .. }, index, outcomes } in &block.entries {
            let id = content.id;
            if time + ID_EARLY_MAX < id.time() || time > id.time() + ID_LATE_MAX {
                faults.push(Fault::Untimely { height, id });
            }
            if !self.ids.entry(id.time().0 / 1_000_000).or_default().insert((content.scope(), id)) {
                faults.push(Fault::Repeated { height, id });
            }
            if !self.act(&content.action, outcomes) || *index as usize != transfers {
                faults.push(Fault::Outcome { height, id, index: *index, found: outcomes.clone() });
            }
            transfers += content.weight();
        }
        if transfers > BLOCK_TRANSFERS_MAX {
            faults.push(Fault::Oversized { height, transfers });
        }
        self.ids.retain(|second, _| Timestamp((second + 1) * 1_000_000) + ID_LATE_MAX >= time);
        self.newest = block.header.clone();
        faults
    }

    /// Whether `outcomes` are right. Those of members' orders are taken as given.
    fn act(&mut self, action: &Action, outcomes: &[Outcome]) -> bool {
        match (action, outcomes) {
            (Action::Transfers(transfers), _) => {
                let agreeing =
                    transfers.iter().zip(outcomes).filter(|(t, found)| self.transfer(t) == **found);
                agreeing.count() == transfers.len() && outcomes.len() == transfers.len()
            }
            (_, [Outcome::Opened(account)]) => {
                self.accounts.push(Holding { balance: 0, frozen: false });
                self.touched.push(true);
                account.0 as usize + 1 == self.accounts.len()
            }
            (
                Action::Member { order: MemberOrder::FreezeAccount { account, frozen }, .. },
                [Outcome::Settled],
            ) => self.accounts.get_mut(account.0 as usize).map(|account| account.frozen = *frozen).is_some(),
            _ => outcomes.len() == 1,
        }
    }

    fn transfer(&mut self, transfer: &Transfer) -> Outcome {
        let (from, to) = (transfer.from.0 as usize, transfer.to.0 as usize);
        let (Some(&payer), Some(&payee)) = (self.accounts.get(from), self.accounts.get(to)) else {
            return Outcome::UnknownAccount;
        };
        (self.touched[from], self.touched[to]) = (true, true);
        if transfer.amount == 0 {
            Outcome::ZeroAmount
        } else if payer.frozen || payee.frozen {
            Outcome::Frozen
        } else if payer.balance < transfer.amount {
            Outcome::InsufficientFunds
        } else {
            self.accounts[from].balance -= transfer.amount;
            self.accounts[to].balance += transfer.amount;
            Outcome::Settled
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEST: TestNetwork = TestNetwork::new(1, 2, 10);

    fn replay() -> Replay {
        let genesis = TEST.genesis(Committee::new(1), "pbft", FaultModel::Byzantine, Timestamp(0));
        Replay::new(genesis.header(), vec![Holding { balance: 10, frozen: false }; 2])
    }

    /// The next block, in which account 0 pays account 1.
    fn payment(replay: &Replay, serial: u8, amount: u64, outcome: Outcome) -> Block {
        let transfer = Transfer { from: AccountId(0), to: AccountId(1), amount, reference: String::new() };
        let id = SubmissionId::new(Timestamp(0), &[serial; 10]);
        let content = Content {
            id,
            terms: Terms::of(Generation(Digest::ZERO)),
            name: None,
            action: Action::Transfers(vec![transfer]),
        };
        let submission = Submission::sign(&Digest::ZERO, &TEST.key(TestKey::Account(AccountId(0))), content);
        let parent = &replay.newest;
        let header = Header { height: parent.height.next(), parent: parent.hash(), ..parent.clone() };
        Block { header, entries: vec![Entry { submission, index: 0, outcomes: vec![outcome] }] }
    }

    #[test]
    fn right_outcomes_pass_and_move_balances() {
        let mut replay = replay();
        assert_eq!(replay.apply(&payment(&replay, 1, 7, Outcome::Settled)), []);
        assert_eq!(replay.apply(&payment(&replay, 2, 7, Outcome::InsufficientFunds)), []);
        assert_eq!([replay.accounts[0].balance, replay.accounts[1].balance], [3, 17]);
    }

    #[test]
    fn an_overdraft_is_caught() {
        let mut replay = replay();
        assert!(matches!(
            replay.apply(&payment(&replay, 1, 11, Outcome::Settled))[..],
            [Fault::Outcome { .. }]
        ));
    }

    #[test]
    fn an_id_that_settles_twice_is_caught_however_late() {
        let mut replay = replay();
        replay.apply(&payment(&replay, 1, 1, Outcome::Settled));
        assert!(matches!(
            replay.apply(&payment(&replay, 1, 1, Outcome::Settled))[..],
            [Fault::Repeated { .. }]
        ));
        let mut late = payment(&replay, 2, 1, Outcome::Settled);
        late.header.time = Timestamp(1) + ID_LATE_MAX;
        assert!(matches!(replay.apply(&late)[..], [Fault::Untimely { .. }]));
    }

    #[test]
    fn a_block_of_another_chain_is_caught() {
        let mut replay = replay();
        let mut block = payment(&replay, 1, 1, Outcome::Settled);
        block.header.parent = Digest::ZERO;
        assert!(matches!(replay.apply(&block)[..], [Fault::BrokenChain { .. }]));
    }
}
