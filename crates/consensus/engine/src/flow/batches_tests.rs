//! What a fetched batch costs a validator that has a backlog.

use switchyard_types::{Build, Genesis, TestKey, TestNetwork, Tip};

use super::*;
use crate::budget::{Budget, CAP_BYTES_DEFAULT};
use crate::chain::tree::Backing;
use crate::wire::{BatchNumber, Heartbeat, Plan, Position, RelayGroup};

pub(super) const KEYS: TestNetwork = TestNetwork::new(1, 1, 0);
const NOW: Time = Time(0);
const ME: ValidatorId = ValidatorId(0);
const LEADER: ValidatorId = ValidatorId(1);
const BACKLOG: usize = 100;

/// One of four, at the genesis, whose peers are at `height`.
pub(super) fn laggard(height: Height) -> Core {
    laggard_from(height, |genesis| genesis, None)
}

fn laggard_from(height: Height, edit: impl Fn(Genesis) -> Genesis, checkpoint: Option<Checkpoint>) -> Core {
    let committee = Committee::new(4);
    let (name, model) = ("raft", FaultModel::Crash);
    let start = |_| unreachable!("it does not vote");
    let config = Config {
        me: ME,
        key: KEYS.key(TestKey::Validator(ME)),
        protocols: vec![Protocol { name, model, votes: &[], panel_votes: &[], steady_leader: true, start }],
        budget: Budget::new(CAP_BYTES_DEFAULT, committee).unwrap(),
        proposal_interval_min: ms(0),
        interval_floor: crate::INTERVAL_FLOOR,
        verifiers: 1,
        nonce: 1,
        earlier_start: None,
        release: Build::THIS,
        secret: 2,
        vouched: false,
        trusts_backups: false,
        wall_clock: Timestamp(0),
    };
    let genesis = edit(KEYS.genesis(committee, name, model, Timestamp(0)));
    let epochs = EpochChain::new(&genesis);
    let tip = Tip { header: genesis.header(), anchor: epochs.current().origin() };
    let (uncertified, evidence, amnesia) = Default::default();
    let mut core = Core::new(
        NOW,
        config,
        Recovered {
            epochs,
            tip,
            checkpoint,
            uncertified,
            evidence,
            amnesia,
            marked: Mark::default(),
            standstill: None,
        },
    );
    let own = core.chain.position();
    let heartbeat = Heartbeat { position: Position { height, ..own }, ..Heartbeat::default() };
    for peer in core.peers.others() {
        core.peers.set_link(NOW, peer, true);
        core.peers.hear(NOW, peer);
        core.peers.take_heartbeat(NOW, peer, &heartbeat, own);
    }
    core.peers.refresh(NOW, false);
    core
}

fn follow_carrying_leader(core: &mut Core) {
    let group = RelayGroup { relays: vec![ValidatorId(2), ValidatorId(3)], rest: vec![ME, LEADER] };
    let (epoch, round, after) = (core.epoch_number(), Round(0), Sequence(0));
    core.epoch.last_proposer = Some(LEADER);
    core.on_plan(
        LEADER,
        Plan { start: 0, epoch, number: 1, dispersed: 0, round, after, groups: vec![group] },
    );
    assert!(core.is_carrying());
}

/// Gives `core` final proposals and then their batches. Returns how often those made it go through the proposals.
fn passes_to_take_backlog(core: &mut Core) -> usize {
    let batches: Vec<_> =
        (0..BACKLOG).map(|fill| Batch::new(vec![fill as u8; 100].into()).unwrap()).collect();
    let (tree, pool) = (&mut core.chain.tree, &mut core.mempool.pool);
    let mut parent = tree.anchor.clone();
    for batch in &batches {
        let proposal = Proposal::new(ProposalContent {
            parent: parent.id,
            sequence: parent.sequence.next(),
            round: Round(0),
            proposer: LEADER,
            time: Timestamp(0),
            memo: Vec::new(),
            batches: vec![BatchRef { id: batch.id(), source: LEADER }],
        });
        parent = proposal.anchor();
        tree.want(NOW, parent.id, parent.sequence, Backing::Certificate, ValidatorSet::default());
        tree.insert(NOW, proposal, pool);
    }
    tree.advance(NOW, pool, false);
    tree.passes.set(0);
    for batch in batches {
        let id = batch.id();
        core.on_frame(LEADER, &Message::Fetched(batch, BatchNumber::default()).encode());
        assert!(core.mempool.pool.get(id).is_some());
    }
    core.chain.tree.passes.get()
}

#[test]
fn a_fetched_batch_costs_a_pass_over_the_backlog_only_if_its_origin_could_be_named() {
    let (near, far) = (Height(BACKLOG as u64), Height(1000));
    for (height, is_carried, passes) in
        [(far, false, 0), (far, true, 0), (near, false, 0), (near, true, BACKLOG)]
    {
        let mut core = laggard(height);
        if is_carried {
            follow_carrying_leader(&mut core);
        }
        assert_eq!(passes_to_take_backlog(&mut core), passes, "peers at {height}, carried: {is_carried}");
    }
}

#[test]
fn a_laggard_names_no_origin_for_batches_that_were_proposed_before_its_link_had_settled() {
    let batch = BatchRef { id: Batch::new(vec![0].into()).unwrap().id(), source: LEADER };
    for (age, is_named) in [(ms(5000), false), (ms(200), true)] {
        let mut core = laggard(Height(BACKLOG as u64));
        for commit in [ms(3000), ms(3100)] {
            core.now = NOW + commit;
            core.name_withholder(batch, Some(age));
        }
        assert_eq!(core.mempool.quarantine.is_named(core.now, LEADER), is_named, "{age:?}");
    }
}

#[test]
fn a_validator_whose_quorum_needs_a_peer_that_is_far_ahead_says_how_far() {
    let mut core = laggard(Height(0));
    core.peers.committee().validators().for_each(|validator| core.peers[validator].voting = true);
    core.peers[LEADER].position.height = Height(17_000);
    assert_eq!(core.status(NOW, None).network_height, Height(0));
    core.peers.set_link(NOW, ValidatorId(3), false);
    assert_eq!(core.status(NOW, None).network_height, Height(17_000));
}

/// A leader owes only what a quorum holds, so a peer that forgot the lease would let a censor serve the queue in shares.
#[test]
fn a_busy_origin_keeps_its_room_through_a_peers_restart() {
    for version in [FormatVersion::V3, FormatVersion::NEWEST] {
        let found = |genesis| Genesis { version: version.0.into(), ..genesis };
        let mut core = laggard_from(Height(0), found, None);
        let id = Batch::new(vec![1; 100_000].into()).unwrap().id();
        (0..100).for_each(|_| core.mempool.pool.credit.note_commit(BatchRef { id, source: LEADER }));
        let leased = core.mempool.pool.credit.leased_bytes(LEADER);
        assert!(leased > 0);

        let mut outputs = Vec::new();
        core.outbox.want_checkpoint();
        core.save(|| None);
        core.outbox.drain_into(&mut outputs);
        let checkpoint = outputs.into_iter().find_map(|output| match output {
            Output::Write { mut records, .. } => match records.pop()? {
                Record::Checkpoint(checkpoint) => Some(checkpoint),
                _ => None,
            },
            _ => None,
        });
        let mut restarted = laggard_from(Height(0), found, Some(checkpoint.unwrap()));
        assert_eq!(restarted.recovery.amnesia(), None);
        let credit = &mut restarted.mempool.pool.credit;
        credit.pass_time(Timestamp(0) + limits::ID_LATE_MAX);
        assert_eq!(credit.leased_bytes(LEADER), leased);
        credit.pass_time(Timestamp(0) + 2 * limits::ID_LATE_MAX);
        assert_eq!(credit.leased_bytes(LEADER), 0);
    }
}
