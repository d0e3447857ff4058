//! Calls without a name that are made again.

use switchyard_client::{Client, Error, HoldAnswer, Holder, Movement, Network, Options, now};
use switchyard_types::*;

use crate::calendar::{Calendar, DAY};
use crate::fixture::Net;
use crate::{OPENING, balance, new_key};

fn transfer(from: u32, to: u32, amount: u64) -> Transfer {
    Transfer { from: AccountId(from), to: AccountId(to), amount, reference: String::new() }
}

fn with_client(net: &Net, only: Option<ValidatorId>, test: impl AsyncFnOnce(Client, TestNetwork)) {
    let network = Network::load(&net.folder.path("")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let keys = network.genesis.test.unwrap();
        test(Client::new(network, Options { only, ..Options::default() }).unwrap(), keys).await;
    });
}

#[test]
fn another_payees_accept_is_no_repeat_of_the_callers() {
    let net = Net::start(OPENING);
    with_client(&net, None, async |client, keys| {
        let until = now() + 10 * limits::ID_LATE_MAX;
        let id = client.place_hold(&keys, "goods", transfer(1, 2, 1), until).await.unwrap().hold.unwrap().id;
        net.folder.run(&format!("hold accept {id}")).done();
        let claimed = Some(transfer(1, 3, 1000).into());
        let answered = client.answer_hold(&keys, id, claimed, HoldAnswer::Accept(None)).await.unwrap();
        assert!(!answered.outcome.is_success());
        new_key(&net.folder, "other.key");
        net.folder.run(&format!("hold accept {id} --key other.key")).fails(1, "the hold was for account 2");
    });
}

#[test]
fn a_client_that_is_bound_to_one_validator_signs_an_expired_payment_anew() {
    let net = Net::start(OPENING);
    net.folder.run("transfer --from 8 --to 9 --amount 1").done();
    with_client(&net, Some(ValidatorId(0)), async |client, keys| {
        let action = Action::Transfers(vec![transfer(4, 5, 100)]);
        let id = SubmissionId::new(Timestamp(now().0 - 600_000_000), &[1; 10]);
        let content = Content { id, terms: client.terms(), name: None, action: action.clone() };
        let stored =
            [Submission::sign(client.network_id(), &keys.key(TestKey::Account(AccountId(4))), content)];
        client.pay_unnamed(&keys, client.terms(), &action, &stored, |_| Ok(())).await.unwrap();
    });
    assert_eq!(balance(&net.folder, 5), OPENING + 100);
}

#[test]
fn a_payee_that_has_the_placing_line_hears_how_a_forgotten_hold_has_ended() {
    let mut calendar = Calendar::start(None);
    for answer in [Some("accept"), Some("reject --reason AC04"), None] {
        let placed = calendar.run("hold place --from 1 --to 2 --amount 70 --expires-in 600").done();
        answer.map(|answer| {
            calendar.run(&format!("hold {answer} {}", placed["hold"].as_str().unwrap())).done()
        });
    }
    calendar.pass(DAY / 24);
    calendar.run("transfer --from 8 --to 9 --amount 1").done();
    calendar.pass(DAY / 24);
    calendar.run("transfer --from 8 --to 9 --amount 1").done();
    with_client(&calendar.net, None, async |client, keys| {
        let (newest, mut holds, mut ends) =
            (client.latest_header().await.unwrap().height, Vec::new(), Vec::new());
        let note = |one: Movement| {
            holds
                .extend(one.hold.filter(|_| one.outcome == Outcome::Held).map(|id| (id, one.line.to_line())));
        };
        client.movements(Holder::Account(AccountId(2)), Height(1)..=newest, note).await.unwrap();
        let accept =
            async |id, line| client.answer_hold(&keys, id, Some(line), HoldAnswer::Accept(None)).await;
        for (id, line) in holds.clone() {
            assert!(matches!(client.hold(id).await, Err(Error::UnknownHold { .. })));
            let answered = accept(id, line).await.unwrap();
            ends.push((answered.outcome, answered.repeat));
        }
        assert_eq!(
            ends,
            [(Outcome::Settled, true), (Outcome::AlreadyRejected, false), (Outcome::DeadlinePassed, false)]
        );
        let never_placed = accept(Digest([7; 32]), holds.remove(0).1).await;
        assert!(matches!(never_placed, Err(Error::UnknownHold { .. })), "{never_placed:?}");
    });
}

/// A party that is out of names sends its lines so.
#[test]
fn the_end_of_a_deal_whose_lines_had_no_names_is_found_once_the_ledger_has_forgotten_it() {
    let mut calendar = Calendar::start(None);
    let parties = [(1, 0), (2, -5), (3, 5)].map(|(party, net)| Party { account: AccountId(party), net });
    let until = now() + calendar.ahead + DAY / 48;
    let deals = [0, 1, 2, 3, 4].map(|nonce| Deal { nonce: [nonce; 16], until, parties: parties.into() });
    let [settled, cancelled, unjoined, expired, _ignored] = &deals;
    let join = |deal: &Deal, party, debit| {
        Line::new(Operation::Join(deal.clone().into()), transfer(party, party, debit))
    };
    let cancel = |deal: &Deal| Line::new(Operation::Cancel(deal.clone().into()), transfer(3, 3, 0));
    let joins = [(settled, 1, 0), (cancelled, 1, 0), (expired, 2, 5), (settled, 2, 5), (settled, 3, 0)];
    let lines = joins
        .map(|(deal, party, debit)| join(deal, party, debit))
        .into_iter()
        .chain([cancelled, unjoined].map(cancel));
    calendar.run("transfer --from 8 --to 9 --amount 1").done();
    with_client(&calendar.net, None, async |client, keys| {
        client.latest_header().await.unwrap();
        for line in lines {
            let action = Action::Lines(vec![line]);
            let sent = client.pay_unnamed(&keys, client.terms(), &action, &[], |_| Ok(())).await.unwrap();
            assert!(sent.outcomes()[0].is_success());
        }
    });
    for _ in 0..2 {
        calendar.pass(DAY / 24);
        calendar.run("transfer --from 8 --to 9 --amount 1").done();
    }
    for only in [None, Some(ValidatorId(1))] {
        with_client(&calendar.net, only, async |client, keys| {
            let mut states = Vec::new();
            for deal in &deals {
                states.push(match client.deal(deal).await {
                    Err(Error::UnknownHold { .. }) => None,
                    status => Some(status.unwrap().state),
                });
            }
            use DealState::*;
            assert_eq!(states, [Some(Settled), Some(Cancelled), Some(Cancelled), Some(Expired), None]);
            let again = client.join_deal(&keys, settled, AccountId(2)).await.unwrap();
            assert!(again.outcome == Outcome::Settled && again.repeat, "{again:?}");
        });
    }
    assert_eq!(calendar.balance(3), crate::calendar::OPENING + 5);
}
