use switchyard_client::{Cause, Client, Error, Options, Proofs};
use switchyard_types::*;

use crate::fake::Conduct::*;
use crate::fake::Fakes;
use crate::ledger::VALIDATORS;

#[tokio::test]
async fn one_validator_at_every_address_is_one_witness() {
    let net = Fakes::start(&[]);
    for _ in 0..2 {
        net.client.submit(&net.payment(5, None), None).await.unwrap();
    }
    let mut network = net.client.network().clone();
    network.validators = vec![network.validators[0].clone(); VALIDATORS];
    let client =
        Client::new(network, Options { timeout: std::time::Duration::from_secs(1), ..Options::default() })
            .unwrap();
    net.set(0, Alters);
    assert!(client.accounts(&[AccountId(0)], Some(Height(1)), Proofs::Checked).await.is_err());
    net.set(0, Replays);
    assert!(client.latest_accounts(&[AccountId(0)]).await.is_err());
    net.set(0, Refuses(Cause::NotFound));
    assert!(matches!(client.account(AccountId(0), None).await, Err(Error::Unavailable { .. })));
    net.set(0, SettlesAndRefuses(Cause::Expired));
    assert!(matches!(client.submit(&net.payment(5, None), None).await, Err(Error::Unknown { .. })));
}

#[tokio::test]
async fn a_refusal_counts_only_as_the_validator_signed_it() {
    for conduct in [Impostor, Tampers] {
        let net = Fakes::start(&[conduct; VALIDATORS]);
        let error = net.hasty().submit(&net.payment(5, None), None).await.unwrap_err();
        assert!(matches!(error, Error::Unknown { .. }), "{conduct:?}: {error}");
    }
}

#[tokio::test]
async fn a_word_that_is_repeated_after_a_recovery_counts_once() {
    let refuses = Refuses(Cause::NotFound);
    let net = crate::reads::three_blocks(&[Unsure, Unsure, refuses, refuses, refuses, Down, Down]);
    let mut read = std::pin::pin!(net.client.accounts(&[AccountId(0)], Some(Height(0)), Proofs::Witnessed));
    // Too few attest the chain, so the refusal waits for its proof.
    tokio::time::timeout(std::time::Duration::from_secs(1), &mut read).await.unwrap_err();
    net.chain.lock().give_up_all();
    assert!(read.await.unwrap_err().is_refusal(Cause::NotFound));
}

#[tokio::test]
async fn a_leaver_is_no_witness_and_three_of_the_six_that_stay_are_enough() {
    let (net, leaver) = (Fakes::start(&[]), ValidatorId(6));
    net.client.submit(&net.payment(5, None), None).await.unwrap();
    let mut network = net.client.network().clone();
    network.checkpoint = Some(net.chain.lock().without(leaver));
    let client = Client::new(network, Options::default()).unwrap();
    (0..VALIDATORS).for_each(|validator| {
        net.set(
            validator,
            Refuses(if [0, 2, 6].contains(&validator) { Cause::BadSignature } else { Cause::Busy }),
        )
    });
    let (payment, hasty) = (net.payment(5, None), client.with_timeout(std::time::Duration::from_secs(1)));
    assert!(matches!(hasty.submit(&payment, Some(leaver)).await, Err(Error::Unknown { .. })));
    assert!(matches!(hasty.only(leaver).submit(&payment, None).await, Err(Error::Unknown { .. })));
    net.set(1, Refuses(Cause::BadSignature));
    assert!(client.submit(&payment, None).await.unwrap_err().is_refusal(Cause::BadSignature));
}
