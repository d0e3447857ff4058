//! A PBFT leader that fills its followers' room with forks, and then falls silent.

use switchyard_engine::budget::{PINNED_BYTES_MAX, PROPOSALS_BYTES_MAX};
use switchyard_engine::wire::{Message, WireNote};
use switchyard_types::limits::{MEMO_BYTES_MAX, PROPOSAL_BYTES_MAX};

use crate::fixture::*;

const PRE_PREPARE: u8 = 0;
/// How far beyond its tip a follower takes offers.
const WINDOW: usize = 128;

/// A chain on the newest certified proposal, with one proposal for each memo and list of batches.
fn fork(cluster: &Cluster, parts: impl Iterator<Item = (Vec<u8>, Vec<BatchRef>)>) -> Vec<Proposal> {
    let Some(Message::Vote { statement, .. }) = cluster.overheard.about(Topic::Seal).next_back() else {
        panic!("a payment has settled")
    };
    let (mut parent, Slot { round, mut sequence, .. }) = (statement.subject, statement.slot);
    // Too old to get a vote, so that no certificate clears it away.
    let (proposer, time) = (id(cluster.leader().unwrap()), Timestamp(0));
    let link = |(memo, batches)| {
        sequence = sequence.next();
        let content = ProposalContent { parent, sequence, round, proposer, time, memo, batches };
        let proposal = Proposal::new(content);
        parent = proposal.id();
        proposal
    };
    parts.map(link).collect()
}

fn offer(cluster: &mut Cluster, to: MachineId, proposal: &Proposal) {
    let note = WireNote { body: vec![PRE_PREPARE], proposals: vec![proposal.clone()], ..WireNote::default() };
    let message = Message::Note { epoch: EpochNumber(1), note, mark: None };
    cluster.inject(proposal.proposer.index(), id(to), &message);
}

#[test]
fn a_leader_cannot_fill_the_tree_with_the_ancestors_of_its_offers() {
    run(Setup::new("pbft", 4), |cluster| {
        cluster.run_for(seconds(1));
        let liar = cluster.leader().unwrap();
        let victims = cluster.others(&[liar]);
        // The short memos come last, to take up the last few bytes.
        let memo = |length| vec![length as u8; if length > 24 { MEMO_BYTES_MAX } else { 0 }];
        let parts = |length| std::iter::repeat_n((memo(length), Vec::new()), length);
        let forks: Vec<_> = (2..=WINDOW).rev().map(|length| fork(cluster, parts(length))).collect();
        assert!(
            forks.iter().flatten().map(|proposal| encode(proposal).len()).sum::<usize>()
                > PROPOSALS_BYTES_MAX
        );
        for forks in forks.chunks(8) {
            for (&victim, fork) in
                victims.iter().flat_map(|victim| forks.iter().map(move |fork| (victim, fork)))
            {
                offer(cluster, victim, fork.last().unwrap());
            }
            cluster.run_for(millis(10));
            for proposals in forks.iter().flat_map(|fork| fork.rchunks(WINDOW / 2)).map(<[_]>::to_vec) {
                let message = Message::Proposals { epoch: EpochNumber(1), proposals, certificate: None };
                victims.iter().for_each(|&victim| cluster.inject(liar, id(victim), &message));
            }
            cluster.run_for(millis(10));
        }
        cluster.kill(liar);
        all_settle(cluster, &victims);
    });
}

#[test]
fn a_follower_whose_room_is_full_of_one_fork_takes_the_one_that_a_quorum_prepared() {
    run(Setup::new("pbft", 4), |cluster| {
        cluster.run_for(seconds(1));
        let liar = cluster.leader().unwrap();
        let honest = cluster.others(&[liar]);
        let (victim, ballast) = (honest[0], batch_of(&cluster.largest_payment()));
        let named = BatchRef { id: ballast.id(), source: id(liar) };
        let most = PROPOSAL_BYTES_MAX / ballast.bytes().len();
        let counts = std::iter::repeat_n(most, PINNED_BYTES_MAX / PROPOSAL_BYTES_MAX - 1).chain([1; 64]);
        for proposal in fork(cluster, counts.map(|count| (Vec::new(), vec![named; count]))) {
            offer(cluster, victim, &proposal);
        }
        cluster.run_for(millis(20));
        cluster.inject(liar, id(victim), &Message::Fetched(ballast));
        cluster.run_for(millis(20));

        cluster.impose(Rule::one_way(&[liar], &cluster.everyone(), Effect::Lose).only(&[Topic::Seal]));
        cluster.impose(Rule::one_way(&honest, &[liar], Effect::Lose).only(&[Topic::Seal]));
        let payment = cluster.largest_payment();
        cluster.submit(honest[1], &payment);
        cluster.run_for(millis(150));
        cluster.kill(liar);
        all_settle(cluster, &honest);
        assert!(cluster.is_final(&payment));
    });
}
