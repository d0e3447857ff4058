//! A liar passes on a true quorum of HotStuff *timeouts*, as a relay would pass on votes. A validator that took it
//! for a quorum of votes would save it as its lock, and never commit again.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;
use std::time::Duration;

use switchyard_engine::wire::Message;

use crate::fixture::*;

const RELAY: MachineId = 0;
const TIMEOUT: u8 = 2;

/// The liars fill a run of HotStuff's turns. They use only their own keys and what is sent to them.
/// `round_trip` is the true one between two machines, which a liar hides by lying in its heartbeats' echoes.
fn attack(
    mut cluster: Cluster,
    (liars, stride): (usize, usize),
    round_trip: impl Fn(MachineId, MachineId) -> Duration + Clone + 'static,
    sends_the_quorum: bool,
) {
    let (size, committee) = (cluster.setup.validators, cluster.genesis.committee());
    let liars: Vec<_> = (0..liars).map(|turn| turn * stride % size).collect();
    let honest = cluster.others(&liars);
    let is_mute = Rc::new(Cell::new(false));
    for &liar in &liars {
        let (is_mute, round_trip) = (is_mute.clone(), round_trip.clone());
        let lie = move |_: &mut liars::Pen, to: ValidatorId, mut message: Message| {
            match &mut message {
                Message::Heartbeat(heartbeat) => {
                    heartbeat.echo = heartbeat.echo.map(|echo| echo + round_trip(liar, to.index()))
                }
                Message::Note { .. } | Message::Vote { .. } | Message::Quorum { .. } if is_mute.get() => {
                    return Vec::new();
                }
                _ => {}
            }
            vec![message]
        };
        cluster.corrupt(liar, Box::new(lie));
    }
    cluster.settle(honest[0], &honest, SOON);

    // Any member can end an epoch. They do so until two of them lead its first two rounds.
    for attempt in 0.. {
        assert!(attempt < 60, "the liars never came first");
        for _ in 0..50 + cluster.dice.below(10) {
            cluster.pay(honest[0]);
            cluster.run_for(millis(100));
        }
        cluster.run_for(millis(300));
        let (next, rejoin) = (cluster.epoch().config.number.next(), cluster.rejoin_order(RELAY));
        cluster.submit(RELAY, &rejoin);
        cluster.expect("an epoch begins", SOON, |cluster| cluster.epoch().config.number == next);
        let first = cluster.epoch().config.first_leader.index();
        if liars.contains(&first) && liars.contains(&((first + stride) % size)) {
            break;
        }
    }
    is_mute.set(true);
    cluster.run_for(seconds(1));
    let (epoch, height) = (cluster.epoch().config.number, cluster.newest().height);

    // A client pays, and the first leader proposes nothing. The relay waits for enough equal timeouts.
    let needed = committee.quorum(FaultModel::Byzantine) - liars.len();
    let mut timeouts = HashMap::<Statement, BTreeMap<ValidatorId, (Time, Signature)>>::new();
    cluster.pay(honest[0]);
    let heard = |votes: &BTreeMap<ValidatorId, (Time, Signature)>, now: Time| -> Vec<_> {
        let has_arrived =
            |signer: ValidatorId, sent: Time| now > sent + round_trip(signer.index(), RELAY) / 2;
        let arrived = votes.iter().filter(|(signer, (sent, _))| has_arrived(**signer, *sent));
        arrived.map(|(signer, (_, signature))| (*signer, *signature)).collect()
    };
    let found = cluster.run_until(SOON, |cluster| {
        if let Some(Message::Note { epoch: its, note, .. }) = cluster.overheard.about(Topic::Note).next_back()
            && let [vote] = note.votes[..]
            && (*its, vote.statement.slot.kind) == (epoch, TIMEOUT)
            && honest.contains(&vote.signer.index())
        {
            timeouts
                .entry(vote.statement)
                .or_default()
                .entry(vote.signer)
                .or_insert((cluster.now(), vote.signature));
        }
        timeouts.values().any(|votes| votes.len() >= needed && heard(votes, cluster.now()).len() >= needed)
    });
    assert!(found, "no equal timeouts");
    let now = cluster.now();
    let (&statement, votes) = timeouts.iter().find(|(_, votes)| heard(votes, now).len() >= needed).unwrap();
    let mut signatures = heard(votes, now);
    signatures
        .extend(liars.iter().map(|&liar| (id(liar), cluster.pen(liar).sign(epoch, statement).signature)));
    signatures.sort();
    let passed_on = Message::Quorum { epoch, quorum: Quorum { statement, signatures } };
    println!("epoch {epoch}, height {height}: the relay has a quorum of {:?}", statement.slot);
    for &victim in honest.iter().filter(|_| sends_the_quorum) {
        cluster.inject(RELAY, id(victim), &passed_on);
    }

    cluster.run_for(millis(2100));
    liars.iter().for_each(|&liar| cluster.kill(liar));
    cluster.set_load(Some(millis(500)));
    cluster.run_for(seconds(if sends_the_quorum { 120 } else { 10 }));
    assert!(cluster.newest().height > height, "nothing commits, with all honest validators up");
}

fn at_one_site() -> Cluster {
    quiet(Setup { seed: seed(), delay_max: Duration::from_micros(50), ..Setup::new("hotstuff", 10) })
}

#[test]
fn hotstuff_goes_on_after_a_liar_passes_on_timeouts() {
    attack(at_one_site(), (2, 3), |_, _| Duration::ZERO, true);
}

#[test]
fn hotstuff_goes_on_among_liars_who_pass_on_no_timeouts() {
    attack(at_one_site(), (2, 3), |_, _| Duration::ZERO, false);
}

fn on_the_reference_network(liars: usize, sends_the_quorum: bool) {
    let wan = wan5();
    let round_trip = move |one: MachineId, other: MachineId| millis(wan[one % 5][other % 5]);
    attack(on_wan5("hotstuff", seed()), (liars, 18), round_trip, sends_the_quorum);
}

#[test]
fn hotstuff_goes_on_after_16_liars_pass_on_timeouts_at_49_on_wan5() {
    on_the_reference_network(16, true);
}

#[test]
#[ignore = "slow"]
fn hotstuff_goes_on_after_7_liars_pass_on_timeouts_at_49_on_wan5() {
    on_the_reference_network(7, true);
}

#[test]
fn hotstuff_goes_on_among_liars_who_pass_on_no_timeouts_at_49_on_wan5() {
    on_the_reference_network(16, false);
}
