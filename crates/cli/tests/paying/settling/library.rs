//! The same from Rust, and from the bare API.

use std::time::Duration;

use switchyard_api::{
    Cause, HoldsRequest, MemberAccountsRequest, MovementsRequest, READ_MEMBERSHIP_MAX, Refusal, Span,
    movements_request,
};
use switchyard_client::{Client, HoldAnswer, Holder, Network, Options};
use switchyard_types::*;

use super::Banks;

fn transfer(from: u32, to: u32, amount: u64) -> Transfer {
    Transfer { from: AccountId(from), to: AccountId(to), amount, reference: String::new() }
}

/// Accepts each hold that its feed shows, until it has been paid `count` times. Most of its calls are cancelled.
async fn serve(client: Client, keys: TestNetwork, count: usize) -> Vec<u64> {
    let mut feed = client.feed(Holder::Account(AccountId(2)), Height(1), None, None).await.unwrap();
    let (mut credits, mut patience) = (Vec::new(), Duration::from_micros(100));
    while credits.len() < count {
        patience *= 2;
        let Ok(blocks) = tokio::time::timeout(patience, feed.next()).await else { continue };
        patience = Duration::from_micros(100);
        for row in blocks.unwrap().unwrap().into_iter().flat_map(|block| block.rows) {
            credits.extend((row.effect.kind == EffectKind::Credit).then_some(row.effect.amount));
            if row.outcome != Outcome::Held {
                continue;
            }
            for repeat in [false, true] {
                let answer = client.answer_hold(
                    &keys,
                    row.hold.unwrap(),
                    Some(row.line.clone()),
                    HoldAnswer::Accept(None),
                );
                let answered = answer.await.unwrap();
                assert_eq!((answered.outcome, answered.repeat), (Outcome::Settled, repeat));
            }
        }
    }
    credits
}

#[test]
fn a_payee_answers_the_holds_in_its_feed_and_the_api_shows_what_has_moved() {
    let banks = Banks::start();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client =
            Client::new(Network::load(&banks.0.folder.path("")).unwrap(), Options::default()).unwrap();
        let (keys, until) =
            (client.network().genesis.test.unwrap(), || client.id_time() + Duration::from_secs(200));
        let payee = tokio::spawn(serve(client.clone(), keys, 5));
        for amount in 1..=5 {
            let placed =
                client.place_hold(&keys, &format!("n{amount}"), transfer(1, 2, amount), until()).await;
            assert_eq!(placed.unwrap().hold.unwrap().state, HoldState::Open);
        }
        assert_eq!(payee.await.unwrap(), [1, 2, 3, 4, 5]);
        let again = client.place_hold(&keys, "n5", transfer(1, 2, 5), until()).await.unwrap();
        assert!(again.payment.is_repeat() && again.hold.unwrap().state == HoldState::Accepted { amount: 5 });

        let parties =
            [(3, -40), (1, -60), (2, 100)].map(|(account, net)| Party { account: AccountId(account), net });
        let deal = client.make_deal(parties.into(), until()).await.unwrap();
        for party in &deal.parties {
            assert!(client.join_deal(&keys, &deal, party.account).await.unwrap().outcome.is_success());
        }
        let key = keys.key(TestKey::Account(AccountId(200))).public_key();
        let (opened, _) =
            client.open_accounts(&keys, "tills", ValidatorId(2), key, CurrencyId(0), 3).await.unwrap();
        assert_eq!(opened, AccountId(200)..AccountId(203));
        client.issue(&keys, "in", transfer(0, 202, 1000)).await.unwrap();
        client.redeem(&keys, "out", AccountId(0), 7).await.unwrap();
        let last =
            client.place_hold(&keys, "open", transfer(1, 2, 9), until()).await.unwrap().hold.unwrap().placed;

        // A follower from before holds adds up what has settled, and must still come to each member's gain.
        let mut api = client.api(client.ready(None).await.unwrap()).unwrap();
        for (member, expected) in (0..).zip([(-7, 0), (-75, 9), (1115, 0), (-40, 0)]) {
            let span = Some(Span { until_height: Some(last.0), ..Span::default() });
            let request = MovementsRequest {
                span,
                holder: Some(movements_request::Holder::Member(member)),
                ..Default::default()
            };
            let (mut stream, mut gain, mut held) =
                (api.follow_movements(request).await.unwrap().into_inner(), 0, 0);
            while let Some(block) = stream.message().await.unwrap() {
                for one in block.movements {
                    let sign =
                        i64::from(one.status == "settled") * (i64::from(one.credit) - i64::from(one.debit));
                    (gain, held) = (gain + sign * one.amount as i64, held + one.reserved - one.freed);
                }
            }
            assert_eq!((gain, held), expected);
        }
        for bytes in [0, 33, 1026 * 32] {
            let refused =
                api.get_holds(HoldsRequest { ids: vec![1; bytes].into(), ..Default::default() }).await;
            assert_eq!(Refusal::from_status(&refused.unwrap_err()).unwrap().cause(), Cause::Malformed);
        }
    });
}

#[test]
fn a_member_finds_its_accounts_without_reading_those_that_another_has_opened() {
    let banks = Banks::start();
    let key = SecretKey::from_seed(&[7; 32]).public_key();
    let orders = [(1, 65_536), (2, 1), (1, 65_536), (1, 65_536), (1, 65_534), (2, 3), (1, 5)];
    for (name, (member, count)) in orders.into_iter().enumerate() {
        let order = format!("--member {member} --count {count} --currency USD --name {name}");
        banks.run(&format!("account open {order} --public-key {key}")).done();
    }
    let page_end = 200 + READ_MEMBERSHIP_MAX;
    banks.run(&format!("transfer --from 5 --to {page_end} --amount 9")).done();
    let statement = banks.statement("--member 2");
    let rows =
        statement["rows"].as_array().unwrap().iter().map(|row| super::fields(row, "operation account"));
    let expected = [("open_accounts", 65_736), ("open_accounts", page_end - 1), ("pay", page_end)];
    assert_eq!(Vec::from_iter(rows), expected.map(|(operation, account)| format!("{operation} {account}")));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client =
            Client::new(Network::load(&banks.0.folder.path("")).unwrap(), Options::default()).unwrap();
        let height = client.latest_header().await.unwrap().height;
        let own = client.accounts_of(Holder::Member(ValidatorId(2)), height).await.unwrap();
        assert_eq!(own[50..], [65_736, page_end - 1, page_end, page_end + 1].map(AccountId));

        let ask = async |member, first, end| {
            let request = MemberAccountsRequest { member, first, end };
            let reply = client.api(ValidatorId(0)).unwrap().get_member_accounts(request).await;
            reply
                .map(|reply| reply.into_inner().lengths)
                .map_err(|status| Refusal::from_status(&status).unwrap().cause())
        };
        assert_eq!(ask(1, 0, 8).await, Ok(vec![1, 1, 3, 1]));
        assert_eq!(ask(4, 0, 8).await, Err(Cause::NotFound));
        assert_eq!([ask(1, 8, 0).await, ask(1, 0, page_end).await], [const { Err(Cause::Malformed) }; 2]);
        assert_eq!(ask(1, u32::MAX - 1, u32::MAX).await, Err(Cause::Behind));
    });
}
