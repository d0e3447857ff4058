//! Liars and clients that try to fill an honest validator's memory.

use switchyard_engine::budget::{Budget, CAP_BYTES_DEFAULT};
use switchyard_engine::wire::{BatchNumber, Message, Request, WireNote};
use switchyard_types::limits::SUBMISSION_TRANSFERS_MAX;

use crate::fixture::*;

const LIAR: MachineId = 3;

/// A well signed vote for a made-up proposal, near or far ahead in round, sequence or epoch.
fn future_vote(cluster: &mut Cluster, real: &Message) -> Message {
    let Message::Vote { epoch, mut statement, mark, .. } = *real else { unreachable!() };
    let pen = cluster.pen(LIAR);
    let mut ahead = |number: u64| {
        let near = pen.dice.below(1_000) as u64;
        number.saturating_add(pen.dice.pick(&[0, 0, 1, near, 1_000_000 + near, u64::MAX]))
    };
    let epoch = EpochNumber(ahead(epoch.0));
    statement.slot.round.0 = ahead(statement.slot.round.0);
    statement.slot.sequence.0 = ahead(statement.slot.sequence.0);
    statement.slot.kind = pen.dice.below(4) as u8;
    statement.subject = Digest(pen.dice.bytes());
    let vote = pen.sign(epoch, statement);
    match pen.dice.percent(80) {
        true => Message::Vote { epoch, statement, signature: vote.signature, mark },
        false => Message::Note {
            epoch,
            note: WireNote { body: vec![1; 1_000], votes: vec![vote], ..WireNote::default() },
            mark: None,
        },
    }
}

#[test]
fn a_flood_of_future_votes_stays_within_its_senders_share() {
    on_byzantine_protocols(4, |cluster| {
        let real = cluster.overheard.about(Topic::Seal).next_back().unwrap().clone();
        let before = buffered_bytes(cluster, 0);
        for _ in 0..10 {
            for _ in 0..1_500 {
                let vote = future_vote(cluster, &real);
                cluster.inject(LIAR, id(0), &vote);
            }
            cluster.run_for(millis(100));
            assert!(buffered_bytes(cluster, 0) <= before + PEER_MESSAGES_BYTES_MAX);
            cluster.settle(0, &[0, 1, 2], SOON);
        }
        assert!(cluster.status(0).unwrap().counters.frames_dropped > 0);
    });
}

#[test]
fn a_flood_of_large_batches_and_requests_neither_breaks_the_cap_nor_starves_a_laggard() {
    on_byzantine_protocols(4, |cluster| {
        let share = Budget::new(CAP_BYTES_DEFAULT, cluster.genesis.committee()).unwrap().pool_bytes_per_peer;
        cluster.kill(2);
        all_settle(cluster, &[0, 1]);
        cluster.restart(2);
        let request =
            Message::Request(Request::Stretch { epoch: EpochNumber(1), after: Sequence(0), gap: None });
        let mut sent = 0;
        while sent < 2 * share {
            let payments: Vec<_> = (0..3).map(|_| cluster.payment(SUBMISSION_TRANSFERS_MAX)).collect();
            let batch = Batch::of(&payments).unwrap();
            sent += batch.bytes().len();
            cluster.inject(LIAR, id(2), &Message::Batch(batch, BatchNumber::default()));
            cluster.inject(LIAR, id(0), &request);
            cluster.inject(LIAR, id(1), &request);
        }
        for _ in 0..20 {
            cluster.run_for(millis(5));
            assert!(buffered_bytes(cluster, 2) <= share + (1 << 20));
        }
        cluster.expect_voting(&[2], SOON);
        all_settle(cluster, &[0, 1, 2]);
    });
}

#[test]
fn validators_that_are_flooded_together_take_little_more_than_the_window_holds() {
    on_every_protocol(4, |cluster| {
        let everyone = cluster.everyone();
        let hold = cluster.impose(Rule::one_way(&everyone, &everyone, Effect::Lose).only(&[Topic::Seal]));
        for _ in 0..40 {
            for &machine in &everyone {
                if cluster.takes_submissions(machine) {
                    let payment = cluster.largest_payment();
                    cluster.submit(machine, &payment);
                }
            }
            cluster.run_for(millis(5));
        }
        assert!(everyone.iter().all(|&machine| !cluster.takes_submissions(machine)));
        assert!((1 << 19..3 << 20).contains(&buffered_bytes(cluster, 0)));
        cluster.lift(hold);
        all_settle(cluster, &everyone);
    });
}
