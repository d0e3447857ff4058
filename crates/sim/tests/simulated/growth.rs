//! What one member, or one client, can make every validator keep.

use crate::fixture::*;

/// The Python client's limit on a reply, which is gRPC's default.
const PYTHON_REPLY_BYTES_MAX: usize = 4 << 20;

/// Every handoff stays in memory for ever, and goes into every receipt.
#[test]
#[ignore = "formats"]
fn one_member_cannot_make_receipts_too_large_within_a_week() {
    let mut cluster = quiet(lean("pbft", 49));
    for _ in 0..31 {
        let rejoin = cluster.rejoin_order(48);
        cluster.submit(48, &rejoin);
        cluster.run_for(millis(1001));
    }
    let handoffs = cluster.witness.chain.epochs().handoffs();
    let bytes: usize = handoffs.iter().map(|handoff| encode(handoff).len()).sum();
    let per_second = bytes / 31;
    println!("in 31 s: {} handoffs of {} bytes each", handoffs.len(), bytes / handoffs.len());
    let minutes = PYTHON_REPLY_BYTES_MAX / per_second / 60;
    assert!(
        minutes > 7 * 24 * 60,
        "receipts pass 4 MiB in {minutes} minutes, at {} MB a day",
        per_second * 86_400 / 1_000_000
    );
}

/// Junk is ordered and stored whole. It counts for no transfer, so no snapshot comes and nothing is pruned.
#[test]
#[ignore = "formats and mempool"]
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
