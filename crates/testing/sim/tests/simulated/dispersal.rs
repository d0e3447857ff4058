//! Origins disperse their large batches themselves, and the leader does not carry those.

use std::time::Duration;

use switchyard_engine::wire::{BatchNumber, Label, Message, Payload, Plan, RelayGroup, Request, Shard};

use crate::fixture::*;

const SITES: usize = 3;
const VALIDATORS: usize = 16;
/// A payment takes about 150 ms here, so this leaves no room for a change of leader.
const PROMPTLY: Duration = millis(500);
/// About 24 KB, which no compression shrinks by much.
const TRANSFERS: usize = 320;

fn in_sites(models: &[FaultModel], scenario: impl Fn(&mut Cluster)) {
    for protocol in switchyard_modules::all().into_iter().filter(|its| models.contains(&its.model)) {
        let map = Some(Map::new(vec![vec![1, 20, 70], vec![20, 1, 60], vec![70, 60, 1]]));
        run(
            Setup { seed: seed(), map, segment_bytes: 16 << 20, ..lean(protocol.name, VALIDATORS) },
            |cluster| {
                cluster.serve(&cluster.everyone(), seconds(3), SOON);
                scenario(cluster);
            },
        );
    }
}

fn has_steady_leader(cluster: &Cluster) -> bool {
    protocol(&cluster.epoch().config.protocol).steady_leader
}

/// One at each site but the leader's.
fn far_origins(cluster: &Cluster) -> [MachineId; 2] {
    [1, 2].map(|step| (cluster.leader().unwrap() + step) % SITES + SITES)
}

fn offer(cluster: &mut Cluster, origins: &[MachineId], count: usize) -> Vec<Submission> {
    let pay = |&origin: &MachineId| {
        let payment = cluster.tagged_payment(TRANSFERS);
        cluster.submit(origin, &payment);
        cluster.run_for(millis(20));
        payment
    };
    origins.iter().cycle().take(count).map(pay).collect()
}

fn settle(cluster: &mut Cluster, payments: &[Submission], within: Duration) {
    cluster.expect("all settle", within, |cluster| payments.iter().all(|payment| cluster.is_final(payment)));
}

fn load(cluster: &mut Cluster, origins: &[MachineId], within: Duration) {
    let payments = offer(cluster, origins, 30);
    settle(cluster, &payments, within);
}

fn fetched(cluster: &Cluster, machines: &[MachineId]) -> u64 {
    machines.iter().map(|&machine| cluster.status(machine).unwrap().counters.batches_fetched).sum()
}

#[test]
fn large_batches_pass_the_leader_by_and_small_ones_do_not() {
    in_sites(&[FaultModel::Crash, FaultModel::Byzantine], |cluster| {
        let (everyone, leader, carried) =
            (cluster.everyone(), cluster.leader(), cluster.overheard.batches_carried);
        load(cluster, &everyone, PROMPTLY);
        assert_eq!((cluster.overheard.batches_dispersed, cluster.overheard.batches_carried), (30, carried));
        assert_eq!(fetched(cluster, &everyone), 0);
        cluster.serve(&everyone, seconds(1), SOON);
        assert_eq!(cluster.overheard.batches_dispersed, 30);
        if has_steady_leader(cluster) {
            assert!(cluster.overheard.batches_carried > carried && cluster.leader() == leader);
        }
    });
}

#[test]
fn an_origin_that_disperses_to_the_leader_alone_soon_has_its_batches_carried() {
    in_sites(&[FaultModel::Byzantine], |cluster| {
        let (leader, origins) = (cluster.leader(), far_origins(cluster));
        cluster.conspire(&origins[..1], &[Kind::WithholdFromFollowers]);
        let honest = cluster.honest();
        offer(cluster, &origins, 60);
        let at_first = fetched(cluster, &honest);
        let payments = offer(cluster, &origins, 30);
        if has_steady_leader(cluster) {
            settle(cluster, &payments, PROMPTLY);
            assert!(at_first > 0 && fetched(cluster, &honest) == at_first);
            assert_eq!(cluster.leader(), leader);
        } else {
            settle(cluster, &Vec::from_iter(payments.into_iter().skip(1).step_by(2)), PROMPTLY);
        }
    });
}

/// Its answers are lost here, as they would be on an uplink that they had filled.
#[test]
fn a_leader_disperses_a_batch_that_it_alone_has_got() {
    in_sites(&[FaultModel::Byzantine], |cluster| {
        let (leader, [origin, _]) = (cluster.leader().unwrap(), far_origins(cluster));
        if has_steady_leader(cluster) {
            cluster.conspire(&[origin], &[Kind::WithholdFromFollowers]);
            let is_answer = |message: &Message| matches!(message, Message::Fetched(..) | Message::Bundle(..));
            lie_with(cluster, leader, move |_, message| is_answer(&message).then(Vec::new));
            let payments = offer(cluster, &[origin], 2);
            settle(cluster, &payments, seconds(1));
            assert_eq!(cluster.leader(), Some(leader));
        }
    });
}

/// All askers but one may lie, and can time their requests so that the shards come after the commit.
#[test]
fn a_batch_is_dispersed_again_at_most_once_and_stays_in_no_pool_after_its_commit() {
    in_sites(&[FaultModel::Byzantine], |cluster| {
        if !has_steady_leader(cluster) {
            return;
        }
        let (leader, [origin, _]) = (cluster.leader().unwrap(), far_origins(cluster));
        let mut askers = cluster.others(&[leader, origin]);
        askers.sort_by_key(|asker| (asker + SITES - leader % SITES) % SITES);
        askers.truncate(Committee::new(VALIDATORS).liars_max() + 1);
        let (epoch, sequence) = (cluster.epoch().config.number, Sequence(u64::MAX));
        for delay in (0..40).step_by(2).map(millis) {
            let (payment, dispersed) =
                (cluster.tagged_payment(TRANSFERS), cluster.overheard.batches_dispersed);
            cluster.submit(origin, &payment);
            cluster.run_for(delay);
            let request = Request::Batches { epoch, sequence, batches: vec![batch_of(&payment).id()] };
            for &asker in askers.iter().chain(&askers) {
                cluster.inject(asker, id(leader), &Message::Request(request.clone()));
            }
            settle(cluster, &[payment], PROMPTLY);
            assert!(cluster.overheard.batches_dispersed <= dispersed + 2);
        }
        assert!(cluster.overheard.batches_dispersed > 20, "no batch was dispersed again");
        cluster.run_for(PROMPTLY);
        for machine in cluster.everyone() {
            let buffered = cluster.status(machine).unwrap().buffered_bytes;
            assert!(buffered.contains(&("pool".into(), 0)), "{machine} still holds {buffered:?}");
        }
        assert_eq!(cluster.leader(), Some(leader));
    });
}

/// Nobody is named a withholder for a small batch, so the liar could otherwise have every proposal wait for a fetch.
#[test]
fn a_small_batch_is_carried_even_if_its_origin_has_dispersed_it() {
    in_sites(&[FaultModel::Byzantine], |cluster| {
        if !has_steady_leader(cluster) {
            return;
        }
        let (leader, [liar, _]) = (cluster.leader().unwrap(), far_origins(cluster));
        let (network, epoch, others) =
            (cluster.genesis.id(), cluster.epoch().config.number, cluster.others(&[leader, liar]));
        let groups =
            vec![RelayGroup { relays: others.iter().copied().map(id).collect(), rest: vec![id(leader)] }];
        let plan =
            Plan { start: 1, epoch, number: 0, dispersed: 0, round: Round(0), after: Plan::NO_VOTES, groups };
        cluster.inject(liar, id(leader), &Message::Plan(Box::new(plan)));
        for serial in 1..5 {
            let (payment, label) =
                (cluster.payment(1), Label { author: id(liar), start: 1, epoch, plan: 0, serial });
            let contents = Payload::Batch(batch_of(&payment), BatchNumber(serial))
                .contents(Time(0), &mut Default::default());
            for frame in Shard::cut(&network, cluster.pen(liar).key, label, contents) {
                cluster.inject(liar, id(leader), &Message::decode(&frame).unwrap());
            }
            settle(cluster, &[payment], PROMPTLY);
        }
        assert_eq!(fetched(cluster, &others), 0);
    });
}

/// The cluster fails the test if a relay is blamed for passing such shards on.
#[test]
fn an_origin_whose_shards_rebuild_differently_is_convicted_and_holds_nobody_up_for_long() {
    in_sites(&[FaultModel::Byzantine], |cluster| {
        let origins @ [liar, _] = far_origins(cluster);
        cluster.conspire(&[liar], &[Kind::Misdeal]);
        let payments = offer(cluster, &origins, 60);
        settle(cluster, &Vec::from_iter(payments.into_iter().skip(1).step_by(2)), PROMPTLY);
        assert!(
            cluster.honest().iter().any(|&judge| cluster.status(judge).unwrap().peers[liar].offences > 0)
        );
    });
}

/// The cluster fails the test if an origin is convicted of a forgery.
#[test]
fn relays_that_drop_or_forge_an_origins_shards_delay_it_only_at_first() {
    for kind in [Kind::DeadRelay, Kind::ForgingRelay] {
        in_sites(&[FaultModel::Byzantine], |cluster| {
            let origins = far_origins(cluster);
            let relays = cluster.others(&[origins[0], origins[1], cluster.leader().unwrap()]);
            // That makes both origins busy.
            offer(cluster, &origins, 100);
            cluster.conspire(&relays[relays.len() - 5..], &[kind]);
            load(cluster, &origins, SOON);
            load(cluster, &origins, PROMPTLY);
            assert_eq!(cluster.overheard.batches_dispersed, 160, "an origin was taken for a withholder");
        });
    }
}

/// Such an origin cannot get relays benched. It may be taken for a withholder, which must cost it little.
#[test]
fn relays_that_drop_the_shards_of_an_origin_that_is_not_busy_delay_it_only_at_first() {
    in_sites(&[FaultModel::Byzantine], |cluster| {
        let origins = far_origins(cluster);
        let relays = cluster.others(&[origins[0], origins[1], cluster.leader().unwrap()]);
        cluster.conspire(&relays[relays.len() - 5..], &[Kind::DeadRelay]);
        for within in [SOON, seconds(1)] {
            let (payments, began) = (offer(cluster, &origins, 30), cluster.now());
            settle(cluster, &payments, within);
            println!(
                "{} were dispersed, and the last took {:?}",
                cluster.overheard.batches_dispersed,
                cluster.now() - began
            );
        }
    });
}

#[test]
fn a_leader_that_leaves_out_a_busy_origins_dispersed_batches_is_replaced() {
    in_sites(&[FaultModel::Byzantine], |cluster| {
        let [victim, other] = far_origins(cluster);
        offer(cluster, &[victim], 50);
        let leader = cluster.leader().unwrap();
        if has_steady_leader(cluster) {
            cluster.impose(
                Rule::one_way(&cluster.others(&[leader]), &[leader], Effect::Lose).only(&[Topic::Proposal]),
            );
            cluster.impose(Rule::one_way(&[victim], &[leader], Effect::Lose).only(&[Topic::Batch]));
            lie_with(cluster, leader, |_, message| matches!(message, Message::Request(_)).then(Vec::new));
            let payments = offer(cluster, &[victim], 20);
            cluster.serve(&[other], seconds(1), SOON);
            settle(cluster, &payments, seconds(1));
            assert_ne!(cluster.leader(), Some(leader));
        }
    });
}

#[test]
fn dispersed_batches_outlast_their_leader_and_are_not_sent_again() {
    in_sites(&[FaultModel::Crash, FaultModel::Byzantine], |cluster| {
        let (origins, carried) = (far_origins(cluster), cluster.overheard.batches_carried);
        let leader = cluster.leader().unwrap();
        let mut payments = offer(cluster, &origins, 10);
        cluster.kill(leader);
        payments.extend(offer(cluster, &origins, 20));
        settle(cluster, &payments, seconds(1));
        assert_eq!(cluster.overheard.batches_dispersed, 30);
        assert!(cluster.overheard.batches_carried < carried + 10);
    });
}

#[test]
fn dispersal_goes_on_through_the_end_of_an_epoch() {
    in_sites(&[FaultModel::Byzantine], |cluster| {
        let (origins, epoch, member) = (far_origins(cluster), cluster.epoch().config.number, VALIDATORS - 1);
        let key = SecretKey::from_seed(&[9; 32]);
        let order =
            cluster.order(member, MemberOrder::rekey_validator(&cluster.genesis.id(), id(member), &key));
        cluster.submit(origins[0], &order);
        load(cluster, &origins, seconds(1));
        assert_eq!((cluster.epoch().config.number, cluster.overheard.batches_dispersed), (epoch.next(), 30));
    });
}

#[test]
fn dispersed_batches_that_the_leader_has_missed_are_sent_again_once_later_ones_commit() {
    in_sites(&[FaultModel::Byzantine], |cluster| {
        let (leader, [origin, _]) = (cluster.leader().unwrap(), far_origins(cluster));
        if has_steady_leader(cluster) {
            lie_with(cluster, leader, |_, message| matches!(message, Message::Lacking { .. }).then(Vec::new));
            let deaf = cluster.impose(
                Rule::one_way(&cluster.others(&[leader]), &[leader], Effect::Lose)
                    .only(&[Topic::Proposal, Topic::Batch]),
            );
            let payments = offer(cluster, &[origin], 12);
            cluster.run_for(millis(50));
            cluster.lift(deaf);
            offer(cluster, &[origin], 20);
            settle(cluster, &payments, PROMPTLY);
            assert_eq!(cluster.leader(), Some(leader));
        }
    });
}

/// A known issue. They do settle, but late.
#[test]
#[should_panic(expected = "the missed batches took")]
fn dispersed_batches_that_everybody_has_missed_are_sent_again_once_later_ones_commit() {
    in_sites(&[FaultModel::Byzantine], |cluster| {
        let (leader, [origin, _]) = (cluster.leader().unwrap(), far_origins(cluster));
        if has_steady_leader(cluster) {
            let deaf = cluster.impose(Rule::one_way(&[origin], &cluster.others(&[origin]), Effect::Lose));
            let payments = offer(cluster, &[origin], 12);
            // Its shards are forgotten by then, so nobody can mend them.
            cluster.run_for(millis(1100));
            cluster.lift(deaf);
            offer(cluster, &[origin], 20);
            let began = cluster.now();
            settle(cluster, &payments, seconds(2));
            assert_eq!(cluster.leader(), Some(leader));
            let taken = cluster.now() - began;
            assert!(taken <= PROMPTLY, "the missed batches took {taken:?}");
        }
    });
}

/// Each origin places so many holds in a turn, and the next one accepts `amount` of each that has committed.
fn hold_and_accept(
    cluster: &mut Cluster,
    origins: &[(MachineId, usize)],
    (turns, amount): (usize, u64),
    open: &mut Vec<(MachineId, Submission)>,
) {
    let send = |cluster: &mut Cluster, origin, line: Line| {
        let key = cluster.account_key(line.as_ref().actor()).clone();
        let submission = cluster.sign(&key, Action::Lines(vec![line]));
        cluster.submit(origin, &submission);
        submission
    };
    for _ in 0..turns {
        for (payee, hold) in
            Vec::from_iter(open.extract_if(.., |(payee, hold)| cluster.has_committed(*payee, hold)))
        {
            let Content { id, terms, action: Action::Lines(mut lines), .. } = hold.content else { continue };
            let hold = hold_id(terms.generation.unwrap(), lines[0].transfer.from, id, 0);
            (lines[0].detail.operation, lines[0].transfer.amount) =
                (Operation::Accept { hold, held: 2 }, amount);
            send(cluster, payee, lines.remove(0));
        }
        for (&(origin, count), &(payee, _)) in origins.iter().zip(origins.iter().cycle().skip(1)) {
            for _ in 0..count {
                let (accounts, until) = (
                    cluster.dice.sample((0..ACCOUNTS).map(AccountId), 2),
                    cluster.true_wall_clock() + seconds(20),
                );
                let transfer =
                    Transfer { from: accounts[0], to: accounts[1], amount: 2, reference: String::new() };
                let mut line = Line::new(Operation::Hold { until }, transfer);
                (line.detail.tag, line.detail.digest) =
                    (Some(cluster.dice.bytes()), Some(Digest(cluster.dice.bytes())));
                open.push((payee, send(cluster, origin, line)));
            }
        }
        cluster.run_for(millis(50));
    }
}

/// One of them has a member of its own, whose batches it never fetches.
#[test]
fn acceptances_cite_their_holds_and_validators_that_miss_some_payloads_soon_read_on() {
    let map = Some(Map::new(vec![vec![1, 20, 70], vec![20, 1, 60], vec![70, 60, 1]]));
    run(Setup { seed: seed(), map, segment_bytes: 16 << 20, ..lean("pbft", VALIDATORS) }, |cluster| {
        let everyone = cluster.everyone();
        cluster.serve(&everyone, seconds(3), SOON);
        let ([one, other], open) = (far_origins(cluster), &mut Vec::new());
        let (origins, deaf) = ([(one, 200), (other, 200), (one + SITES, 60)], [one + SITES, other + SITES]);
        let mut relayed = |cluster: &mut Cluster, load| {
            let before = cluster.overheard.shards_relayed;
            hold_and_accept(cluster, &origins, load, open);
            cluster.overheard.shards_relayed - before
        };
        relayed(cluster, (14, 1));
        let [in_part, in_full] = [1, 2].map(|amount| relayed(cluster, (8, amount)));
        assert!(in_full * 10 < in_part * 9 && fetched(cluster, &everyone) == 0, "{in_full} of {in_part}");

        let rule = cluster
            .impose(Rule::one_way(&cluster.others(&deaf), &deaf, Effect::Lose).only(&[Topic::Proposal]));
        relayed(cluster, (6, 2));
        cluster.lift(rule);
        relayed(cluster, (16, 2));
        let at_first = fetched(cluster, &everyone);
        relayed(cluster, (10, 2));
        assert!(
            at_first > 0 && fetched(cluster, &everyone) == at_first,
            "{at_first}, then {}",
            fetched(cluster, &everyone)
        );
        assert!(deaf.iter().all(|&its| cluster.height(its).unwrap().0 + 20 > cluster.newest().height.0));
    });
}
