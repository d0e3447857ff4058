//! Admitting and retiring members, and their records.

use std::time::Duration;

use switchyard_ledger::{Allowance, Capacity, EPOCH_SPAN_MIN, POSTS};
use switchyard_types::Outcome::*;
use switchyard_types::*;

use crate::chain::*;

fn contact(host: &str) -> Contact {
    Contact { peer: Some(format!("{host}:1")), api: Some(format!("{host}:2")), ..Contact::default() }
}

fn newcomers_key(member: u16, kind: u8) -> SecretKey {
    SecretKey::from_seed(&[[member as u8; 16], [kind; 16]].as_flattened().try_into().unwrap())
}

fn admit(chain: &Chain, member: u16, name: &str) -> MembershipMotion {
    let [validator, operator] = [1, 2].map(|kind| newcomers_key(member, kind));
    let application =
        MemberApplication::sign(&chain.genesis.id(), name.into(), contact("new"), &validator, &operator);
    MembershipMotion { change: MembershipChange::Admit(application.into()), ..retire(chain, member, None) }
}

fn retire(chain: &Chain, member: u16, successor: Option<u16>) -> MembershipMotion {
    let change = MembershipChange::Retire { successor: successor.map(ValidatorId) };
    MembershipMotion { number: chain.ledger.certified().motions, member: ValidatorId(member), change }
}

fn submit(chain: &mut Chain, make: impl Fn(&Chain) -> MembershipMotion) -> Outcome {
    chain.obey(0, MemberOrder::ChangeMembers(chain.approved(make(chain), 4)))
}

fn end_epoch(chain: &mut Chain) -> EpochConfig {
    chain.wait(EPOCH_SPAN_MIN);
    *chain.settle(&[]).headers[0].next_epoch.clone().unwrap()
}

fn carry(chain: &mut Chain, make: impl Fn(&Chain) -> MembershipMotion) -> EpochConfig {
    assert_eq!(submit(chain, make), Settled);
    end_epoch(chain)
}

fn members(epoch: &EpochConfig) -> Vec<u16> {
    epoch.committee().validators().map(|member| member.0).collect()
}

/// By the ledger, and by both kinds of proof.
fn is_frozen(chain: &Chain, account: u32) -> bool {
    let (id, header) = (AccountId(account), chain.ledger.certified());
    let reading = chain.ledger.read(id, None).unwrap();
    assert_eq!(reading.proof.check(id, header).unwrap(), reading.account);
    assert_eq!(
        AccountsProof::join([(id, reading.proof)]).unwrap().check(&[id], header).unwrap(),
        [reading.account]
    );
    reading.account.unwrap().frozen
}

#[test]
fn a_newcomer_gives_orders_from_the_next_epoch_and_raises_the_quorum() {
    let mut chain = Chain::new(4);
    let open = |chain: &mut Chain| {
        let action =
            Action::Member { member: ValidatorId(4), order: MemberOrder::OpenAccount { key: key(9) } };
        let order = chain.submission(newcomers_key(4, 2).public_key(), action);
        chain.fate(&order)
    };
    assert_eq!(submit(&mut chain, |chain| admit(chain, 4, "elm")), Settled);
    assert_eq!(submit(&mut chain, |chain| retire(chain, 1, None)), TooSoon);
    assert_eq!(open(&mut chain), Fate::Unauthorised);
    let epoch = end_epoch(&mut chain);
    assert!(epoch.begins_era());
    assert_eq!((members(&epoch), open(&mut chain)), (vec![0, 1, 2, 3, 4], Fate::Included));
    assert_eq!(chain.ledger.roster().contacts[&ValidatorId(4)], contact("new"));
    assert_eq!(
        chain.obey(0, MemberOrder::ChangeMembers(chain.approved(retire(&chain, 4, None), 3))),
        NotApproved
    );
}

#[test]
fn a_motion_that_cannot_hold_is_refused() {
    let mut chain = Chain::new(4);
    let claiming = |key: PublicKey| {
        move |chain: &Chain| {
            let mut motion = admit(chain, 4, "elm");
            let MembershipChange::Admit(application) = &mut motion.change else { unreachable!() };
            application.member.operator_key = key;
            motion
        }
    };
    let founder = chain.genesis.members[1].clone();
    assert_eq!(submit(&mut chain, claiming(key(9))), NotApproved);
    assert_eq!(submit(&mut chain, claiming(founder.validator_key)), WeakKey);
    assert_eq!(submit(&mut chain, |chain| admit(chain, 4, &founder.name)), Lapsed);
    assert_eq!(submit(&mut chain, |chain| admit(chain, 3, "elm")), Lapsed);
    for (member, successor) in
        [(4, None), (4, Some(0)), (1, Some(1)), (1, Some(4)), (u16::MAX, Some(u16::MAX))]
    {
        assert_eq!(submit(&mut chain, |chain| retire(chain, member, successor)), Lapsed);
    }
    assert!(!chain.ledger.certified().epoch_ending);
}

#[test]
fn a_leavers_keys_and_requests_count_for_nothing_and_its_number_is_not_reused() {
    let mut chain = Chain::new(4);
    let change = OperatorChange { number: 0, member: ValidatorId(1), key: key(8) };
    let waiting = [
        chain.rejoin(1, 7),
        chain.order(1, rekey_validator(key(9))),
        chain.order(1, MemberOrder::ChangeOperator(chain.approved(change, 3))),
        chain.order(
            1,
            MemberOrder::PostContact(
                Contact { client_certificates: Some(vec![Digest::ZERO]), ..contact("old") }.into(),
            ),
        ),
    ];
    assert_eq!(chain.settle(&waiting).outcomes, [Settled; 4]);
    let epoch = carry(&mut chain, |chain| retire(chain, 1, Some(2)));
    let Member { validator_key, operator_key, .. } = chain.genesis.members[1];
    assert_eq!(
        (epoch.validators[1], epoch.operators[1], &epoch.rejoined[..]),
        (validator_key, operator_key, &[][..])
    );
    assert_eq!(chain.ledger.roster().contacts[&ValidatorId(1)], contact("old"));
    let late = [chain.rejoin(1, 8), chain.order(1, MemberOrder::OpenAccount { key: key(9) })];
    assert_eq!(chain.settle(&late).fates, [Fate::Unauthorised; 2]);
    assert_eq!(
        chain.obey(0, MemberOrder::ChangeMembers(chain.approved(admit(&chain, 4, "elm"), 2))),
        NotApproved
    );
    assert_eq!(submit(&mut chain, |chain| admit(chain, 1, "elm")), Lapsed);
    assert_eq!(members(&carry(&mut chain, |chain| admit(chain, 4, "elm"))), [0, 2, 3, 4]);
}

#[test]
fn accounts_pass_from_successor_to_successor_and_are_frozen_while_there_is_none() {
    let mut chain = Chain::new(4);
    let freeze = |frozen| MemberOrder::FreezeAccount { account: AccountId(3), frozen };
    carry(&mut chain, |chain| retire(chain, 3, Some(2)));
    assert_eq!(
        [chain.obey(1, freeze(true)), chain.obey(2, freeze(true)), chain.obey(2, freeze(false))],
        [NotHeld, Settled, Settled]
    );
    assert_eq!(chain.run(hold(3, 0, 5, chain.in_seconds(60))), Held);

    carry(&mut chain, |chain| retire(chain, 2, None));
    let frozen_at = chain.ledger.certified().height;
    assert_eq!([0, 1, 2, 3].map(|account| is_frozen(&chain, account)), [false, false, true, true]);
    let payments = [chain.pay(3, 0, 1), chain.pay(0, 2, 1), chain.pay(0, 1, 1)];
    assert_eq!(chain.settle(&payments).outcomes, [Frozen, Frozen, Settled]);

    assert_eq!(
        submit(&mut chain, |chain| retire(chain, 3, Some(1))),
        Lapsed,
        "member 2 had the care of those"
    );
    assert_eq!(members(&carry(&mut chain, |chain| retire(chain, 2, Some(1)))), [0, 1]);
    let payment = chain.pay(3, 2, 1);
    assert_eq!(
        (is_frozen(&chain, 3), chain.outcome(&payment), chain.obey(1, freeze(true))),
        (false, Settled, Settled)
    );
    let roster = chain.ledger.roster();
    assert_eq!([Height(frozen_at.0 - 1), frozen_at].map(|height| roster.frozen_at(height).len()), [0, 2]);
}

#[test]
fn money_that_is_held_for_a_frozen_leaver_goes_back() {
    let mut chain = Chain::new(4);
    assert_eq!(chain.run(hold(0, 3, 5, chain.in_seconds(60))), Held);
    carry(&mut chain, |chain| retire(chain, 3, None));
    assert_eq!(chain.run(hold(0, 3, 5, chain.in_seconds(60))), Frozen);
    chain.wait(Duration::from_secs(61));
    chain.settle(&[]);
    assert_eq!(chain.position(0), (0, 0));
}

fn pilot(version: u32) -> Chain {
    Chain::of(Genesis { version, protocol: "raft".into(), model: FaultModel::Crash, ..genesis(4) })
}

#[test]
fn from_version_5_on_a_pilot_hands_a_seat_over_but_neither_admits_nor_retires() {
    for (version, outcome) in [(4, Settled), (5, UnsuitableProtocol)] {
        assert_eq!(submit(&mut pilot(version), |chain| admit(chain, 4, "elm")), outcome);
        assert_eq!(submit(&mut pilot(version), |chain| retire(chain, 3, Some(0))), outcome);
    }
    let mut chain = pilot(5);
    let change = OperatorChange { number: 0, member: ValidatorId(3), key: key(9) };
    assert_eq!(chain.obey(0, MemberOrder::ChangeOperator(chain.approved(change, 3))), Settled);
    assert_eq!(end_epoch(&mut chain).operators[3], key(9));
}

#[test]
fn from_version_6_on_a_recovery_that_enters_raft_drops_a_waiting_change_of_members() {
    for (version, left) in [(5, &[0, 1, 2][..]), (6, &[0, 1, 2, 3])] {
        let mut chain = Chain::of(Genesis { version, ..genesis(4) });
        let height = chain.ledger.certified().height.0 + 4;
        let motion = chain.motion(Motion { number: 0, switch: switch("raft", height), cancel: false }, 3);
        assert_eq!(chain.outcome(&motion), Settled);
        assert_eq!(submit(&mut chain, |chain| retire(chain, 3, Some(0))), Settled);
        let entered = chain.execute_rollback(0).execution.headers[0].next_epoch.clone().unwrap();
        chain.commit(1);
        assert_eq!((entered.model, members(&entered).len()), (FaultModel::Crash, 4));
        let change = OperatorChange { number: 3, member: ValidatorId(0), key: key(9) };
        assert_eq!(chain.obey(0, MemberOrder::ChangeOperator(chain.approved(change, 3))), Settled);
        assert_eq!(members(&end_epoch(&mut chain)), left);
    }
}

#[test]
fn the_accounts_of_a_suspended_leaver_wait_until_their_keeper_resumes_anew() {
    for successor in [Some(0), None] {
        let mut chain = Chain::new(4);
        chain.execute_rollback(0);
        chain.commit(1);
        assert_eq!([0, 1, 2].map(|member| chain.obey(member, MemberOrder::RESUME)), [Settled; 3]);
        carry(&mut chain, |chain| retire(chain, 3, successor));
        if successor.is_none() {
            assert!(chain.ledger.certified().suspended().is_empty());
            assert_eq!(chain.run(transfer(3, 1, 1).into()), Frozen);
            carry(&mut chain, |chain| retire(chain, 3, Some(0)));
        }
        assert_eq!([0, 3].map(|payer| chain.run(transfer(payer, 1, 1).into())), [Settled, Paused]);
        assert_eq!([1, 0].map(|member| chain.obey(member, MemberOrder::RESUME)), [Lapsed, Settled]);
        assert_eq!(chain.run(transfer(3, 1, 1).into()), Settled);
    }
}

/// They need not know of the motions that the rollback has undone.
#[test]
fn members_that_are_admitted_after_a_rollback_do_not_count_towards_the_quorum_that_frees_issuers() {
    let mut chain = Chain::of(genesis_with_currencies(8));
    chain.execute_rollback(0);
    chain.commit(1);
    carry(&mut chain, |chain| admit(chain, 4, "elm"));
    carry(&mut chain, |chain| admit(chain, 5, "fir"));
    for member in 0..3 {
        assert_eq!(chain.account_order(0, AccountOrder::ResumeCurrency), Paused);
        assert_eq!(chain.obey(member, MemberOrder::RESUME), Settled);
        crate::names::restart(&mut chain);
    }
    assert_eq!(chain.account_order(0, AccountOrder::ResumeCurrency), Settled);
}

#[test]
fn members_never_change_together_with_a_switch_out_of_raft() {
    let mut chain = pilot(4);
    let schedule = |chain: &mut Chain| {
        let motion = chain.motion(Motion { number: 1, switch: switch("pbft", 99), cancel: false }, 3);
        chain.outcome(&motion)
    };
    assert_eq!(
        (submit(&mut chain, |chain| retire(chain, 3, None)), schedule(&mut chain)),
        (Settled, TooSoon)
    );
    end_epoch(&mut chain);
    assert_eq!(
        (schedule(&mut chain), submit(&mut chain, |chain| retire(chain, 2, None))),
        (Settled, SwitchPending)
    );
}

#[test]
fn a_rollback_retires_the_numbers_that_lost_blocks_gave_out() {
    let mut chain = Chain::new(4);
    assert_eq!(submit(&mut chain, |chain| admit(chain, 4, "elm")), Settled);
    chain.execute_undoing(Undone { next_member: 6, ..Undone::default() });
    chain.commit(1);
    assert!(!chain.ledger.certified().epoch_ending);
    assert_eq!(submit(&mut chain, |chain| admit(chain, 4, "elm")), Lapsed);
    assert_eq!(members(&carry(&mut chain, |chain| admit(chain, 6, "elm"))), [0, 1, 2, 3, 6]);
}

#[test]
fn from_version_4_on_an_admission_retires_the_numbers_that_it_passes_over() {
    let mut old = Chain::of(Genesis { version: 3, ..genesis(4) });
    assert_eq!(submit(&mut old, |chain| admit(chain, 5, "elm")), Lapsed);
    let mut chain = Chain::new(4);
    assert_eq!(submit(&mut chain, |chain| admit(chain, u16::MAX, "elm")), LedgerFull);
    assert_eq!(members(&carry(&mut chain, |chain| admit(chain, 6, "elm"))), [0, 1, 2, 3, 6]);
    assert_eq!(submit(&mut chain, |chain| admit(chain, 5, "oak")), Lapsed);
}

#[test]
fn shares_follow_the_members_of_the_epoch() {
    let mut chain = Chain::new(4);
    chain.ledger = chain
        .ledger
        .with_capacity(Capacity { accounts_per_day: Allowance { own: 12, pool: 0 }, ..Capacity::default() });
    let opens = |chain: &mut Chain, count| {
        chain.obey(1, MemberOrder::OpenAccounts { key: key(9), currency: CurrencyId(0), count }).is_success()
    };
    assert_eq!([3, 1].map(|count| opens(&mut chain, count)), [true, false]);
    carry(&mut chain, |chain| retire(chain, 3, None));
    assert_eq!([1, 1].map(|count| opens(&mut chain, count)), [true, false]);
}

#[test]
fn records_are_rationed_and_outlast_a_snapshot() {
    let mut chain = Chain::new(4);
    carry(&mut chain, |chain| retire(chain, 3, None));
    let renewal = Contact { api_certificates: Some(vec![Digest([7; 32])]), ..Contact::default() };
    assert_eq!(chain.obey(1, MemberOrder::PostContact(renewal.clone().into())), Settled);
    let posts = (0..POSTS.burst).map(|_| chain.obey(1, MemberOrder::PostContact(contact("moved").into())));
    assert_eq!(posts.filter(|outcome| *outcome == TooSoon).count(), 1);

    let mut pieces = Vec::from_iter(pieces_of(&chain.ledger));
    let restored = chain.restore(&chain.tip(), pieces.clone().into_iter()).unwrap();
    assert_eq!(restored.roster().mark(), chain.ledger.certified().roster());
    let posted = Contact { api_certificates: renewal.api_certificates, ..contact("moved") };
    assert_eq!(restored.roster().contacts[&ValidatorId(1)], posted);
    assert!(restored.account(AccountId(3)).unwrap().frozen);
    *pieces.last_mut().unwrap() = encode(&Roster::default());
    assert!(chain.restore(&chain.tip(), pieces.into_iter()).is_err());
}

#[test]
fn the_fullest_records_of_many_members_take_several_pieces_of_a_snapshot() {
    let members = TestNetwork::new(1, 1, 1)
        .genesis(Committee::new(64), "pbft", FaultModel::Byzantine, Timestamp(0))
        .members;
    let mut chain = Chain::of(Genesis { members, ..genesis(4) });
    let list = Some(vec![Digest([7; 32]); limits::CERTIFICATES_MAX]);
    let fullest =
        Contact { api_certificates: list.clone(), client_certificates: list, ..contact(&"a".repeat(253)) };
    assert_eq!(
        (fullest.flaw(), contact(&"a".repeat(254)).flaw().is_some(), contact("a b").flaw().is_some()),
        (None, true, true)
    );
    let posts = Vec::from_iter(
        (0..64).map(|member| chain.order(member, MemberOrder::PostContact(fullest.clone().into()))),
    );
    posts.chunks(32).for_each(|batch| _ = chain.settle(batch));
    assert!(encode(&*chain.ledger.roster()).len() > switchyard_ledger::PIECE_BYTES_MAX);
    assert_eq!(
        chain.restore(&chain.tip(), pieces_of(&chain.ledger)).unwrap().roster(),
        chain.ledger.roster()
    );
}

/// Neither the newcomer nor the rekeyed validator would vote at first, so three of five would be left.
#[test]
fn a_new_validator_key_waits_for_a_change_of_members() {
    let mut chain = Chain::new(4);
    assert_eq!(submit(&mut chain, |chain| admit(chain, 4, "elm")), Settled);
    let rekey = chain.order(1, rekey_validator(key(9)).twin().unwrap());
    chain.settle(&[rekey]);
    let epoch = end_epoch(&mut chain);
    assert_eq!(members(&epoch), [0, 1, 2, 3, 4]);
    assert_ne!(epoch.validators[1], key(9), "both changes begin with one epoch");
}

#[test]
fn a_change_of_members_waits_for_the_new_validator_key_of_any_member_but_the_leaver() {
    let mut chain = Chain::new(4);
    let rekey = chain.order(1, rekey_validator(key(9)).twin().unwrap());
    chain.settle(&[rekey]);
    assert_eq!(submit(&mut chain, |chain| admit(chain, 4, "elm")), TooSoon);
    assert_eq!(submit(&mut chain, |chain| retire(chain, 1, None)), Settled);
}

/// A known issue. Taking both would leave too few voters, and the ledger keeps no queue of orders.
#[test]
#[should_panic(expected = "it must be given again")]
fn known_bug_a_new_validator_key_is_refused_while_a_change_of_members_waits() {
    let mut chain = Chain::new(4);
    assert_eq!(submit(&mut chain, |chain| admit(chain, 4, "elm")), Settled);
    assert_ne!(chain.obey(1, rekey_validator(key(9)).twin().unwrap()), TooSoon, "it must be given again");
}

#[test]
fn the_leavers_of_lost_blocks_retire_again_one_in_each_epoch() {
    let mut chain = Chain::new(4);
    let leaver =
        |(member, successor)| Leaver { member: ValidatorId(member), successor: Some(ValidatorId(successor)) };
    let salvage = Salvage { leavers: [(3, 0), (2, 4)].map(leaver).into(), ..Salvage::default() };
    // One decision may end two epochs.
    for salvage in [salvage.clone(), salvage] {
        chain.execute_undoing(Undone { version: Some(FormatVersion::V4), salvage, ..Undone::default() });
        chain.commit(1);
    }
    assert_eq!(members(&end_epoch(&mut chain)), [0, 1, 2]);
    assert_eq!(members(&end_epoch(&mut chain)), [0, 1]);
    assert!(!chain.ledger.certified().epoch_ending);
    assert_eq!(
        [3, 2].map(|its| chain.ledger.roster().keeper(ValidatorId(its))),
        [Some(ValidatorId(0)), None]
    );
}

#[test]
fn a_successor_that_retires_again_too_hands_the_accounts_on() {
    let mut chain = Chain::new(4);
    let leaver =
        |(member, successor)| Leaver { member: ValidatorId(member), successor: Some(ValidatorId(successor)) };
    let salvage = Salvage { leavers: [(2, 1), (3, 2)].map(leaver).into(), ..Salvage::default() };
    chain.execute_undoing(Undone { version: Some(FormatVersion::V4), salvage, ..Undone::default() });
    chain.commit(1);
    end_epoch(&mut chain);
    assert_eq!(members(&end_epoch(&mut chain)), [0, 1]);
    assert_eq!(chain.ledger.roster().keeper(ValidatorId(3)), Some(ValidatorId(1)));
}

/// In lost blocks, member 1 had taken over the accounts of a leaver, whom the quorum needs now.
#[test]
fn the_ledger_and_a_read_of_an_old_height_keep_an_order_although_the_account_has_another_keeper() {
    let mut chain = Chain::new(4);
    let (account, successor) = (AccountId(0), ValidatorId(1));
    let before = chain.ledger.account(account).unwrap();
    assert_ne!(before.member, successor);
    let orders = [StandingOrder::Freeze { account }, StandingOrder::Rekey { account, key: key(9) }];
    let salvage = Salvage { orders: orders.map(|its| (successor, its)).into(), ..Salvage::default() };
    let mut replayed = [(account, Some(before))].into();
    switchyard_ledger::Replay::default().keep(&mut replayed, &salvage);
    chain.execute_undoing(Undone { version: Some(FormatVersion::V4), salvage, ..Undone::default() });
    chain.commit(1);
    let kept = Some(Account { frozen: true, key: key(9), ..before });
    assert_eq!((chain.ledger.account(account), replayed[&account]), (kept, kept));
}

#[test]
fn a_later_rollback_leaves_a_leaver_its_seat_unless_it_names_it_too() {
    let mut chain = Chain::new(4);
    for leavers in [&[3, 2][..], &[2]] {
        let leavers =
            leavers.iter().map(|its| Leaver { member: ValidatorId(*its), successor: None }).collect();
        let salvage = Salvage { leavers, ..Salvage::default() };
        chain.execute_undoing(Undone { version: Some(FormatVersion::V4), salvage, ..Undone::default() });
        chain.commit(1);
    }
    assert_eq!(members(&end_epoch(&mut chain)), [0, 1, 3]);
    assert!(!chain.ledger.certified().epoch_ending);
}

#[test]
fn a_leaver_has_no_say_between_a_rollback_and_its_new_retirement() {
    let mut chain = Chain::new(4);
    let leavers = [3, 2].map(|its| Leaver { member: ValidatorId(its), successor: None }).into();
    let salvage = Salvage { leavers, ..Salvage::default() };
    chain.execute_undoing(Undone { version: Some(FormatVersion::V4), salvage, ..Undone::default() });
    chain.commit(1);
    let account = AccountId(2);
    assert_eq!(chain.ledger.account(account).unwrap().member, ValidatorId(2));
    let before = chain.ledger.account(account).unwrap();
    for _ in 0..2 {
        let attempts =
            [chain.pay(2, 0, 1), chain.order(2, MemberOrder::RekeyAccount { account, key: key(9) })];
        assert_eq!(chain.settle(&attempts).fates, [Fate::Full; 2]);
        end_epoch(&mut chain);
    }
    assert_eq!(chain.ledger.account(account), Some(Account { frozen: true, ..before }));
    chain.resume_members();
    let payment = chain.pay(0, 1, 1);
    assert_eq!(chain.settle(&[payment]).fates, [Fate::Included]);
}
