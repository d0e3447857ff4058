//! A log is a validator's own only if that validator wrote it under the mark that it has now.

use switchyard_replica::*;
use switchyard_types::*;

use crate::chain::Chain;
use crate::machine::*;

/// It has lost its data once, and has voted since.
fn readmitted(chain: &Chain, me: u16) -> Machine<'_> {
    let mut machine = Machine::new(chain, Settings { me: ValidatorId(me), ..SETTINGS });
    machine.luck = me.into();
    machine.data.wipe();
    machine.run_to(40);
    assert_eq!(machine.recover().amnesia, None);
    machine
}

#[test]
fn a_backup_that_is_restored_after_an_empty_start_is_an_old_disk() {
    let chain = Chain::new(1, 30);
    let backup = readmitted(&chain, 0);
    // A new machine has no mark, and one that is put back from an early image has the first.
    for mark in [MemoryDisk::new(), Machine::new(&chain, SETTINGS).mark] {
        let mut machine = Machine { data: MemoryDisk::new(), mark, luck: 7, ..backup.backup() };
        machine.recover();
        machine.data = backup.data.backup();
        assert!(machine.recover().amnesia.unwrap().contains("another mark"));
        assert!(machine.recover().amnesia.is_some());
        machine.run_to(60);
        assert_eq!(machine.recover().amnesia, None);
    }
}

#[test]
fn another_validators_data_is_never_ones_own_with_or_without_its_mark() {
    let chain = Chain::new(1, 30);
    let (mut own, peer) = (Machine::new(&chain, SETTINGS), readmitted(&chain, 3));
    own.run_to(20);
    for (mark, sign) in [(&own.mark, "another mark"), (&peer.mark, "that of validator 3")] {
        let mut machine = Machine { data: peer.data.backup(), mark: mark.backup(), ..own.backup() };
        assert!(machine.recover().amnesia.unwrap().contains(sign));
        machine.run_to(60);
        assert_eq!(machine.recover().amnesia, None);
        let mut later = peer.backup();
        later.run_to(80);
        machine.data = later.data;
        assert!(machine.recover().amnesia.is_some());
    }
}
