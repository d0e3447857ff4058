//! A key whose device takes long over each signature.

use std::sync::Arc;
use std::time::Duration;

use switchyard_client::{Client, Error, Job, Keys, Network, Options, Signing};
use switchyard_types::*;
use tokio::sync::{Mutex, Semaphore};

use crate::OPENING;
use crate::fixture::Net;

const PAYEE: AccountId = AccountId(2);

/// It is slow with a job's first cut, and signs the second only once the first has been paid.
struct Slow(SecretKey, Client);

impl Keys for Slow {
    fn key_of(&self, actor: Scope) -> Option<PublicKey> {
        self.0.key_of(actor)
    }

    fn sign_content(&self, network: &NetworkId, content: Content) -> Result<Submission, Error> {
        self.0.sign_content(network, content)
    }

    fn sign_content_async<'a>(&'a self, network: &'a NetworkId, content: Content) -> Signing<'a> {
        Box::pin(async move {
            match content.weight() {
                2_000 => tokio::time::sleep(Duration::from_secs(6)).await,
                2 => assert!(
                    self.1.account(PAYEE, None).await?.1.balance > OPENING,
                    "the first cut is left to age"
                ),
                _ => {}
            }
            self.sign_content(network, content)
        })
    }
}

#[test]
fn the_cuts_of_a_slow_signer_are_sent_before_the_rest_is_signed() {
    let net = Net::start(OPENING);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Network::load(&net.folder.path("")).unwrap(), Options::default()).unwrap();
        let line = Transfer { from: AccountId(1), to: PAYEE, amount: 1, reference: String::new() };
        let key = client.network().genesis.test.unwrap().key(TestKey::Account(line.from));
        let job = Job::new("wages", vec![line; 2_002]);
        assert!(client.pay_list(Arc::new(Slow(key, client.clone())), &job).await.unwrap().is_success());
    });
}

/// It signs one thing at a time, and has room for few in its queue.
struct Queueing {
    keys: Arc<dyn Keys>,
    places: Semaphore,
    device: Mutex<()>,
}

impl Keys for Queueing {
    fn key_of(&self, actor: Scope) -> Option<PublicKey> {
        self.keys.key_of(actor)
    }

    fn sign_content(&self, network: &NetworkId, content: Content) -> Result<Submission, Error> {
        self.keys.sign_content(network, content)
    }

    fn sign_content_async<'a>(&'a self, network: &'a NetworkId, content: Content) -> Signing<'a> {
        Box::pin(async move {
            let _place = self.places.try_acquire().expect("ids are left to age in the queue");
            let _device = self.device.lock().await;
            tokio::time::sleep(Duration::from_millis(10)).await;
            self.sign_content(network, content)
        })
    }
}

#[test]
fn the_payers_of_a_list_get_their_ids_only_when_the_signer_is_nearly_free() {
    let net = Net::start(OPENING);
    net.folder.with_client(async |client, keys| {
        let line = |from| Transfer { from: AccountId(from), to: PAYEE, amount: 1, reference: String::new() };
        let keys = Arc::new(Queueing { keys, places: Semaphore::new(4), device: Mutex::default() });
        assert!(client.pay_list(keys, &Job::new("fees", (10..60).map(line))).await.unwrap().is_success());
    });
}
