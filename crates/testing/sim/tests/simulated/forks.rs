//! Leaders that fill their followers' room with forks, and then fall silent.

use switchyard_engine::budget::{PINNED_BYTES_MAX, PINNED_OR_UNWRITTEN_BYTES_MAX, PROPOSALS_BYTES_MAX};
use switchyard_engine::wire::{BatchNumber, Message, WireNote};
use switchyard_types::limits::{MEMO_BYTES_MAX, PROPOSAL_BYTES_MAX};

use crate::fixture::*;

const PRE_PREPARE: u8 = 0;
const NUDGE: u8 = 1;
/// PBFT's prepare and HotStuff's vote.
const VOTE: u8 = 1;
/// How far beyond its tip a follower takes offers.
const WINDOW: usize = 128;

/// A chain on the subject of `base` and in its round, with one proposal for each memo and list of batches.
pub fn fork(
    base: Statement,
    liar: MachineId,
    parts: impl Iterator<Item = (Vec<u8>, Vec<BatchRef>)>,
) -> Vec<Proposal> {
    let (mut parent, Slot { round, mut sequence, .. }) = (base.subject, base.slot);
    // Too old to get a vote, so that no certificate clears it away.
    let (proposer, time) = (id(liar), Timestamp(0));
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

/// Takes up all the room that `victim` has for a PBFT leader's word.
fn fill_with_offers(cluster: &mut Cluster, liar: MachineId, victim: MachineId) {
    let ballast = batch_of(&cluster.largest_payment());
    let named = BatchRef { id: ballast.id(), source: id(liar) };
    let most = PROPOSAL_BYTES_MAX / ballast.bytes().len();
    let counts = std::iter::repeat_n(most, PINNED_BYTES_MAX / PROPOSAL_BYTES_MAX - 1).chain([1; 64]);
    for proposal in fork(last_seal(cluster), liar, counts.map(|count| (Vec::new(), vec![named; count]))) {
        offer(cluster, victim, &proposal);
    }
    cluster.run_for(millis(20));
    cluster.inject(liar, id(victim), &Message::Fetched(ballast, BatchNumber::default()));
    cluster.run_for(millis(20));
}

/// Shows rival forks of so many full proposals, each with a quorum in a later round than the one before. Only
/// `victim` sees any but the last. The last ends with a batch that `victim` must fetch. The votes are signed here, in place of the rounds that would gather them.
pub fn show_backed_forks(cluster: &mut Cluster, liar: MachineId, victim: MachineId, lengths: &[usize]) {
    let (mut base, epoch) = (last_seal(cluster), EpochNumber(1));
    let ballast = batch_of(&cluster.largest_payment());
    let named = BatchRef { id: ballast.id(), source: id(liar) };
    let part = (Vec::new(), vec![named; PROPOSAL_BYTES_MAX / ballast.bytes().len()]);
    let (signers, rare) = (cluster.others(&[victim]), batch_of(&cluster.payment(1)));
    // They pass on votes that their disks know nothing of.
    signers.iter().for_each(|&signer| cluster.corrupt(signer, liars::truthful()));
    for (index, &length) in lengths.iter().enumerate() {
        // The liar's next turn, among four.
        base.slot.round.0 += 4;
        let ending =
            (index + 1 == lengths.len()).then(|| (Vec::new(), vec![BatchRef { id: rare.id(), ..named }]));
        let proposals = fork(base, liar, std::iter::repeat_n(part.clone(), length).chain(ending));
        let Some(last) = proposals.last() else { continue };
        let slot = Slot { kind: VOTE, round: last.round, sequence: last.sequence };
        let statement = Statement { slot, subject: last.id(), claim: Claim::None };
        let shown = if index + 1 < lengths.len() { vec![victim] } else { cluster.everyone() };
        let sign = |signer| (id(signer), cluster.pen(signer).sign(epoch, statement).signature);
        let signatures = signers.iter().copied().map(sign).collect();
        let body = match cluster.epoch().config.protocol.as_str() {
            "pbft" | "panel" => vec![PRE_PREPARE],
            _ => encode(&(NUDGE, slot.round)),
        };
        let quorums = vec![Quorum { statement, signatures }];
        let note = WireNote { body, quorums, proposals: vec![last.clone()], ..WireNote::default() };
        let note = Message::Note { epoch, note, mark: None };
        let proposals = Message::Proposals { epoch, proposals, certificate: None };
        for message in [note, proposals, Message::Fetched(ballast.clone(), BatchNumber::default())] {
            shown.iter().filter(|&&to| to != liar).for_each(|&to| cluster.inject(liar, id(to), &message));
            cluster.run_for(millis(10));
        }
    }
    cluster
        .others(&[victim, liar])
        .into_iter()
        .for_each(|to| cluster.inject(liar, id(to), &Message::Fetched(rare.clone(), BatchNumber::default())));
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
        let base = last_seal(cluster);
        let forks: Vec<_> = (2..=WINDOW).rev().map(|length| fork(base, liar, parts(length))).collect();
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
        fill_with_offers(cluster, liar, honest[0]);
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

#[test]
fn a_follower_takes_the_last_of_three_forks_that_quorums_have_backed() {
    on_byzantine_protocols(4, |cluster| {
        cluster.run_for(seconds(1));
        let liar = cluster.leader().unwrap();
        let honest = cluster.others(&[liar]);
        cluster.impose(Rule::between(&[liar], &honest, Effect::Lose).only(&[Topic::Seal]));
        show_backed_forks(cluster, liar, honest[0], &[7, 7, 7]);
        cluster.kill(liar);
        all_settle(cluster, &honest);
    });
}

#[test]
fn a_follower_whose_room_is_full_of_lost_forks_takes_the_certified_one() {
    on_byzantine_protocols(4, |cluster| {
        cluster.run_for(seconds(1));
        let (liar, height) = (cluster.leader().unwrap(), cluster.newest().height);
        let honest = cluster.others(&[liar]);
        show_backed_forks(cluster, liar, honest[0], &[7, 7, 7, 12]);
        cluster.expect("the others commit", SOON, |cluster| cluster.newest().height > height);
        cluster.kill(liar);
        all_settle(cluster, &honest);
    });
}

#[test]
fn a_full_follower_need_not_wait_for_its_own_turn_to_lead() {
    run(Setup::new("pbft", 19), |cluster| {
        cluster.run_for(seconds(1));
        let liar = cluster.leader().unwrap();
        let mut turns: Vec<_> = cluster.epoch().succession().iter().map(|leader| leader.index()).collect();
        let first = turns.iter().position(|&leader| leader == liar).unwrap();
        turns.rotate_left(first);
        let (silent, honest) = turns.split_at(6);
        let victim = *honest.last().unwrap();
        fill_with_offers(cluster, liar, victim);
        silent.iter().for_each(|&machine| cluster.kill(machine));
        let payment = cluster.largest_payment();
        cluster.submit(honest[0], &payment);
        cluster.expect("it settles", seconds(10), |cluster| cluster.is_final(&payment));
        assert_eq!(cluster.leader(), Some(honest[0]), "the first honest leader ends the jam");
    });
}

#[test]
fn a_follower_that_restarts_after_dropping_lost_forks_does_not_read_them_back() {
    on_byzantine_protocols(4, |cluster| {
        cluster.run_for(seconds(1));
        let liar = cluster.leader().unwrap();
        let honest = cluster.others(&[liar]);
        let (victim, height) = (honest[0], cluster.newest().height);
        let pinned = |cluster: &Cluster| {
            let buffers = cluster.status(victim).unwrap().buffered_bytes;
            buffers.into_iter().find(|(owner, _)| owner == "pinned").unwrap().1
        };
        show_backed_forks(cluster, liar, victim, &[7, 7, 7, 12]);
        let (full, held_back) =
            (pinned(cluster), Rule::one_way(&cluster.everyone(), &[victim], Effect::Lose));
        let held_back = cluster.impose(held_back.only(&[Topic::Batch]));
        cluster.expect("it drops the lost forks", SOON, |cluster| pinned(cluster) < full);
        cluster.run_for(millis(100));
        assert_eq!(cluster.height(victim), Some(height));
        cluster.kill(victim);
        cluster.lift(held_back);
        cluster.restart(victim);
        assert!((PINNED_BYTES_MAX..=PINNED_OR_UNWRITTEN_BYTES_MAX).contains(&pinned(cluster)));
        cluster.expect("it commits", SOON, |cluster| cluster.height(victim) > Some(height));
    });
}

/// Every validator signs the rival, so this is beyond the fault model. The victim has forgotten its certificates.
#[test]
fn a_validator_halts_when_a_certified_chain_passes_its_newest_block_by() {
    let mut cluster = quiet(Setup::new("pbft", 4));
    cluster.settle(1, &cluster.everyone(), SOON);
    cluster.run_for(seconds(1));
    let (base, epoch) = (last_seal(&cluster), EpochNumber(1));
    cluster.settle(1, &cluster.everyone(), SOON);
    cluster.run_for(seconds(1));
    cluster.kill(0);
    cluster.restart(0);
    cluster.run_for(seconds(1));
    cluster.witness.faulty.insert(id(0));
    let proposals = fork(base, 1, std::iter::repeat_n(Default::default(), 20));
    let last = proposals.last().unwrap();
    let statement =
        Statement { slot: Slot { sequence: last.sequence, ..base.slot }, subject: last.id(), ..base };
    let signatures =
        (1..4).map(|signer| (id(signer), cluster.pen(signer).sign(epoch, statement).signature)).collect();
    let certificate = Some(Quorum { statement, signatures });
    cluster.inject(1, id(0), &Message::Proposals { epoch, proposals, certificate });
    cluster.expect("it halts", SOON, |cluster| !cluster.machines[0].is_running());
    assert!(cluster.machines[0].failure.as_ref().unwrap().contains("two conflicting certificates"));
}
