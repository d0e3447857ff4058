//! Calls without a name that are made again.

use switchyard_client::{Client, HoldAnswer, Network, Options, now};
use switchyard_types::*;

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
