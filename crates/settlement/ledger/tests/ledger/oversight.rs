//! The overseer, its restrictions, and the wait for it after a rollback.

use switchyard_ledger::EPOCH_SPAN_MIN;
use switchyard_types::Outcome::*;
use switchyard_types::*;

use crate::chain::*;
use crate::names::restart;
use crate::suspension::{answers, issue, lose, make_activation_due, resume};

pub const OVERSEER: u16 = 3;
pub const DEBITS: Restriction = Restriction { debits: true, credits: false };
const CREDITS: Restriction = Restriction { debits: false, credits: true };

pub fn carry(chain: &mut Chain, change: RegistryChange, approvers: u16) -> Outcome {
    let motion = RegistryMotion { number: chain.ledger.certified().motions, change };
    chain.obey(0, RegistryOrder::Move(*chain.approved(motion, approvers)).into())
}

fn appoint(chain: &mut Chain, member: Option<u16>) -> Outcome {
    carry(chain, RegistryChange::Overseer { member: member.map(ValidatorId) }, 3)
}

pub fn overseen(genesis: Genesis) -> Chain {
    let mut chain = Chain::of(genesis);
    assert_eq!(appoint(&mut chain, Some(OVERSEER)), Settled);
    chain
}

fn restrict_as(chain: &mut Chain, member: u16, target: Target, restriction: Restriction) -> Outcome {
    chain.obey(member, RegistryOrder::Restrict { target, restriction }.into())
}

pub fn restrict(chain: &mut Chain, target: Target, restriction: Restriction) {
    assert_eq!(restrict_as(chain, OVERSEER, target, restriction), Settled);
}

fn account(number: u32) -> Target {
    Target::Account(AccountId(number))
}

pub fn pays(chain: &mut Chain, from: u32, to: u32) -> Outcome {
    chain.run(transfer(from, to, 5).into())
}

pub fn retire(chain: &mut Chain, member: u16, successor: Option<u16>) {
    let change = MembershipChange::Retire { successor: successor.map(ValidatorId) };
    let motion =
        MembershipMotion { number: chain.ledger.certified().motions, member: ValidatorId(member), change };
    assert_eq!(chain.obey(0, MemberOrder::ChangeMembers(chain.approved(motion, 4))), Settled);
    chain.wait(EPOCH_SPAN_MIN);
    chain.settle(&[]);
}

#[test]
fn only_a_quorum_names_the_overseer_and_only_the_overseer_restricts() {
    let mut chain = Chain::new(8);
    assert_eq!(restrict_as(&mut chain, OVERSEER, account(1), DEBITS), NotHeld);
    assert_eq!(carry(&mut chain, RegistryChange::Overseer { member: Some(ValidatorId(1)) }, 2), NotApproved);
    assert_eq!(chain.ledger.certified().registry(), RegistryMark::default());
    assert_eq!([Some(4), Some(OVERSEER)].map(|its| appoint(&mut chain, its)), [Lapsed, Settled]);
    let stale = RegistryMotion { number: 0, change: RegistryChange::Overseer { member: None } };
    assert_eq!(chain.obey(0, RegistryOrder::Move(*chain.approved(stale, 4)).into()), Lapsed);
    for missing in [account(8), Target::Member(ValidatorId(4))] {
        assert_eq!(restrict_as(&mut chain, OVERSEER, missing, DEBITS), UnknownAccount);
    }
    restrict(&mut chain, account(1), DEBITS);
    assert_eq!(chain.ledger.certified().registry(), chain.ledger.registry().mark());
}

#[test]
fn no_order_of_the_holder_lifts_a_restriction_and_a_lift_thaws_nothing() {
    let mut chain = overseen(genesis(8));
    restrict(&mut chain, account(1), Restriction::BOTH);
    assert_eq!(restrict_as(&mut chain, 1, account(1), Restriction::NONE), NotHeld);
    chain.freeze(1, true);
    chain.freeze(1, false);
    assert_eq!(chain.obey(1, MemberOrder::RekeyAccount { account: AccountId(1), key: key(1) }), Settled);
    restart(&mut chain);
    assert_eq!([pays(&mut chain, 1, 2), pays(&mut chain, 2, 1)], [Frozen; 2]);
    chain.freeze(1, true);
    restrict(&mut chain, account(1), Restriction::NONE);
    assert_eq!(pays(&mut chain, 1, 2), Frozen);
    chain.freeze(1, false);
    assert_eq!(pays(&mut chain, 1, 2), Settled);
}

#[test]
fn each_direction_stops_payments_holds_issues_and_redemptions_of_its_own() {
    for (restriction, [outgoing, incoming]) in [(DEBITS, [Frozen, Settled]), (CREDITS, [Settled, Frozen])] {
        let mut chain = overseen(genesis_with_currencies(8));
        restrict(&mut chain, account(1), restriction);
        let issued = issue(&mut chain, "first", 0);
        assert_eq!([pays(&mut chain, 1, 2), pays(&mut chain, 2, 1)], [outgoing, incoming]);
        assert_eq!(chain.outcome(&issued), incoming);
        let holds = [(1, 2), (2, 1)].map(|(from, to)| chain.run(hold(from, to, 5, chain.in_seconds(9))));
        assert_eq!(holds.map(|its| its == Held), [outgoing, incoming].map(|its| its == Settled));

        restrict(&mut chain, account(1), Restriction::NONE);
        restrict(&mut chain, account(0), restriction);
        let redeemed = named(chain.lines(&[Line::new(Operation::Redeem, transfer(0, 0, 5))]), "back", 0, 0);
        let issued = issue(&mut chain, "second", 0);
        assert_eq!([chain.outcome(&redeemed), chain.outcome(&issued)], [outgoing; 2]);
    }
}

#[test]
fn a_restriction_between_a_hold_and_its_accept_stops_the_accept_but_frees_the_money() {
    for (target, restriction) in [(account(1), DEBITS), (account(2), CREDITS)] {
        let mut chain = overseen(genesis(8));
        let ([accept, reject], _) = (answers(&mut chain, 1, 2), answers(&mut chain, 1, 2));
        restrict(&mut chain, target, restriction);
        assert_eq!([chain.run(accept), chain.run(reject)], [Frozen, Released]);
        chain.wait(std::time::Duration::from_secs(61));
        chain.settle(&[]);
        assert_eq!([chain.position(1), chain.position(2)], [(0, 0); 2]);
    }
}

#[test]
fn a_restricted_line_undoes_its_linked_group_although_the_account_only_passes_the_money_on() {
    for (restriction, outcomes) in [(CREDITS, [Frozen, LinkedFailed]), (DEBITS, [LinkedFailed, Frozen])] {
        let mut chain = overseen(genesis(20));
        restrict(&mut chain, account(17), restriction);
        let group = chain.lines(&[linked(transfer(1, 17, 5).into()), transfer(17, 2, 5).into()]);
        assert_eq!(chain.settle(&[group]).outcomes, outcomes);
        assert_eq!([1, 17, 2].map(|id| chain.position(id)), [(0, 0); 3]);
    }
}

#[test]
fn a_restriction_before_the_last_join_counts_by_the_sign_of_each_net_amount() {
    let cases = [(1, DEBITS, Frozen), (1, CREDITS, Settled), (2, CREDITS, Frozen), (2, DEBITS, Settled)];
    for (party, restriction, last) in cases.into_iter().chain([(4, Restriction::BOTH, Settled)]) {
        let mut chain = overseen(genesis(8));
        let parties = [(1, -5), (2, 5), (4, 0)].map(|(id, net)| Party { account: AccountId(id), net });
        let deal = Deal { nonce: [0; 16], until: chain.in_seconds(30), parties: parties.into() };
        assert_eq!([1, 2].map(|party| chain.run(join(&deal, party))), [Held; 2]);
        restrict(&mut chain, account(party), restriction);
        assert_eq!(chain.run(join(&deal, 4)), last);
        if last == Frozen {
            assert_eq!(chain.run(cancel(&deal, party)), Released);
            chain.settle(&[]);
            assert_eq!(chain.position(1), (0, 0));
        }
    }
}

#[test]
fn a_members_restriction_covers_what_it_opens_or_takes_over_and_outlasts_its_seat() {
    let mut chain = overseen(genesis(8));
    restrict(&mut chain, Target::Member(ValidatorId(1)), Restriction::BOTH);
    assert_eq!(chain.obey(1, MemberOrder::OpenAccount { key: key(8) }), Opened(AccountId(8)));
    assert_eq!([5, 8, 2].map(|to| pays(&mut chain, 0, to)), [Frozen, Frozen, Settled]);
    retire(&mut chain, 2, Some(1));
    assert_eq!(pays(&mut chain, 0, 2), Frozen);

    let mut chain = overseen(genesis(8));
    restrict(&mut chain, Target::Member(ValidatorId(1)), Restriction::BOTH);
    retire(&mut chain, 1, Some(2));
    assert_eq!([1, 2].map(|to| pays(&mut chain, 0, to)), [Frozen, Settled]);
}

#[test]
fn a_retired_overseers_restrictions_stay_and_its_successor_is_no_overseer() {
    let mut chain = overseen(genesis(8));
    restrict(&mut chain, account(1), DEBITS);
    retire(&mut chain, OVERSEER, Some(2));
    let lift = RegistryOrder::Restrict { target: account(1), restriction: Restriction::NONE };
    let by_leaver = chain.order(OVERSEER, lift.clone().into());
    assert_eq!((chain.fate(&by_leaver), chain.obey(2, lift.clone().into())), (Fate::Unauthorised, NotHeld));
    chain.accept_loss(0);
    assert_eq!(
        [pays(&mut chain, 1, 0), pays(&mut chain, 0, 1)],
        [Frozen, Settled],
        "no rollback waits for a leaver"
    );
    assert_eq!((appoint(&mut chain, Some(2)), chain.obey(2, lift.into())), (Settled, Settled));
    assert_eq!(pays(&mut chain, 1, 0), Settled);
}

#[test]
fn a_restriction_in_a_proposal_that_is_given_up_leaves_no_trace() {
    let mut chain = overseen(genesis(8));
    let order =
        chain.order(OVERSEER, RegistryOrder::Restrict { target: account(1), restriction: DEBITS }.into());
    let payment = chain.pay(1, 2, 5);
    assert_eq!(chain.execute(&[&[order, payment.clone()]]).execution.outcomes, [Settled, Frozen]);
    assert!(chain.ledger.registry().oversight().restrictions.is_empty());
    chain.uncommitted.clear();
    assert_eq!(chain.outcome(&payment), Settled);
}

#[test]
fn a_full_list_of_accounts_fits_a_snapshot_and_leaves_room_for_members() {
    let most = limits::RESTRICTIONS_MAX as u32;
    let mut chain = overseen(genesis(most + 1));
    for first in (0..most).step_by(500) {
        let order = |number| RegistryOrder::Restrict { target: account(number), restriction: CREDITS }.into();
        let orders = Vec::from_iter((first..first + 500).map(|number| chain.order(OVERSEER, order(number))));
        assert_eq!(chain.settle(&orders).outcomes, [Settled; 500]);
    }
    assert_eq!(restrict_as(&mut chain, OVERSEER, account(most), DEBITS), LedgerFull);
    restrict(&mut chain, account(0), DEBITS);
    restrict(&mut chain, Target::Member(ValidatorId(1)), DEBITS);
    restart(&mut chain);
    assert_eq!(
        [(2, most - 1), (1, most), (2, most)].map(|(a, b)| pays(&mut chain, a, b)),
        [Frozen, Frozen, Settled]
    );
}

#[test]
fn after_a_rollback_nothing_settles_until_the_overseer_has_repeated_its_restriction_and_resumed() {
    let mut chain = overseen(genesis(8));
    lose(&mut chain, Undone::default());
    assert_eq!([0, 1, 2].map(|member| resume(&mut chain, member)), [Settled; 3]);
    restart(&mut chain);
    let rent = named(chain.pay(1, 2, 5), "rent", 0, 0);
    assert_eq!((pays(&mut chain, 1, 2), chain.fate(&rent)), (Paused, Fate::Paused));
    assert_eq!(chain.ledger.certified().registry().awaited, Some(ValidatorId(OVERSEER)));
    restrict(&mut chain, account(1), DEBITS);
    assert_eq!([resume(&mut chain, OVERSEER), resume(&mut chain, OVERSEER)], [Settled, Lapsed]);
    assert_eq!([chain.outcome(&rent), pays(&mut chain, 2, 1)], [Frozen, Settled]);
}

#[test]
fn a_motion_hands_the_wait_for_an_absent_overseer_on_or_ends_it() {
    for next in [Some(0), None] {
        let mut chain = overseen(genesis(8));
        lose(&mut chain, Undone::default());
        assert_eq!([0, 1].map(|member| resume(&mut chain, member)), [Settled; 2]);
        assert_eq!(appoint(&mut chain, next), Settled);
        if let Some(next) = next {
            assert_eq!([resume(&mut chain, OVERSEER), pays(&mut chain, 1, 0)], [Settled, Paused]);
            assert_eq!(resume(&mut chain, next), Settled);
        }
        assert_eq!(pays(&mut chain, 1, 0), Settled);
    }
}

#[test]
fn a_rollback_back_to_version_4_waits_for_the_overseer_that_its_decision_names() {
    let mut chain = Chain::of(Genesis { version: 4, ..genesis(8) });
    let orders = vec![(ValidatorId(0), StandingOrder::Oversee { overseer: Some(ValidatorId(OVERSEER)) })];
    let salvage = Salvage { orders, ..Salvage::default() };
    lose(&mut chain, Undone { version: Some(FormatVersion::V5), salvage, ..Undone::default() });
    restart(&mut chain);
    assert_eq!([resume(&mut chain, 1), pays(&mut chain, 1, 2)], [Settled, Paused]);
    restrict(&mut chain, account(1), DEBITS);
    assert_eq!([resume(&mut chain, OVERSEER), pays(&mut chain, 1, 2)], [Settled, Frozen]);
}

/// A liar can have one ordered beside validators of release 0.8.0, which read it as that motion.
#[test]
fn before_version_5_an_order_is_a_lapsed_import_of_old_names() {
    let mut chain = Chain::of(Genesis { version: 4, ..genesis(8) });
    assert_eq!(appoint(&mut chain, Some(OVERSEER)), Lapsed);
    assert_eq!((chain.ledger.certified().motions, chain.ledger.certified().registry()), Default::default());
    make_activation_due(&mut chain);
    chain.wait(EPOCH_SPAN_MIN);
    chain.settle(&[]);
    assert_eq!(appoint(&mut chain, Some(OVERSEER)), Settled);
}

#[test]
fn every_changed_envelope_is_still_read_and_keeps_its_bytes() {
    let order = MemberOrder::from(RegistryOrder::Restrict { target: account(7), restriction: DEBITS });
    let bytes = encode(&order);
    assert_eq!(borsh::from_slice::<MemberOrder>(&bytes).unwrap(), order);
    let (kind, as_before): (u8, Approved<ImportMotion>) = borsh::from_slice(&bytes).unwrap();
    assert_eq!((kind, as_before.motion.number), (9, u64::MAX));
    for (place, byte) in
        (bytes.len() - 66..bytes.len()).flat_map(|place| (0..=255).map(move |its| (place, its)))
    {
        let mut changed = bytes.clone();
        changed[place] = byte;
        assert_eq!(encode(&borsh::from_slice::<MemberOrder>(&changed).unwrap()), changed);
    }
    assert!(NewerFormat::explains(&borsh::from_slice::<MemberOrder>(&[13, 0]).unwrap_err()));
}
