use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use switchyard_client::{Cause, Error, Job, Keys};
use switchyard_types::*;
use tokio::task::unconstrained;

use crate::fake::Conduct::*;
use crate::fake::Fakes;
use crate::ledger::{TEST, VALIDATORS};

fn invoice(label: &str) -> Job {
    Job::new(label, [Transfer { from: AccountId(0), to: AccountId(1), amount: 5, reference: String::new() }])
}

#[tokio::test]
async fn the_only_validator_asked_cannot_change_invent_or_deny_a_names_result() {
    let net = Fakes::start(&[]);
    let (client, paid) = (net.client.only(ValidatorId(0)), invoice("paid"));
    client.pay(&TEST, &paid).await.unwrap();
    let balance = net.chain.lock().balance(1);
    assert_eq!(client.retry(&TEST, &paid).await.unwrap().outcome(), Outcome::Settled);

    net.set(0, CallsNamesRefused);
    let retried = client.retry(&TEST, &paid).await;
    assert_eq!(net.chain.lock().balance(1), balance, "the invoice was paid twice");
    assert!(retried.is_err() && client.payment(&paid).await.is_err());

    net.set(0, CallsNamesRefusedAndPruned);
    let retried = client.retry(&TEST, &paid).await;
    assert_eq!(net.chain.lock().balance(1), balance, "the invoice was paid twice");
    for answer in [retried.map(Some), client.payment(&paid).await] {
        assert!(matches!(answer, Err(Error::Unknown { .. })), "{answer:?}");
    }

    net.set(0, CallsNamesPaid);
    let unpaid = net.hasty().only(ValidatorId(0)).payment(&invoice("unpaid")).await;
    assert!(unpaid.is_err(), "{unpaid:?}");

    net.set(0, SettlesAndRefuses(Cause::Conflict));
    let denied = client.pay(&TEST, &invoice("denied")).await;
    assert!(matches!(denied, Err(Error::Unknown { .. })), "{denied:?}");
}

#[tokio::test]
async fn the_only_validator_asked_cannot_invent_the_end_of_a_hold_or_a_deal() {
    let net = Fakes::start(&[]);
    let client = net.client.only(ValidatorId(0));
    client.pay(&TEST, &invoice("paid")).await.unwrap();
    let parties = [(0, -5), (1, 5)].map(|(account, net)| Party { account: AccountId(account), net });
    let deal =
        Deal { nonce: [0; 16], until: client.id_time() + limits::ID_LATE_MAX, parties: parties.into() };
    let (id, until, placed, ended) = (deal.id(), deal.until, Height(1), Some(Height(1)));
    let room = HoldRoom { member: ValidatorId(0), is_long: false, is_pooled: true, key: None };
    let recall =
        |kind| net.set(0, RecallsEnd(HoldRecord { id, until, placed, ended, room, is_named: true, kind }));

    let state = HoldState::Accepted { amount: 5 };
    recall(HoldKind::Hold { payer: AccountId(0), payee: AccountId(1), amount: 5, state });
    let hold = client.hold(id).await;
    assert!(matches!(hold, Err(Error::UnknownHold { .. })), "{hold:?}");
    recall(HoldKind::Deal { parties: 2, joined: 2, state: DealState::Settled });
    assert_eq!(client.deal(&deal).await.unwrap().state, DealState::Open);
}

#[tokio::test]
async fn witnesses_that_differ_because_a_deal_ended_between_their_answers_are_asked_again() {
    let net = Fakes::start(&[]);
    net.client.pay(&TEST, &invoice("paid")).await.unwrap();
    let parties = [(0, -5), (1, 5)].map(|(account, net)| Party { account: AccountId(account), net });
    let until = net.client.id_time() + limits::ID_LATE_MAX;
    let deal = Deal { nonce: [0; 16], until, parties: parties.into() };
    let room = HoldRoom { member: ValidatorId(0), is_long: false, is_pooled: true, key: None };
    let end = |state| {
        let (kind, ended) = (HoldKind::Deal { parties: 2, joined: 2, state }, Some(Height(1)));
        HoldRecord { id: deal.id(), until, placed: Height(1), ended, room, is_named: true, kind }
    };
    net.let_all_attest();
    let settled = end(DealState::Settled);
    (0..2).for_each(|early| net.set(early, AwaitsEnd(settled)));
    (2..4).for_each(|late| net.set(late, RecallsEnd(settled)));
    (4..7).for_each(|dead| net.set(dead, Down));
    assert_eq!(net.client.deal(&deal).await.unwrap().state, DealState::Settled);

    (0..2).for_each(|liar| net.set(liar, RecallsEnd(end(DealState::Cancelled))));
    let disputed = net.client.deal(&deal).await;
    assert!(matches!(disputed, Err(Error::Unavailable { .. })), "{disputed:?}");
}

#[tokio::test]
async fn a_named_payment_waits_for_none_of_its_clients_look_ups() {
    let (net, job) = (Fakes::start(&[]), invoice("rent"));
    let (mut payment, mut look_ups) = (Box::pin(net.client.pay(&TEST, &job)), Vec::new());
    // Whenever the payment goes on, a request for a look-up is about to leave.
    let flooded = std::future::poll_fn(|context| {
        let mut look_up = Box::pin(net.client.name_states("endless", None, &[Scope::Account(AccountId(0))]));
        assert!(look_up.as_mut().now_or_never().is_none());
        look_ups.push(look_up);
        payment.as_mut().poll(context)
    });
    assert_eq!(flooded.await.unwrap().outcome(), Outcome::Settled);
}

/// Dates its first signing so that it is soon stale, and fills the streams' window before the second.
struct Crowding {
    net: Arc<Fakes>,
    signings: AtomicUsize,
    crowd: Mutex<Vec<BoxFuture<'static, ()>>>,
}

impl Keys for Crowding {
    fn key_of(&self, scope: Scope) -> Option<PublicKey> {
        TEST.key_of(scope)
    }

    fn sign_content(&self, network: &NetworkId, mut content: Content) -> Result<Submission, Error> {
        if self.signings.fetch_add(1, Relaxed) == 0 {
            content.id = SubmissionId::new(Timestamp(content.id.time().0 - 30_000_000), &rand::random());
        } else {
            self.net.set(0, Stalled);
            let (client, payment) = (self.net.client.clone(), self.net.payment(1, None));
            for (client, payment) in std::iter::repeat_n((client, payment), 60_000) {
                let mut call =
                    unconstrained(async move { drop(client.submit(&payment, None).await) }).boxed();
                assert!((&mut call).now_or_never().is_none());
                self.crowd.lock().push(call);
            }
        }
        TEST.sign_content(network, content)
    }
}

#[tokio::test]
async fn a_payment_whose_first_signing_may_settle_is_unknown_although_its_second_never_leaves() {
    let net = Arc::new(Fakes::start(&[Stalled; VALIDATORS]));
    net.set(0, Refuses(Cause::Expired));
    let keys = Crowding { net: net.clone(), signings: 0.into(), crowd: Mutex::default() };
    let paid = net.client.with_timeout(Duration::from_secs(3)).pay(&keys, &invoice("rent")).await;
    assert!(matches!(paid, Err(Error::Unknown { .. })), "{paid:?}");
    assert_eq!(keys.signings.load(Relaxed), 2, "{paid:?}");
}
