//! A pruning validator gets back the snapshot from which its oldest balances are read.

use std::time::Duration;

use switchyard_replica::Settings;
use switchyard_types::*;

use crate::machine::*;
use crate::names::CHAIN;

#[test]
fn a_damaged_oldest_snapshot_is_fetched_again_from_near_or_distant_peers() {
    let (whole, sound) = Machine::at_tip(&CHAIN, PRUNING);
    let oldest = whole.files(".snapshot").remove(0);
    let height = Height(oldest.trim_end_matches(".snapshot").parse().unwrap());
    sound.check_accounts(height).unwrap();
    for round_trip in [0, 1500].map(Duration::from_millis) {
        let settings = Settings { retain: Some(Duration::from_secs(86_400)), ..PRUNING };
        let machine = Machine { settings, ..whole.backup() };
        machine.spoil(&oldest, *machine.middles_of_chunks(&oldest).last().unwrap());
        let mut process = machine.start().unwrap();
        assert!(process.check_accounts(height).is_err());
        process.ask_afar(&sound.replica.reader, round_trip, 200);
        assert!(process.check_accounts(height).is_ok(), "with a round trip of {round_trip:?}");
    }
}
