//! Reading what has been: blocks, receipts, epochs, and the height of a moment.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use switchyard_api::question::Call;
use switchyard_api::{
    AccountsRequest, BlockReply, BlockRequest, Cause, HeightAtRequest, ReceiptReply, ReceiptRequest,
    checked_by_client, receipt_request,
};
use switchyard_types::{
    AnyReceipt, Block, Digest, EpochNumber, Finality, Header, Height, Lookup, ProofError, Receipt, Scope,
    Signers, Timestamp, ValidatorId, Verified, limits,
};
use tokio::time::{Instant, sleep};

use crate::confirmation::judge_receipts;
use crate::link::Link;
use crate::race::{Kind, Plan};
use crate::setback::{Setback, decode};
use crate::witness::answer_in;
use crate::{Client, Confirmation, Error};

const CLOSING_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Each validator that is asked makes an empty block of its own, so the first has this long before others are.
const CLOSING_TURN_MAX: Duration = Duration::from_secs(1);

/// A block that this client has checked against its certificate.
#[derive(Clone, Debug)]
pub struct FinalBlock {
    pub block: Block,
    pub hash: Digest,
    /// None for block 0, which follows from the genesis.
    pub finality: Option<Arc<Verified<Finality>>>,
}

impl FinalBlock {
    pub(crate) async fn check(reply: BlockReply, height: Height, link: &Link) -> Result<Self, Setback> {
        let block: Block = decode(&reply.block)?;
        let sealed = link.chain.prove_at(height, &reply.finality, &link.source_of_proofs()).await?;
        let header = sealed.header();
        let whole =
            block.entries.len() == header.entries as usize && block.tree().root() == header.entries_root;
        if block.header != *header || !whole {
            return Err(Setback::lie(format!("block {height} differs from what is certified")));
        }
        Ok(Self { block, hash: sealed.hash, finality: Some(sealed.finality.clone()) })
    }
}

impl Link {
    /// The encoded [`Finality`] that its source offers for the block at `height`. It is not checked.
    pub(crate) async fn offered_finality(&self, height: Height) -> Result<Bytes, Setback> {
        let request = AccountsRequest { height: Some(height.0), ..AccountsRequest::default() };
        let mut api = self.api.clone();
        let plain = api.get_accounts(checked_by_client(request.clone()));
        Ok(self.or_carried(plain, Call::GetAccounts(request)).await?.finality)
    }
}

impl Client {
    pub async fn block(&self, height: Height) -> Result<FinalBlock, Error> {
        if height == Height(0) {
            let header = self.network().genesis.header();
            return Ok(FinalBlock {
                hash: header.hash(),
                block: Block { header, entries: Vec::new() },
                finality: None,
            });
        }
        self.refuse_institution("read whole blocks")?;
        let client = self.for_bulk();
        let ask = || client.read(None, |link| async move { block(&link, height).await });
        self.on_canonical_chain(None, ask).await
    }

    /// Fails as [`Self::block`] does, unless some source serves that block, or an institution's rows of it.
    pub async fn require_block(&self, height: Height) -> Result<(), Error> {
        match self.is_institution() {
            true => self.rows_at(height).await.map(drop),
            false => self.block(height).await.map(drop),
        }
    }

    /// A block's header with its proof, which block 0 does not need. A validator whose history begins with a snapshot
    /// has these for the snapshot's block, but not the block itself.
    pub async fn header(&self, height: Height) -> Result<(Header, Option<Arc<Verified<Finality>>>), Error> {
        if height == Height(0) {
            return Ok((self.network().genesis.header(), None));
        }
        let prove = |link: Arc<Link>| async move {
            link.chain.prove_at(height, &link.offered_finality(height).await?, &link.api).await
        };
        let sealed = self.on_canonical_chain(None, || self.read(None, prove)).await?;
        Ok((sealed.header().clone(), Some(sealed.finality.clone())))
    }

    /// The header that `validator` holds at `height`, on its signed word, and an encoded [`Finality`] that it offers
    /// for it. Neither is checked.
    pub async fn header_held_by(
        &self,
        validator: ValidatorId,
        height: Height,
    ) -> Result<(Header, Bytes), Error> {
        self.checked_link(validator)?;
        let ask = |link: Arc<Link>| async move {
            let reply: BlockReply =
                answer_in(link.testimony(Call::GetBlock(BlockRequest { height: height.0 })).await?)?;
            Ok((decode::<Block>(&reply.block)?.header, reply.finality))
        };
        self.surveying(validator).for_bulk().read(None, ask).await
    }

    /// A header from `time` or later, which proves that no further block can precede `time`. An idle network is
    /// asked to make one. Fails with [`Error::Behind`] if none comes within the timeout.
    pub async fn close_period(&self, time: Timestamp) -> Result<Header, Error> {
        let deadline = Instant::now() + self.timeout;
        // Only a time near the validators' clocks ends a hold on block time. But this machine's clock may be fast, and
        // they close nothing that is still to come, so it asks for each in turn.
        let present = Timestamp(crate::now().0.saturating_sub(limits::ID_EARLY_MAX.as_micros() as u64));
        let (mut ends, mut is_reader) = ([time.max(present), time], false);
        let (first, turn_end) =
            (self.any_validator(), Instant::now() + CLOSING_TURN_MAX.min(self.timeout / 4));
        loop {
            let newest = self.latest_header().await?;
            if newest.time >= time {
                return Ok(newest);
            }
            let is_to_come = time > crate::now() + limits::ID_EARLY_MAX && time.0 > newest.time.0 + 1;
            if Instant::now() >= deadline || is_to_come {
                let why = if is_reader { ", and a client that may only read cannot close it" } else { "" };
                return Err(Error::Behind { detail: format!("the period has not ended on the chain{why}") });
            }
            let validator = if Instant::now() < turn_end { first } else { self.any_validator() };
            let request = HeightAtRequest { time_us: ends[0].0, close: true };
            let close = |link: Arc<Link>| async move {
                // No observer can close a period, whatever it says.
                link.require_validator()?;
                Ok(link.api.clone().get_height_at(checked_by_client(request)).await?)
            };
            if !is_reader {
                let asked = self.read(Some(validator), close).await;
                is_reader = matches!(asked, Err(Error::Unknown { last: Some(Cause::ReadOnly), .. }));
            }
            ends.reverse();
            sleep(CLOSING_POLL_INTERVAL).await;
        }
    }

    /// The receipt that the validators' records give for an id or a name.
    pub(crate) async fn recorded_receipt(
        &self,
        scope: Scope,
        lookup: &Lookup,
    ) -> Result<Confirmation, Error> {
        let plan = Plan { kind: Kind::Read, prefer: self.validator_for(scope), width: 1 };
        let client = self.for_bulk();
        let ask = |validator| receipt(client.link(validator).clone(), scope, lookup.clone());
        match self
            .on_canonical_chain(plan.prefer, || client.race(plan, ask, judge_receipts(self.live_witnesses())))
            .await
        {
            Err(Error::Refused { cause: Cause::Malformed, detail })
                if detail.ends_with(switchyard_api::ID_STILL_OPEN) =>
            {
                Err(Error::Unknown { last: None, detail })
            }
            answer => answer,
        }
    }

    /// Proves an old [`Receipt`] or [`LineReceipt`] again, so that it holds under this client's checkpoint, although its signers'
    /// keys have been replaced. It is refused as [`Cause::NotFound`] if it is false, or if a recovery has undone it.
    pub async fn renew<R: AnyReceipt>(&self, receipt: R) -> Result<R, Error> {
        let (header, finality) = self.header(receipt.height()).await?;
        let finality = finality.ok_or(ProofError::NotIncluded { height: header.height });
        finality
            .and_then(|finality| self.pedigree(header.epoch).renew(receipt, &finality))
            .map_err(|error| Error::Refused { cause: Cause::NotFound, detail: error.to_string() })
    }

    /// Proves the chain of epochs as far as `epoch`, and says whose signatures count in it.
    pub async fn epoch(&self, epoch: EpochNumber) -> Result<Signers, Error> {
        if self.epochs().current().config.number < epoch {
            self.read(None, |link| async move { link.chain.learn_epoch(epoch, &link.api).await }).await?;
        }
        let not_found =
            |error: ProofError| Error::Refused { cause: Cause::NotFound, detail: error.to_string() };
        self.epochs().signers(epoch).map_err(not_found)
    }

    /// The last block before `time` among those up to `newest`, or 0.
    pub async fn height_before(&self, time: Timestamp, newest: &Header) -> Result<Height, Error> {
        if newest.time < time || newest.height == Height(0) {
            return Ok(newest.height);
        }
        let client = self.for_bulk();
        let first =
            self.on_canonical_chain(None, || client.read(None, |link| first_from(link, time))).await?;
        Ok(Height(first.height.0 - 1))
    }
}

pub(crate) async fn block(link: &Link, height: Height) -> Result<FinalBlock, Setback> {
    let request = BlockRequest { height: height.0 };
    let reply = link
        .or_carried(link.api.clone().get_block(checked_by_client(request)), Call::GetBlock(request))
        .await?;
    FinalBlock::check(reply, height, link).await
}

/// The first block from `time` on. Block times never go back, so the blocks on either side prove the answer.
async fn first_from(link: Arc<Link>, time: Timestamp) -> Result<Header, Setback> {
    let request = HeightAtRequest { time_us: time.0, close: false };
    let mut api = link.api.clone();
    let plain = api.get_height_at(checked_by_client(request));
    let height = Height(link.or_carried(plain, Call::GetHeightAt(request)).await?.height);
    let header = async |height| match link.chain.institution {
        Some(_) => Ok(link
            .chain
            .prove_at(height, &link.offered_finality(height).await?, &link.api)
            .await?
            .header()
            .clone()),
        None => block(&link, height).await.map(|its| its.block.header),
    };
    if height == Height(0) || header(height).await?.time < time {
        let first = header(height.next()).await?;
        if first.time >= time {
            return Ok(first);
        }
    }
    Err(Setback::lie(format!("block {height} is not the last before that time")))
}

pub(crate) async fn check_receipt(link: &Link, reply: ReceiptReply) -> Result<Confirmation, Setback> {
    let Receipt { finality, inclusion, .. } = decode(&reply.receipt)?;
    let proved = link.chain.prove_for_receipts(finality, &link.api).await?;
    Confirmation::check(link.validator, inclusion, &proved)
}

async fn receipt(link: Arc<Link>, scope: Scope, lookup: Lookup) -> Result<Confirmation, Setback> {
    let (mut api, request) = (link.api.clone(), receipt_request(scope, &lookup));
    let plain = api.get_receipt(checked_by_client(request.clone()));
    let confirmation =
        check_receipt(&link, link.signed_if_possible(plain, Call::GetReceipt(request)).await?).await?;
    if confirmation.sealed.is_before_checkpoint {
        link.require_validator()?;
    }
    if !confirmation.entry().submission.content.is_found_by(scope, &lookup) {
        return Err(Setback::lie("the receipt is that of another submission"));
    }
    Ok(confirmation)
}

/// It asks for no handoffs, since [`crate::chain::Chain`] fetches each only once.
fn receipt_request(scope: Scope, lookup: &Lookup) -> ReceiptRequest {
    let scope = match scope {
        Scope::Account(account) => receipt_request::Scope::Account(account.0),
        Scope::Member(member) => receipt_request::Scope::Member(member.0.into()),
    };
    let (lookup, part, line) = match lookup {
        Lookup::Id(id) => (receipt_request::Lookup::Id(Bytes::copy_from_slice(&id.0)), 0, 0),
        Lookup::Name { label, part } => (receipt_request::Lookup::Name(label.clone()), *part, 0),
        Lookup::Line { label, line } => (receipt_request::Lookup::Name(label.clone()), 0, *line),
    };
    ReceiptRequest { scope: Some(scope), lookup: Some(lookup), part, line, known_epoch: u64::MAX }
}
