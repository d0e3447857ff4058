//! Archives that hold blocks which a recovery has undone.

use super::*;

/// The chain whose first epoch ends with the block after `base`. It is a recovery unless the `key` is replaced.
fn ended_after(base: &Commit, key: Option<PublicKey>) -> EpochChain {
    let (root, base) = (EpochChain::new(&genesis()), base.headers().next().unwrap());
    let (first, parent, sealer) = (root.current(), base.hash(), ValidatorId(0));
    let mut next = EpochConfig { number: EpochNumber(2), ..first.config.clone() };
    if let Some(key) = key {
        (next.validators[0], next.operators[0]) = (key, key);
    }
    next.follow_by(&first.config, &parent, key.is_none().then(Recovery::default));
    let (height, sequence) = (base.height.next(), base.sequence.next());
    let header = Header { height, sequence, parent, next_epoch: Some(next.into()), ..base.clone() };
    let slot = Slot { kind: SEAL, round: Round(u64::from(key.is_none()) << 63), sequence };
    let statement = Statement { slot, subject: parent, claim: first.claim_of(&header) };
    let seal = first.sign(sealer, &TEST.key(TestKey::Validator(sealer)), statement);
    let certificate = Quorum { statement, signatures: vec![(sealer, seal.signature)] };
    root.branch(&[Handoff { header, certificate }]).unwrap()
}

#[test]
fn blocks_that_stand_are_read_although_they_share_an_object_with_an_undone_one() {
    let commits = chain(&[1, 2, 3]);
    let ((archive, _folder), recovered) = (archive_of(&commits), ended_after(&commits[1], None));
    archive.store.note_recoveries(&recovered, None).unwrap();
    for standing in [archive.clone().under(&recovered), archive.after_noted_recoveries()] {
        let standing = standing.unwrap().expect("two blocks stand");
        assert_eq!([1, 2, 3].map(|height| standing.block(Height(height)).is_ok()), [true, true, false]);
        scan(&standing).and(standing.check_index(Height(1)..=Height(2))).unwrap();
    }
}

#[test]
fn a_rival_of_the_block_that_a_recovery_builds_on_is_not_taken_from_such_an_object() {
    let (archive, _folder) = archive_of(&chain(&[1, 2, 3]));
    assert!(archive.under(&ended_after(&chain(&[8, 9])[1], None)).unwrap().is_none());
}

/// A known issue. The reader cannot tell this note from one that thieves of the replaced keys have made.
#[test]
#[should_panic(expected = "the archive shows an undone block")]
fn known_bug_a_note_of_a_loss_that_undid_the_replacement_of_most_keys_is_not_believed() {
    let commits = chain(&[1, 2]);
    let (Archive { store, head, .. }, _folder) = archive_of(&commits);
    let rekeyed = ended_after(&commits[1], Some(SecretKey::from_seed(&[7; 32]).public_key()));
    let lineage = Lineage { handoffs: rekeyed.handoffs().clone(), decision: None };
    let handoffs = store.write("handoffs/2", &lineage).unwrap();
    assert!(store.append(&IndexEntry { number: 1, handoffs, commits: None, ..head }).unwrap());
    store.note_recoveries(&ended_after(&commits[0], None), None).unwrap();
    let archive = Archive::open(&store, &genesis()).unwrap().unwrap().after_noted_recoveries();
    let shows_it = archive.is_ok_and(|its| its.is_some_and(|its| its.block(Height(2)).is_ok()));
    assert!(!shows_it, "the archive shows an undone block");
}

/// A known issue. The archive is byte for byte what it would be without the loss.
#[test]
#[should_panic(expected = "the archive shows an undone block")]
fn known_bug_an_archive_that_no_archiver_has_reached_since_a_loss_shows_what_it_undid() {
    let commits = chain(&[1, 2]);
    let (archive, _folder) = archive_of(&commits);
    assert!(archive.head.end.check(&ended_after(&commits[0], None)).is_err());
    let archive = archive.after_noted_recoveries().unwrap().unwrap();
    assert!(archive.block(Height(2)).is_err(), "the archive shows an undone block");
}

/// A known issue. The only certificate that the archive has for block 2 is that of the undone block 3.
#[test]
#[should_panic(expected = "a block that stands is out of reach")]
fn known_bug_a_block_that_shares_its_certificate_with_an_undone_one_is_out_of_reach() {
    let mut commits = chain(&[1, 2, 3]);
    let base = commits.remove(1);
    commits[1].steps.insert(0, base.steps[0].clone());
    let (archive, _folder) = archive_of(&commits);
    let standing = archive.under(&ended_after(&base, None)).unwrap().unwrap();
    standing.block(Height(1)).unwrap();
    assert!(standing.block(Height(2)).is_ok(), "a block that stands is out of reach");
}

/// A known issue. Nothing in the archive shows where the two chains part.
#[test]
#[should_panic(expected = "a block that stands is out of reach")]
fn known_bug_a_block_before_a_rival_of_the_base_in_its_object_is_out_of_reach() {
    let (archive, _folder) = archive_of(&chain(&[1, 2, 3]));
    let standing = archive.under(&ended_after(&chain(&[1, 9])[1], None)).unwrap();
    assert!(standing.is_some_and(|its| its.block(Height(1)).is_ok()), "a block that stands is out of reach");
}

/// A known issue. Only an entry of the index itself is cut.
#[test]
#[should_panic(expected = "a block that stands is out of reach")]
fn known_bug_a_block_that_shares_an_object_of_a_fill_with_an_undone_one_is_out_of_reach() {
    let folder = TempDir::new().unwrap();
    let store = Store::at(folder.path().to_str().unwrap()).unwrap();
    lies::write_whole(&store);
    let recovered = ended_after(&timed_chain(&[1, 2, 3, 4], 10)[3], None);
    let standing = Archive::open(&store, &genesis()).unwrap().unwrap().under(&recovered).unwrap().unwrap();
    assert!(standing.block(Height(4)).is_ok(), "a block that stands is out of reach");
}
