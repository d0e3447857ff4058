//! What a proof of freshness shows among 49 validators, of which 16 lie.

use switchyard_types::FaultModel::{Byzantine, Crash};
use switchyard_types::*;

use crate::canonical::{decision, recovery};
use crate::history::History;
use crate::network::*;

pub const NONCE: Nonce = Nonce([5; 16]);

/// Each run of validators, from the first on, signs its height. The reader is one of five.
pub fn proof(epochs: &EpochChain, runs: &[(usize, Option<u64>)]) -> FreshnessProof {
    let tree = MerkleTree::new((3..8).map(|byte| Nonce([byte; 16]).leaf()).collect());
    let (root, generation) = (epochs.bind_to_era(tree.root()), epochs.generation());
    let heights = runs.iter().flat_map(|&(count, sealed)| std::iter::repeat_n(sealed.map(Height), count));
    let sign = |(signer, sealed)| {
        let key = KEYS.key(TestKey::Validator(signer));
        (signer, Attestation::sign(epochs.network(), &key, root, generation, sealed))
    };
    let signed = (0..).map(ValidatorId).zip(heights).map(sign).collect();
    FreshnessProof {
        path: tree.sided_path(2).chain(epochs.era_sibling(epochs.current().epoch)).collect(),
        attestations: Attestations { root, generation, signed },
    }
}

pub fn block(network: &Network, height: u64) -> Header {
    Header { height: Height(height), ..network.first_header(None) }
}

#[test]
fn a_proof_serves_only_its_own_nonces_and_blocks_as_high_as_a_quorum_has_sealed() {
    let network = Network::new(49, Byzantine);
    let epochs = network.epochs();
    let proof = proof(&epochs, &[(32, Some(7)), (1, Some(9)), (16, Some(u64::MAX))]);
    assert_eq!(proof.check_latest(&NONCE, &block(&network, 9), &epochs), Ok(()));
    let stale = ProofError::Stale { height: Height(8), found: 32, needed: 33 };
    assert_eq!(proof.check_latest(&NONCE, &block(&network, 8), &epochs), Err(stale));
    assert_eq!(proof.check_standing(&Nonce([9; 16]), &epochs), Err(ProofError::Replayed));
}

#[test]
fn true_attestations_of_a_new_generation_prove_no_block_that_was_given_up_however_high() {
    let network = Network::new(49, Byzantine);
    let given_up = network.epochs();
    let canonical = given_up.branch(&[recovery(&network, &decision(&network, 1, &[]), 33)]).unwrap();
    let (proof, refused) = (proof(&canonical, &[(49, Some(1))]), Err(ProofError::OtherGenerationAttested));
    assert_eq!(proof.check_latest(&NONCE, &canonical.handoffs()[0].header, &canonical), Ok(()));
    assert_eq!(proof.check_standing(&NONCE, &given_up), refused);
    for (known, epoch) in [(&given_up, 1), (&canonical, 1), (&canonical, 2)] {
        let header = Header { epoch: EpochNumber(epoch), ..block(&network, 200) };
        assert_eq!(proof.check_latest(&NONCE, &header, known), refused);
    }
}

/// The liars and 17 honest validators have sealed block 8. One of those has lost its disk, and so signs no height.
#[test]
fn the_liars_the_laggards_and_a_wiped_sealer_show_that_a_block_is_canonical_but_not_that_it_is_the_latest() {
    let network = Network::new(49, Byzantine);
    let (epochs, header) = (network.epochs(), block(&network, 7));
    let with_wiped = proof(&epochs, &[(32, Some(7)), (1, None)]);
    assert_eq!(with_wiped.check_standing(&NONCE, &epochs), Ok(()));
    assert!(matches!(with_wiped.check_latest(&NONCE, &header, &epochs), Err(ProofError::Stale { .. })));
    let mut without = proof(&epochs, &[(32, Some(7))]);
    assert_eq!(
        without.check_standing(&NONCE, &epochs),
        Err(ProofError::TooFewSigners { found: 32, needed: 33 })
    );
    without.attestations.signed.push(without.attestations.signed[31]);
    assert_eq!(without.check_standing(&NONCE, &epochs), Err(ProofError::RepeatedSigner));
}

#[test]
fn the_last_block_of_a_crash_epoch_is_the_latest_only_by_the_quorum_of_the_next() {
    let network = Network::new(49, Crash);
    let (mut epochs, last) = (network.epochs(), network.first_header(Some(Byzantine)));
    let majority = proof(&epochs, &[(25, Some(1))]);
    assert_eq!(majority.check_latest(&NONCE, &block(&network, 1), &epochs), Ok(()));
    assert!(majority.check_latest(&NONCE, &last, &epochs).is_err());
    epochs.extend(&Handoff { certificate: seal(&network.epoch, &last, 41), header: last.clone() }).unwrap();
    assert!(majority.check_latest(&NONCE, &last, &epochs).is_err());
    let [fewer, quorum] = [32, 33].map(|signers| proof(&epochs, &[(signers, Some(1))]));
    assert!(fewer.check_latest(&NONCE, &last, &epochs).is_err());
    assert_eq!(quorum.check_latest(&NONCE, &last, &epochs), Ok(()));
}

#[test]
fn at_every_size_the_attesters_include_an_honest_sealer_and_are_no_more_than_a_quorum() {
    for size in 1..=50 {
        for (model, liars) in [(Crash, 0), (Byzantine, Committee::new(size).liars_max())] {
            let epochs = Network::new(size, model).epochs();
            let (attesters, sealers) = (epochs.attesters_needed(epochs.current()), epochs.current().quorum());
            assert!(attesters + sealers - size > liars && attesters <= sealers, "{size} {model:?}");
        }
    }
}

/// The proof of these `signers` that the chain of `epochs` is canonical.
pub fn proof_by(epochs: &EpochChain, signers: std::ops::Range<usize>) -> FreshnessProof {
    let mut proof = proof(epochs, &[(signers.end, None)]);
    proof.attestations.signed.drain(..signers.start);
    proof
}

/// Founders 0 to 2 have gone back to before the admission, and 2 lies. Founder 3 was away, and newcomer 4 runs on.
#[test]
fn an_undone_newcomer_an_absent_founder_and_one_liar_cannot_attest_a_given_up_chain() {
    let undone = History::new(4, Byzantine).paid(1).with_newcomer().epochs;
    let too_few = ProofError::TooFewSigners { found: 3, needed: 4 };
    assert_eq!(proof_by(&undone, 2..5).check_standing(&NONCE, &undone), Err(too_few));
    assert_eq!(proof_by(&undone, 1..5).check_standing(&NONCE, &undone), Ok(()));
}

#[test]
fn true_attestations_prove_nothing_to_a_reader_that_has_missed_a_change_whether_or_not_it_knows_version_5() {
    for version in [FormatVersion::V4, FormatVersion::V5] {
        let network = Network::in_version(version, 7, Byzantine);
        let founded = History { epochs: network.epochs(), blocks: vec![network.genesis.header()] }.paid(1);
        let later = founded
            .changed(|next| next.version = FormatVersion::V5)
            .changed(|next| next.retire(ValidatorId(0)));
        let mut proof = proof_by(&later.epochs, 1..7);
        assert_eq!(proof.check_standing(&NONCE, &later.epochs), Ok(()));
        assert_eq!(proof.check_standing(&NONCE, &founded.epochs), Err(ProofError::OtherEraAttested));
        proof.path.pop();
        assert_eq!(proof.check_standing(&NONCE, &founded.epochs), Err(ProofError::Replayed));
    }
}

#[test]
fn a_reader_that_knows_version_5_counts_no_attestation_of_the_old_kind() {
    let network = Network::in_version(FormatVersion::V4, 7, Byzantine);
    let before = History { epochs: network.epochs(), blocks: vec![network.genesis.header()] }.paid(1);
    let after = before.changed(|next| next.version = FormatVersion::V5);
    let old_kind = proof(&before.epochs, &[(7, Some(0))]);
    assert_eq!(old_kind.check_standing(&NONCE, &before.epochs), Ok(()));
    assert_eq!(old_kind.check_standing(&NONCE, &after.epochs), Err(ProofError::OtherEraAttested));
    assert_eq!(old_kind.check_latest(&NONCE, after.tip(), &after.epochs), Err(ProofError::OtherEraAttested));
}
