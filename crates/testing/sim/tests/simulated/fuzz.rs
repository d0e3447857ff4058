//! One validator sends the others arbitrary bytes, and real frames with bytes or fields changed.

use switchyard_engine::wire::{
    BatchNumber, Label, LadenNote, Message, Payload, Plan, RelayGroup, Request, Shard,
};

use crate::fixture::*;
use crate::relays::among_relays;

const LIAR: MachineId = 3;
const SEEDS: u64 = 3;
const BURSTS: usize = 40;
const FRAMES_PER_BURST: usize = 60;

fn send_burst(cluster: &mut Cluster, liar: MachineId) {
    let honest = cluster.others(&[liar]);
    for _ in 0..FRAMES_PER_BURST {
        let mut pen = cluster.pen(liar);
        let (mut message, to) = (pen.overheard.any_message(pen.dice).unwrap(), id(pen.dice.pick(&honest)));
        for _ in 0..pen.dice.below(4) {
            message = liars::mutate(&mut pen, message);
        }
        let frame = message.encode().to_vec();
        let frame = if pen.dice.percent(50) { liars::garble(pen.dice, frame) } else { frame };
        cluster.inject_bytes(liar, to, frame.into());
    }
}

#[test]
fn no_frame_stops_a_validator_or_the_chain() {
    for (seed, protocol) in (0..SEEDS).flat_map(|seed| [(seed, "pbft"), (seed, "hotstuff")]) {
        run(Setup { seed, ..Setup::new(protocol, 4) }, |cluster| {
            cluster.set_load(Some(millis(100)));
            for burst in 0..BURSTS {
                // Restarts put recovery, catch-up and changes of leader among the frames to work from.
                let machine = burst / 10 % LIAR;
                match burst % 10 {
                    2 => cluster.kill(machine),
                    7 => cluster.restart(machine),
                    _ => {}
                }
                send_burst(cluster, LIAR);
                cluster.run_for(millis(100));
            }
            cluster.expect_voting(&[0, 1, 2], SOON);
            all_settle(cluster, &[0, 1, 2]);
        });
    }
}

/// A calm network sends no manifest, so the liars show queues to all but the leader, and everybody reports those.
#[test]
fn no_manifest_or_holdings_stop_a_validator_or_the_chain() {
    for (seed, protocol) in (0..SEEDS).flat_map(|seed| [(seed, "pbft"), (seed, "hotstuff")]) {
        run(Setup { seed, ..Setup::new(protocol, 7) }, |cluster| {
            let liars = cluster.others(&[cluster.leader().unwrap()])[..2].to_vec();
            for &liar in &liars {
                let lie = |pen: &mut liars::Pen, _, message| match &message {
                    Message::Heartbeat(heartbeat) if heartbeat.holdings.is_empty() => vec![message],
                    Message::Heartbeat(_)
                    | Message::FetchedManifest { .. }
                    | Message::Request(Request::Manifest { .. }) => vec![liars::mutate(pen, message)],
                    _ => vec![message],
                };
                cluster.corrupt(liar, Box::new(lie));
            }
            let mut is_fetched = false;
            for burst in 0..BURSTS {
                let (liar, leader) = (liars[burst % 2], cluster.leader().unwrap());
                let queue: Vec<_> = (0..20).map(|_| batch_of(&cluster.payment(1))).collect();
                let batches: Vec<_> = queue.iter().map(Batch::id).collect();
                let answer = Message::FetchedManifest { origin: id(liars[0]), batches: batches.clone() };
                for to in cluster.others(&[liar, leader]) {
                    queue.iter().for_each(|its| {
                        cluster.inject(liar, id(to), &Message::Batch(its.clone(), BatchNumber::default()))
                    });
                    for mut message in [Message::Manifest(batches.clone()), answer.clone()] {
                        if cluster.dice.percent(30) {
                            message = liars::mutate(&mut cluster.pen(liar), message);
                        }
                        cluster.inject(liar, id(to), &message);
                    }
                }
                cluster.run_for(millis(200));
                let is_request = |its: &Message| matches!(its, Message::Request(Request::Manifest { .. }));
                is_fetched |= cluster.overheard.about(Topic::Other).any(is_request);
            }
            assert!(is_fetched, "no leader has asked for a manifest");
            all_settle(cluster, &cluster.honest());
        });
    }
}

/// A plan, and a damaged payload in well-signed shards, of which a few are then changed. So the damage gets past the
/// check of the shards, to the code that rebuilds and reads a payload.
fn damaged_dispersal(cluster: &mut Cluster, liar: MachineId) -> Vec<Message> {
    let (network, epoch, batch) =
        (cluster.genesis.id(), cluster.epoch().config.number, batch_of(&junk(cluster, 60)));
    let groups =
        vec![RelayGroup { relays: cluster.everyone().into_iter().map(id).collect(), rest: Vec::new() }];
    let mut pen = cluster.pen(liar);
    let Some(Message::Note { note, mark, .. }) = pen.overheard.about(Topic::Proposal).next_back().cloned()
    else {
        panic!("nothing has been proposed")
    };
    let (start, round, serial) =
        (pen.dice.number(), note.proposals[0].round, pen.dice.pick(&[1, 100, u64::MAX]));
    let plan = Plan { start, epoch, number: 0, dispersed: 0, round, after: Sequence(0), groups };
    let payload = match pen.dice.below(4) {
        3 => Payload::Batch(batch, BatchNumber(pen.dice.number())),
        count => Payload::Note(LadenNote { note, mark, batches: vec![batch; count] }),
    };
    let contents = [
        liars::garble(pen.dice, payload.contents(Time(0), &mut Default::default())),
        vec![0; pen.dice.below(2)],
    ]
    .concat();
    let label = Label { author: pen.me, start, epoch, plan: 0, serial };
    let frames =
        if contents.is_empty() { Vec::new() } else { Shard::cut(&network, pen.key, label, contents) };
    let shards =
        pen.dice.sample(frames, usize::MAX).into_iter().map(|frame| Message::decode(&frame).unwrap());
    let messages = [Message::Plan(Box::new(plan))].into_iter().chain(shards);
    messages
        .map(|message| if pen.dice.percent(10) { liars::mutate(&mut pen, message) } else { message })
        .collect()
}

/// A validator soon convicts the liar and hears no more, so each is sent other damage, by one leader after another.
#[test]
fn no_shard_or_plan_of_a_leader_stops_a_validator_or_the_chain() {
    among_relays(&[FaultModel::Byzantine], |cluster| {
        for _ in 0..cluster.genesis.committee().liars_max() {
            let liar = cluster.leader().unwrap();
            cluster.witness.faulty.insert(id(liar));
            for victim in cluster.honest() {
                for message in (0..3).flat_map(|_| damaged_dispersal(cluster, liar)).collect::<Vec<_>>() {
                    cluster.inject(liar, id(victim), &message);
                }
            }
            send_burst(cluster, liar);
            cluster.serve(&cluster.honest(), seconds(1), SOON);
        }
    });
}
