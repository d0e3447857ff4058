//! Holds, their expiry, and linked lines.

use std::time::Duration;

use switchyard_ledger::Names;
use switchyard_types::Outcome::*;
use switchyard_types::*;

use crate::chain::*;

const MOMENT: Duration = Duration::from_micros(1);

/// Holds 100 of account 1 for account 2, for ten seconds.
fn place(chain: &mut Chain, name: Option<&str>) -> HoldId {
    let unnamed = chain.lines(&[hold(1, 2, 100, chain.in_seconds(10))]);
    let submission = name.map_or(unnamed.clone(), |label| named(unnamed, label, 0, 0));
    assert_eq!(chain.outcome(&submission), Held);
    submission.content.record_ids()[0].unwrap()
}

fn accept(hold: HoldId, amount: u64) -> Line {
    Line::new(Operation::Accept { hold, held: 100 }, transfer(1, 2, amount))
}

fn reject(hold: HoldId) -> Line {
    Line::new(Operation::Reject { hold, reason: *b"AC04" }, transfer(1, 2, 100))
}

fn state(record: Option<HoldRecord>) -> Option<HoldState> {
    let HoldKind::Hold { state, .. } = record?.kind else { panic!("it is no hold") };
    Some(state)
}

#[test]
fn held_money_cannot_be_spent_and_an_accept_frees_what_it_does_not_take() {
    let mut chain = Chain::new(4);
    let id = place(&mut chain, None);
    assert_eq!(chain.position(1), (-100, 100));
    assert_eq!(chain.run(transfer(1, 3, OPENING_BALANCE - 99).into()), InsufficientFunds);
    assert_eq!(chain.run(accept(id, 60)), Settled);
    assert_eq!([1, 2].map(|account| chain.position(account)), [(-60, 0), (60, 0)]);
    assert_eq!(state(chain.record(&id)), Some(HoldState::Accepted { amount: 60 }));
    assert_eq!([accept(id, 40), reject(id)].map(|line| chain.run(line)), [AlreadyAccepted; 2]);
}

#[test]
fn only_the_payees_present_key_answers() {
    let mut chain = Chain::new(4);
    let id = place(&mut chain, None);
    chain.obey(2, MemberOrder::RekeyAccount { account: AccountId(2), key: key(9) });
    let fates = [1, 2, 9].map(|signer| {
        let submission = chain.submission(key(signer), Action::Lines(vec![reject(id)]));
        chain.fate(&submission)
    });
    assert_eq!(fates, [Fate::Unauthorised, Fate::Unauthorised, Fate::Included]);
    assert_eq!(state(chain.record(&id)), Some(HoldState::Rejected { reason: *b"AC04" }));

    let hold = place(&mut chain, None);
    assert_eq!(chain.run(Line::new(Operation::Accept { hold, held: 100 }, transfer(1, 3, 100))), UnknownHold);
}

#[test]
fn an_empty_proposal_frees_a_hold_just_after_its_deadline() {
    let mut chain = Chain::new(4);
    chain.wait(MOMENT);
    let id = place(&mut chain, None);
    chain.wait(Duration::from_secs(10));
    assert_eq!((chain.ledger.certified().due(), chain.settle(&[]).headers.len()), (Some(chain.now), 0));
    chain.wait(MOMENT);
    let blocks = chain.execute(&[]).blocks();
    chain.commit(1);
    let [Entry { submission, outcomes, .. }] = &blocks[0].entries[..] else { panic!("there is one entry") };
    assert_eq!(
        submission.content.action,
        Action::Lines(vec![Line::new(Operation::Release { hold: id }, transfer(1, 2, 100))])
    );
    assert_eq!((&outcomes[..], blocks[0].header.due(), chain.position(1)), (&[Released][..], None, (0, 0)));
    assert!(submission.is_release() && submission.content.check_limits().is_err(), "nobody can submit it");
    assert_eq!([accept(id, 100), reject(id)].map(|line| chain.run(line)), [DeadlinePassed; 2]);
}

/// Otherwise whoever knows a hold's id could test guesses of its line against the block's root.
#[test]
fn the_salt_of_each_release_rests_on_the_ids_of_unrelated_submissions() {
    let releases_after = |random: u8| {
        let mut chain = Chain::new(4);
        let mut unrelated = chain.pay(0, 3, 5);
        unrelated.content.id = SubmissionId::new(chain.now, &[random; 10]);
        chain.settle(&[unrelated]);
        let holds = chain.lines(&vec![hold(1, 2, 100, chain.in_seconds(10)); 2]);
        chain.settle(&[holds]);
        chain.wait(Duration::from_secs(11));
        chain.settle(&[]).releases.clone()
    };
    let [first, second] = [7, 8].map(releases_after);
    let unsalted =
        |releases: &[Release]| Vec::from_iter(releases.iter().map(|its| Release { salt: None, ..*its }));
    assert_eq!(unsalted(&first), unsalted(&second));
    let salts =
        std::collections::BTreeSet::from_iter(first.iter().chain(&second).map(|its| its.salt.unwrap()));
    assert_eq!(salts.len(), 4);
}

/// So a payer may give up only on a certified later block.
#[test]
fn a_deadline_bounds_the_date_of_a_block_and_not_when_it_is_final() {
    let mut chain = Chain::new(4);
    let (id, mut payment) = (place(&mut chain, None), chain.pay(0, 3, 5));
    payment.content.terms.not_after = Some(chain.in_seconds(10));
    let both = [payment, chain.lines(&[accept(id, 100)])];
    chain.wait(Duration::from_millis(9_900));
    let prepared = chain.execute(&[&both]);

    chain.wait(Duration::from_secs(15));
    chain.uncommitted.clear();
    let rival = chain.execute(&[&both]).execution;
    assert_eq!(
        (rival.fates[0], &rival.outcomes[..], rival.releases.len()),
        (Fate::Late, &[DeadlinePassed][..], 1)
    );
    assert_eq!((state(chain.record(&id)), chain.ledger.junk_fate(&both[0])), (Some(HoldState::Open), None));

    chain.uncommitted.clear();
    chain.execute_proposal(prepared.proposal, prepared.batches);
    chain.commit(1);
    assert_eq!([2, 3].map(|account| chain.position(account)), [(100, 0), (5, 0)]);
}

#[test]
fn a_retried_accept_never_looks_like_an_expiry() {
    for (name, end) in [(None, None), (Some("invoice"), Some(HoldState::Accepted { amount: 100 }))] {
        let mut chain = Chain::new(4);
        let (last_moment, id) = (chain.in_seconds(75), place(&mut chain, name));
        assert_eq!(chain.run(accept(id, 100)), Settled);
        chain.now = last_moment;
        assert_eq!(chain.run(accept(id, 100)), AlreadyAccepted);
        chain.wait(MOMENT);
        assert_eq!((chain.run(accept(id, 100)), chain.record(&id)), (UnknownHold, None));
        assert_eq!((state(chain.ledger.end_of(&id).unwrap()), chain.position(2)), (end, (100, 0)));
    }
}

#[test]
fn a_freeze_stops_a_thiefs_accept_but_neither_a_reject_nor_an_expiry() {
    let mut chain = Chain::new(4);
    let [first, second] = [(); 2].map(|()| place(&mut chain, None));
    chain.freeze(1, true);
    assert_eq!([accept(first, 100), reject(second)].map(|line| chain.run(line)), [Frozen, Released]);
    chain.wait(Duration::from_secs(11));
    chain.settle(&[]);
    assert_eq!((state(chain.record(&first)), chain.position(1)), (Some(HoldState::Expired), (0, 0)));
}

#[test]
fn a_hold_whose_accept_a_rollback_undid_is_listed_as_open_and_then_expires() {
    let mut chain = Chain::new(4);
    let id = place(&mut chain, Some("invoice"));
    let lost = [chain.lines(&[accept(id, 100)])];
    chain.execute(&[&lost]);
    chain.accept_loss(0);
    let open = chain.ledger.open_holds(0..100, chain.ledger.certified().height).unwrap().unwrap();
    assert_eq!((open.len(), open[0].id, chain.fate(&lost[0])), (1, id, Fate::OtherGeneration));
    chain.wait(Duration::from_secs(11));
    chain.settle(&[]);
    assert_eq!([1, 2].map(|account| chain.position(account)), [(0, 0); 2]);
}

#[test]
fn one_id_under_two_scopes_places_a_hold_once() {
    let mut chain = Chain::new(40);
    let line = hold(1, 2, 100, chain.in_seconds(10));
    let [first, mut second] =
        [17, 33].map(|scope| chain.lines(&[transfer(scope, 2, 1).into(), line.clone()]));
    second.content.id = first.content.id;
    assert_eq!(chain.settle(&[first, second]).outcomes, [Settled, Held, Settled, DuplicateHold]);
}

#[test]
fn a_backlog_of_releases_fills_blocks_survives_a_switch_and_delays_no_other_member() {
    let mut chain = Chain::new(4);
    for _ in 0..3 {
        let flood = chain.lines(&vec![hold(0, 3, 1, chain.in_seconds(5)); 600]);
        chain.settle(&[flood]);
    }
    place(&mut chain, None);
    let motion = chain.motion(Motion { number: 0, switch: switch("hotstuff", 9), cancel: false }, 3);
    assert_eq!(chain.outcome(&motion), Settled);
    chain.wait(Duration::from_secs(11));
    let mut blocks_after = |payments, milliseconds| {
        chain.wait(Duration::from_millis(milliseconds));
        let batch = [chain.pay_all(vec![transfer(2, 3, 1); payments])];
        let blocks = chain.execute(&[&batch]).blocks();
        chain.commit(1);
        assert!(blocks.iter().all(|block| block.tree().root() == block.header.entries_root));
        (
            Vec::from_iter(blocks.iter().map(|block| block.header.transfers)),
            [0, 1].map(|payer| chain.account(payer).held),
        )
    };
    assert_eq!(blocks_after(1_700, 0), (vec![2_000, 212], [1_289, 0]));
    assert_eq!(blocks_after(1_700, 50), (vec![2_000], [989, 0]), "the epoch ends among the releases");
    assert_eq!(blocks_after(1, 0), (vec![65], [925, 0]));
    assert_eq!(blocks_after(1, 10), (vec![501], [425, 0]));
    assert_eq!(blocks_after(1, 10), (vec![426], [0, 0]));
    assert_eq!(chain.position(0), (0, 0));
}

#[test]
fn linked_lines_see_each_other_and_fail_together() {
    let mut chain = Chain::new(20);
    let id = place(&mut chain, None);
    let group = |fee| {
        [
            linked(accept(id, 100)),
            linked(transfer(2, 3, OPENING_BALANCE + 90).into()),
            linked(transfer(2, 0, fee).into()),
            transfer(18, 0, 1).into(),
        ]
    };
    let short = chain.lines(&[&group(11)[..], &[transfer(2, 4, 1).into()]].concat());
    assert_eq!(
        chain.settle(&[short]).outcomes,
        [LinkedFailed, LinkedFailed, InsufficientFunds, LinkedFailed, Settled]
    );
    assert_eq!([1, 2, 3].map(|account| chain.position(account)), [(-100, 100), (-1, 0), (0, 0)]);
    let funded = chain.lines(&group(9));
    assert_eq!((chain.settle(&[funded]).outcomes.clone(), chain.balance(2)), (vec![Settled; 4], 0));
}

#[test]
fn the_proof_of_a_hold_or_of_the_currencies_with_any_byte_changed_proves_nothing() {
    let mut chain = Chain::of(genesis_with_currencies(8));
    let [id, other] = [(); 2].map(|()| place(&mut chain, None));
    let header = chain.ledger.certified();
    let (hold, currencies) = (
        chain.ledger.hold(&id, header.height).unwrap().unwrap().1,
        chain.ledger.currencies(header.height).unwrap(),
    );
    assert!(hold.check(&other, header).is_err());
    let changed = |bytes: Vec<u8>| {
        (0..bytes.len())
            .map(move |place| [&bytes[..place], &[bytes[place] ^ 1], &bytes[place + 1..]].concat())
    };
    let mut holds = changed(encode(&hold)).filter_map(|bytes| borsh::from_slice::<HoldProof>(&bytes).ok());
    assert!(holds.all(|proof| proof.check(&id, header).is_err()));
    let mut lists =
        changed(encode(&currencies)).filter_map(|bytes| borsh::from_slice::<CurrenciesProof>(&bytes).ok());
    assert!(lists.all(|proof| proof.check(header).is_err()));
}

#[test]
fn a_release_has_a_salt_only_from_version_6_on() {
    let has_salt = [5, 6].map(|version| {
        let mut chain = Chain::of(Genesis { version, ..genesis(4) });
        let holds = chain.lines(&[hold(1, 2, 100, chain.in_seconds(10))]);
        chain.settle(&[holds]);
        chain.wait(Duration::from_secs(11));
        chain.settle(&[]).releases[0].salt.is_some()
    });
    assert_eq!(has_salt, [false, true]);
}
