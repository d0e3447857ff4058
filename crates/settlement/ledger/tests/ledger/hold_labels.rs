//! The labels that an open hold keeps from version 5 on.

use std::time::Duration;

use switchyard_types::Outcome::*;
use switchyard_types::*;

use crate::chain::*;
use crate::names::restart;
use crate::version_4::activate_version;

fn labelled(operation: Operation, reference: &str, tag: Option<u8>) -> Line {
    let transfer = Transfer { reference: reference.into(), ..transfer(1, 2, 100) };
    let (tag, digest) = (tag.map(|byte| [byte; 16]), tag.map(|byte| Digest([byte; 32])));
    Line { transfer, detail: LineDetail { operation, tag, digest, ..LineDetail::default() } }
}

fn place(chain: &mut Chain) -> HoldId {
    let placing =
        chain.lines(&[labelled(Operation::Hold { until: chain.in_seconds(100) }, "ORDER-1", Some(1))]);
    assert_eq!(chain.outcome(&placing), Held);
    placing.content.record_ids()[0].unwrap()
}

/// Places a hold in each of versions 4 and 5.
fn across_the_activation() -> (Chain, [HoldId; 2]) {
    let mut chain = Chain::of(Genesis { version: 4, ..genesis(4) });
    let old = place(&mut chain);
    activate_version(&mut chain, FormatVersion::V5);
    let new = place(&mut chain);
    restart(&mut chain);
    (chain, [old, new])
}

#[test]
fn the_state_proves_a_holds_labels_for_as_long_as_it_is_open() {
    let (mut chain, [old, hold]) = across_the_activation();
    let (open, accept) = (chain.ledger.certified().clone(), Operation::Accept { hold, held: 100 });
    assert_eq!(chain.ledger.hold_labels(&old, open.height), Ok(None));
    assert_eq!(chain.run(labelled(accept.clone(), "ORDER-1", Some(1))), Settled);
    assert_eq!(chain.ledger.hold_labels(&hold, chain.ledger.certified().height), Ok(None));
    let (_, record) = chain.ledger.hold(&hold, open.height).unwrap().unwrap();
    let LabelTail::Cell(cell) = record.label_tail() else { panic!("the hold names no labels") };
    let proof = chain.ledger.hold_labels(&hold, open.height).unwrap().unwrap();
    let line = proof.check_labels(cell, &open).unwrap().line(accept.clone(), [1, 2].map(AccountId), 100);
    assert_eq!(line, labelled(accept, "ORDER-1", Some(1)));
    assert!(record.check_labels(record.cell, &open).is_err(), "a record passes for labels");
}

#[test]
fn an_answer_may_leave_out_only_the_reference() {
    for (reference, tag, outcomes) in [
        ("", Some(1), [Settled, Settled]),
        ("ORDER-1", None, [Settled, UnknownHold]),
        ("ORDER-2", Some(1), [UnknownHold; 2]),
        ("ORDER-1", Some(2), [UnknownHold; 2]),
    ] {
        let (mut chain, holds) = across_the_activation();
        let accept = |hold| chain.run(labelled(Operation::Accept { hold, held: 100 }, reference, tag));
        assert_eq!(holds.map(accept), outcomes, "{reference} {tag:?}");
    }
}

#[test]
fn a_release_carries_the_labels_and_is_stored_with_them() {
    let (mut chain, [old, new]) = across_the_activation();
    chain.wait(Duration::from_secs(101));
    let stored: Step = borsh::from_slice(&encode(&chain.execute(&[]))).unwrap();
    let [block] = &stored.blocks()[..] else { panic!("it makes one block") };
    assert_eq!(block.tree().root(), block.header.entries_root);
    let lines = Vec::from_iter(
        block.entries.iter().flat_map(|its| its.submission.content.lines()).map(LineRef::to_line),
    );
    for (hold, reference, tag) in [(old, "", None), (new, "ORDER-1", Some(1))] {
        assert!(lines.contains(&labelled(Operation::Release { hold }, reference, tag)), "{lines:?}");
    }
}
