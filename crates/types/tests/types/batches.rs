//! The check that every validator makes on every submission.

use switchyard_types::limits::*;
use switchyard_types::*;

use crate::network::Network;

fn network() -> Network {
    Network::new(4, FaultModel::Byzantine)
}

#[test]
fn one_bad_signature_spoils_only_its_own_batch() {
    let network = network();
    let forged = Submission { signature: network.payment(1).signature, ..network.payment(2) };
    let batches = [network.payment(3), forged, network.payment(4)]
        .map(|last| Batch::of(&[network.payment(1), last]).unwrap());
    let verdicts = Batch::check_all(&network.genesis.id(), &batches);
    assert_eq!(verdicts.iter().map(Option::is_some).collect::<Vec<_>>(), [true, false, true]);
}

#[test]
fn a_batch_with_any_byte_changed_added_or_missing_is_refused() {
    let network = network();
    let bytes = Batch::of(&[network.payment(1), network.payment(2)]).unwrap().bytes().to_vec();
    let is_good =
        |bytes: &[u8]| Batch::new(bytes.to_vec().into()).unwrap().check(&network.genesis.id()).is_some();
    assert!(is_good(&bytes));
    assert!(!is_good(&bytes[..bytes.len() - 1]) && !is_good(&[&bytes[..], &[0]].concat()));
    for place in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[place] ^= 1;
        assert!(!is_good(&changed), "byte {place} is not covered");
    }
}

#[test]
fn one_forgery_is_found_anywhere_in_a_full_batch() {
    let (id, content) = (network().genesis.id(), network().payment(1).content);
    let sign =
        |number: usize| Submission::sign(&id, &SecretKey::from_seed(&[number as u8; 32]), content.clone());
    let good = Vec::from_iter((0..limits::BATCH_BYTES_MAX / encode(&sign(0)).len()).map(sign));
    assert!(Batch::of(&good).unwrap().check(&id).is_some());
    for place in (0..good.len()).step_by(17) {
        let mut forged = good.clone();
        forged[place].content.id.0[15] ^= 1;
        assert_eq!(Batch::of(&forged).unwrap().check(&id), None, "submission {place} is not checked");
    }
}

#[test]
fn a_batch_of_another_network_is_refused() {
    assert_eq!(Batch::of(&[network().payment(1)]).unwrap().check(&Digest::ZERO), None);
}

#[test]
fn the_largest_submission_fits_a_batch_and_a_larger_one_is_refused_though_signed() {
    let network = network();
    let is_good = |transfers, reference_bytes| {
        let reference = "r".repeat(reference_bytes);
        let transfer = Transfer { from: AccountId(0), to: AccountId(1), amount: 1, reference };
        let submission = network.submission(0, Action::Transfers(vec![transfer; transfers]));
        Batch::of(&[submission]).unwrap().check(&network.genesis.id()).is_some()
    };
    assert!(is_good(SUBMISSION_TRANSFERS_MAX, REFERENCE_BYTES_MAX));
    assert!(
        !is_good(0, 0) && !is_good(SUBMISSION_TRANSFERS_MAX + 1, 0) && !is_good(1, REFERENCE_BYTES_MAX + 1)
    );
}

#[test]
fn an_entry_has_one_hash_however_it_is_computed() {
    let entry =
        Entry { submission: network().payment(1), index: 7, outcomes: vec![Outcome::Opened(AccountId(3))] };
    let (mut leaves, count) = (Leaves::default(), 70);
    (0..count).for_each(|_| {
        leaves.push(&entry.submission, &encode(&entry.submission), entry.index, &entry.outcomes)
    });
    assert_eq!(leaves.count(), count);
    assert_eq!(leaves.into_tree(), MerkleTree::new(vec![entry.hash(); count as usize]));
}

#[test]
fn a_new_validator_key_must_sign_for_the_member_that_claims_it() {
    let network = network();
    let (id, key) = (network.genesis.id(), SecretKey::from_seed(&[9; 32]));
    let order = MemberOrder::rekey_validator(&id, ValidatorId(1), &key);
    for (member, is_good) in [(ValidatorId(1), true), (ValidatorId(2), false)] {
        let submission = network.submission(0, Action::Member { member, order: order.clone() });
        assert_eq!(submission.is_signed_for(&id), is_good);
        assert_eq!(Batch::of(&[network.payment(1), submission]).unwrap().check(&id).is_some(), is_good);
    }
}
