//! The one interface through which the calls that pay have their submissions signed.

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::Arc;

use switchyard_types::{
    Account, Content, NetworkId, PublicKey, Scope, SecretKey, Submission, TestKey, TestNetwork,
};

use crate::{Client, Error, Proofs, Signer};

pub type Signing<'a> = Pin<Box<dyn Future<Output = Result<Submission, Error>> + Send + 'a>>;

/// Finds the key of an account or of a member's operator, and signs with it. A [`Signer`] does so with a file or a device.
pub trait Keys: Send + Sync {
    /// The key that it would sign with for `actor`, if it has one. It must not block.
    fn key_of(&self, actor: Scope) -> Option<PublicKey>;

    /// Signs `content` with the key of its [scope](Content::scope), as [`Submission::sign`] does.
    fn sign_content(&self, network: &NetworkId, content: Content) -> Result<Submission, Error>;

    /// The same, as the client's asynchronous calls use it. Write it too if signing can take more than a millisecond.
    fn sign_content_async<'a>(&'a self, network: &'a NetworkId, content: Content) -> Signing<'a> {
        Box::pin(async move { self.sign_content(network, content) })
    }

    fn has_key_of(&self, actor: Scope) -> bool {
        self.key_of(actor).is_some()
    }
}

/// One key signs for every actor.
impl Keys for SecretKey {
    fn key_of(&self, _: Scope) -> Option<PublicKey> {
        Some(self.public_key())
    }

    fn sign_content(&self, network: &NetworkId, content: Content) -> Result<Submission, Error> {
        Ok(Submission::sign(network, self, content))
    }
}

fn test_key(actor: Scope) -> TestKey {
    match actor {
        Scope::Account(account) => TestKey::Account(account),
        Scope::Member(member) => TestKey::Operator(member),
    }
}

/// A test network derives the keys of its genesis.
impl Keys for TestNetwork {
    fn key_of(&self, actor: Scope) -> Option<PublicKey> {
        Some(self.key(test_key(actor)).public_key())
    }

    fn sign_content(&self, network: &NetworkId, content: Content) -> Result<Submission, Error> {
        self.key(test_key(content.scope())).sign_content(network, content)
    }

    fn has_key_of(&self, _: Scope) -> bool {
        true
    }
}

/// A signer for each of several actors. [`Client::key_ring`] fills one from the ledger.
pub type KeyRing = HashMap<Scope, Arc<dyn Keys>>;

impl Keys for KeyRing {
    fn key_of(&self, actor: Scope) -> Option<PublicKey> {
        self.get(&actor)?.key_of(actor)
    }

    fn sign_content(&self, network: &NetworkId, content: Content) -> Result<Submission, Error> {
        let actor = content.scope();
        self.get(&actor).ok_or_else(|| no_key(actor))?.sign_content(network, content)
    }

    fn sign_content_async<'a>(&'a self, network: &'a NetworkId, content: Content) -> Signing<'a> {
        let actor = content.scope();
        Box::pin(async move {
            self.get(&actor).ok_or_else(|| no_key(actor))?.sign_content_async(network, content).await
        })
    }
}

pub(crate) fn no_key(actor: Scope) -> Error {
    Error::Signing { detail: format!("there is no key for {}", describe(actor)) }
}

pub(crate) fn describe(actor: Scope) -> String {
    match actor {
        Scope::Account(account) => format!("account {account}"),
        Scope::Member(member) => format!("member {member}"),
    }
}

impl Client {
    /// Gives each account among `actors` the one of `keys` that owns it now. Accounts that none of them owns are left out.
    pub async fn key_ring(
        &self,
        keys: impl IntoIterator<Item = impl Into<Signer>>,
        actors: impl IntoIterator<Item = Scope>,
    ) -> Result<KeyRing, Error> {
        let keys: HashMap<_, Arc<dyn Keys>> = keys
            .into_iter()
            .map(Into::into)
            .map(|key: Signer| (key.public_key(), Arc::new(key) as _))
            .collect();
        let account = |actor| if let Scope::Account(account) = actor { Some(account) } else { None };
        let ids: Vec<_> = actors.into_iter().filter_map(account).collect();
        let accounts = self.accounts(&ids, None, Proofs::Witnessed).await?.accounts;
        let owned = |(id, account): (_, Account)| Some((Scope::Account(id), keys.get(&account.key)?.clone()));
        Ok(ids.into_iter().zip(accounts).filter_map(owned).collect())
    }
}
