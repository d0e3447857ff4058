//! Certificates, approvals, handoffs, receipts and evidence.

use switchyard_types::FaultModel::{Byzantine, Crash};
use switchyard_types::*;

use crate::network::*;

fn too_few(found: usize, needed: usize) -> Result<(), ProofError> {
    Err(ProofError::TooFewSigners { found, needed })
}

#[test]
fn quorums_overlap_enough_and_can_be_reached_at_every_size() {
    for size in 1..=limits::VALIDATORS_MAX {
        let committee = Committee::new(size);
        let (liars, byzantine, crash) =
            (committee.liars_max(), committee.quorum(Byzantine), committee.quorum(Crash));
        assert!(2 * byzantine > size + liars && byzantine <= size - liars, "{size} validators");
        assert!(2 * crash > size && crash <= byzantine, "{size} validators");
    }
}

#[test]
fn a_block_needs_33_of_49_seals_or_25_in_a_crash_epoch() {
    for (model, needed) in [(Byzantine, 33), (Crash, 25)] {
        let network = Network::new(49, model);
        let (epoch, header) = (&network.epoch, network.first_header(None));
        assert_eq!(epoch.check_certificate(&header, &seal(epoch, &header, needed)), Ok(()));
        for found in [0, 24, needed - 1] {
            assert_eq!(
                epoch.check_certificate(&header, &seal(epoch, &header, found)),
                too_few(found, needed)
            );
        }
    }
}

#[test]
fn a_handoff_needs_the_larger_quorum_and_from_version_2_more_to_leave_a_crash_epoch() {
    let cases = [
        (FormatVersion::V1, Crash, Byzantine, 33),
        (FormatVersion::V1, Byzantine, Crash, 33),
        (FormatVersion::V2, Crash, Byzantine, 41),
        (FormatVersion::V2, Byzantine, Crash, 33),
    ];
    for (version, old, new, needed) in cases {
        let network = Network::in_version(version, 49, old);
        let header = network.first_header(Some(new));
        let handoff =
            |signers| Handoff { header: header.clone(), certificate: seal(&network.epoch, &header, signers) };
        let mut epochs = network.epochs();
        assert_eq!(epochs.extend(&handoff(needed - 1)), too_few(needed - 1, needed));
        assert_eq!(epochs.extend(&handoff(needed)), Ok(()));
        assert_eq!(epochs.current().config.model, new);
    }
}

#[test]
fn those_who_miss_the_exit_make_no_majority_with_the_liars() {
    for committee in (1..=limits::VALIDATORS_MAX).map(Committee::new) {
        let misled = committee.size() - committee.exit_quorum();
        assert!(misled + committee.liars_max() < committee.quorum(Crash), "{committee:?}");
    }
}

#[test]
fn a_certificate_cannot_lower_its_own_threshold() {
    for (model, next) in [(Byzantine, None), (Crash, Some(Byzantine))] {
        let network = Network::new(49, model);
        let (epoch, header) = (&network.epoch, network.first_header(next));
        let claim = Claim::Block { height: header.height, hash: header.hash(), needs: Crash };
        let lowered = quorum(epoch, Statement { claim, ..seal(epoch, &header, 0).statement }, 25);
        assert_eq!(
            epoch.check_certificate(&header, &lowered),
            Err(ProofError::WrongBlock { height: Height(1) })
        );
        assert_eq!(epoch.check_quorum(lowered).is_ok(), model == Crash);
    }
}

/// Each way to pad 32 good signatures, with the refusal that it earns.
fn padded_lists(good: &[(ValidatorId, Signature)]) -> [(Vec<(ValidatorId, Signature)>, ProofError); 7] {
    let with = |last| [&good[..32], &[last]].concat();
    let unknown = |signer| (with((signer, good[32].1)), ProofError::UnknownSigner { signer });
    [
        (vec![good[0]; 33], ProofError::RepeatedSigner),
        (with(good[31]), ProofError::RepeatedSigner),
        (with(good[0]), ProofError::RepeatedSigner),
        unknown(ValidatorId(49)),
        unknown(ValidatorId(u16::MAX)),
        (with((good[32].0, good[0].1)), ProofError::BadSignature),
        ([good, &[(ValidatorId(40), good[0].1)]].concat(), ProofError::BadSignature),
    ]
}

#[test]
fn repeated_unknown_and_forged_signers_spoil_any_kind_of_quorum() {
    let network = Network::new(49, Byzantine);
    let (epoch, sealing) = (&network.epoch, seal(&network.epoch, &network.first_header(None), 0).statement);
    let voting = Statement { slot: Slot { kind: 1, ..sealing.slot }, claim: Claim::None, ..sealing };
    for statement in [sealing, voting] {
        for (signatures, refusal) in padded_lists(&quorum(epoch, statement, 33).signatures) {
            assert_eq!(epoch.check_quorum(Quorum { statement, signatures }), Err(refusal));
        }
    }
}

#[test]
fn a_switch_needs_33_distinct_operators_even_in_a_crash_epoch() {
    let network = Network::new(49, Crash);
    let operators: Vec<_> = network.genesis.members.iter().map(|member| member.operator_key).collect();
    let check = |motion: &ApprovedMotion| {
        motion.check(Generation::first(&network.genesis.id()), &operators[..].into())
    };
    let approved = network.motion(33);
    assert_eq!(check(&approved), Ok(()));
    assert_eq!(check(&network.motion(32)), too_few(32, 33));
    assert_eq!(
        approved.check(Generation(Digest::ZERO), &operators[..].into()),
        Err(ProofError::BadSignature)
    );
    for (approvals, refusal) in padded_lists(&approved.approvals) {
        assert_eq!(check(&ApprovedMotion { approvals, ..approved.clone() }), Err(refusal));
    }
    for (place, motion) in with_one_byte_changed(&approved.motion) {
        assert!(
            check(&ApprovedMotion { motion, ..approved.clone() }).is_err(),
            "byte {place} is not covered"
        );
    }
}

#[test]
fn the_signatures_cover_every_field_of_a_certificate_and_its_header() {
    let network = Network::new(4, Byzantine);
    let (epoch, header) = (&network.epoch, network.first_header(Some(Crash)));
    let certificate = seal(epoch, &header, 3);
    for (place, changed) in with_one_byte_changed(&certificate) {
        assert!(epoch.check_quorum(changed).is_err(), "byte {place} of the certificate is not covered");
    }
    for (place, changed) in with_one_byte_changed(&header) {
        assert!(epoch.check_certificate(&changed, &certificate).is_err(), "byte {place} is not covered");
    }
}

#[test]
fn a_protocols_own_quorum_is_no_certificate() {
    let network = Network::new(4, Byzantine);
    let (epoch, header) = (&network.epoch, network.first_header(None));
    let mut statement = seal(epoch, &header, 0).statement;
    statement.slot.kind = 1;
    let verdict = epoch.check_certificate(&header, &quorum(epoch, statement, 4));
    assert_eq!(verdict, Err(ProofError::WrongBlock { height: Height(1) }));
}

#[test]
fn the_same_keys_prove_nothing_in_another_epoch_or_network() {
    let network = Network::new(4, Byzantine);
    let header = network.first_header(Some(Byzantine));
    let certificate = seal(&network.epoch, &header, 4);
    let twin = Genesis { name: "another".into(), ..network.genesis.clone() };
    for other in [&Epoch::after(&header).unwrap(), EpochChain::new(&twin).current()] {
        assert_eq!(other.config.validators, network.epoch.config.validators);
        assert_eq!(other.check_quorum(certificate.clone()), Err(ProofError::BadSignature));
    }
    assert_eq!(network.receipt().check(&twin), Err(ProofError::BadSignature));
}

#[test]
fn a_chain_of_epochs_takes_no_rival_and_no_ordinary_block() {
    let network = Network::new(4, Byzantine);
    let handoff = |next| {
        let header = network.first_header(next);
        Handoff { certificate: seal(&network.epoch, &header, 3), header }
    };
    let mut epochs = network.epochs();
    assert_eq!(epochs.extend(&handoff(None)), Err(ProofError::NotClosing { height: Height(1) }));
    assert_eq!(
        [epochs.extend(&handoff(Some(Crash))), epochs.extend(&handoff(Some(Crash)))],
        [Ok(()), Ok(())]
    );
    assert_eq!(
        epochs.extend(&handoff(Some(Byzantine))),
        Err(ProofError::OutsideEpoch { height: Height(1), epoch: EpochNumber(1) })
    );
    assert_eq!(epochs.handoffs().len(), 1);
}

#[test]
fn a_known_header_vouches_for_no_other_certificate() {
    let network = Network::new(4, Byzantine);
    let header = network.first_header(Some(Crash));
    let sealed_by =
        |signers| Handoff { certificate: seal(&network.epoch, &header, signers), header: header.clone() };
    let mut epochs = network.epochs();
    assert_eq!([3, 0, 4].map(|signers| epochs.extend(&sealed_by(signers))), [Ok(()), too_few(0, 3), Ok(())]);
    assert_eq!(epochs.pinned().extend(&sealed_by(4)), Ok(()));
}

#[test]
fn a_receipt_with_any_byte_changed_or_any_link_missing_proves_nothing() {
    let network = Network::new(4, Crash);
    let receipt = network.receipt();
    assert_eq!(receipt.check(&network.genesis).unwrap().signers.epoch, EpochNumber(2));
    for (place, changed) in with_one_byte_changed(&receipt) {
        assert!(changed.check(&network.genesis).is_err(), "byte {place} is not covered");
    }
    let unproved = Receipt { handoffs: Vec::new(), ..receipt.clone() };
    assert_eq!(unproved.check(&network.genesis), Err(ProofError::WrongBlock { height: Height(3) }));
    for kept in [0..0, 0..1, 1..2] {
        let finality =
            Finality { headers: receipt.finality.headers[kept].to_vec(), ..receipt.finality.clone() };
        assert!(Receipt { finality, ..receipt.clone() }.check(&network.genesis).is_err());
    }
}

#[test]
fn a_good_vote_does_not_vouch_for_its_altered_copies() {
    let network = Network::new(4, Byzantine);
    let epoch = &network.epoch;
    let good = vote(epoch, 1, seal(epoch, &network.first_header(None), 0).statement);
    for (place, changed) in with_one_byte_changed(&good) {
        for votes in [vec![good, changed], vec![changed, good], vec![changed]] {
            assert!(epoch.check_votes(votes).is_err(), "byte {place} is not covered");
        }
    }
    assert!(epoch.check_votes(vec![good, good]).is_ok());
}

#[test]
fn evidence_is_two_statements_by_one_signer_for_one_slot() {
    let network = Network::new(4, Byzantine);
    let epoch = &network.epoch;
    let first = vote(epoch, 1, seal(epoch, &network.first_header(None), 0).statement);
    let rival = Statement { subject: Digest::ZERO, ..first.statement };
    let later = Statement { slot: Slot { round: Round(4), ..rival.slot }, ..rival };
    let check = |second| epoch.check_equivocation(&Equivocation { epoch: EpochNumber(1), first, second });
    assert_eq!(check(vote(epoch, 1, rival)), Ok(()));
    assert_eq!(check(Vote { statement: rival, ..first }), Err(ProofError::BadSignature));
    for innocent in [first, vote(epoch, 2, rival), vote(epoch, 1, later)] {
        assert_eq!(check(innocent), Err(ProofError::NoConflict));
    }
}

#[test]
fn a_checkpoint_retires_no_epoch_of_version_1_whose_signers_are_unchanged() {
    let network = Network::in_version(FormatVersion::V1, 4, Byzantine);
    let trusted_from = |version, change: fn(&mut EpochConfig)| {
        let mut header = network.first_header(Some(Byzantine));
        let next = header.next_epoch.as_mut().unwrap();
        if version == FormatVersion::V2 {
            (next.version, next.operators) = (version, network.genesis.operators());
        }
        change(next);
        next.begin_era(&header.parent);
        let handoff = Handoff { certificate: seal(&network.epoch, &header, 4), header };
        EpochChain::from_checkpoint(&network.genesis, &[handoff]).unwrap().trusted_from().0
    };
    for version in [FormatVersion::V1, FormatVersion::V2] {
        assert_eq!(trusted_from(version, |_| {}), 1);
        assert_eq!(trusted_from(version, |next| next.validators.reverse()), 2);
        assert_eq!(trusted_from(version, |next| next.model = Crash), 2);
    }
    assert_eq!(trusted_from(FormatVersion::V2, |next| next.operators.reverse()), 2);
}
