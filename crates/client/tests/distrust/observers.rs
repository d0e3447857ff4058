//! Listed observers that keep blocks back.

use std::time::Duration;

use switchyard_client::{Client, Holder, Network, Options};
use switchyard_types::*;

use crate::fake::Conduct::*;
use crate::fake::Fakes;

#[tokio::test]
async fn observers_that_drip_or_feign_idleness_hold_up_no_feed() {
    const LAST: Height = Height(300);
    let net = Fakes::start(&[FeignsIdleness, Drips]);
    for _ in 0..LAST.0 {
        let payment = net.payment(1, None);
        net.chain.lock().order(payment).unwrap();
    }
    // Observers serve the validators' API, so each liar plays one.
    let listing = |liar: usize| {
        let network = net.client.network().clone();
        let observers = vec![network.validators[liar].api.clone()];
        Client::new(Network { observers, ..network }, Options::default()).unwrap()
    };
    let follow = async |client: Client| {
        let mut follower = client.follow(Height(1));
        while follower.next_height() <= LAST {
            follower.next().await.unwrap();
        }
    };
    let feed = async |client: Client| {
        let mut feed = client.feed(Holder::Account(AccountId(1)), Height(1), Some(LAST), None).await.unwrap();
        let mut rows = 0;
        while let Some(blocks) = feed.next().await.unwrap() {
            rows += blocks.iter().map(|block| block.rows.len() as u64).sum::<u64>();
        }
        assert_eq!(rows, LAST.0);
    };
    let all =
        async { tokio::join!(follow(listing(0)), follow(listing(1)), feed(listing(0)), feed(listing(1))) };
    // The one that drips would take two minutes.
    tokio::time::timeout(Duration::from_secs(90), Box::pin(all)).await.unwrap();
}
