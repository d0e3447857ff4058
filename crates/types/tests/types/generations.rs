//! What a chain of handoffs shows of generations, and what it refuses.

use switchyard_types::FaultModel::Byzantine;
use switchyard_types::*;

use crate::canonical::{decision, recovered, recovered_in, recovery, sealed_in};
use crate::network::*;

#[test]
fn a_generation_is_current_earlier_superseded_or_unknown() {
    let network = Network::new(4, Byzantine);
    let (given_up, unrelated) = (recovered(&network, 1, &[]), recovered(&network, 2, &[]));
    let canonical = recovered(&network, 3, &[&given_up]);
    let (first, last) = (network.epochs(), &canonical.handoffs()[0].header);
    assert_eq!(
        [&canonical, &first, &given_up, &unrelated].map(|its| canonical.place_of(its.generation().mark())),
        [
            GenerationPlace::Current,
            GenerationPlace::Earlier { last },
            GenerationPlace::Superseded,
            GenerationPlace::Unknown
        ]
    );
    assert_eq!(
        [&network.genesis.header(), last].map(|its| canonical.generation_of(its)),
        [first.generation(); 2]
    );
    assert_eq!(canonical.handoffs().last_before_version_3(), None);
}

#[test]
fn a_recovery_of_an_earlier_release_began_a_generation_too() {
    for version in [FormatVersion::V1, FormatVersion::V2] {
        let network = Network::in_version(version, 4, Byzantine);
        let old = recovered_in(&network, 1 << 63);
        let later = Header { epoch: EpochNumber(2), ..network.first_header(None) };
        assert_eq!([old.generation(), old.generation_of(&later)], [Generation(old.current().era().id); 2]);
        let upgraded = recovered(&network, 1, &[]);
        assert_eq!(upgraded.handoffs().last_before_version_3().map(|last| last.height), Some(Height(1)));
    }
}

#[test]
fn a_certified_handoff_is_refused_if_it_misstates_its_generation_or_lowers_the_version() {
    let network = Network::new(4, Byzantine);
    let (rekey, recovery) =
        (network.first_header(Some(Byzantine)), recovery(&network, &decision(&network, 1, &[]), 3).header);
    let check = |header: &Header, change: &dyn Fn(&mut EpochConfig)| {
        let mut header = header.clone();
        change(header.next_epoch.as_mut().unwrap());
        network.epochs().extend(&sealed_in(&network, Round(0), header, 3))
    };
    let other_generation = Err(ProofError::OtherGeneration { height: Height(1) });
    assert_eq!([&rekey, &recovery].map(|header| check(header, &|_| {})), [Ok(()), Ok(())]);
    assert_eq!(
        check(&rekey, &|next| next.generation = next.era.map(|era| Generation(era.id))),
        other_generation
    );
    assert_eq!(check(&recovery, &|next| next.generation = rekey.generation), other_generation);
    assert_eq!(check(&Header { generation: None, ..rekey.clone() }, &|_| {}), other_generation);
    let without_rollback = |next: &mut EpochConfig| next.extensions.set(2, encode(&Recovery::default()));
    assert_eq!(check(&recovery, &without_rollback), Err(ProofError::BrokenChain));
    let lowered = |next: &mut EpochConfig| (next.version, next.generation) = (FormatVersion::V2, None);
    assert_eq!(check(&rekey, &lowered), Err(ProofError::BrokenChain));
}

#[test]
fn only_a_certified_extension_with_an_odd_number_asks_for_an_upgrade() {
    let network = Network::new(4, Byzantine);
    for is_of_config in [false, true] {
        let check = |number, sealers| {
            let mut header = network.first_header(Some(Byzantine));
            let next = header.next_epoch.as_mut().unwrap();
            if is_of_config { &mut next.extensions } else { &mut header.extensions }.set(number, vec![1]);
            network.epochs().extend(&sealed_in(&network, Round(0), header, sealers))
        };
        assert_eq!(check(100, 3), Ok(()));
        assert!(check(101, 3).unwrap_err().to_string().ends_with("upgrade this program"));
        assert_eq!(check(101, 1), Err(ProofError::TooFewSigners { found: 1, needed: 3 }));
    }
}

#[test]
fn the_handoff_into_a_later_version_can_be_checked() {
    let network = Network::new(4, Byzantine);
    let mut header = network.first_header(Some(Byzantine));
    let next = header.next_epoch.as_mut().unwrap();
    next.version = FormatVersion(200);
    next.follow_by(&network.epoch.config, &header.parent, None);
    let bytes = encode(&sealed_in(&network, Round(0), header, 3));
    let mut epochs = network.epochs();
    epochs.extend(&borsh::from_slice(&bytes).unwrap()).unwrap();
    assert_eq!(epochs.generation(), network.epochs().generation());
    let outdated = Build::THIS.require(epochs.current().version).unwrap_err();
    assert!(outdated.to_string().ends_with("upgrade this program"));
}

#[test]
fn an_unknown_variant_may_be_newer_and_missing_bytes_are_not() {
    let is_newer = |bytes| NewerFormat::explains(&borsh::from_slice::<Outcome>(bytes).unwrap_err());
    assert_eq!([&[200][..], &[], &[0, 0]].map(is_newer), [true, false, false]);
}

#[test]
fn approvals_hold_in_their_own_generation_only() {
    let network = Network::new(4, Byzantine);
    let check_in = |chain: EpochChain| network.motion(3).check(chain.generation(), &chain.electorate());
    assert_eq!(
        [network.epochs(), recovered(&network, 1, &[])].map(check_in),
        [Ok(()), Err(ProofError::BadSignature)]
    );
}
