//! What a rollback must state, and whom its approvals convince.

use switchyard_types::FaultModel::Byzantine;
use switchyard_types::*;

use crate::history::*;
use crate::network::KEYS;

fn founded() -> History {
    History::new(4, Byzantine).paid(1)
}

fn approved_by(approvers: u16, checker: &History, decision: &Decision) -> Approved<Decision> {
    let generation = Generation::first(checker.epochs.network());
    let approve = |member| (member, decision.approve(generation, &KEYS.key(TestKey::Operator(member))));
    Approved { motion: decision.clone(), approvals: members(0..approvers).into_iter().map(approve).collect() }
}

#[test]
fn a_rollback_must_list_the_blocks_up_to_its_base() {
    let (certified, kept) = (founded(), founded().paid(1));
    let version = Some(kept.epochs.current().version);
    let passes = |version, sealed| {
        let mut decision = kept.rollback_of(&kept);
        (decision.undone.version, decision.undone.sealed) = (version, sealed);
        let knowledge =
            Knowledge { held: &kept.epochs, carried_out: None, known: Vec::new(), progress: None };
        decision.judge(&knowledge).is_ok()
    };
    let list_under =
        |base: &History| Some(SealedBlocks::under(&base.decision().base, certified.tip(), |_| None));
    assert!(passes(version, list_under(&kept)));
    assert!(!passes(version, None), "the list is cut out");
    assert!(!passes(None, list_under(&kept)), "no approval signs the list");
    assert!(!passes(version, list_under(&certified)) && !passes(version, list_under(&certified.paid(2))));
}

/// The members replace three keys, approve a rollback to before that, and drop it. Thieves of the old keys carry it out.
#[test]
fn an_unused_rollback_that_names_version_5_moves_no_checker_of_version_4() {
    let founded = History::in_version(FormatVersion::V4, 4, Byzantine).paid(1);
    let mut unused = founded.rollback_of(&founded);
    (unused.undone.version, unused.undone.validator_keys) = (Some(FormatVersion::V5), members(0..3));
    let shown = approved_by(4, &founded, &unused);
    // The approvals sign no header, so the thieves may leave the version out of theirs.
    let disguised = Decision { undone: Undone::default(), ..unused.clone() }.proposal().recovery();
    let headers = [unused.proposal().recovery(), disguised];
    for forged in headers.map(|its| founded.ended_as(founded.tip().hash(), (unused.round(), its), |_| ())) {
        assert!(!founded.with_new_keys(0..3).epochs.gives_way_to(&forged.epochs, Some(&shown)));
    }
    // Liar 0 and the cut-off validator 1 have their present keys, and a thief has the old one of member 3.
    let (checker, sealed) =
        (founded.with_new_keys([3]), founded.recovered_with_keys(&unused, [3]).sealed_by([0, 1, 3]));
    assert!(!checker.epochs.gives_way_to(&sealed.epochs, None));
    assert!(checker.epochs.gives_way_to(&sealed.changed(|_| ()).epochs, None), "the new keys confirm it");
}

/// The chain after `decision`, whose base was only sealed, and has ended its epoch.
fn rollback_on(base: &History, grown: &History) -> (Decision, History) {
    let mut decision = base.rollback_of(grown);
    (decision.epoch, decision.validators) = (EpochNumber(1), founded().epochs.current().keys.to_vec());
    decision.undone.member_sets = vec![grown.epochs.current().committee().validators().collect()];
    decision.undone.version = Some(FormatVersion::V5);
    let recovered = base.recovered(&decision);
    (decision, recovered)
}

/// The undone chain has a rival of that base, and so has never had the members that the rollback leaves.
#[test]
fn undone_newcomers_believe_a_rollback_whose_base_has_changed_the_members() {
    let grown = (0..9).fold(founded().paid(2), |chain, _| chain.with_newcomer());
    let with_stranger = founded().changed(|next| {
        let key = |role| second_key(role).public_key();
        next.admit(key(TestKey::Validator(ValidatorId(4))), key(TestKey::Operator(ValidatorId(4))));
    });
    let without_3 = founded().changed(|next| next.retire(ValidatorId(3)));
    for (base, sealers) in [(with_stranger, 1..5), (without_3, 0..2)] {
        let (decision, recovered) = rollback_on(&base, &grown);
        let is_believed = |approvers| {
            let theirs = recovered.sealed_by(sealers.clone()).epochs;
            grown.epochs.gives_way_to(&theirs, Some(&approved_by(approvers, &grown, &decision)))
        };
        assert_eq!([4, 5].map(is_believed), [false, true]);
    }
}

/// The rollback was never used. Member 0 lies, and thieves hold the old keys of members 1 and 2.
#[test]
fn thieves_cannot_change_the_members_that_such_a_base_names() {
    let grown = (0..9).fold(founded().paid(2), |chain, _| chain.with_newcomer());
    let retire = |chain: History, member| chain.changed(|next| next.retire(ValidatorId(member)));
    let base = retire(founded(), 3);
    let (mut decision, _) = rollback_on(&base, &grown);
    decision.undone.validator_keys = members(1..3);
    let alone = retire(retire(base.clone(), 2), 1);
    let forgeries =
        [base.recovered(&decision), alone.ended_after(base.tip().hash(), Some(&decision), |_| ())];
    let (checker, shown) = (grown.with_new_keys([1, 2]), approved_by(13, &grown, &decision));
    assert!(forgeries.iter().all(|its| !checker.epochs.gives_way_to(&its.epochs, Some(&shown))));
}

/// Nine newcomers that a rollback has undone, and the proof of it.
fn undone_newcomers() -> (History, History, RollbackProof) {
    let grown = (0..9).fold(founded(), |chain, _| chain.with_newcomer());
    let (decision, recovered) = rollback_on(&founded(), &grown);
    let proof = RollbackProof::new(&recovered.epochs, &approved_by(13, &grown, &decision)).unwrap();
    (grown, recovered, proof)
}

#[test]
fn the_proof_of_a_superseded_rollback_leads_undone_newcomers_to_the_canonical_chain() {
    let (grown, first, proof) = undone_newcomers();
    let second = founded().rollback_of(&first);
    let canonical = founded().recovered(&second).epochs;
    assert!(!grown.epochs.gives_way_to(&canonical, Some(&approved_by(4, &grown, &second))));
    let proof = RollbackProof::decode(&proof.encode(), &canonical).unwrap();
    assert!(proof.convinces(&grown.epochs) && proof.epochs.gives_way_to(&canonical, None));
    assert!(!proof.convinces(&canonical));
}

#[test]
fn no_damaged_proof_of_a_rollback_makes_its_reader_panic() {
    let (grown, _, proof) = undone_newcomers();
    let bytes = proof.encode();
    for place in (0..bytes.len()).step_by(3) {
        assert!(RollbackProof::decode(&bytes[..place], &grown.epochs).is_none());
        let mut damaged = bytes.clone();
        damaged[place] ^= 1 << (place % 8);
        let read = RollbackProof::decode(&damaged, &grown.epochs);
        assert!(read.is_none_or(|its| its.epochs.fingerprint() == proof.epochs.fingerprint()));
    }
}

/// A known issue. Every copy of the approvals is lost, and founders who lie could show the same without them.
#[test]
#[should_panic(expected = "they need the new checkpoint")]
fn known_bug_undone_newcomers_run_on_if_every_proof_of_their_rollback_is_lost() {
    let (grown, recovered, _) = undone_newcomers();
    assert!(grown.epochs.gives_way_to(&recovered.epochs, None), "they need the new checkpoint");
}

/// A known issue. Release 0.9.0 drafted such a rollback in version 4, and the members dropped it. One that they had carried out
/// would look the same.
#[test]
#[should_panic(expected = "the old keys undo later payments")]
fn known_bug_an_unused_rollback_of_version_4_moves_a_checker_of_that_version() {
    let founded = History::in_version(FormatVersion::V4, 4, Byzantine).paid(1);
    let mut unused = founded.rollback_of(&founded);
    unused.undone.validator_keys = members(0..3);
    let (checker, forged) = (founded.with_new_keys(0..3).epochs, founded.recovered(&unused).epochs);
    assert!(
        !checker.gives_way_to(&forged, Some(&approved_by(4, &founded, &unused))),
        "the old keys undo later payments"
    );
}
