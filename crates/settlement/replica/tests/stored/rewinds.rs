//! A log is cut back to its newest block.

use switchyard_store::rewind_to_block;

use crate::chain::Chain;
use crate::machine::*;

#[test]
fn a_rewind_keeps_every_block_and_owns_up_to_forgotten_votes() {
    let (chain, mut rewinds) = (Chain::new(7, 80), 0);
    let mut machine = Machine::new(&chain, SETTINGS);
    for turn in 0..chain.turns.len() {
        drop(machine.run_to(turn));
        let (before, rewound) = (machine.backup().start().unwrap(), machine.backup());
        let (tip, end) = (before.history().tip(), before.history().end());
        let last = chain.commits.iter().find(|commit| end_of(commit) == end);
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
