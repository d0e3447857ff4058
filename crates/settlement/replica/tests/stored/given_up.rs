//! A liar that serves the chain which a recovery has given up.

use std::sync::LazyLock;
use std::time::Duration;

use switchyard_engine::wire::Message;
use switchyard_replica::*;
use switchyard_types::*;

use crate::chain::Chain;
use crate::machine::*;

static CANONICAL: LazyLock<Chain> = LazyLock::new(|| Chain::new(7, 30).recovered().continued(60));
/// It is the longer, so its snapshot is the newer.
static GIVEN_UP: LazyLock<Chain> = LazyLock::new(|| Chain::new(7, 200));
const LIAR: ValidatorId = ValidatorId(1);

/// Runs the chores for a simulated minute, or until a snapshot is installed. The liar answers at once, and the others
/// after so many steps.
fn run(process: &mut Process, wants_snapshot: bool, honest_steps: usize) {
    static READERS: LazyLock<[Reader; 2]> = LazyLock::new(|| {
        [&CANONICAL, &GIVEN_UP].map(|chain| Machine::at_tip(chain, SETTINGS).1.replica.reader)
    });
    let (end, mut asked) = (process.now + Duration::from_secs(60), Vec::new());
    for step in 0.. {
        if process.now >= end || process.replica.chores.must_reopen() {
            return;
        }
        process.do_chores().unwrap();
        let (now, chores) = (process.now, &mut process.replica.chores);
        if wants_snapshot {
            chores.download(now, DownloadInput::Wanted { peers: (1..4).map(ValidatorId).collect() }).unwrap();
        }
        let due = |peer| step + if peer == LIAR { 0 } else { honest_steps };
        asked.extend(chores.take_frames().into_iter().map(|(peer, frame)| (due(peer), peer, frame)));
        for (_, peer, frame) in asked.extract_if(.., |(due, ..)| *due <= step) {
            let Ok(Message::Request(request)) = Message::decode(&frame) else { panic!("not a request") };
            let served = READERS[usize::from(peer == LIAR)].serve(&request);
            let Ok(Message::Stored(bytes)) = Message::decode(&served.frames[0]) else { panic!("no reply") };
            chores.download(now, DownloadInput::Reply { peer, bytes }).unwrap();
        }
    }
}

/// A new validator that has loaded a snapshot. Its start checks that the tip is one of the canonical chain.
fn newcomer(honest_steps: usize) -> Machine<'static> {
    let machine = Machine::new(&CANONICAL, SETTINGS);
    run(&mut machine.start().unwrap(), true, honest_steps);
    assert!(machine.recover().epochs.newest_recovery().is_some());
    machine
}

#[test]
fn a_liar_that_answers_first_gets_no_given_up_snapshot_stored_and_rules_out_no_true_one() {
    for honest_steps in [0, 1, 5] {
        newcomer(honest_steps);
    }
}

#[test]
fn a_gap_is_filled_with_no_block_from_beyond_the_end_of_its_era() {
    let mut process = newcomer(0).run_to(usize::MAX);
    run(&mut process, false, 1);
    for Block { header, .. } in CANONICAL.blocks() {
        assert_eq!(process.history().header(header.height).unwrap(), header);
    }
}
