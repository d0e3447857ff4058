//! One connection's flood leaves the others their share.

use switchyard_api::*;
use switchyard_types::*;
use tokio::task::JoinSet;

use crate::chain::*;
use crate::names::query;
use crate::validator::*;

#[tokio::test]
async fn a_new_follower_gets_a_place_of_the_connection_that_holds_them_all() {
    let mut validator = Validator::new();
    let (mut greedy, mut streams) = (validator.api(), Vec::new());
    let span = || checked_by_client(Span { from_height: 1, ..Span::default() });
    while let Ok(stream) = greedy.follow_blocks(span()).await {
        streams.push(stream.into_inner());
    }
    let mut late = validator.api().follow_blocks(span()).await.unwrap().into_inner();
    assert_eq!(cause(greedy.follow_blocks(span()).await), Cause::Busy);
    assert!(streams.pop().unwrap().message().await.is_err());
    let payment = validator.chain.pay_all(None, vec![transfer(1, 2, 5)]);
    validator.commit(vec![vec![batch(&[payment])]]).await;
    for stream in streams.iter_mut().chain([&mut late]) {
        assert_eq!(stream.message().await.unwrap().unwrap().height, 1);
    }
    let span = Some(Span { from_height: 1, until_height: Some(1), ..Span::default() });
    let request =
        MovementsRequest { span, holder: Some(movements_request::Holder::Account(1)), ..Default::default() };
    greedy.get_movements_digest(checked_by_client(request)).await.unwrap();
}

#[tokio::test]
async fn a_flood_of_a_scarce_kind_of_call_gets_only_its_own_connection_refused() {
    let (validator, mut flood) = (Validator::new(), JoinSet::new());
    let (greedy, (refused, mut refusals)) = (validator.api(), tokio::sync::watch::channel(()));
    for _ in 0..200 {
        let (mut api, refused) = (greedy.clone(), refused.clone());
        flood.spawn(async move {
            loop {
                if cause(api.recover(RecoverRequest::default()).await) == Cause::Busy {
                    refused.send_replace(());
                }
            }
        });
    }
    refusals.changed().await.unwrap();
    let mut other = validator.api();
    for _ in 0..10 {
        assert_eq!(cause(other.recover(RecoverRequest::default()).await), Cause::Malformed);
    }
}

/// Makes so many `calls` at once on each of the `connections`.
async fn all_are_served(connections: usize, calls: usize, request: AccountsRequest) {
    let (mut validator, mut reads) = (Validator::new(), JoinSet::new());
    let payment = validator.chain.pay(1, 2, 5);
    validator.submit(&payment).await.unwrap();
    for mut api in (0..connections).flat_map(|_| vec![validator.api(); calls]) {
        let request = request.clone();
        reads
            .spawn(async move { api.get_accounts(request).await.map(|its| its.into_inner().accounts.len()) });
    }
    for read in validator.run(reads.join_all()).await {
        assert_eq!(read.unwrap(), request.accounts.len());
    }
}

/// Together they take over a second of the quota.
#[tokio::test]
async fn the_reads_that_a_connection_may_have_in_flight_wait_for_their_turns() {
    let accounts = vec![1; READ_ACCOUNTS_MAX];
    all_are_served(6, 6, AccountsRequest { accounts, without_proofs: true, ..Default::default() }).await;
}

/// As at a failover validator, which must prove every answer.
#[tokio::test]
async fn long_replies_wait_for_the_earlier_ones_to_leave() {
    let request = AccountsRequest { accounts: vec![1; READ_PROOFS_MAX], ..Default::default() };
    all_are_served(1, READS_IN_FLIGHT_MAX, request).await;
}

#[tokio::test]
async fn a_read_of_a_block_does_not_wait_out_another_connections_reads_of_names() {
    const CALLS: usize = 60;
    let mut validator = Validator::new();
    let cuts = Vec::from_iter((0..64).map(|first| {
        let name = Name { cut: Cut::Offsets(vec![Offset { first, total: 64 }]), ..name("rent").unwrap() };
        validator.chain.pay_all(Some(name), vec![transfer(1, 2, 1)])
    }));
    validator.commit(vec![vec![batch(&cuts)]]).await;
    let (greedy, mut other, mut flood) = (validator.api(), validator.api(), JoinSet::new());
    let mut read_block =
        async || other.get_block(checked_by_client(BlockRequest { height: 1 })).await.unwrap();
    read_block().await;
    for _ in 0..CALLS {
        let mut api = greedy.clone();
        flood.spawn(async move { api.get_names(NamesRequest { queries: vec![query(1, 0); 100] }).await });
    }
    let overtaken = async {
        let first = loop {
            if let Ok(reply) = flood.join_next().await.unwrap().unwrap() {
                break reply.into_inner();
            }
        };
        assert_eq!(first.states, vec![first.states[0].clone(); 100]);
        read_block().await;
        std::iter::from_fn(|| flood.try_join_next()).flatten().flatten().count()
    };
    assert!(validator.run(overtaken).await < CALLS / 2);
}

#[tokio::test]
async fn a_client_with_many_connections_leaves_a_new_follower_a_place() {
    let (validator, mut streams) = (Validator::new(), Vec::new());
    let span = || checked_by_client(Span { from_height: 1, ..Span::default() });
    for _ in 0..64 {
        streams.push(validator.api().follow_blocks(span()).await.unwrap());
    }
    // Without TLS, only its address tells one client from another.
    let endpoint = tonic::transport::Channel::from_shared(format!("http://{}", validator.address)).unwrap();
    let mut other = ValidatorClient::new(endpoint.local_address(Some([127, 0, 0, 2].into())).connect_lazy());
    for _ in 0..32 {
        streams.push(other.follow_blocks(span()).await.expect("one client holds every place"));
    }
    assert_eq!(cause(other.follow_blocks(span()).await), Cause::Busy);
    assert_eq!(cause(validator.api().follow_blocks(span()).await), Cause::Busy);
}

/// A known issue. Otherwise one client could keep every other out.
#[tokio::test]
#[should_panic(expected = "a running stream has been ended")]
async fn known_bug_a_new_follower_ends_a_running_stream() {
    let mut validator = Validator::new();
    let (mut first, mut streams) = (validator.api(), Vec::new());
    let span = || checked_by_client(Span { from_height: 1, ..Span::default() });
    for _ in 0..64 {
        streams.push(first.follow_blocks(span()).await.unwrap().into_inner());
    }
    let _late = validator.api().follow_blocks(span()).await;
    let payment = validator.chain.pay_all(None, vec![transfer(1, 2, 5)]);
    validator.commit(vec![vec![batch(&[payment])]]).await;
    for stream in &mut streams {
        assert!(stream.message().await.is_ok(), "a running stream has been ended");
    }
}
