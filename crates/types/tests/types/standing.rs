//! Which of two chains stands.

use switchyard_types::FaultModel::Byzantine;
use switchyard_types::*;

use crate::network::*;

fn decision(network: &Network, rank: u64) -> Decision {
    let (epoch, validators) = (network.epoch.epoch, network.epoch.keys.to_vec());
    let (proposal, block) = (network.epoch.id, network.genesis.header().hash());
    let base = Frontier { round: Round(0), sequence: Sequence(0), proposal, height: Height(0), block };
    let (starts, undone) = Default::default();
    Decision { rank, validators, epoch, base, starts, accepts_loss: true, trusts_answers: true, undone }
}

/// Ends the first epoch with block 1, in a decision's `round`.
fn recovery(network: &Network, round: Round, sealers: usize) -> Handoff {
    let mut header = network.first_header(Some(network.epoch.model));
    header.next_epoch.as_mut().unwrap().begin_era(&Digest([round.0 as u8; 32]));
    let mut statement = seal(&network.epoch, &header, 0).statement;
    statement.slot.round = round;
    Handoff { certificate: quorum(&network.epoch, statement, sealers), header }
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
fn the_later_of_two_recoveries_stands_and_every_rank_is_later_than_an_older_releases() {
    let network = Network::new(4, Byzantine);
    let rounds = [Round(1 << 63 | 1 << 60), decision(&network, 1).round(), decision(&network, 2).round()];
    let mut chains = vec![network.epochs()];
    for round in rounds {
        chains.push(chains.last().unwrap().branch(&[recovery(&network, round, 3)]).unwrap());
    }
    for (place, chain) in chains.iter().enumerate() {
        assert!(
            chains.iter().enumerate().all(|(its, theirs)| chain.gives_way_to(theirs, None) == (its > place))
        );
    }
}

#[test]
fn replaced_keys_take_a_checker_back_only_by_the_members_decision() {
    let network = Network::new(4, Byzantine);
    let theirs = network.epochs().branch(&[recovery(&network, decision(&network, 7).round(), 4)]).unwrap();
    assert_eq!([2, 3].map(|keys| rekeyed(&network, keys).gives_way_to(&theirs, None)), [true, false]);
    let is_convinced_by = |motion: Decision, members: u16| {
        let approve =
            |member| (member, motion.approve(&network.genesis.id(), &KEYS.key(TestKey::Operator(member))));
        let approvals = (0..members).map(ValidatorId).map(approve).collect();
        rekeyed(&network, 3).gives_way_to(&theirs, Some(&Approved { motion, approvals }))
    };
    assert_eq!([1, 2].map(|members| is_convinced_by(decision(&network, 7), members)), [false, true]);
    assert!(!is_convinced_by(decision(&network, 6), 4));
    assert!(!is_convinced_by(Decision { validators: Vec::new(), ..decision(&network, 7) }, 4));
}

#[test]
fn a_seal_of_empty_proposals_past_a_recovery_is_ruled_out() {
    let network = Network::new(4, Byzantine);
    let recovery = recovery(&network, decision(&network, 1).round(), 3);
    let (closing, standing) = (recovery.certificate.statement, network.epochs().branch(&[recovery]).unwrap());
    let is_ruled_out = |sequence| {
        let slot = Slot { round: Round(0), sequence: Sequence(sequence), ..closing.slot };
        let claim = network.epoch.claim_of(&network.genesis.header());
        standing.rules_out_seal(EpochNumber(1), &Statement { slot, claim, ..closing })
    };
    assert_eq!([4, 5, 6].map(is_ruled_out), [false, true, true]);
    assert!(!standing.rules_out_seal(EpochNumber(1), &closing));
}
