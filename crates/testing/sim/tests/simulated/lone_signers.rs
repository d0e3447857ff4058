//! A narrow quorum locks its one honest signer on a proposal whose batch nobody else holds. Every later view starts
//! from that lock. A large batch is asked of one signer at a time, and honest leaders fail while the liars are tried.

use std::time::Duration;

use switchyard_engine::wire::{BatchNumber, Message};
use switchyard_protocol::Panel;
use switchyard_types::limits::SUBMISSION_TRANSFERS_MAX;

use crate::fixture::*;

const LEADER: MachineId = 0;
const PREPARE: u8 = 1;
const ONE_WAY: Duration = millis(40);

/// The hidden batch has so many `transfers`. Returns how long the next payment waits.
fn wait_behind(validators: usize, transfers: usize) -> Duration {
    let mut cluster = evenly_spread("panel", validators, ONE_WAY);
    assert_eq!((cluster.leader(), cluster.status(1).unwrap().round), (Some(LEADER), Round(0)));
    let (liars_max, epoch) = (cluster.genesis.committee().liars_max(), cluster.epoch().config.number);
    let (liars, stooge): (Vec<_>, _) = ((0..liars_max).collect(), liars_max);
    silence_engines(&mut cluster, &liars);
    let (honest, seal) = (cluster.others(&liars), last_seal(&cluster));
    let members: ValidatorSet = (0..=stooge).map(id).collect();
    let (mut parent, mut sequence) = (seal.subject, seal.slot.sequence);
    let mut propose = |cluster: &mut Cluster, to: &[MachineId], seating: (Panel, Option<Panel>), batches| {
        let (round, proposer, memo, time) =
            (Round(0), id(LEADER), encode(&seating), cluster.true_wall_clock());
        sequence = sequence.next();
        let proposal =
            Proposal::new(ProposalContent { parent, sequence, round, proposer, time, memo, batches });
        parent = proposal.id();
        to.iter().for_each(|&to| cluster.inject(LEADER, id(to), &offer(epoch, &proposal)));
        Statement {
            slot: Slot { kind: PREPARE, round, sequence },
            subject: parent,
            claim: Claim::Panel(members),
        }
    };
    propose(&mut cluster, &honest, (None, Some(Some(members))), Vec::new());
    cluster.run_for(ONE_WAY * 4);
    let batch = batch_of(&junk(&mut cluster, transfers));
    let named = vec![BatchRef { id: batch.id(), source: id(LEADER) }];
    cluster.inject(LEADER, id(stooge), &Message::Batch(batch, BatchNumber::default()));
    let hidden = propose(&mut cluster, &[stooge], (Some(members), None), named);
    for &liar in &liars {
        let prepare = vote(&mut cluster, liar, epoch, hidden);
        cluster.inject(liar, id(stooge), &prepare);
    }

    let (payment, since) = (cluster.pay(honest[1]), cluster.now());
    cluster.run_until(seconds(60), |cluster| cluster.is_final(&payment));
    let status = cluster.status(honest[1]).unwrap();
    println!(
        "after {:?}, view {} has had {} changes of leader",
        cluster.now() - since,
        status.round,
        status.counters.leader_changes
    );
    cluster.now() - since
}

/// The leader shows a prepared block to one honest validator alone, and then answers no probe.
#[test]
fn a_lone_seal_does_not_keep_an_idle_network_from_answering_reads() {
    let (mut cluster, stooge) = (evenly_spread("pbft", 4, ONE_WAY), 1);
    assert_eq!(cluster.leader(), Some(LEADER));
    lie_with(&mut cluster, LEADER, |_, message| {
        matches!(message, Message::Note { .. } | Message::Vote { .. } | Message::Attestation { .. })
            .then(Vec::new)
    });
    let (seal, epoch) = (last_seal(&cluster), cluster.epoch().config.number);
    let batch = batch_of(&cluster.largest_payment());
    let (round, sequence) = (Round(0), seal.slot.sequence.next());
    let proposal = Proposal::new(ProposalContent {
        parent: seal.subject,
        sequence,
        round,
        proposer: id(LEADER),
        time: cluster.true_wall_clock(),
        memo: Vec::new(),
        batches: vec![BatchRef { id: batch.id(), source: id(LEADER) }],
    });
    for to in [stooge, 2] {
        cluster.inject(LEADER, id(to), &Message::Batch(batch.clone(), BatchNumber::default()));
        cluster.inject(LEADER, id(to), &offer(epoch, &proposal));
    }
    let slot = Slot { kind: PREPARE, round, sequence };
    let prepare =
        vote(&mut cluster, LEADER, epoch, Statement { slot, subject: proposal.id(), claim: Claim::None });
    cluster.inject(LEADER, id(stooge), &prepare);
    cluster.run_for(ONE_WAY * 5);
    assert_eq!(last_seal(&cluster).subject, proposal.id());
    let since = cluster.now();
    loop {
        let read = cluster.read(3);
        cluster.expect("the read is answered", SOON, |cluster| cluster.answer(read).is_some());
        if cluster.answer(read) != Some(Answer::Behind) {
            println!("answered after {:?}\n{cluster}", cluster.now() - since);
            break;
        }
        assert!(cluster.now() - since < SOON, "reads are still refused\n{cluster}");
    }
}

#[test]
fn a_large_batch_that_one_honest_validator_holds_stalls_nobody_for_long() {
    let wait = wait_behind(49, SUBMISSION_TRANSFERS_MAX);
    assert!(wait < SOON, "a payment waited {wait:?}");
}

#[test]
fn control_a_small_batch_that_one_honest_validator_holds_is_soon_fetched() {
    assert!(wait_behind(49, 1) < SOON);
}
