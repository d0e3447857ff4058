//! Announcing the next version, and activating it.

use switchyard_ledger::EPOCH_SPAN_MIN;
use switchyard_types::Outcome::{Frozen, Lapsed, NotApproved, Settled};
use switchyard_types::*;

use crate::chain::*;

const NEXT: FormatVersion = FormatVersion::NEWEST.next();

fn aged_chain() -> Chain {
    let mut chain = Chain::new(4);
    chain.wait(EPOCH_SPAN_MIN);
    chain
}

fn announce(chain: &mut Chain, validator: u16, version: FormatVersion) -> Outcome {
    let key = chain.genesis.members[usize::from(validator)].validator_key;
    let announcement = chain.submission(key, Action::Upgrade { validator: ValidatorId(validator), version });
    chain.outcome(&announcement)
}

fn move_for(
    chain: &mut Chain,
    version: FormatVersion,
    threshold: Option<Threshold>,
    approvers: u16,
) -> Outcome {
    let motion = Activation { number: chain.ledger.certified().motions, version, threshold };
    chain.obey(0, MemberOrder::Activate(chain.approved(motion, approvers)))
}

fn begun(chain: &Chain) -> Option<FormatVersion> {
    chain.ledger.certified().next_epoch.as_ref().map(|epoch| epoch.version)
}

fn try_new_rule(chain: &mut Chain) -> Outcome {
    let payment = chain.pay_all(vec![Transfer { reference: "trial".into(), ..transfer(0, 1, 1) }]);
    chain.outcome(&payment)
}

#[test]
fn a_version_waits_for_its_motion_and_for_those_who_are_ready_at_one_time() {
    let mut chain = aged_chain();
    assert_eq!([0, 1, 2, 2].map(|its| announce(&mut chain, its, NEXT)), [Settled, Settled, Settled, Lapsed]);
    assert_eq!(move_for(&mut chain, NEXT, Some(Threshold::Most), 3), Settled);
    assert_eq!(announce(&mut chain, 1, FormatVersion::NEWEST), Settled);
    assert_eq!((announce(&mut chain, 3, NEXT), begun(&chain)), (Settled, None));
    assert_eq!(try_new_rule(&mut chain), Settled);

    let in_flight = chain.pay(0, 1, 1);
    assert_eq!((announce(&mut chain, 1, NEXT), begun(&chain)), (Settled, Some(NEXT)));
    assert_eq!(chain.ledger.certified().rollout(), Rollout::default());
    assert_eq!([chain.outcome(&in_flight), try_new_rule(&mut chain)], [Settled, Frozen]);
    assert_eq!(announce(&mut chain, 1, NEXT), Lapsed);
}

#[test]
fn only_the_members_activate_a_version_and_only_the_next() {
    let mut chain = aged_chain();
    for validator in 0..3 {
        assert_eq!((announce(&mut chain, validator, FormatVersion(u8::MAX)), begun(&chain)), (Settled, None));
    }
    let quorum = Some(Threshold::Quorum);
    assert_eq!(
        [FormatVersion::NEWEST, NEXT.next()].map(|its| move_for(&mut chain, its, quorum, 3)),
        [Lapsed; 2]
    );
    assert_eq!((move_for(&mut chain, NEXT, quorum, 2), begun(&chain)), (NotApproved, None));
    assert_eq!((move_for(&mut chain, NEXT, Some(Threshold::Most), 3), begun(&chain)), (Settled, None));
    assert_eq!((move_for(&mut chain, NEXT, quorum, 3), begun(&chain)), (Settled, Some(NEXT)));
}

#[test]
fn old_announcements_must_be_repeated_whether_the_motion_or_a_validator_comes_last() {
    let mut chain = aged_chain();
    assert_eq!([0, 1, 2].map(|its| announce(&mut chain, its, NEXT)), [Settled; 3]);
    chain.wait(2 * ANNOUNCEMENT_AGE_MAX);
    assert_eq!((move_for(&mut chain, NEXT, Some(Threshold::Quorum), 3), begun(&chain)), (Settled, None));
    assert_eq!([0, 1].map(|its| announce(&mut chain, its, NEXT)), [Settled; 2]);
    chain.wait(2 * ANNOUNCEMENT_AGE_MAX);
    for validator in [3, 3, 0] {
        assert_eq!((announce(&mut chain, validator, NEXT), begun(&chain)), (Settled, None));
    }
    assert_eq!((announce(&mut chain, 1, NEXT), begun(&chain)), (Settled, Some(NEXT)));
}

#[test]
fn a_cancelled_activation_does_not_come() {
    let mut chain = aged_chain();
    let outcomes = [None, Some(Threshold::Quorum), None].map(|its| move_for(&mut chain, NEXT, its, 3));
    assert_eq!(outcomes, [Lapsed, Settled, Settled]);
    for validator in 0..4 {
        assert_eq!((announce(&mut chain, validator, NEXT), begun(&chain)), (Settled, None));
    }
}

#[test]
fn a_rollback_keeps_the_version_of_the_lost_blocks_and_never_lowers_it() {
    let mut chain = aged_chain();
    for version in [Some(NEXT), Some(FormatVersion::V2), None] {
        chain.execute_undoing(Undone { version, ..Undone::default() });
        chain.commit(1);
        assert_eq!((begun(&chain), try_new_rule(&mut chain)), (Some(NEXT), Frozen));
    }
}
