//! Runs a chain of blocks through the [`Model`], and checks that each submission may be where it is.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashSet;
use switchyard_types::limits::{BLOCK_TRANSFERS_MAX, ID_EARLY_MAX, ID_LATE_MAX};
use switchyard_types::{
    AccountId, Action, Block, Content, Entry, Header, Height, LineRef, Outcome, Scope, Submission,
    SubmissionId, Timestamp,
};

use crate::model::Model;

/// How often, in block time, the replay frees the memory that it no longer needs.
const TIDYING_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("block {height} does not follow the one before it")]
    BrokenChain { height: Height },
    #[error("block {height} holds {transfers} transfers")]
    Oversized { height: Height, transfers: usize },
    #[error("block {height} orders {id} a second time")]
    Repeated { height: Height, id: SubmissionId },
    #[error("block {height} orders {id} outside the window of its id, or against its terms")]
    Untimely { height: Height, id: SubmissionId },
    #[error("block {height} gives {id} the outcomes {found:?} at index {index}, and a replay does not")]
    Outcome { height: Height, id: SubmissionId, index: u32, found: Vec<Outcome> },
}

pub struct Replay {
    pub model: Model,
    /// A bit for each account, set if any replayed line names it.
    touched: Vec<u64>,
    tidied: Timestamp,
    pub newest: Header,
    /// Ids that could still be ordered again, by the second in the id.
    ids: BTreeMap<u64, HashSet<(Scope, SubmissionId)>>,
}

/// Whether a block with this header may include `content`, by its id, its deadline and its generation.
pub fn is_timely(content: &Content, &Header { time, generation, .. }: &Header) -> bool {
    content.id.time() <= time + ID_EARLY_MAX
        && time <= content.id.time() + ID_LATE_MAX
        && content.terms.not_after.is_none_or(|deadline| time <= deadline)
        && content.terms.generation == generation.map(|generation| generation.mark())
}

impl Replay {
    /// The `model` is as the ledger stands after the block `newest`.
    pub fn new(newest: Header, model: Model) -> Self {
        Self { touched: Vec::new(), tidied: newest.time, model, newest, ids: BTreeMap::new() }
    }

    /// Applies the next block, and returns all that is wrong with it.
    pub fn apply(&mut self, block: &Block) -> Vec<Fault> {
        let (Header { height, time, .. }, mut faults) = (block.header.clone(), Vec::new());
        if block.header.parent != self.newest.hash() || height != self.newest.height.next() {
            faults.push(Fault::BrokenChain { height });
        }
        let (mut transfers, mut right) = (0, Vec::new());
        for entry @ Entry { submission: Submission { content, .. }, index, outcomes } in &block.entries {
            let id = content.id;
            if !is_timely(content, &block.header) {
                faults.push(Fault::Untimely { height, id });
            }
            if !self.ids.entry(id.time().0 / 1_000_000).or_default().insert((content.scope(), id)) {
                faults.push(Fault::Repeated { height, id });
            }
            self.model.run(&block.header, entry, &mut right);
            if *outcomes != right || *index as usize != transfers {
                faults.push(Fault::Outcome { height, id, index: *index, found: outcomes.clone() });
            }
            self.touch(content);
            transfers += content.weight();
        }
        if transfers > BLOCK_TRANSFERS_MAX {
            faults.push(Fault::Oversized { height, transfers });
        }
        self.ids.retain(|second, _| Timestamp((second + 1) * 1_000_000) + ID_LATE_MAX >= time);
        self.model.end_block(&block.header);
        if time > self.tidied + TIDYING_INTERVAL {
            self.model.accounts.compact();
            self.model.forget_ended_holds(time);
            self.tidied = time;
        }
        self.newest = block.header.clone();
        faults
    }

    /// The accounts that any replayed line names, in ascending order.
    pub fn touched(&self) -> impl Iterator<Item = AccountId> + use<> {
        let words = self.touched.clone().into_iter().zip(0u32..).filter(|(word, _)| *word != 0);
        words.flat_map(|(word, place)| {
            (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| AccountId(place * 64 + bit))
        })
    }

    fn touch(&mut self, content: &Content) {
        let count = self.model.accounts.count();
        self.touched.resize(count.div_ceil(64) as usize, 0);
        let mut touch = |AccountId(number)| {
            if number < count {
                self.touched[number as usize / 64] |= 1 << (number % 64);
            }
        };
        match &content.action {
            // A benchmark has millions of these, and the general way takes longer.
            Action::Transfers(transfers) => transfers.iter().for_each(|transfer| {
                touch(transfer.from);
                touch(transfer.to);
            }),
            _ => content.lines().flat_map(LineRef::accounts).for_each(touch),
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use switchyard_types::{
        Committee, Digest, FaultModel, Generation, Genesis, Terms, TestKey, TestNetwork, Transfer,
    };

    use super::*;

    const TEST: TestNetwork = TestNetwork::new(1, 2, 10);
    const GENERATION: Generation = Generation(Digest::ZERO);

    pub fn genesis() -> Genesis {
        TEST.genesis(Committee::new(1), "pbft", FaultModel::Byzantine, Timestamp(0))
    }

    /// Two accounts, with 10 in each.
    pub fn replay() -> Replay {
        let genesis = genesis();
        Replay::new(genesis.header(), Model::founded(&genesis, TEST))
    }

    /// The next block, in which account 0 pays account 1.
    pub fn payment(replay: &Replay, serial: u8, amount: u64, outcome: Outcome) -> Block {
        let transfer = Transfer { from: AccountId(0), to: AccountId(1), amount, reference: String::new() };
        let id = SubmissionId::new(Timestamp(0), &[serial; 10]);
        let content = Content {
            id,
            terms: Terms::of(GENERATION),
            name: None,
            action: Action::Transfers(vec![transfer]),
        };
        let submission = Submission::sign(&Digest::ZERO, &TEST.key(TestKey::Account(AccountId(0))), content);
        let parent = &replay.newest;
        let header = Header {
            height: parent.height.next(),
            parent: parent.hash(),
            generation: Some(GENERATION),
            ..parent.clone()
        };
        Block { header, entries: vec![Entry { submission, index: 0, outcomes: vec![outcome] }] }
    }

    #[test]
    fn right_outcomes_pass_and_move_balances() {
        let mut replay = replay();
        assert_eq!(replay.apply(&payment(&replay, 1, 7, Outcome::Settled)), []);
        assert_eq!(replay.apply(&payment(&replay, 2, 7, Outcome::InsufficientFunds)), []);
        assert_eq!(
            Vec::from_iter(
                replay.touched().map(|account| replay.model.accounts.get(account).unwrap().balance)
            ),
            [3, 17]
        );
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
    fn a_payment_past_its_deadline_or_of_another_generation_is_caught() {
        let late = Terms { not_after: Some(Timestamp(0)), ..Terms::of(GENERATION) };
        for terms in [late, Terms::of(Generation(Digest([1; 32])))] {
            let mut replay = replay();
            let mut block = payment(&replay, 1, 1, Outcome::Settled);
            (block.header.time, block.entries[0].submission.content.terms) = (Timestamp(1), terms);
            assert!(matches!(replay.apply(&block)[..], [Fault::Untimely { .. }]));
        }
    }

    #[test]
    fn a_block_of_another_chain_is_caught() {
        let mut replay = replay();
        let mut block = payment(&replay, 1, 1, Outcome::Settled);
        block.header.parent = Digest::ZERO;
        assert!(matches!(replay.apply(&block)[..], [Fault::BrokenChain { .. }]));
    }
}
