//! Who attests what. The simulator checks every proof that an honest validator gathers, as a client would.

use switchyard_engine::wire::Message;

use crate::decisions::{decide, deliver};
use crate::fixture::*;

fn read_latest(cluster: &mut Cluster, machine: MachineId) -> Answer {
    let read = cluster.read(machine);
    cluster.expect("the read is answered", SOON, |cluster| cluster.answer(read).is_some());
    cluster.answer(read).unwrap()
}

fn idle(validators: usize) -> Cluster {
    let mut cluster = quiet(Setup::new("pbft", validators));
    let everyone = cluster.everyone();
    cluster.settle(0, &everyone, SOON);
    cluster
}

#[test]
fn validators_without_their_data_attest_that_the_chain_is_canonical_and_not_how_far_it_goes() {
    let mut cluster = idle(4);
    for machine in [1, 2] {
        cluster.wipe_data(machine);
        cluster.restart(machine);
    }
    cluster.run_for(seconds(10));
    assert!(cluster.proves_canonical(0) && cluster.proves_canonical(1));
    assert_eq!(read_latest(&mut cluster, 0), Answer::Behind);
}

/// A liar may hold the certificate, and show it to others.
#[test]
fn a_validator_that_has_sealed_a_decision_attests_only_the_generation_after_it() {
    let mut cluster = idle(4);
    let everyone = cluster.everyone();
    let decision = decide(&cluster, &everyone);
    for (sealers, is_proved) in [(&[2, 3][..], false), (&everyone, true)] {
        deliver(&mut cluster, &decision, sealers);
        cluster.run_for(millis(200));
        assert_eq!(cluster.proves_canonical(0), is_proved, "{sealers:?}\n{cluster}");
    }
}

#[test]
fn forged_attestations_spoil_no_proof() {
    let mut cluster = idle(7);
    for liar in [0, 1] {
        lie_with(&mut cluster, liar, |_, mut message| {
            let Message::Attestation { attestation, .. } = &mut message else { return None };
            attestation.sealed = Some(Height(0));
            Some(vec![message])
        });
    }
    for _ in 0..10 {
        assert_eq!(read_latest(&mut cluster, 6), Answer::At(cluster.newest().height));
    }
}

/// A known issue. Its sealers cannot know that the decision has no certificate.
#[test]
#[should_panic(expected = "reads have stopped")]
fn known_bug_a_decision_that_too_few_have_sealed_stops_reads() {
    let mut cluster = idle(4);
    let decision = decide(&cluster, &cluster.everyone());
    deliver(&mut cluster, &decision, &[2, 3]);
    cluster.run_for(seconds(10));
    assert!(cluster.proves_canonical(0), "reads have stopped");
}

/// A known issue. A read waits for the blocks that are under way, and for only as long as if this validator alone were slow.
#[test]
#[should_panic(expected = "every read is behind")]
fn known_bug_reads_stop_while_every_disk_takes_seconds_to_sync() {
    let mut cluster = idle(4);
    cluster.set_load(Some(millis(50)));
    let (began, mut reads) = (cluster.newest().height, Vec::new());
    for _ in 0..12 {
        (0..4).for_each(|machine| cluster.hang_disk(machine, millis(2500)));
        cluster.run_for(millis(100));
        reads.push(cluster.read(0));
        cluster.run_for(millis(2405));
    }
    assert!(cluster.newest().height.0 > began.0 + 2, "commits have stopped");
    let answers = Vec::from_iter(reads[2..].iter().map(|&read| cluster.answer(read)));
    let behind = answers.iter().filter(|answer| **answer == Some(Answer::Behind)).count();
    assert!(behind <= answers.len() / 2, "nearly every read is behind: {answers:?}");
}
