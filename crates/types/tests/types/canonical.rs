//! Which of two chains is canonical.

use switchyard_types::FaultModel::{Byzantine, Crash};
use switchyard_types::*;

use crate::network::*;

/// It goes back to block 0, and supersedes the recoveries of the chains that are `known`. `tag` tells it from its rivals.
pub fn decision(network: &Network, tag: u128, known: &[&EpochChain]) -> Decision {
    let (proposal, block) = (network.epoch.id, network.genesis.header().hash());
    let base = Frontier { round: Round(0), sequence: Sequence(0), proposal, height: Height(0), block };
    let generations = known.iter().flat_map(|chain| chain.handoffs().generations_passed()).collect();
    Decision {
        starts: vec![(ValidatorId(0), start_id(tag))],
        accepts_loss: true,
        undone: Undone { generations, ..Undone::default() },
        ..Decision::on(&network.epoch, base)
    }
}

pub fn sealed_in(network: &Network, round: Round, header: Header, sealers: usize) -> Handoff {
    let mut statement = seal(&network.epoch, &header, 0).statement;
    statement.slot.round = round;
    Handoff { certificate: quorum(&network.epoch, statement, sealers), header }
}

/// Ends the first epoch with block 1.
pub fn recovery(network: &Network, decision: &Decision, sealers: usize) -> Handoff {
    let mut header = network.first_header(Some(network.epoch.model));
    let next = header.next_epoch.as_mut().unwrap();
    (next.version, next.operators) = (next.version.max(FormatVersion::V3), network.genesis.operators());
    next.follow(&network.epoch.config, &header.parent, &decision.proposal());
    sealed_in(network, decision.round(), header, sealers)
}

pub fn recovered(network: &Network, tag: u128, known: &[&EpochChain]) -> EpochChain {
    network.epochs().branch(&[recovery(network, &decision(network, tag, known), 3)]).unwrap()
}

/// As a release up to 0.6.0 made it.
pub fn recovered_in(network: &Network, round: u64) -> EpochChain {
    let mut header = network.first_header(Some(Byzantine));
    header.next_epoch.as_mut().unwrap().begin_era(&Digest([round as u8; 32]));
    network.epochs().branch(&[sealed_in(network, Round(round), header, 3)]).unwrap()
}

/// The first epoch has ended with new keys for so many validators.
fn rekeyed(network: &Network, validators: u8) -> EpochChain {
    let mut header = network.first_header(Some(Byzantine));
    let next = header.next_epoch.as_mut().unwrap();
    (0..validators)
        .for_each(|its| next.validators[usize::from(its)] = SecretKey::from_seed(&[its; 32]).public_key());
    next.begin_era(&header.parent);
    network.epochs().branch(&[Handoff { certificate: seal(&network.epoch, &header, 3), header }]).unwrap()
}

#[test]
fn recoveries_of_earlier_releases_keep_their_order_and_come_before_any_of_this_one() {
    let network = Network::in_version(FormatVersion::V2, 4, Byzantine);
    let mut chains =
        [1 << 63 | 1 << 60, 3 << 62 | 1, 3 << 62 | 2].map(|round| recovered_in(&network, round)).to_vec();
    chains.push(recovered(&network, 1, &[]));
    for (place, chain) in chains.iter().enumerate() {
        assert!(
            chains.iter().enumerate().all(|(its, theirs)| chain.gives_way_to(theirs, None) == (its > place))
        );
    }
}

#[test]
fn a_recovery_stands_in_place_of_those_that_it_names_and_no_proof_orders_the_rest() {
    use Precedence::*;
    let network = Network::new(4, Byzantine);
    let (first, unrelated) = (recovered(&network, 1, &[]), recovered(&network, 2, &[]));
    let second = recovered(&network, 3, &[&first]);
    let chains = [&first, &second, &recovered(&network, 4, &[&second]), &unrelated];
    assert_eq!(
        chains.map(|own| chains.map(|theirs| own.precedence(theirs, None))),
        [
            [Own, Theirs, Theirs, Open],
            [Own, Own, Theirs, Open],
            [Own, Own, Own, Open],
            [Open, Open, Open, Own]
        ]
    );
    assert!(chains.iter().all(|theirs| network.epochs().gives_way_to(theirs, None)));
}

#[test]
fn decisions_without_a_rollback_on_one_base_make_one_block_and_those_with_a_rollback_do_not() {
    let network = Network::new(4, Byzantine);
    for accepts_loss in [false, true] {
        let rival = |tag| recovery(&network, &Decision { accepts_loss, ..decision(&network, tag, &[]) }, 3);
        assert_ne!(rival(1).certificate.statement.slot, rival(2).certificate.statement.slot);
        assert_eq!(rival(1).header == rival(2).header, !accepts_loss);
    }
}

#[test]
fn a_decisions_round_is_above_those_of_its_base_and_of_what_it_supersedes() {
    let network = Network::new(4, Byzantine);
    for tag in 0..20 {
        let first = decision(&network, tag, &[]);
        let base = Frontier { round: first.round(), ..first.base };
        assert!(Decision { base, ..decision(&network, tag + 1, &[]) }.round() > first.round());
        assert!(decision(&network, tag + 1, &[&recovered(&network, tag, &[])]).round() > first.round());
    }
}

#[test]
fn the_longest_list_of_superseded_generations_fits_a_proposal() {
    let mut decision = decision(&Network::new(4, Byzantine), 1, &[]);
    decision.undone.generations = vec![GenerationMark([1; 8]); SUPERSEDED_MAX + 50];
    let proposal: Proposal = borsh::from_slice(&encode(&decision.proposal())).unwrap();
    assert_eq!(proposal.rollback().unwrap().supersedes.len(), SUPERSEDED_MAX);
}

/// With 40 seals, 9 honest validators and 16 liars would be a majority that goes on in the crash epoch.
#[test]
fn a_recovery_from_a_crash_epoch_back_into_a_byzantine_one_needs_41_seals_of_49() {
    let network = Network::new(49, Byzantine);
    let switch = sealed_in(&network, Round(0), network.first_header(Some(Crash)), 33);
    let (pilot, mut decision) = (network.epochs().branch(&[switch]).unwrap(), decision(&network, 1, &[]));
    assert!(network.epochs().extend(&recovery(&network, &decision, 33)).is_ok());

    decision.undone.crash_epoch = pilot.is_in_a_crash_epoch_beyond(&network.epochs(), &decision.base);
    assert_eq!(
        [40, 41].map(|sealers| network.epochs().extend(&recovery(&network, &decision, sealers))),
        [Err(ProofError::TooFewSigners { found: 40, needed: 41 }), Ok(())]
    );
    let canonical = network.epochs().branch(&[recovery(&network, &decision, 41)]).unwrap();
    assert!(!pilot.is_in_a_crash_epoch_beyond(&canonical, &decision.base), "it is given up only once");
}

#[test]
fn replaced_keys_take_a_checker_of_version_4_back_only_by_the_members_decision() {
    let network = Network::in_version(FormatVersion::V4, 4, Byzantine);
    let undone = Undone { validator_keys: [0, 1, 2].map(ValidatorId).into(), ..Undone::default() };
    let decision = |tag| Decision { undone: undone.clone(), ..decision(&network, tag, &[]) };
    let theirs = network.epochs().branch(&[recovery(&network, &decision(7), 4)]).unwrap();
    assert_eq!([2, 3].map(|keys| rekeyed(&network, keys).gives_way_to(&theirs, None)), [true, false]);
    let is_convinced_by = |motion: Decision, members: u16| {
        let generation = Generation::first(&network.genesis.id());
        let approve = |member| (member, motion.approve(generation, &KEYS.key(TestKey::Operator(member))));
        let approvals = (0..members).map(ValidatorId).map(approve).collect();
        rekeyed(&network, 3).gives_way_to(&theirs, Some(&Approved { motion, approvals }))
    };
    assert_eq!([1, 2].map(|members| is_convinced_by(decision(7), members)), [false, true]);
    assert!(!is_convinced_by(decision(6), 4));
    assert!(!is_convinced_by(Decision { validators: Vec::new(), ..decision(7) }, 4));
}

#[test]
fn a_seal_of_empty_proposals_past_a_recovery_is_ruled_out() {
    let network = Network::new(4, Byzantine);
    let recovery = recovery(&network, &decision(&network, 1, &[]), 3);
    let (closing, canonical) =
        (recovery.certificate.statement, network.epochs().branch(&[recovery]).unwrap());
    let is_ruled_out = |sequence| {
        let slot = Slot { round: Round(0), sequence: Sequence(sequence), ..closing.slot };
        let claim = network.epoch.claim_of(&network.genesis.header());
        canonical.rules_out_seal(EpochNumber(1), &Statement { slot, claim, ..closing })
    };
    assert_eq!([4, 5, 6].map(is_ruled_out), [false, true, true]);
    assert!(!canonical.rules_out_seal(EpochNumber(1), &closing));
}
