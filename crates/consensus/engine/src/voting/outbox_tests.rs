//! Nothing that is held may leave before the write that it depends on is durable.

use switchyard_protocol::{Note, Recipient};
use switchyard_types::*;

use super::outbox::{Outbox, Outgoing};
use crate::wire::SignedMark;

const EPOCH: EpochNumber = EpochNumber(1);

fn hold(outbox: &mut Outbox) {
    outbox.hold(Outgoing::Note(Recipient::Others, Note::default()));
}

fn write_checkpoint(outbox: &mut Outbox, serial: u64) {
    let signed = SignedMark { mark: Mark { epoch: EPOCH, serial }, signature: Signature([0; 64]) };
    outbox.write_synced(Time(0), EPOCH, Some((signed, Vec::new())));
}

/// How many messages each write up to `ticket` lets go.
fn released(outbox: &mut Outbox, ticket: u64) -> Vec<usize> {
    std::iter::from_fn(|| outbox.pop_durable(Time(0), ticket)).map(|write| write.held.len()).collect()
}

#[test]
fn a_message_waits_for_the_checkpoint_that_follows_it_and_for_no_earlier_one() {
    let mut outbox = Outbox::default();
    write_checkpoint(&mut outbox, 1);
    outbox.want_checkpoint();
    hold(&mut outbox);
    assert!(outbox.take_unblocked(EPOCH).is_empty());
    write_checkpoint(&mut outbox, 2);

    assert_eq!(released(&mut outbox, 1), [0]);
    assert_eq!((outbox.mark.unwrap().mark.serial, outbox.is_durable()), (1, false));
    assert_eq!(released(&mut outbox, 2), [1]);
    assert_eq!((outbox.mark.unwrap().mark.serial, outbox.is_durable()), (2, true));
}

#[test]
fn a_message_that_needs_no_checkpoint_of_its_own_still_waits_for_the_one_under_way() {
    let mut outbox = Outbox::default();
    write_checkpoint(&mut outbox, 1);
    hold(&mut outbox);
    assert!(outbox.take_unblocked(EPOCH).is_empty());
    assert_eq!(released(&mut outbox, 1), [1]);

    hold(&mut outbox);
    assert_eq!(outbox.take_unblocked(EPOCH).len(), 1);
}

#[test]
fn what_was_held_in_an_epoch_that_has_ended_never_leaves() {
    let mut outbox = Outbox::default();
    outbox.want_checkpoint();
    hold(&mut outbox);
    outbox.start_epoch();
    write_checkpoint(&mut outbox, 1);
    assert_eq!(released(&mut outbox, 1), [0]);
}
