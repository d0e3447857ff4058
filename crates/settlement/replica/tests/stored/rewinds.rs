//! A log is cut back to its newest block.

use switchyard_replica::rewind_to_block;
use switchyard_types::Commit;

use crate::chain::Chain;
use crate::machine::*;

#[test]
fn a_block_that_shares_its_commit_with_empty_proposals_is_taken_back_and_fetched_again() {
    let (chain, mut rewinds) = (Chain::new(7, 80), 0);
    let mut machine = Machine::new(&chain, SETTINGS);
    for turn in 0..chain.turns.len() {
        let end = machine.run_to(turn).history().end();
        let Some(last) = chain.commits.iter().find(|its| end_of(its) == end && is_shared(its)) else {
            continue;
        };
        let (first, newest) =
            (last.headers().next().unwrap().height, last.headers().next_back().unwrap().height);
        let mut rewound = machine.backup();
        assert!(rewind_to_block(&rewound.disks(), newest).unwrap());
        let recovered = rewound.recover();
        assert_eq!((recovered.tip.header.height.next(), recovered.standstill), (first, None));
        assert!(recovered.amnesia.is_some());
        assert_eq!(rewound.run_to(usize::MAX).history().tip(), chain.tip.header);
        rewinds += 1;
    }
    assert!(rewinds > 0);
}

fn is_shared(commit: &Commit) -> bool {
    commit.headers().next().is_some() && commit.steps.last().unwrap().execution.headers.is_empty()
}

#[test]
fn a_rewind_keeps_every_block_and_owns_up_to_forgotten_votes() {
    let (chain, mut rewinds) = (Chain::new(7, 80), 0);
    let mut machine = Machine::new(&chain, SETTINGS);
    for turn in 0..chain.turns.len() {
        drop(machine.run_to(turn));
        let (before, rewound) = (machine.backup().start().unwrap(), machine.backup());
        let (tip, end) = (before.history().tip(), before.history().end());
        let last = chain.commits.iter().find(|commit| end_of(commit) == end);
        if last.is_some_and(|commit| is_shared(commit)) {
            continue;
        }
        let has_rewound = rewind_to_block(&rewound.disks(), tip.height).unwrap();
        assert_eq!(has_rewound, last.is_some_and(|commit| commit.headers().next().is_none()));
        let after = rewound.start().unwrap();
        assert_eq!((after.history().tip(), after.history().end() < end), (tip, has_rewound));
        assert_eq!(after.replica.recovered.amnesia.is_some(), has_rewound);
        assert!(after.history().commits_from(after.history().oldest()).all(|commit| commit.is_ok()));
        rewinds += usize::from(has_rewound);
    }
    assert!(rewinds > 0);
}
