//! Archives that hold blocks which a recovery has undone.

use switchyard_types::{
    Decision, EpochChain, EpochConfig, EpochNumber, Frontier, PublicKey, Quorum, Recovery, Rollback, Round,
    SEAL, SealedBlocks, SecretKey, Slot, Statement, TestKey, ValidatorId,
};

use super::*;

/// The chain whose first epoch ends with the block after `base`. It is a recovery unless the `key` is replaced.
fn ended_after(base: &Commit, key: Option<PublicKey>) -> EpochChain {
    ended_by(base, base, key)
}

/// That block takes its other fields, and so its ancestry, from the `model`.
fn ended_by(base: &Commit, model: &Commit, key: Option<PublicKey>) -> EpochChain {
    ended_with(base, model, key, Recovery::default())
}

fn ended_with(base: &Commit, model: &Commit, key: Option<PublicKey>, recovery: Recovery) -> EpochChain {
    let (root, base) = (EpochChain::new(&genesis()), base.headers().next().unwrap());
    let model = model.headers().next().unwrap();
    let (first, parent, sealer) = (root.current(), base.hash(), ValidatorId(0));
    let mut next = EpochConfig { number: EpochNumber(2), ..first.config.clone() };
    if let Some(key) = key {
        (next.validators[0], next.operators[0]) = (key, key);
    }
    next.follow_by(&first.config, &parent, key.is_none().then_some(recovery));
    let (height, sequence) = (base.height.next(), base.sequence.next());
    let header = Header { height, sequence, parent, next_epoch: Some(next.into()), ..model.clone() };
    let slot = Slot { kind: SEAL, round: Round(u64::from(key.is_none()) << 63), sequence };
    let statement = Statement { slot, subject: parent, claim: first.claim_of(&header) };
    let seal = first.sign(sealer, &TEST.key(TestKey::Validator(sealer)), statement);
    let certificate = Quorum { statement, signatures: vec![(sealer, seal.signature)] };
    root.branch(&[Handoff { header, certificate }]).unwrap()
}

#[test]
fn canonical_blocks_are_read_although_they_share_an_object_with_an_undone_one() {
    let commits = chain(&[1, 2, 3]);
    let ((archive, _folder), recovered) = (archive_of(&commits), ended_after(&commits[1], None));
    archive.store.note_recoveries(&recovered, None).unwrap();
    for canonical in [archive.under(&recovered), Archive::open(&archive.store, &genesis())] {
        let canonical = canonical.unwrap().expect("two blocks are canonical");
        assert_eq!([1, 2, 3].map(|height| canonical.block(Height(height)).is_ok()), [true, true, false]);
        scan(&canonical).and(canonical.check_index(Height(1)..=Height(2))).unwrap();
    }
}

#[test]
fn a_rival_of_the_block_that_a_recovery_builds_on_is_not_taken_from_such_an_object() {
    let (archive, _folder) = archive_of(&chain(&[1, 2, 3]));
    let other = chain(&[8, 9, 10]);
    assert!(archive.under(&ended_by(&other[1], &other[2], None)).unwrap().is_none());
}

/// The reader cannot tell this note from one that thieves of the replaced keys have made, unless it has a checkpoint.
#[test]
fn a_note_of_a_rollback_that_undid_the_replacement_of_most_keys_puts_the_later_blocks_in_doubt() {
    let commits = chain(&[1, 2]);
    let (archive, _folder) = archive_of(&commits);
    let (store, head) = (&archive.store, archive.index().unwrap().head);
    let rekeyed = ended_after(&commits[1], Some(SecretKey::from_seed(&[7; 32]).public_key()));
    let lineage = Lineage { handoffs: rekeyed.handoffs().clone(), decision: None };
    let handoffs = store.write("handoffs/2", &lineage).unwrap();
    assert!(store.append(&IndexEntry { number: 1, handoffs, commits: None, ..head }).unwrap());
    store.note_recoveries(&ended_after(&commits[0], None), None).unwrap();
    for (known, tip) in [(EpochChain::new(&genesis()), 1), (rekeyed.pinned(), 2)] {
        assert_eq!(archive.under(&known).unwrap().unwrap().tip().height, Height(tip));
    }
    assert!(Archive::open(store, &genesis()).unwrap().unwrap().block(Height(2)).is_err());
}

/// Nobody signs the index, so it must not choose, whether it names one of the two chains or cannot be read.
#[test]
fn only_a_checkpoint_chooses_between_two_recoveries_that_knew_nothing_of_each_other() {
    let commits = chain(&[1, 2, 3]);
    let (archive, _folder) = archive_of(&commits);
    let (store, head) = (&archive.store, archive.index().unwrap().head);
    let [first, second] = [1, 0].map(|base| ended_after(&commits[base], None));
    assert!(first.is_unrelated_to(&second));
    store.note_recoveries(&first, None).and(store.note_recoveries(&second, None)).unwrap();
    let check = || {
        for (known, tip, rivals) in [(EpochChain::new(&genesis()), 1, true), (first.clone(), 2, false)] {
            let archive = archive.under(&known).unwrap().unwrap();
            assert_eq!((archive.tip().height, !archive.rivals().is_empty()), (Height(tip), rivals));
        }
    };
    for (number, listed) in (1..).zip([&first, &second]) {
        let lineage = Lineage { handoffs: listed.handoffs().clone(), decision: None };
        let handoffs = store.write("handoffs/2", &lineage).unwrap();
        assert!(store.append(&IndexEntry { number, handoffs, commits: None, ..head.clone() }).unwrap());
        check();
    }
    assert!(store.create(&crate::format::entry_name(3), "junk".into()).unwrap());
    check();
}

#[test]
fn one_damaged_note_brings_no_undone_block_back() {
    let commits = chain(&[1, 2]);
    let (archive, folder) = archive_of(&commits);
    archive.store.note_recoveries(&ended_after(&commits[0], None), None).unwrap();
    std::fs::write(lies::files_in(&folder.path().join("recoveries")).remove(0), "cut").unwrap();
    let archive = Archive::open(&archive.store, &genesis()).unwrap().unwrap();
    assert_eq!((archive.tip().height, archive.flaws().len()), (Height(1), 1));
}

/// The archive is byte for byte what it would be without the rollback, so only its reader can know of that.
#[test]
fn an_archive_that_no_archiver_has_reached_since_a_rollback_answers_as_of_what_its_reader_knows() {
    let commits = chain(&[1, 2]);
    let ((archive, _folder), recovered) = (archive_of(&commits), ended_after(&commits[0], None));
    assert_eq!(archive.epochs().fingerprint(), EpochChain::new(&genesis()).fingerprint());
    let informed = archive.under(&recovered).unwrap().unwrap();
    assert_eq!(informed.epochs().fingerprint(), recovered.fingerprint());
    assert_eq!([1, 2].map(|height| informed.block(Height(height)).is_ok()), [true, false]);
}

/// One commit for the blocks of all these, with the last one's certificate.
fn merged(commits: &[Commit]) -> Commit {
    let steps = commits.iter().flat_map(|commit| commit.steps.clone()).collect();
    Commit { steps, ..commits[commits.len() - 1].clone() }
}

/// The commit of a recovery that builds on the last of these blocks but one, and the chain that it makes.
fn recovery_of(commits: &[Commit]) -> (Commit, EpochChain) {
    let [.., base, model] = commits else { panic!("it needs a base") };
    let mut commit = model.clone();
    let Handoff { header, mut certificate } = ended_by(base, model, None).handoffs()[0].clone();
    let (root, sealer) = (EpochChain::new(&genesis()), ValidatorId(0));
    certificate.statement.subject = commit.steps[0].proposal.id();
    let seal = root.current().sign(sealer, &TEST.key(TestKey::Validator(sealer)), certificate.statement);
    certificate.signatures = vec![(sealer, seal.signature)];
    (Arc::make_mut(&mut commit.steps[0].execution).headers[0], commit.certificate) = (header, certificate);
    let recovered = root.branch(&[commit.handoff().unwrap()]).unwrap();
    (commit, recovered)
}

#[test]
fn a_block_that_shares_its_certificate_with_an_undone_one_is_proved_by_the_recovery() {
    let commits = chain(&[1, 2, 3]);
    let (archive, _folder) = archive_of(&[commits[0].clone(), merged(&commits[1..])]);
    let (recovery, recovered) = recovery_of(&chain(&[1, 2, 4]));
    let canonical = archive.under(&recovered).unwrap().unwrap();
    assert_eq!([1, 2, 3].map(|height| canonical.block(Height(height)).is_ok()), [true, true, false]);
    scan(&canonical).unwrap();

    // Every machine has pruned block 2, so the next archiver begins after it.
    put(&archive.store, &[recovery]);
    let canonical = archive.under(&recovered).unwrap().unwrap();
    let ranges = canonical.ranges_after(Height(0), Height(3)).map(|range| range.unwrap().commits);
    let ends = ranges.flatten().map(|commit| End::after(None, &commit).unwrap());
    let ends = ends.map(|end| end.check(&recovered).map(|()| end.header.height.0).unwrap());
    assert_eq!(Vec::from_iter(ends), [1, 3]);
}

#[test]
fn a_block_before_a_rival_of_the_base_in_its_object_is_proved_by_its_ancestry() {
    let (archive, _folder) = archive_of(&chain(&[1, 2, 3, 4, 5, 6, 7, 8]));
    for base in 2..=8 {
        let amounts = Vec::from_iter((1..base).chain([20, 21]));
        let canonical = archive.under(&recovery_of(&chain(&amounts)).1).unwrap().unwrap();
        assert_eq!(canonical.tip().height, Height(base - 1));
        scan(&canonical).unwrap();
    }
}

#[test]
fn a_certified_rival_of_a_block_that_only_the_recovery_has_made_final_is_not_read() {
    let (undone, canonical) = (chain(&[1, 2]), chain(&[1, 7, 8, 9]));
    let (archive, _folder) = archive_of(&undone);
    let (recovery, recovered) = recovery_of(&canonical);
    put(&archive.store, &[merged(&[canonical[1].clone(), canonical[2].clone(), recovery])]);
    let (block, _) = archive.under(&recovered).unwrap().unwrap().block(Height(2)).unwrap();
    assert_eq!(Some(&block.header), canonical[1].headers().next());
}

#[test]
fn a_block_that_shares_an_object_of_a_fill_with_an_undone_one_is_read() {
    let folder = TempDir::new().unwrap();
    let store = Store::at(folder.path().to_str().unwrap()).unwrap();
    lies::write_whole(&store);
    let recovered = ended_after(&timed_chain(&[1, 2, 3, 4], 10)[3], None);
    let canonical = Archive::open_under(&store, &genesis(), &recovered).unwrap().unwrap();
    assert_eq!([4, 5].map(|height| canonical.block(Height(height)).is_ok()), [true, false]);
    scan(&canonical).unwrap();
}

/// The chain of a rollback of version 5 on the last of these blocks but one. Those after the `certified` one were only sealed.
fn listing_rollback(commits: &[Commit], certified: usize) -> EpochChain {
    let [kept @ .., model] = commits else { panic!("it needs a base") };
    let hashes = Vec::from_iter(kept.iter().flat_map(Commit::headers).map(Header::hash));
    let (certified_block, listed) = (hashes[certified - 1], hashes[certified..].to_vec());
    let sealed =
        Some(SealedBlocks { certified: Height(certified as u64), certified_block, unlisted: 0, listed });
    let (round, sequence, proposal, height, block) = Default::default();
    let base = Frontier { round, sequence, proposal, height, block };
    let blank = Decision { accepts_loss: true, ..Decision::on(EpochChain::new(&genesis()).current(), base) };
    let rollback = Some(Rollback { sealed, ..blank.rollback().unwrap() });
    ended_with(&kept[kept.len() - 1], model, None, Recovery { rollback })
}

/// The archive lacks the recovery's commit, and has certificates only for block 1 and for a rival of block 4.
#[test]
fn a_block_that_shares_its_certificate_with_a_rival_of_a_missing_base_is_proved_by_the_rollbacks_list() {
    let commits = chain(&[1, 2, 3, 4]);
    let (archive, _folder) = archive_of(&[commits[0].clone(), merged(&commits[1..])]);
    for certified in 1..=3 {
        let recovered = listing_rollback(&chain(&[1, 2, 3, 7, 8, 9]), certified);
        let canonical = archive.under(&recovered).unwrap().unwrap();
        assert_eq!(canonical.tip().height, Height(3));
        scan(&canonical).unwrap();
        for height in [2, 3] {
            let (block, finality) =
                canonical.block(Height(height)).expect("a canonical block is out of reach");
            assert_eq!(Some(&block.header), commits[height as usize - 1].headers().next());
            let check = |handoffs| {
                finality.clone().into_inner().check_after(handoffs, &mut EpochChain::new(&genesis()))
            };
            assert!(check(recovered.handoffs()).is_ok() && check(&[]).is_err());
        }
        assert!(canonical.block(Height(4)).is_err());
    }
}

/// A checkpoint of the `recovered` chain, once its next block has replaced the key.
fn with_a_new_key(recovered: &EpochChain) -> EpochChain {
    let (epoch, rollback, sealer) = (recovered.current(), &recovered.handoffs()[0], ValidatorId(0));
    let mut next = EpochConfig { number: epoch.epoch.next(), ..epoch.config.clone() };
    next.validators[0] = SecretKey::from_seed(&[7; 32]).public_key();
    let (height, parent) = (rollback.header.height.next(), rollback.header.hash());
    next.follow_by(&epoch.config, &parent, None);
    let (generation, next_epoch) = (epoch.config.generation, Some(next.into()));
    let header =
        Header { height, parent, epoch: epoch.epoch, generation, next_epoch, ..rollback.header.clone() };
    let slot = Slot { kind: SEAL, round: Round(0), sequence: header.sequence };
    let statement = Statement { slot, subject: parent, claim: epoch.claim_of(&header) };
    let seal = epoch.sign(sealer, &TEST.key(TestKey::Validator(sealer)), statement);
    let certificate = Quorum { statement, signatures: vec![(sealer, seal.signature)] };
    recovered.branch(&[Handoff { header, certificate }]).unwrap().pinned()
}

/// The archive has the blocks up to the first rollback's base, and lacks most of those of the second.
#[test]
fn the_proof_of_a_listed_block_holds_under_a_checkpoint_that_has_retired_its_keys() {
    let (archive, _folder) = archive_of(&chain(&[1, 2, 3, 4]));
    for (kept, is_signed) in [(&[1, 2, 3, 9][..], true), (&[1, 2, 3, 5, 6, 7, 8, 9, 10, 11], false)] {
        let checkpoint = with_a_new_key(&listing_rollback(&chain(kept), 3));
        let (_, finality) = archive.under(&checkpoint).unwrap().unwrap().block(Height(3)).unwrap();
        assert_eq!(!finality.certificate.signatures.is_empty(), is_signed);
        finality.into_inner().check_after(&[], &mut checkpoint.clone()).unwrap();
    }
}

#[test]
fn no_certified_rival_of_a_listed_block_is_read_although_the_recoverys_commit_is_missing() {
    let (archive, _folder) = archive_of(&chain(&[1, 2]));
    let canonical = archive.under(&listing_rollback(&chain(&[1, 6, 7, 8, 9]), 1)).unwrap().unwrap();
    assert_eq!([1, 2].map(|height| canonical.block(Height(height)).is_ok()), [true, false]);
}

/// A known issue. Its only certificate here is a rival's, and a rollback from before version 5 names only its base.
#[test]
#[should_panic(expected = "a canonical block is out of reach")]
fn known_bug_a_block_that_shares_its_certificate_with_a_rival_of_an_old_rollbacks_base_is_out_of_reach() {
    let commits = chain(&[1, 2, 3]);
    let (archive, _folder) = archive_of(&[commits[0].clone(), merged(&commits[1..])]);
    let canonical = archive.under(&recovery_of(&chain(&[1, 2, 8, 9])).1).unwrap().unwrap();
    canonical.block(Height(1)).unwrap();
    assert!(canonical.block(Height(2)).is_ok(), "a canonical block is out of reach");
}
