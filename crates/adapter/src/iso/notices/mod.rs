//! A *notice* is a message about a settled payment that moves no money, such as a request to cancel it.
//!
//! No line on the chain vouches for it, so the sender's adapter [signs](signing) it, once it has checked that its caller acts for that bank.

pub(super) mod routes;
mod signing;
mod store;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use switchyard_client::FileError;
use switchyard_iso20022::message::Message;
use switchyard_iso20022::notice::Notice;
use switchyard_iso20022::xml::Rules;
use switchyard_types::{AccountId, Digest, encode};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use self::signing::Signing;
use self::store::Store;
pub use self::store::{Cursor, Row};
use self::store::{Kept, State};
use super::courier::{Courier, NOTICE_PATH};
use super::directory::Bank;
use super::outgoing::DELIVERY_WAIT;
use crate::books::booked::Booked;
use crate::books::index::{Among, Index};
use crate::books::payment;
use crate::caller::Caller;
use crate::paying::claims::Subject;
use crate::problem::{Kind, Result, require};
use crate::service::Adapter;

/// In each direction. It bounds what another bank can have the adapter store.
const NOTICES_PER_PAYMENT_MAX: u32 = 16;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// It gets whether the other adapter has taken the notice.
type Verdict = watch::Receiver<Option<bool>>;

pub struct Notices {
    pub(super) store: Store,
    under_way: Mutex<HashMap<Digest, Verdict>>,
}

impl Notices {
    pub fn open(data: &Path, keeping: Duration) -> Result<Self, FileError> {
        Ok(Self { store: Store::open(data, keeping)?, under_way: Mutex::default() })
    }
}

impl Kept {
    fn of(notice: &Notice, account: AccountId) -> Self {
        let digest = Digest(blake3::derive_key("switchyard adapter 1 notice", notice.text.as_bytes()));
        Self { digest, account, tag: notice.uetr, message: notice.text.clone(), evidence: None }
    }
}

impl Adapter {
    /// True once the other bank's adapter has the notice. Otherwise it is stored, and its delivery goes on.
    pub(super) async fn send_notice(self: &Arc<Self>, caller: &Caller, notice: &Notice) -> Result<bool> {
        caller.require_payer()?;
        self.tenure().await?;
        let kept = Kept::of(notice, self.party_to(caller, notice, &notice.sender).await?);
        self.present_key(kept.account).await?;
        // A bank that cannot be reached now gets it later.
        self.courier_to(&notice.receiver).err().filter(|its| its.kind.is_refusal()).map_or(Ok(()), Err)?;
        self.keep_notice(Kept::of(notice, kept.account), State::Unsent).await?;
        let mut verdict = self.carry(kept);
        let is_taken =
            timeout(DELIVERY_WAIT, verdict.wait_for(Option::is_some)).await.ok().and_then(|its| *its.ok()?);
        require!(
            is_taken != Some(false),
            Unsupported,
            "the other bank's adapter refuses it. This adapter's log says why"
        );
        Ok(is_taken.is_some())
    }

    async fn receive_notice(&self, signing: Signing, text: String) -> Result<()> {
        self.require_active()?;
        let notice = self.read_notice(text).await?;
        let mut kept =
            Kept::of(&notice, self.party_to(&Caller::of_all_accounts(), &notice, &notice.receiver).await?);
        kept.evidence = Some(self.check_signing(signing, &notice.sender, kept.digest).await?);
        self.keep_notice(kept, State::Received).await
    }

    async fn read_notice(&self, text: impl AsRef<[u8]> + Send + 'static) -> Result<Box<Notice>> {
        match self.iso.for_peers.decode(text, Rules::Present).await.1? {
            Message::Notice(notice) => Ok(notice),
            _ => Err(Kind::Malformed.because("the message is no notice")),
        }
    }

    /// Makes sure that the chain has the notice's payment, and that the caller acts for this `bank`. It gives that bank's account.
    async fn party_to(&self, caller: &Caller, notice: &Notice, bank: &str) -> Result<AccountId> {
        self.look_for_records().await?;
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
        let found =
            found.filter(|its| matches!(its.state(), payment::State::Settled { .. })).ok_or_else(|| {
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

    async fn keep_notice(&self, kept: Kept, state: State) -> Result<()> {
        let (store, _claim) = (&self.iso.notices.store, self.claims.take(Subject::Delivery(kept.tag)).await?);
        let others = store.others(&kept, matches!(state, State::Received))?;
        require!(
            others < NOTICES_PER_PAYMENT_MAX,
            TooLarge,
            "a payment has at most {NOTICES_PER_PAYMENT_MAX} such messages"
        );
        store.keep(kept, state).await
    }

    /// Has a task deliver the stored notice, unless one is at it.
    fn carry(self: &Arc<Self>, kept: Kept) -> Verdict {
        let (digest, adapter) = (kept.digest, self.clone());
        let begin = || {
            let (sender, verdict) = watch::channel(None);
            tokio::spawn(async move {
                let delivered = adapter.deliver_notice(&kept).await;
                let is_taken = delivered
                    .inspect_err(|problem| tracing::warn!("a message is given up: {problem}"))
                    .unwrap_or(false);
                // If this fails, the next start only delivers it again.
                adapter.iso.notices.store.keep(kept, State::Sent).await.ok();
                adapter.iso.notices.under_way.lock().remove(&digest);
                sender.send_replace(Some(is_taken));
            });
            verdict
        };
        self.iso.notices.under_way.lock().entry(digest).or_insert_with(begin).clone()
    }

    async fn deliver_notice(&self, kept: &Kept) -> Result<bool> {
        let notice = self.read_notice(kept.message.clone()).await?;
        let post = || async {
            self.tenure().await?;
            self.await_records().await?;
            loop {
                let (courier, signing) =
                    (self.courier_to(&notice.receiver)?, self.sign_notice(kept.account, kept.digest).await?);
                let is_taken = courier.post(NOTICE_PATH, encode(&(&signing, &notice.text)).into()).await;
                if is_taken || self.present_key(kept.account).await?.public == signing.key {
                    return Result::<_>::Ok(is_taken);
                }
            }
        };
        // Each try takes the bank's address and the account's key anew.
        loop {
            match self.in_time(post()).await {
                Err(problem) if !problem.kind.is_refusal() => sleep(RETRY_PAUSE).await,
                verdict => return verdict,
            }
        }
    }

    /// Goes on with the deliveries that an earlier run or another adapter has not finished.
    pub(super) fn resume_notices(self: &Arc<Self>) -> Result<()> {
        let mut reached = Cursor::default();
        loop {
            let page = self.iso.notices.store.page(Some(State::Unsent), reached)?;
            let Some(last) = page.last() else { return Ok(()) };
            reached = last.place;
            page.into_iter().for_each(|row| drop(self.carry(row.kept)));
        }
    }
}
