//! As many liars as the network tolerates combine moves for which no rule convicts them, and start with the lead.

use crate::fixture::*;

/// Every honest member's payments must settle within seconds for as long as the liars keep at it.
fn withstand(kinds: &[Kind]) {
    let byzantine =
        switchyard_modules::all().into_iter().filter(|protocol| protocol.model == FaultModel::Byzantine);
    for protocol in byzantine {
        let map = Some(Map::new(vec![vec![60]]));
        run(Setup { seed: seed(), map, ..lean(protocol.name, 7) }, |cluster| {
            cluster.serve(&cluster.everyone(), seconds(1), SOON);
            let leader = cluster.leader().unwrap();
            cluster.conspire(&[leader, cluster.others(&[leader])[0]], kinds);
            let longest = cluster.serve(&cluster.honest(), seconds(12), SOON);
            println!("{} among {kinds:?}: the longest wait was {longest:?}", protocol.name);
        });
    }
}

#[test]
fn payments_settle_among_censors_that_look_busy_and_far_away_and_end_epochs() {
    withstand(&[Kind::Pad, Kind::CensorAll, Kind::Junk, Kind::Late, Kind::Rejoin]);
}

#[test]
fn payments_settle_among_slow_leaders_that_change_their_keys() {
    withstand(&[Kind::Slow, Kind::Junk, Kind::Rekey]);
}

#[test]
fn payments_settle_among_two_faced_usurpers_that_withhold_batches() {
    withstand(&[Kind::TwoFaced, Kind::Usurp, Kind::WithholdFromLeader, Kind::Censor]);
}

#[test]
fn payments_settle_among_shy_leaders_that_pass_on_every_quorum() {
    withstand(&[Kind::Shy, Kind::Parrot, Kind::Rejoin]);
}

#[test]
fn payments_settle_among_liars_that_keep_changing_their_moves() {
    withstand(&[Kind::Scheme]);
}

/// The cluster fails the test if the laggard's seal and the liars' could make a certificate.
#[test]
fn turncoats_mislead_a_laggard_of_the_pilot_to_no_effect() {
    run(Setup { seed: seed(), ..Setup::new("raft", 7) }, |cluster| {
        let (liars, laggard) = ([0, 1], 6);
        cluster.conspire(&liars, &[Kind::Turncoat]);
        cluster.settle(2, &cluster.everyone(), SOON);
        cluster.run_for(seconds(1));
        let (cut, rest) = (cluster.isolate(&[laggard]), cluster.others(&[laggard]));
        switch(cluster, "pbft", &rest);
        cluster.impose(Rule::between(&[laggard], &[2, 3, 4, 5], Effect::Lose));
        cluster.lift(cut);
        cluster.expect("the laggard follows a liar", SOON, |cluster| {
            cluster.status(laggard).unwrap().round >= Round(100)
        });
        cluster.run_for(seconds(2));
        cluster.heal_network();
        all_settle(cluster, &cluster.honest());
    });
}
