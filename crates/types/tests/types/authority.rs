//! What old keys, old members and old decisions no longer prove.

use switchyard_types::FaultModel::{Byzantine, Crash};
use switchyard_types::*;

use crate::history::*;
use crate::network::KEYS;

fn founded() -> History {
    History::new(4, Byzantine).paid(1)
}

/// In version 4 a rollback may go back to replaced keys, so approvals move a checker.
fn founded_in_4() -> History {
    History::in_version(FormatVersion::V4, 4, Byzantine).paid(1)
}

/// Whether `own` gives way to `theirs`, whose newest recovery every founder has approved as `decision`.
fn gives_way(own: &History, theirs: &History, decision: &Decision) -> bool {
    let generation = Generation::first(own.epochs.network());
    let approve = |member| (member, decision.approve(generation, &KEYS.key(TestKey::Operator(member))));
    let approvals = members(0..4).into_iter().map(approve).collect();
    own.epochs.gives_way_to(&theirs.epochs, Some(&Approved { motion: decision.clone(), approvals }))
}

fn rollback_of_keys(kept: &History, keys: u16) -> Decision {
    let mut decision = kept.rollback_of(kept);
    decision.undone.validator_keys = members(0..keys);
    decision
}

#[test]
fn a_decision_brings_back_only_the_keys_that_it_says_it_does() {
    let (kept, rekeyed) = (founded_in_4(), founded_in_4().with_new_keys(0..3));
    let decisions =
        [kept.decision(), rollback_of_keys(&kept, 0), rollback_of_keys(&kept, 2), rollback_of_keys(&kept, 3)];
    assert_eq!(
        decisions.map(|its| gives_way(&rekeyed, &kept.recovered(&its), &its)),
        [false, false, false, true]
    );
}

#[test]
fn a_decision_vouches_for_no_other_blocks_than_its_base() {
    let decision = rollback_of_keys(&founded_in_4(), 3);
    assert!(!gives_way(
        &founded_in_4().with_new_keys(0..3),
        &founded_in_4().paid(9).recovered(&decision),
        &decision
    ));
}

#[test]
fn a_later_decision_vouches_for_the_rollback_that_it_follows() {
    let first = founded_in_4().recovered(&rollback_of_keys(&founded_in_4(), 3));
    let decision = first.decision();
    assert!(gives_way(&founded_in_4().with_new_keys(0..3), &first.recovered(&decision), &decision));
}

/// The first rollback has undone the keys, so the second does not list them. It says nothing against keys that came after the first.
#[test]
fn a_later_decision_vouches_for_the_rollback_that_it_supersedes_only_to_those_who_have_missed_that() {
    let first = founded_in_4().recovered(&rollback_of_keys(&founded_in_4(), 3));
    let decision = founded_in_4().rollback_of(&first);
    let checkers = [founded_in_4().with_new_keys(0..3), first.with_new_keys(0..3)];
    assert_eq!(
        checkers.map(|its| gives_way(&its, &founded_in_4().recovered(&decision), &decision)),
        [true, false]
    );
}

#[test]
fn keys_that_a_rollback_has_undone_cannot_supersede_it() {
    let canonical = founded().recovered(&rollback_of_keys(&founded(), 3));
    let undone = founded().with_new_keys(0..3);
    let forged = undone.recovered(&undone.rollback_of(&canonical));
    assert_eq!(canonical.epochs.precedence(&forged.epochs, None), Precedence::Own);
    assert!(founded().epochs.gives_way_to(&forged.epochs, None), "a laggard follows a change of keys");
}

#[test]
fn a_checkpoint_discredits_a_forgery_however_many_eras_it_has() {
    let checkpoint = founded().with_new_keys(0..3).epochs.pinned();
    let forged = founded().changed(|_| ()).changed(|_| ()).with_new_keys([3]);
    let chains = [founded(), founded().with_new_keys(0..3).with_newcomer(), founded().paid(2), forged];
    assert_eq!(
        chains.map(|its| checkpoint.discredits(&its.epochs, its.tip().height, None)),
        [false, false, true, true]
    );
}

#[test]
fn a_newcomer_cannot_tell_that_the_founders_have_not_recovered() {
    let epochs = founded().with_newcomer().epochs;
    let is_met = |these| epochs.has_every_recovery_met(members(these).into_iter().collect(), Crash);
    assert_eq!([[3, 4], [2, 3]].map(is_met), [false, true]);
}

#[test]
fn a_rollback_that_undoes_an_admission_retires_no_key() {
    let kept = founded();
    let checkpoint = kept.recovered(&kept.rollback_of(&kept.with_newcomer())).epochs.pinned();
    assert_eq!(checkpoint.check_header(kept.tip(), &kept.certificate(Round(0))), Ok(()));
}

#[test]
fn a_recovery_rules_out_the_certified_rival_of_its_base() {
    let (sealed, rival) = (founded().paid(1), founded().paid(2));
    let checkpoint = sealed.recovered(&sealed.rollback_of(&rival)).epochs.pinned();
    for (block, is_kept) in [(sealed, true), (rival, false)] {
        let certificate = block.certificate(Round(0));
        assert_eq!(checkpoint.check_header(block.tip(), &certificate).is_ok(), is_kept);
        assert_eq!(checkpoint.rules_out_seal(EpochNumber(1), &certificate.statement), !is_kept);
    }
}

#[test]
fn a_checkpoint_rules_out_the_rivals_of_the_sealed_blocks_that_hashes_tie_to_its_recovery() {
    let (kept, rival) = (founded().paid(1), founded().paid(2));
    let base = kept.paid(1);
    let mut checkpoint = base.recovered(&base.rollback_of(&rival)).epochs.pinned();
    [&base, &kept, &rival].iter().for_each(|its| checkpoint.pin_sealed(its.tip().clone()));
    let passes = |its: History| checkpoint.check_header(its.tip(), &its.certificate(Round(0))).is_ok();
    assert_eq!([kept, rival].map(passes), [true, false]);
}

/// Blocks 2 to 6 after the `founded` one, and the chain of a rollback on the last, which lists so many of them.
fn sealed_under_a_rollback(listed: usize) -> (Vec<History>, EpochChain) {
    let blocks =
        Vec::from_iter(std::iter::successors(Some(founded().paid(1)), |its| Some(its.paid(1))).take(5));
    let mut decision = blocks[4].rollback_of(&founded());
    let shown = blocks.iter().rev().take(listed - 1).map(History::tip);
    let parent_of = |hash: &Digest| shown.clone().find(|its| its.hash() == *hash).map(|its| its.parent);
    decision.undone.sealed = Some(SealedBlocks::under(&decision.base, founded().tip(), parent_of));
    decision.undone.version = Some(FormatVersion::V5);
    assert_eq!(borsh::from_slice::<Decision>(&encode(&decision)).unwrap(), decision);
    let epochs = blocks[4].recovered(&decision).epochs;
    (blocks, epochs)
}

/// Mending, observers and archives check commits, and verifiers check headers.
fn is_taken(epochs: &EpochChain, block: &History) -> bool {
    let (header, certificate) = (block.tip(), block.certificate(Round(0)));
    let is_taken = epochs.check_header(header, &certificate).is_ok();
    assert_eq!(epochs.check_commit(EpochNumber(1), header, &certificate).is_ok(), is_taken);
    assert_eq!(epochs.rules_out_seal(EpochNumber(1), &certificate.statement), !is_taken);
    is_taken
}

#[test]
fn handoffs_alone_rule_out_the_certified_rival_of_every_block_that_a_rollback_lists() {
    let (kept, epochs) = sealed_under_a_rollback(5);
    assert!(is_taken(&epochs, &founded()) && kept.iter().all(|its| is_taken(&epochs, its)));
    for rival in [founded()].iter().chain(&kept[..4]).map(|parent| parent.paid(2)) {
        assert!(!is_taken(&epochs, &rival), "the rival passes");
        let (height, hash) = (rival.tip().height, rival.tip().hash());
        assert_eq!(rival.epochs.last_kept_by(&epochs, height, Some(hash)), Some(Height(height.0 - 1)));
    }
}

#[test]
fn no_certificate_proves_a_sealed_block_that_a_rollback_has_no_room_to_list() {
    let (kept, epochs) = sealed_under_a_rollback(2);
    assert_eq!(
        Vec::from_iter(kept.iter().map(|its| is_taken(&epochs, its))),
        [false, false, false, true, true]
    );
    assert!(is_taken(&epochs, &founded()) && !is_taken(&epochs, &founded().paid(2)));
    let rollback = epochs.handoffs()[0].clone();
    let headers = kept.iter().map(|its| its.tip().clone()).chain([rollback.header]).collect();
    Finality::new(headers, rollback.certificate).check(&epochs).unwrap();
}

#[test]
fn only_a_listed_block_needs_no_signatures() {
    let (kept, epochs) = sealed_under_a_rollback(2);
    let passes = |block: &History| {
        let certificate = Quorum { signatures: Vec::new(), ..block.certificate(Round(0)) };
        assert!(epochs.check_commit(EpochNumber(1), block.tip(), &certificate).is_err());
        let finality = Finality::new(vec![block.tip().clone()], certificate);
        assert!(finality.clone().check(&epochs).is_err());
        finality.check_stored(&epochs).is_ok()
    };
    assert_eq!([&kept[3], &kept[2], &kept[2].paid(2)].map(passes), [true, false, false]);
}

#[test]
fn a_rollback_covers_no_half_sealed_one_that_lists_other_blocks() {
    let (base, certified) = (founded().paid(1).paid(1), founded());
    let rollback_with = |parent: Option<Digest>| {
        let mut decision = base.rollback_of(&certified);
        decision.undone.sealed = Some(SealedBlocks::under(&decision.base, certified.tip(), |_| parent));
        decision.undone.version = Some(FormatVersion::V5);
        decision.proposal().rollback().unwrap()
    };
    let approved = rollback_with(Some(base.tip().parent));
    let earlier = [Some(base.tip().parent), Some(Digest::ZERO), None].map(rollback_with);
    assert_eq!(earlier.map(|its| approved.covers(&its)), [true, false, false]);
}

#[test]
fn no_list_of_sealed_blocks_makes_a_checker_panic() {
    let edges = [0, 1, 2, u64::from(u32::MAX), u64::MAX - 1, u64::MAX];
    for (certified, unlisted, count) in
        edges.iter().flat_map(|its| [0, 1, u32::MAX].map(|gap| (*its, gap, gap % 4)))
    {
        let bytes = encode(&(certified, Digest::ZERO, unlisted, vec![Digest([1; 32]); count as usize]));
        assert!((0..bytes.len()).all(|cut| borsh::from_slice::<SealedBlocks>(&bytes[..cut]).is_err()));
        let sealed: SealedBlocks = borsh::from_slice(&bytes).unwrap();
        assert!(sealed.base() >= sealed.certified && sealed.blocks().count() <= count as usize + 1);
        let is_certified = |its: &u64| sealed.at(Height(*its)) == CanonicalBlock::Only(Digest::ZERO);
        assert!(edges.into_iter().filter(is_certified).eq([certified]));
    }
}

/// A known issue. A validator mends its history by its handoffs alone, and an old rollback does not list the blocks in between.
#[test]
#[should_panic(expected = "the rival passes")]
fn known_bug_mending_takes_a_rival_two_blocks_below_a_rollback_from_before_version_5() {
    let (sealed, rival) = (founded().paid(1).paid(1), founded().paid(2));
    let epochs = sealed.recovered(&sealed.rollback_of(&rival)).epochs;
    let checked = epochs.check_commit(EpochNumber(1), rival.tip(), &rival.certificate(Round(0)));
    assert!(checked.is_err(), "the rival passes");
}

#[test]
fn a_rollback_covers_only_a_salvage_that_the_members_have_approved() {
    let rollback = |key: u8, adopts_base| {
        let mut decision = founded().rollback_of(&founded());
        let operator_keys = vec![(ValidatorId(0), PublicKey([key; 32])); 49];
        decision.undone.salvage = Salvage { operator_keys, adopts_base, ..Salvage::default() };
        decision.undone.version = Some(FormatVersion::V4);
        let sent: Decision = borsh::from_slice(&encode(&decision)).unwrap();
        borsh::from_slice::<Proposal>(&encode(&sent.proposal())).unwrap().rollback().unwrap()
    };
    let later = [rollback(1, false), rollback(2, false), rollback(2, true)];
    assert_eq!(later.map(|its| its.covers(&rollback(1, true))), [true, false, true]);
    let mut more = rollback(1, false);
    more.salvage.orders.push((ValidatorId(0), StandingOrder::Freeze { account: AccountId(4) }));
    assert!(more.covers(&rollback(1, false)) && !rollback(1, false).covers(&more));
}

/// Member 3 has a new key. Its thief, liar 0 and the cut-off validator 1 seal a rollback that the members had dropped.
#[test]
fn no_checker_goes_over_to_a_rollback_that_a_retired_key_has_helped_to_seal() {
    let (went_on, unused) = (founded().with_new_keys([3]).paid(1), rollback_of_keys(&founded(), 4));
    let forged = founded().recovered_with_keys(&unused, [3]).sealed_by([0, 1, 3]);
    assert!(!gives_way(&went_on, &forged, &unused));
    // A quorum of present keys shows that the members have used the decision after all.
    assert!(gives_way(&went_on, &forged.changed(|_| ()).sealed_by([0, 1, 3]), &unused));
    assert!(gives_way(&went_on, &founded().recovered_with_keys(&unused, [3]).sealed_by([0, 1, 2]), &unused));
}

/// The quorum of the canonical chain needs member 3, which the checker has seen retire.
#[test]
fn a_leavers_seal_counts_only_if_the_members_have_given_its_seat_back() {
    let checker = founded().changed(|next| next.retire(ValidatorId(3)));
    let is_believed = |kept_seats| {
        let mut decision = founded().rollback_of(&checker);
        decision.undone.member_sets = vec![members(0..3).into_iter().collect()];
        (decision.undone.version, decision.undone.kept_seats) = (Some(FormatVersion::V5), kept_seats);
        let theirs = founded().recovered(&decision).sealed_by([0, 1, 3]);
        assert!(!checker.epochs.gives_way_to(&theirs.epochs, None));
        gives_way(&checker, &theirs, &decision)
    };
    assert_eq!([members([]), members([2]), members([3])].map(is_believed), [false, false, true]);
}

/// The four founders are no more than may lie among thirteen, and the nine newcomers are a quorum.
#[test]
fn a_quorum_of_the_members_that_an_approved_rollback_leaves_moves_the_undone_newcomers() {
    let grown = (0..9).fold(founded(), |chain, _| chain.with_newcomer());
    let mut decision = founded().rollback_of(&grown);
    decision.undone.member_sets = vec![members(0..13).into_iter().collect()];
    (decision.undone.version, decision.undone.validator_keys) = (Some(FormatVersion::V5), members(0..4));
    let is_believed = |checker: &History, theirs: &History, approvers: u16| {
        let generation = Generation::first(checker.epochs.network());
        let approve = |member| (member, decision.approve(generation, &KEYS.key(TestKey::Operator(member))));
        let approvals = members(0..approvers).into_iter().map(approve).collect();
        checker.epochs.gives_way_to(&theirs.epochs, Some(&Approved { motion: decision.clone(), approvals }))
    };
    let recovered = founded().recovered(&decision).sealed_by(0..3);
    assert_eq!([4, 5].map(|approvers| is_believed(&grown, &recovered, approvers)), [false, true]);

    // A thief of member 2's old key is needed for the quorum. It gains nothing by retiring the others.
    let rekeyed = grown.with_new_keys([2]);
    let retire =
        |chain: History, member| chain.changed(|next| next.retire(ValidatorId(member))).sealed_by(0..3);
    let shrunk = retire(retire(recovered.clone(), 3), 2).changed(|_| ());
    assert_eq!([recovered, shrunk].map(|its| is_believed(&rekeyed, &its, 13)), [false, false]);
}

/// Member 3 lies, and has the old keys of members 0 and 1. The rollback was approved, and never used.
#[test]
fn thieves_cannot_choose_the_members_that_a_dropped_rollback_leaves() {
    let grown = founded().with_newcomer();
    let mut decision = founded().rollback_of(&grown);
    decision.undone.member_sets = vec![members(0..5).into_iter().collect()];
    decision.undone.version = Some(FormatVersion::V5);
    let checker = grown.with_new_keys([0, 1]);
    let retire = |chain: History, member| chain.changed(|next| next.retire(ValidatorId(member)));
    let alone = retire(retire(retire(founded(), 2).sealed_by([0, 1, 3]), 1), 0);
    let forged = alone.ended_after(decision.base.block, Some(&decision), |_| ());
    let generation = Generation::first(checker.epochs.network());
    let approve = |member| (member, decision.approve(generation, &KEYS.key(TestKey::Operator(member))));
    let approved = Approved { approvals: members(0..5).into_iter().map(approve).collect(), motion: decision };
    assert!(!checker.epochs.gives_way_to(&forged.epochs, Some(&approved)));
}

/// The checker knows ten members, of whom 7 to 9 lie, and has missed six admissions. A rollback that would have retired 0 to 5 was
/// approved and never used. Thieves forge the newcomers' retirement, so that the liars are a quorum of those who are left.
#[test]
fn thieves_cannot_choose_those_members_for_a_checker_that_is_behind_the_rollback() {
    let founded = History::new(10, Byzantine).paid(1);
    let checker = founded.with_new_keys(0..7);
    let base = (0..6).fold(founded, |chain, _| chain.with_newcomer());
    let mut decision = base.rollback_of(&base);
    (decision.undone.version, decision.undone.validator_keys) = (Some(FormatVersion::V5), members(0..7));
    let leaver = |member| Leaver { member, successor: None };
    decision.undone.salvage.leavers = members(0..6).into_iter().map(leaver).collect();
    let retire = |chain: History, member| chain.changed(|next| next.retire(ValidatorId(member)));
    let recovered = (10..16).fold(base, retire).ended_after(decision.base.block, Some(&decision), |_| ());
    let forged = (0..6).fold(recovered, retire).changed(|_| ()).sealed_by(7..10);
    let generation = Generation::first(checker.epochs.network());
    let approve = |member| (member, decision.approve(generation, &KEYS.key(TestKey::Operator(member))));
    let approved =
        Approved { approvals: members(6..10).into_iter().map(approve).collect(), motion: decision };
    assert!(!checker.epochs.gives_way_to(&forged.epochs, Some(&approved)));
}

#[test]
fn a_chain_that_has_retired_the_keys_at_the_parting_disputes_the_other() {
    let honest = founded().with_new_keys(0..3);
    let forged = [
        founded().paid(2).changed(|_| ()),
        founded().paid(2).with_new_keys([3]),
        founded().recovered(&founded().decision()),
    ];
    for its in &forged {
        assert!(honest.epochs.disputes(&its.epochs, None));
    }
    for same in [founded(), honest.clone(), honest.with_newcomer()] {
        assert!(!honest.epochs.disputes(&same.epochs, None) && !same.epochs.disputes(&honest.epochs, None));
    }
}

#[test]
fn a_chain_that_a_rollback_has_given_up_disputes_nothing() {
    let lost = founded().with_new_keys(0..3);
    let unconfirmed = founded().recovered_with_keys(&founded().rollback_of(&lost), 0..3);
    let chains = [unconfirmed.changed(|_| ()), unconfirmed];
    assert_eq!(chains.map(|its| lost.epochs.disputes(&its.epochs, None)), [false, true]);
}

/// The checker knows no key of the forged chain's second epoch, so it has seen none of them retired.
#[test]
fn thieves_gain_nothing_by_changing_to_keys_that_a_checker_has_never_seen() {
    let unknown = |next: &mut EpochConfig| {
        (0..3)
            .for_each(|its| next.validators[usize::from(its)] = SecretKey::from_seed(&[its; 32]).public_key())
    };
    let (checker, decision) = (founded().changed(unknown), rollback_of_keys(&founded(), 3));
    let forged = founded().recovered_with_keys(&decision, 0..3).sealed_by(0..3).changed(|_| ());
    assert!(!gives_way(&checker, &forged, &decision));
}

#[test]
fn a_checker_follows_a_confirmed_rollback_through_later_keys_and_recoveries() {
    let checker = founded().with_new_keys([3]);
    let first = founded().recovered_with_keys(&founded().rollback_of(&checker), [3]).changed(|_| ());
    let rekeyed = first.with_new_keys(0..3);
    assert!(checker.epochs.gives_way_to(&rekeyed.recovered(&rekeyed.decision()).epochs, None));
}

#[test]
fn an_unused_decision_vouches_for_none_of_the_keys_that_it_would_have_brought_back() {
    let (unused, went_on) =
        (rollback_of_keys(&founded(), 3), founded().with_new_keys(0..3).paid(1).changed(|_| ()));
    assert!(!gives_way(&went_on, &founded().recovered(&unused), &unused), "the old keys undo later payments");
}

/// A known issue. No survivor knew of the later keys, so only the founding ones have sealed and approved. Their thieves could
/// show the same.
#[test]
#[should_panic(expected = "it needs the new checkpoint")]
fn known_bug_a_checker_stays_on_new_keys_that_the_members_have_lost_all_trace_of() {
    let rekeyed = founded().with_new_keys(0..3).changed(|next| {
        members(0..3)
            .into_iter()
            .for_each(|its| next.operators[its.index()] = second_key(TestKey::Operator(its)).public_key());
    });
    let decision = rollback_of_keys(&founded(), 0);
    assert!(gives_way(&rekeyed, &founded().recovered(&decision), &decision), "it needs the new checkpoint");
}

/// A known issue. Founders 0 and 1 are away, and could have recovered with a lying founder, unknown to all newcomers.
#[test]
#[should_panic(expected = "a quorum of the present members is not enough")]
fn known_bug_a_recovery_needs_the_memory_of_each_earlier_set_of_members() {
    let grown = founded().with_newcomer().with_newcomer().with_newcomer();
    let present = members(2..7).into_iter().collect();
    assert!(
        grown.epochs.has_every_recovery_met(present, Byzantine),
        "a quorum of the present members is not enough"
    );
}

/// Its last block is the twin of `chain`'s: it begins the same era, with another state.
fn twin_of(chain: &History) -> History {
    let mut twin = chain.clone();
    twin.blocks.last_mut().unwrap().state_root = Digest([7; 32]);
    let handoff = Handoff { header: twin.tip().clone(), certificate: twin.certificate(Round(0)) };
    twin.epochs = chain.epochs.branch(&[handoff]).unwrap();
    assert_eq!(twin.epochs.current().era(), chain.epochs.current().era());
    twin
}

#[test]
fn a_twin_has_not_reached_the_era_whose_id_it_has() {
    let rekeyed = founded().with_new_keys(0..3);
    let (checkpoint, twin) = (rekeyed.epochs.clone().pinned(), twin_of(&rekeyed).epochs);
    assert!(!checkpoint.is_reached_by(&twin, None) && !checkpoint.is_overtaken_by(&twin, None));
}

/// The present keys' handoffs hold on a twin as they do on the true chain.
#[test]
fn a_true_recovery_bears_out_no_twin_before_it() {
    let own = founded().with_new_keys(0..3).paid(1);
    let recovered = own.recovered(&own.decision());
    let mut forged = twin_of(&founded().with_new_keys(0..3)).epochs;
    forged.extend(recovered.epochs.handoffs().last().unwrap()).unwrap();
    assert!(own.epochs.gives_way_to(&recovered.epochs, None));
    assert!(!own.epochs.gives_way_to(&forged, None));
    assert!(own.epochs.pinned().discredits(&forged, recovered.tip().height, None));
}

/// A rollback may build on a handoff that was only sealed, and whose rival was certified. A later rollback may go back to that rival.
#[test]
fn a_recovery_bears_out_the_twin_on_which_it_builds() {
    let certified = founded().with_new_keys(0..3);
    let sealed = twin_of(&certified);
    let first = sealed.recovered(&sealed.rollback_of(&certified));
    assert!(certified.epochs.gives_way_to(&first.epochs, None));
    let backup = certified.paid(1);
    assert!(first.epochs.gives_way_to(&backup.recovered(&backup.rollback_of(&first)).epochs, None));
}
