//! Under a heavy load origins send their batches to everybody, and the leader does not carry those.

use switchyard_engine::wire::Message;

use crate::fixture::*;

/// A network of three sites, whose leader carries batches.
fn in_sites() -> Cluster {
    let map = Some(Map::new(vec![vec![1, 20, 70], vec![20, 1, 60], vec![70, 60, 1]]));
    let mut cluster = quiet(Setup { seed: seed(), map, segment_bytes: 16 << 20, ..lean("pbft", 13) });
    cluster.serve(&cluster.everyone(), seconds(3), SOON);
    cluster
}

/// Offers about 11 MB/s for a second, and returns how many pieces were passed on for each payment.
fn load(cluster: &mut Cluster, payers: &[MachineId]) -> u64 {
    let (before, mut payments) = (cluster.overheard.pieces_relayed, Vec::new());
    for &payer in payers.iter().cycle().take(100) {
        payments.push(cluster.largest_payment());
        cluster.submit(payer, payments.last().unwrap());
        cluster.run_for(millis(10));
    }
    cluster.expect("all but the newest settle", millis(1), |cluster| {
        payments[..30].iter().all(|payment| cluster.is_final(payment))
    });
    (cluster.overheard.pieces_relayed - before) / 100
}

fn fetched(cluster: &Cluster, machines: &[MachineId]) -> u64 {
    machines.iter().map(|&machine| cluster.status(machine).unwrap().counters.batches_fetched).sum()
}

#[test]
fn a_heavy_load_passes_the_leader_by_and_a_light_one_does_not() {
    let mut cluster = in_sites();
    let (everyone, round) = (cluster.everyone(), cluster.status(0).unwrap().round);
    let [carried, _, spread] = [(); 3].map(|()| load(&mut cluster, &everyone));
    assert!(spread * 3 < carried, "{spread} pieces against {carried}");
    cluster.serve(&everyone, seconds(3), SOON);
    assert!(cluster.overheard.about(Topic::Batch).rev().take(5).all(|its| matches!(its, Message::Batch(..))));
    assert_eq!((cluster.status(0).unwrap().round, fetched(&cluster, &everyone)), (round, 0));
}

#[test]
fn an_origin_that_spreads_to_the_leader_alone_soon_has_its_batches_carried() {
    let mut cluster = in_sites();
    let leader = cluster.leader().unwrap();
    let (everyone, liar) = (cluster.everyone(), cluster.others(&[leader])[0]);
    let withhold = move |_: &mut liars::Pen, to: ValidatorId, message| match message {
        Message::Spread(..) if to != id(leader) => Vec::new(),
        message => vec![message],
    };
    cluster.corrupt(liar, Box::new(withhold));
    let honest = cluster.honest();
    (0..3).for_each(|_| _ = load(&mut cluster, &everyone));
    let at_first = fetched(&cluster, &honest);
    load(&mut cluster, &everyone);
    assert!(at_first > 0 && fetched(&cluster, &honest) == at_first);
    assert_eq!(cluster.leader(), Some(leader));
}
