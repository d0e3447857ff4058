//! What one member, or one client, can make every validator keep.

use crate::fixture::*;

/// A client's limit on a reply, which is gRPC's default.
const REPLY_BYTES_MAX: usize = 4 << 20;

#[test]
fn one_member_cannot_make_receipts_too_large_within_a_week() {
    let mut cluster = quiet(lean("pbft", 49));
    for _ in 0..31 {
        let rejoin = cluster.rejoin_order(48);
        cluster.submit(48, &rejoin);
        cluster.run_for(millis(1001));
    }
    let epoch = cluster.epoch().config.number;
    assert!(epoch > EpochNumber(5), "the rejoins ended too few epochs");
    let in_a_receipt = cluster.witness.chain.epochs().handoffs().between(EpochNumber(1), epoch);
    let bytes: usize = in_a_receipt.iter().map(|handoff| encode(handoff).len()).sum();
    assert!(bytes * 7 * 86_400 / 31 < REPLY_BYTES_MAX, "receipts have grown by {bytes} bytes in 31 s");
}

/// Junk that is ordered is stored whole, and counts for no transfer.
#[test]
fn a_key_that_owns_nothing_cannot_fill_a_disk_that_prunes() {
    let setup = Setup { retain: Some(seconds(2)), snapshot_every_transfers: 25, ..lean("pbft", 4) };
    let mut cluster = quiet(setup);
    let mut used = Vec::new();
    for _ in 0..3 {
        for _ in 0..400 {
            let junk = junk(&mut cluster, 2000);
            cluster.submit(1, &junk);
            cluster.run_for(millis(25));
        }
        used.push(cluster.machines[2].data_disk.used() >> 20);
    }
    let entries: u32 = cluster.witness.chain.headers().iter().map(|header| header.entries).sum();
    assert!(
        used[2] < 2 * used[0],
        "MiB on another's disk after 10, 20 and 30 s: {used:?}, with {entries} entries in blocks"
    );
}
