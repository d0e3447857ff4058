//! What the tree gives room to, and that it gives all of it back.

use switchyard_types::limits::{BATCH_BYTES_MAX, PROPOSAL_BYTES_MAX};
use switchyard_types::*;

use super::tree::{Backing, Stage, Tree};
use crate::budget::{PINNED_BYTES_MAX, PINNED_OR_UNWRITTEN_BYTES_MAX};
use crate::mempool::pool::Pool;

const NOW: Time = Time(0);

fn origin() -> Anchor {
    Anchor { id: Digest::ZERO, sequence: Sequence(0), round: Round(0), memo: Vec::new() }
}

fn new_tree() -> (Tree, Pool) {
    (Tree::new(origin(), FaultModel::Byzantine), Pool::new(ValidatorId(0), Committee::new(4), 1 << 20))
}

fn child(parent: &Anchor, round: u64, batches: Vec<BatchId>) -> Proposal {
    Proposal::new(ProposalContent {
        parent: parent.id,
        sequence: parent.sequence.next(),
        round: Round(round),
        proposer: ValidatorId(1),
        time: Timestamp(0),
        memo: Vec::new(),
        batches: batches.into_iter().map(|id| BatchRef { id, source: ValidatorId(1) }).collect(),
    })
}

/// Adds a child of the origin that names as many bytes as one may. Returns it with the stage that it reaches.
fn add_full(tree: &mut Tree, pool: &mut Pool, round: u64, backing: Backing) -> (Proposal, Stage) {
    let batch = BatchId { digest: Digest([round as u8; 32]), bytes: BATCH_BYTES_MAX as u32 };
    let proposal = child(&origin(), round, vec![batch; PROPOSAL_BYTES_MAX / BATCH_BYTES_MAX]);
    tree.want(NOW, proposal.id(), proposal.sequence, backing, ValidatorSet::default());
    tree.insert(NOW, proposal.clone(), pool);
    tree.advance(NOW, pool, false);
    let stage = tree.get(proposal.id()).unwrap().stage;
    (proposal, stage)
}

#[test]
fn a_proposal_is_ready_only_after_its_parent_and_with_its_batches_checked() {
    let ((mut tree, mut pool), batch) = (new_tree(), Batch::new(vec![1; 100].into()).unwrap());
    let first = child(&origin(), 0, vec![batch.id()]);
    let second = child(&first.anchor(), 0, Vec::new());
    for proposal in [&second, &first] {
        tree.insert(NOW, proposal.clone(), &mut pool);
        assert_eq!(tree.advance(NOW, &mut pool, false).0, []);
    }
    pool.add(NOW, batch.clone(), None);
    assert_eq!(tree.advance(NOW, &mut pool, false), (Vec::new(), true));
    pool.get_mut(batch.id()).unwrap().checked = true;
    assert_eq!(tree.advance(NOW, &mut pool, false).0, [first, second]);
}

#[test]
fn only_a_byzantine_certificate_stands_in_for_the_check_of_a_batch() {
    let is_ready_unchecked = |model, backing| {
        let (mut tree, mut pool) = (Tree::new(origin(), model), new_tree().1);
        let batch = Batch::new(vec![1; 100].into()).unwrap();
        let proposal = child(&origin(), 0, vec![batch.id()]);
        tree.want(NOW, proposal.id(), proposal.sequence, backing, ValidatorSet::default());
        tree.insert(NOW, proposal.clone(), &mut pool);
        assert_eq!(tree.advance(NOW, &mut pool, false).0, []);
        pool.add(NOW, batch.clone(), None);
        tree.advance(NOW, &mut pool, false);
        assert_eq!(tree.is_ready(proposal.id()), pool.checked(batch.id()).is_some());
        tree.is_ready(proposal.id())
    };
    assert!(is_ready_unchecked(FaultModel::Byzantine, Backing::Certificate));
    assert!(!is_ready_unchecked(FaultModel::Byzantine, Backing::Quorum));
    assert!(!is_ready_unchecked(FaultModel::Crash, Backing::Certificate));
}

#[test]
fn forks_fill_only_the_room_of_their_backing_and_a_certificate_always_finds_room() {
    let ((mut tree, mut pool), mut rounds) = (new_tree(), 0..200);
    for (backing, room) in
        [(Backing::Proposer, PINNED_BYTES_MAX), (Backing::Quorum, PINNED_OR_UNWRITTEN_BYTES_MAX)]
    {
        assert!(rounds.any(|round| add_full(&mut tree, &mut pool, round, backing).1 == Stage::Waiting));
        assert!((room - 2 * PROPOSAL_BYTES_MAX..=room).contains(&tree.pinned_bytes()));
    }
    assert_eq!(add_full(&mut tree, &mut pool, 201, Backing::Certificate).1, Stage::Pinned);
    assert!(tree.pinned_bytes() <= PINNED_OR_UNWRITTEN_BYTES_MAX);
}

#[test]
fn a_new_anchor_frees_all_that_its_rivals_held() {
    let (mut tree, mut pool) = new_tree();
    let (rival, _) = add_full(&mut tree, &mut pool, 1, Backing::Quorum);
    tree.insert(NOW, child(&rival.anchor(), 1, Vec::new()), &mut pool);
    assert!(pool.is_pinned(rival.batches[0].id));

    tree.move_anchor(child(&origin(), 2, Vec::new()).anchor(), &mut pool);
    assert_eq!((tree.pinned_bytes(), tree.proposal_bytes()), (0, 0));
    assert!(!pool.is_pinned(rival.batches[0].id));
}

#[test]
fn the_forks_of_failed_rounds_make_way_but_the_lock_stays() {
    let (mut tree, mut pool) = new_tree();
    let parent = child(&origin(), 0, Vec::new());
    let lock = child(&parent.anchor(), 0, Vec::new());
    tree.lock = Some(lock.id());
    let forks = (1..40_000).map(|round| child(&origin(), round, Vec::new()));
    for proposal in [parent.clone(), lock.clone()].into_iter().chain(forks) {
        tree.insert(NOW, proposal.clone(), &mut pool);
        tree.shed(std::iter::empty(), &mut pool);
        assert_eq!(tree.advance(NOW, &mut pool, false).0, [proposal]);
    }
    assert!(tree.abandoned.len() > 20_000);
    assert!(tree.is_ready(parent.id()) && tree.is_ready(lock.id()));
}

/// How many of three proposals in a row become ready, each of which costs two fifths of what may be under way.
fn ready_among_costly(version: FormatVersion, backing: Backing) -> usize {
    let ((mut tree, mut pool), mut parent) = (new_tree(), origin());
    pool.follow(version);
    for number in 0..3 {
        let batch = crate::mempool::tests::costly_batch(number, 75);
        let proposal = child(&parent, 0, vec![batch.id()]);
        tree.want(NOW, proposal.id(), proposal.sequence, backing, ValidatorSet::default());
        tree.insert(NOW, proposal.clone(), &mut pool);
        tree.advance(NOW, &mut pool, false);
        pool.add(NOW, batch.clone(), None);
        pool.get_mut(batch.id()).unwrap().checked = true;
        parent = proposal.anchor();
    }
    tree.advance(NOW, &mut pool, false);
    let ready = tree.ready().count();
    let first = tree.ancestry(parent.id).last().unwrap().proposal.anchor();
    tree.take(first.id);
    tree.move_anchor(first, &mut pool);
    tree.advance(NOW, &mut pool, false);
    assert!(tree.is_ready(parent.id), "a commit has made room");
    ready
}

#[test]
fn from_version_6_on_a_proposers_word_puts_only_so_much_work_under_way() {
    assert_eq!(ready_among_costly(FormatVersion::V6, Backing::Proposer), 2);
    assert_eq!(ready_among_costly(FormatVersion::V6, Backing::Quorum), 3);
    assert_eq!(ready_among_costly(FormatVersion::V5, Backing::Proposer), 3);
}
