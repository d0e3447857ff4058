//! A *notice* is a message about a settled payment that moves no money, such as a request to cancel it.
//!
//! No line on the chain vouches for it, so the sender's adapter [signs](signing) it, once it has checked that its caller acts for that bank.

mod delivery;
mod queue;
pub(super) mod routes;
mod signing;
mod store;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use switchyard_client::FileError;
use switchyard_iso20022::message::Message;
use switchyard_iso20022::notice::Notice;
use switchyard_iso20022::xml::{DECLARATION, Rules};
use switchyard_types::{AccountId, Digest};

use self::delivery::Queues;
use self::signing::Signing;
pub use self::store::{Cursor, PAGE_NOTICES_MAX, Row};
use self::store::{Kept, State, Store};
use super::courier::Courier;
use super::directory::Bank;
use super::outgoing::DELIVERY_WAIT;
use crate::books::booked::Booked;
use crate::books::index::{Among, Index};
use crate::caller::Caller;
use crate::paying::claims::Subject;
use crate::problem::{Kind, Result, require};
use crate::service::Adapter;

/// For each other bank, in each direction. It bounds what that bank can have the adapter store.
const NOTICES_PER_PAYMENT_MAX: usize = 16;

pub struct Notices {
    pub(super) store: Store,
    queues: Queues,
}

/// What a request has seen of its notice's delivery, which goes on in any case.
#[derive(Clone, Copy)]
pub enum Delivery {
    Taken,
    Refused,
    Unanswered,
}

impl Notices {
    pub fn open(data: &Path, keeping: Duration) -> Result<Self, FileError> {
        Ok(Self { store: Store::open(data, keeping)?, queues: Queues::default() })
    }
}

/// The text is stored and listed in UTF-8. None unless its declaration names another encoding.
fn redeclared(text: &str) -> Option<String> {
    let (declaration, rest) = text.trim_start().strip_prefix("<?xml")?.split_once("?>")?;
    let is_other = declaration.starts_with(char::is_whitespace)
        && declaration.contains("encoding")
        && !declaration.to_ascii_uppercase().contains("UTF-8");
    is_other.then(|| [DECLARATION, rest].concat())
}

fn digest_of(notice: &Notice) -> Digest {
    Digest(blake3::derive_key("switchyard adapter 1 notice", notice.text.as_bytes()))
}

impl Kept {
    fn of(notice: &Notice, account: AccountId) -> Self {
        Self {
            digest: digest_of(notice),
            account,
            tag: notice.uetr,
            message: notice.text.clone(),
            evidence: None,
        }
    }
}

impl Adapter {
    pub(super) async fn send_notice(&self, caller: &Caller, notice: &Notice) -> Result<Delivery> {
        caller.require_payer()?;
        self.tenure().await?;
        // A receiver must leave the text alone, since that is signed.
        let notice = match redeclared(&notice.text) {
            Some(text) => &self.read_notice(text).await?,
            None => notice,
        };
        self.look_for_records().await?;
        let kept = Kept::of(notice, self.party_to(caller, notice, &notice.sender).await?);
        self.present_key(kept.account).await?;
        // A bank that cannot be reached now gets it later.
        self.courier_to(&notice.receiver).err().filter(|its| its.kind.is_refusal()).map_or(Ok(()), Err)?;
        self.keep_notice(notice, kept.clone(), State::Unsent).await?;
        Ok(match self.try_notice(kept, DELIVERY_WAIT).await {
            Ok(true) => Delivery::Taken,
            Ok(false) => Delivery::Refused,
            Err(_) => Delivery::Unanswered,
        })
    }

    /// Anybody may call, so no answer depends on a payment until the signature has passed.
    async fn receive_notice(&self, signing: Signing, text: String) -> Result<()> {
        self.require_active()?;
        let notice = self.read_notice(text).await?;
        self.look_for_records().await?;
        let evidence = Some(self.check_signing(signing, &notice.sender, digest_of(&notice)).await?);
        let account = self.party_to(&Caller::of_all_accounts(), &notice, &notice.receiver).await?;
        self.keep_notice(&notice, Kept { evidence, ..Kept::of(&notice, account) }, State::Received).await
    }

    async fn read_notice(&self, text: impl AsRef<[u8]> + Send + 'static) -> Result<Box<Notice>> {
        match self.iso.for_peers.decode(text, Rules::Present).await.1? {
            Message::Notice(notice) => Ok(notice),
            _ => Err(Kind::Malformed.because("the message is no notice")),
        }
    }

    /// Makes sure that the chain has the notice's payment, and that the caller acts for this `bank`. It gives that bank's account.
    async fn party_to(&self, caller: &Caller, notice: &Notice, bank: &str) -> Result<AccountId> {
        let (directory, Notice { sender, receiver, uetr, .. }) = (&self.iso.directory(), notice);
        let [payer, payee] = if notice.sort.is_from_payer { [sender, receiver] } else { [receiver, sender] };
        [payer, payee].into_iter().try_for_each(|name| directory.bank(name).map(drop))?;
        let mut present = Vec::from_iter(directory.accounts());
        present.retain(|account| directory.bank(bank).is_ok_and(|bank| bank.has(*account)));
        require!(
            self.any_own(caller, &present).await?.is_some(),
            Forbidden,
            "{bank} has none of your accounts"
        );
        let fits = |Booked { line, .. }: &Booked| {
            !line.detail.is_return
                && directory.may_have_used(payer, line.transfer.from)
                && directory.may_have_used(payee, line.transfer.to)
        };
        self.require_five_days().await?;
        let found =
            self.read_fresh(|index: &Index| index.resolve(Among::Tagged(*uetr), fits)).await?.only()?;
        let found = found.filter(|its| its.is_settled()).ok_or_else(|| {
            Kind::NotFound.because(format!(
                "the adapter knows no settled payment from {payer} to {payee} with this UETR"
            ))
        })?;
        let transfer = &found.first.line.transfer;
        let unit = self.unit_of(transfer).await?;
        let is_its_amount = notice.amount.is_none_or(|amount| amount == unit.decimal(transfer.amount))
            && notice.currency.as_ref().is_none_or(|code| code == unit.code());
        require!(
            is_its_amount,
            Mismatch,
            "the payment was of {} {}",
            unit.show(transfer.amount),
            unit.code()
        );
        let account = directory.account(bank, unit.code())?;
        self.own(caller, account).await.map(|_| account)
    }

    fn courier_to(&self, bank: &str) -> Result<Arc<Courier>> {
        let directory = self.iso.directory();
        let found @ Bank { courier, dispute, .. } = directory.bank(bank)?;
        dispute.iter().try_for_each(|dispute| Err(Kind::Unavailable.because(dispute)))?;
        // A record gives no address while its sponsor is suspended.
        let kind = if found.has_left() { Kind::UnknownBank } else { Kind::Unavailable };
        courier.clone().ok_or_else(|| kind.because(format!("{bank:.40} has no adapter")))
    }

    async fn keep_notice(&self, notice: &Notice, kept: Kept, state: State) -> Result<()> {
        let (store, _claim) = (&self.iso.notices.store, self.claims.take(Subject::Delivery(kept.tag)).await?);
        let (directory, mut others) = (self.iso.directory(), 0);
        // A chain of payments shares one UETR.
        for text in store.others(&kept, state == State::Received)? {
            let other = self.read_notice(text).await;
            others += usize::from(other.ok().is_none_or(|other| {
                directory.is_one_bank(&other.sender, &notice.sender)
                    && directory.is_one_bank(&other.receiver, &notice.receiver)
            }));
        }
        require!(
            others < NOTICES_PER_PAYMENT_MAX,
            TooLarge,
            "a payment has at most {NOTICES_PER_PAYMENT_MAX} such messages"
        );
        store.add(kept, state).await
    }
}
