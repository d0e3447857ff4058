//! A notice is signed with the key of its sender's account, so its receiver can show anybody who has sent it.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_client::{Error, Proofs};
use switchyard_crypto::{Context, Purpose};
use switchyard_types::{AccountId, Digest, Height, PublicKey, Signature, encode};
use tokio::task::spawn_blocking;

use crate::iso::courier::KEY_CHECK_PATH;
use crate::paying::keys::Key;
use crate::problem::{Kind, Result, require};
use crate::service::Adapter;

/// It is a signature of the account and the notice's digest.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Signing {
    pub account: AccountId,
    pub key: PublicKey,
    pub signature: Signature,
}

/// What a receiver keeps of it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    pub signing: Signing,
    /// The account had the key at this block. An institution that may not read the account has only its sender's word.
    pub height: Option<Height>,
}

impl Adapter {
    fn notice_context(&self) -> Context {
        Context::new(Purpose::Notice, self.client.network_id())
    }

    /// The key that one of the member's accounts has now.
    pub(super) async fn present_key(&self, account: AccountId) -> Result<&Key> {
        let (_, read) = Box::pin(self.client.latest_account(account, Proofs::Checked)).await?;
        let unlisted =
            || Kind::WrongKey.because(format!("adapter.toml does not list the key of account {account}"));
        self.keys.find(&read.key).map(|number| self.keys.get(number)).ok_or_else(unlisted)
    }

    pub(super) async fn sign_notice(&self, account: AccountId, digest: Digest) -> Result<Signing> {
        let (key, context) = (self.present_key(account).await?, self.notice_context());
        let signer = key.signer.clone();
        let signed = spawn_blocking(move || signer.sign(context, &(account, digest)));
        Ok(Signing { account, key: key.public, signature: signed.await.expect("a task has panicked")? })
    }

    /// Makes sure that the `sender` has signed the notice with this `digest`.
    pub(super) async fn check_signing(
        &self,
        signing: Signing,
        sender: &str,
        digest: Digest,
    ) -> Result<Evidence> {
        let Signing { account, key, signature } = signing;
        let unsigned =
            "the message is not signed with the present key of one of its sender's present accounts";
        require!(
            self.iso.directory().bank(sender).is_ok_and(|bank| bank.has(account))
                && key.verifies(&self.notice_context(), &encode(&(account, digest)), &signature),
            Forbidden,
            "{unsigned}"
        );
        let (is_its_key, height) = match Box::pin(self.client.latest_account(account, Proofs::Checked)).await
        {
            Err(Error::Refused { .. }) => {
                (self.courier_to(sender)?.post(KEY_CHECK_PATH, encode(&(account, key)).into()).await, None)
            }
            read => read.map(|(height, read)| (read.key == key, Some(height)))?,
        };
        require!(is_its_key, Forbidden, "{unsigned}");
        Ok(Evidence { signing, height })
    }
}
