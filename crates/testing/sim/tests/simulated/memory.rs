//! Weighs a flooded engine with the allocator, so that nothing rests on the engine's own count of its buffers.

use switchyard_engine::wire::{BatchNumber, Message, WireNote};

use crate::allocator::weigh;
use crate::fixture::*;

const LIAR: MachineId = 3;
const VICTIM: MachineId = 1;
/// Several times what one peer may have an engine keep.
const FLOOD_BYTES: usize = 24 << 20;

/// Makes the message of a turn.
type Flood = fn(&mut Cluster, u64) -> Message;

/// The bytes that the victim's engine holds once the liar has sent it `flood`.
fn weight_after(protocol: &'static str, flood: Option<Flood>) -> usize {
    let mut cluster = quiet(Setup { is_cramped: true, ..lean(protocol, 4) });
    cluster.settle(VICTIM, &cluster.everyone(), SOON);
    // Nothing is ordered meanwhile, so whatever the victim takes it must keep.
    cluster.impose(Rule::between(&[VICTIM], &[0, 2], Effect::Lose));
    cluster.impose(Rule::one_way(&[VICTIM], &[LIAR], Effect::Lose));
    let mut sent = 0;
    for turn in 0..20_000 {
        let Some(flood) = flood.filter(|_| sent < FLOOD_BYTES) else { break };
        let message = flood(&mut cluster, turn);
        sent += message.encode().len();
        cluster.inject(LIAR, id(VICTIM), &message);
        cluster.run_for(millis(1) / 10);
    }
    cluster.run_for(millis(50));
    let engine = cluster.take_engine(VICTIM);
    // The cluster's verdicts share the bytes of every checked batch, which would then weigh nothing.
    drop(cluster);
    weigh(engine)
}

fn made_up(cluster: &mut Cluster, turn: u64) -> Statement {
    let slot = Slot { kind: SEAL, round: Round(turn), sequence: Sequence(10 + turn % 4000) };
    Statement { slot, subject: Digest(cluster.dice.bytes()), ..last_seal(cluster) }
}

#[test]
fn a_flood_of_any_kind_leaves_no_more_in_memory_than_its_senders_share() {
    let floods: [(&str, Flood); 5] = [
        ("large batches", |cluster, _| {
            Message::Batch(batch_of(&cluster.largest_payment()), BatchNumber::default())
        }),
        ("small batches", |cluster, _| Message::Batch(batch_of(&cluster.payment(1)), BatchNumber::default())),
        ("batches that nobody asked for", |cluster, _| {
            Message::Fetched(batch_of(&cluster.largest_payment()), BatchNumber::default())
        }),
        ("votes", |cluster, turn| {
            let statement = made_up(cluster, turn);
            vote(cluster, LIAR, EpochNumber(1), statement)
        }),
        ("notes for the next epoch", |_, _| {
            let note = WireNote { body: vec![1; 1_000], ..WireNote::default() };
            Message::Note { epoch: EpochNumber(2), note, mark: None }
        }),
    ];
    for protocol in ["pbft", "hotstuff"] {
        let budget = Setup { is_cramped: true, ..lean(protocol, 4) }.budget();
        let idle = weight_after(protocol, None);
        let allowed = idle + budget.pool_bytes_per_peer + PEER_MESSAGES_BYTES_MAX;
        for (name, flood) in floods {
            let weight = weight_after(protocol, Some(flood));
            assert!(
                weight <= allowed,
                "{protocol} holds {weight} bytes after a flood of {name}, over {allowed}"
            );
            let is_seen = name != "large batches" || weight > idle + limits::BATCH_BYTES_MAX / 2;
            assert!(is_seen, "the batches that {protocol} keeps are not weighed");
        }
    }
}
