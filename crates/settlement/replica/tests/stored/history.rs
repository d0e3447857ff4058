//! Reads of the stored chain, and what peers are served from it.

use std::time::Duration;

use switchyard_engine::wire::{BatchNumber, Message, Request};
use switchyard_replica::*;
use switchyard_types::limits::ID_LATE_MAX;
use switchyard_types::*;

use crate::chain::Chain;
use crate::machine::*;

fn serve(process: &Process, request: Request) -> Vec<Message> {
    process
        .replica
        .reader
        .serve(&request)
        .frames
        .iter()
        .map(|frame| Message::decode(frame).unwrap())
        .collect()
}

#[test]
fn every_block_is_found_by_height_and_by_time() {
    let chain = Chain::new(3, 100);
    let (_machine, process) = Machine::at_tip(&chain, SETTINGS);
    let (history, blocks) = (process.history(), chain.blocks());
    for commit in &chain.commits {
        for header in commit.headers() {
            assert_eq!(history.commit(header.height).unwrap(), **commit);
            assert_eq!(history.header(header.height).unwrap(), *header);
            let first = blocks.iter().find(|block| block.header.time >= header.time).unwrap();
            assert_eq!(history.height_at(header.time).unwrap(), first.header.height);
        }
    }
    assert_eq!(history.height_at(Timestamp(0)).unwrap(), Height(1));
    assert_eq!(history.handoffs(), *chain.epochs.handoffs());
    assert!(matches!(history.commit(chain.tip.header.height.next()), Err(ReadError::Behind { .. })));
    assert!(matches!(history.height_at(chain.tip.header.time.next()), Err(ReadError::Behind { .. })));
}

#[test]
fn every_submission_is_found_and_absence_is_claimed_only_past_the_window() {
    let chain = Chain::new(3, 150);
    let (_machine, process) = Machine::at_tip(&chain, SETTINGS);
    let (history, stranger) = (process.history(), Scope::Account(AccountId(99)));
    for Block { header, entries } in chain.blocks() {
        for Content { id, name, action, .. } in entries.into_iter().map(|entry| entry.submission.content) {
            let scope = action.scope();
            assert_eq!(history.find(scope, id).unwrap(), Search::Found(header.height));
            let is_past = chain.tip.header.time > id.time() + ID_LATE_MAX;
            assert_eq!(
                history.find(stranger, id).unwrap(),
                if is_past { Search::Absent } else { Search::Unsure }
            );
            if let Some(Name { label, .. }) = name {
                let height =
                    |line| crate::names::height_of(&process.replica.reader, scope, &label, line).unwrap();
                assert_eq!([0, 1].map(height), [Some(header.height), None]);
            }
        }
    }
}

#[test]
fn a_pruned_submission_is_never_called_absent() {
    let chain = Chain::new(3, 250);
    let (_machine, process) =
        Machine::at_tip(&chain, Settings { retain: Some(Duration::from_secs(80)), ..SETTINGS });
    let history = process.history();
    assert!(history.oldest() > Height(1));
    for Block { header, entries } in chain.blocks() {
        for content in entries.into_iter().map(|entry| entry.submission.content) {
            let is_held = header.height >= history.oldest();
            let expected = if is_held { Search::Found(header.height) } else { Search::Unsure };
            assert_eq!(history.find(content.scope(), content.id).unwrap(), expected);
        }
    }
}

#[test]
fn a_peer_gets_the_rest_of_the_epoch_and_each_proposals_batches() {
    let chain = Chain::new(3, 100);
    let (_machine, process) = Machine::at_tip(&chain, SETTINGS);
    assert!(chain.epochs.current().epoch > EpochNumber(2));
    for commits in chain.commits.chunk_by(|commit, next| commit.epoch == next.epoch) {
        let (last, steps) = (commits.last().unwrap(), commits.iter().flat_map(|commit| &commit.steps));
        let epoch = last.epoch;
        for (done, Step { proposal, batches, .. }) in steps.clone().enumerate() {
            let proposals = steps.clone().skip(done).map(|step| step.proposal.clone()).collect();
            let stretch =
                Message::Proposals { epoch, proposals, certificate: Some(last.certificate.clone()) };
            assert_eq!(
                serve(&process, Request::Stretch { epoch, after: Sequence(done as u64), gap: None }),
                [stretch]
            );

            let unknown = BatchId { digest: Digest::ZERO, bytes: 1 };
            let ids = batches.iter().map(Batch::id).chain([unknown]).collect();
            let served =
                serve(&process, Request::Batches { epoch, sequence: proposal.sequence, batches: ids });
            assert!(
                served
                    .into_iter()
                    .eq(batches.iter().cloned().map(|batch| Message::Fetched(batch, BatchNumber::default())))
            );
        }
        for after in [end_of(last).sequence, Sequence(u64::MAX)] {
            assert_eq!(serve(&process, Request::Stretch { epoch, after, gap: None }), []);
        }
    }
}

#[test]
fn a_stretch_ends_at_the_first_certificate_past_its_limit() {
    let chain = Chain::new(3, 10);
    let (_machine, process) = Machine::at_tip(&chain, SETTINGS);
    let (after, last) = (end_of(&chain.commits[0]), &chain.commits[1]);
    let stretch = process.history().stretch(after, |_| true).unwrap().unwrap();
    assert_eq!((stretch.proposals.len(), &stretch.certificate), (last.steps.len(), &last.certificate));
}

#[test]
fn a_reader_that_pruning_overtakes_is_told_so() {
    let chain = Chain::new(3, 100);
    let mut machine = Machine::new(&chain, PRUNING);
    let mut process = machine.run_to(8);
    let mut commits = process.history().commits_from(Height(1));
    machine.follow(&mut process, usize::MAX).unwrap();
    assert!(matches!(commits.next(), Some(Err(ReadError::Pruned { .. }))));
}

#[test]
fn a_reader_on_another_thread_follows_the_writer_through_pruning() {
    let chain = Chain::new(3, 200);
    let mut machine = Machine::new(&chain, PRUNING);
    let mut process = machine.start().unwrap();
    let history = process.history().clone();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| machine.follow(&mut process, usize::MAX).unwrap());
        while !writer.is_finished() {
            let mut next = history.oldest();
            for commit in history.commits_from(next) {
                let commit = match commit {
                    Err(ReadError::Pruned { .. }) => break,
                    commit => commit.unwrap(),
                };
                for header in commit.headers() {
                    assert_eq!(header.height, std::mem::replace(&mut next, header.height.next()));
                }
            }
        }
    });
}
