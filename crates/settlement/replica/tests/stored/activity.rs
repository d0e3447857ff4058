//! The index of the blocks that touch each account.

use switchyard_types::*;

use crate::chain::Chain;
use crate::machine::*;

const FILES: &str = ".activity";

fn index(process: &Process) {
    (0..200).for_each(|_| process.replica.reader.activity().step(100).unwrap());
}

/// The blocks that a read about `account` does not pass over.
fn visited(process: &Process, account: AccountId) -> Vec<Height> {
    let (mut height, mut visited) = (process.history().oldest(), Vec::new());
    while height <= process.history().tip().height {
        let quiet_until = process.replica.reader.activity().quiet_until(account, height);
        visited.extend((quiet_until == height).then_some(height));
        height = quiet_until.max(height.next());
    }
    visited
}

/// Whether a read visits just the blocks that concern the account. It may never miss one.
fn is_exact(process: &Process, account: AccountId) -> bool {
    let concerns = |block: &Block| {
        block.entries.iter().any(|entry| match &entry.submission.content.action {
            Action::Transfers(transfers) => {
                transfers.iter().any(|one| one.from == account || one.to == account)
            }
            Action::Member { order: MemberOrder::FreezeAccount { account: frozen, .. }, .. } => {
                *frozen == account
            }
            _ => entry.outcomes == [Outcome::Opened(account)],
        })
    };
    let heights = process.chain.blocks().into_iter().filter(concerns).map(|block| block.header.height);
    let wanted: Vec<_> = heights.filter(|height| *height >= process.history().oldest()).collect();
    let visited = visited(process, account);
    assert!(wanted.iter().all(|height| visited.contains(height)), "{visited:?} misses some of {wanted:?}");
    visited == wanted
}

#[test]
fn a_read_visits_only_its_accounts_blocks_across_restarts_and_pruning() {
    let chain = Chain::new(3, 250);
    for settings in [SETTINGS, PRUNING] {
        let mut machine = Machine::new(&chain, settings);
        index(&machine.run_to(chain.turns.len() / 2));
        let early = machine.files(FILES);
        let process = machine.run_to(chain.turns.len());
        assert!(!is_exact(&process, AccountId(1)));
        index(&process);
        assert!((0..12).all(|account| is_exact(&process, AccountId(account))));
        assert_eq!(machine.files(FILES).contains(&early[0]), settings.retain.is_none());
    }
}

#[test]
fn one_accounts_old_states_are_right_when_blocks_are_passed_over() {
    let chain = Chain::new(3, 400);
    let (_machine, process) = Machine::at_tip(&chain, NO_SNAPSHOTS);
    index(&process);
    for (height, states) in chain.states.iter().enumerate().step_by(3) {
        for (account, state) in chain.watched().into_iter().zip(states) {
            let read = process.replica.reader.accounts_at(&[account], Height(height as u64)).unwrap();
            assert_eq!(read, [*state], "account {account} at height {height}");
        }
    }
}

#[test]
fn a_damaged_index_hides_no_block_and_is_made_again() {
    let chain = Chain::new(3, 100);
    let (machine, process) = Machine::at_tip(&chain, SETTINGS);
    index(&process);
    for (harm, offset) in HARMS.into_iter().flat_map(|harm| [(harm, 4_100), (harm, 8_210)]) {
        harm(&machine, &machine.files(FILES)[1], offset);
        assert!(!(0..8).all(|account| is_exact(&process, AccountId(account))));
        index(&process);
        assert!((0..8).all(|account| is_exact(&process, AccountId(account))));
    }
}

#[test]
fn the_index_of_a_chain_that_was_given_up_hides_no_block() {
    let (given_up, chain) = (Chain::new(3, 150), Chain::parted_from(Chain::new(3, 0), 150));
    let (old, process) = Machine::at_tip(&given_up, SETTINGS);
    index(&process);
    let (machine, _) = Machine::at_tip(&chain, SETTINGS);
    let parted = chain.epochs.handoffs()[0].header.height;
    let later = old.files(FILES).into_iter().filter(|name| name[..20].parse::<Height>().unwrap() > parted);
    assert!(later.map(|name| machine.restore(&old, &name)).count() > 2);
    let process = machine.start().unwrap();
    (0..8).for_each(|account| _ = is_exact(&process, AccountId(account)));
    index(&process);
    assert!((0..8).all(|account| is_exact(&process, AccountId(account))));
}
