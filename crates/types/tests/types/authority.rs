//! What old keys, old members and old decisions no longer prove.

use switchyard_types::FaultModel::{Byzantine, Crash};
use switchyard_types::*;

use crate::history::*;
use crate::network::KEYS;

fn founded() -> History {
    History::new(4, Byzantine).paid(1)
}

/// Whether `own` gives way to `theirs`, whose newest recovery every founder has approved as `decision`.
fn gives_way(own: &History, theirs: &History, decision: &Decision) -> bool {
    let generation = Generation::first(own.epochs.network());
    let approve = |member| (member, decision.approve(generation, &KEYS.key(TestKey::Operator(member))));
    let approvals = members(0..4).into_iter().map(approve).collect();
    own.epochs.gives_way_to(&theirs.epochs, Some(&Approved { motion: decision.clone(), approvals }))
}

fn loss_of_keys(kept: &History, keys: u16) -> Decision {
    let mut decision = kept.loss_of(kept);
    decision.undone.validator_keys = members(0..keys);
    decision
}

#[test]
fn a_decision_brings_back_only_the_keys_that_it_says_it_does() {
    let (kept, rekeyed) = (founded(), founded().with_new_keys(0..3));
    let decisions = [kept.decision(), loss_of_keys(&kept, 0), loss_of_keys(&kept, 2), loss_of_keys(&kept, 3)];
    assert_eq!(
        decisions.map(|its| gives_way(&rekeyed, &kept.recovered(&its), &its)),
        [false, false, false, true]
    );
}

#[test]
fn a_decision_vouches_for_no_other_blocks_than_its_base() {
    let decision = loss_of_keys(&founded(), 3);
    assert!(!gives_way(&founded().with_new_keys(0..3), &founded().paid(9).recovered(&decision), &decision));
}

#[test]
fn a_later_decision_vouches_for_the_loss_that_it_follows() {
    let first = founded().recovered(&loss_of_keys(&founded(), 3));
    let decision = first.decision();
    assert!(gives_way(&founded().with_new_keys(0..3), &first.recovered(&decision), &decision));
}

/// The first loss has undone the keys, so the second does not list them. It says nothing against keys that came after the first.
#[test]
fn a_later_decision_vouches_for_the_loss_that_it_supersedes_only_to_those_who_have_missed_that() {
    let first = founded().recovered(&loss_of_keys(&founded(), 3));
    let decision = founded().loss_of(&first);
    let checkers = [founded().with_new_keys(0..3), first.with_new_keys(0..3)];
    assert_eq!(
        checkers.map(|its| gives_way(&its, &founded().recovered(&decision), &decision)),
        [true, false]
    );
}

#[test]
fn keys_that_a_loss_has_undone_cannot_supersede_it() {
    let standing = founded().recovered(&loss_of_keys(&founded(), 3));
    let undone = founded().with_new_keys(0..3);
    let forged = undone.recovered(&undone.loss_of(&standing));
    assert_eq!(standing.epochs.precedence(&forged.epochs, None), Precedence::Own);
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
fn a_loss_that_undoes_an_admission_retires_no_key() {
    let kept = founded();
    let checkpoint = kept.recovered(&kept.loss_of(&kept.with_newcomer())).epochs.pinned();
    assert_eq!(checkpoint.check_header(kept.tip(), &kept.certificate(Round(0))), Ok(()));
}

#[test]
fn a_recovery_rules_out_the_certified_rival_of_its_base() {
    let (sealed, rival) = (founded().paid(1), founded().paid(2));
    let checkpoint = sealed.recovered(&sealed.loss_of(&rival)).epochs.pinned();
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
    let mut checkpoint = base.recovered(&base.loss_of(&rival)).epochs.pinned();
    [&base, &kept, &rival].iter().for_each(|its| checkpoint.pin_sealed(its.tip().clone()));
    let passes = |its: History| checkpoint.check_header(its.tip(), &its.certificate(Round(0))).is_ok();
    assert_eq!([kept, rival].map(passes), [true, false]);
}

/// A known issue. A validator mends its history by its handoffs alone, and those do not hold the blocks in between.
#[test]
#[should_panic(expected = "the rival passes")]
fn known_bug_mending_takes_a_rival_two_blocks_below_a_recovery() {
    let (sealed, rival) = (founded().paid(1).paid(1), founded().paid(2));
    let epochs = sealed.recovered(&sealed.loss_of(&rival)).epochs;
    let checked = epochs.check_commit(EpochNumber(1), rival.tip(), &rival.certificate(Round(0)));
    assert!(checked.is_err(), "the rival passes");
}

/// A known issue. Without the blocks up to the checkpoint's handoff, such a forgery looks like a newer backup.
#[test]
#[should_panic(expected = "the forgery passes")]
fn known_bug_a_checkpoint_does_not_discredit_a_forgery_that_ends_below_its_handoff() {
    let checkpoint = founded().paid(1).with_new_keys(0..3).epochs.pinned();
    let forged = founded().paid(2);
    assert!(checkpoint.discredits(&forged.epochs, forged.tip().height, None), "the forgery passes");
}

#[test]
fn a_loss_covers_only_a_salvage_that_the_members_have_approved() {
    let loss = |key: u8, adopts_base| {
        let mut decision = founded().loss_of(&founded());
        let operator_keys = vec![(ValidatorId(0), PublicKey([key; 32])); 49];
        decision.undone.salvage = Salvage { operator_keys, adopts_base, ..Salvage::default() };
        decision.undone.version = Some(FormatVersion::V4);
        let sent: Decision = borsh::from_slice(&encode(&decision)).unwrap();
        borsh::from_slice::<Proposal>(&encode(&sent.proposal())).unwrap().loss().unwrap()
    };
    let later = [loss(1, false), loss(2, false), loss(2, true)];
    assert_eq!(later.map(|its| its.covers(&loss(1, true))), [true, false, true]);
    let mut more = loss(1, false);
    more.salvage.orders.push((ValidatorId(0), StandingOrder::Freeze { account: AccountId(4) }));
    assert!(more.covers(&loss(1, false)) && !loss(1, false).covers(&more));
}

/// A known issue. Nothing on the chain that went on shows that the members dropped their decision.
#[test]
#[should_panic(expected = "the old keys undo later payments")]
fn known_bug_an_unused_decision_vouches_for_the_keys_that_it_would_have_brought_back() {
    let (unused, went_on) =
        (loss_of_keys(&founded(), 3), founded().with_new_keys(0..3).paid(1).changed(|_| ()));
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
    let decision = loss_of_keys(&founded(), 0);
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
