//! What an institution reads in place of blocks: its own rows, and the receipts of its lines.

use std::ops::RangeInclusive;
use std::sync::Arc;

use switchyard_api::question::Call;
use switchyard_api::{LineRequest, RowsOfBlock, RowsReply, RowsRequest, checked_by_client, line_reply};
use switchyard_types::{
    Finality, Header, Height, Institution, InstitutionId, InstitutionRow, LineReceipt, Receipt, RowsProof,
    ValidatorId, encode,
};

use crate::link::Link;
use crate::race::{Kind, Plan};
use crate::setback::{Setback, decode};
use crate::witness::Words;
use crate::{Cause, Client, Confirmation, Error, Holder, Movement, ProvedLine};

/// Consecutive blocks, each with all that it has for the institution. There is at least one.
pub(crate) type RowsPage = Vec<(Header, Vec<InstitutionRow>)>;

/// What reading an institution's rows takes of its open record. Only a rollback can change it.
#[derive(Clone, Copy)]
pub(crate) struct Opened {
    pub id: InstitutionId,
    /// Only the later blocks prove its rows.
    pub at: Height,
    pub accounts_since: Height,
}

/// The proof of one line, in as much of its submission as the client may see.
#[derive(Clone, Debug)]
pub enum LineProof {
    Whole(ProvedLine),
    /// It has been checked, and has the handoffs that others need.
    OneOfMany(Box<LineReceipt>),
}

impl LineProof {
    pub(crate) fn whole(self) -> Result<ProvedLine, Error> {
        let detail = "its submission has others' lines, which an institution cannot read".into();
        if let Self::Whole(line) = self {
            Ok(line)
        } else {
            Err(Error::Refused { cause: Cause::Unauthorised, detail })
        }
    }
}

impl Client {
    /// Whether it acts [for an institution](crate::Network::for_institution).
    pub fn is_institution(&self) -> bool {
        self.network().institution.is_some()
    }

    /// For a call that would show others' accounts or lines.
    pub(crate) fn refuse_institution(&self, deed: &str) -> Result<(), Error> {
        match self.is_institution() {
            true => Err(Error::Refused {
                cause: Cause::Unauthorised,
                detail: format!("an institution cannot {deed}, which is for members"),
            }),
            false => Ok(()),
        }
    }

    /// The latest open record of the client's institution.
    pub async fn own_record(&self) -> Result<(InstitutionId, Institution), Error> {
        let (bic, registry) =
            (self.network().institution.as_deref().unwrap_or_default(), self.registry().await?);
        // A sponsor may be about to open it, or to repeat an opening that a rollback has undone.
        let unknown = || Error::Unavailable { detail: format!("no open record has the BIC {bic:?}") };
        let (id, record) = registry.named(bic).filter(|(_, its)| its.is_open()).ok_or_else(unknown)?;
        Ok((id, record.clone()))
    }

    pub(crate) async fn opened(&self) -> Result<Opened, Error> {
        let (asking, generation) = (self.asking(), self.generation());
        if let Some((_, known)) = self.shared.opened.lock().filter(|(its, _)| *its == generation) {
            return Ok(known);
        }
        let (id, Institution { opened, accounts_since, .. }) = self.own_record().await?;
        let opened = Opened {
            id,
            at: opened.expect("it is open"),
            accounts_since: accounts_since.unwrap_or_default(),
        };
        if !self.has_news(asking) {
            *self.shared.opened.lock() = Some((generation, opened));
        }
        Ok(opened)
    }

    /// No earlier block has a line that concerns this client. It is 0 unless that is an institution whose accounts were all opened for it.
    pub async fn accounts_since(&self) -> Result<Height, Error> {
        if self.is_institution() { Ok(self.opened().await?.accounts_since) } else { Ok(Height(0)) }
    }

    pub(crate) async fn require_own_member(&self, member: ValidatorId) -> Result<(), Error> {
        let own = self.own_record().await?.1.member;
        let detail = format!("the institution's accounts are at member {own}, and not at member {member}");
        (own == member).then_some(()).ok_or(Error::Refused { cause: Cause::Unauthorised, detail })
    }

    /// The header of the block at `height`, and all that the block has for the client's institution.
    pub async fn rows_at(&self, height: Height) -> Result<(Header, Vec<InstitutionRow>), Error> {
        if height == Height(0) {
            return Ok((self.network().genesis.header(), Vec::new()));
        }
        Ok(self.on_canonical_chain(None, || self.rows_page(None, height..=height)).await?.1.remove(0))
    }

    /// The first few of these blocks, of which the first must exist. It also says who has sent them, if one source has. The
    /// caller must see to it that they are canonical.
    pub(crate) async fn rows_page(
        &self,
        prefer: Option<ValidatorId>,
        heights: RangeInclusive<Height>,
    ) -> Result<(Option<ValidatorId>, RowsPage), Error> {
        let (opened, client, (first, until)) = (self.opened().await?, self.for_bulk(), heights.into_inner());
        let request = RowsRequest { from_height: first.0, until_height: until.0, ..RowsRequest::default() };
        if first > opened.at {
            let ask = |link: Arc<Link>| {
                let request = request.clone();
                async move {
                    let mut api = link.api.clone();
                    let plain = api.get_rows(checked_by_client(request.clone()));
                    let reply = link.or_carried(plain, Call::GetRows(request)).await?;
                    Ok((Some(link.validator), proved(&link, opened.id, first..=until, reply).await?))
                }
            };
            return client.read(prefer.map(|its| self.stood_in_for(its)), ask).await;
        }
        let ask = |validator| {
            let (link, request) = (client.link(validator).clone(), request.clone());
            async move {
                let reply: RowsReply = link.witness(Call::GetRows(request)).await?;
                let read = |its: &RowsOfBlock| Ok((decode::<Header>(&its.header)?, rows_in(its)?));
                let page = reply.blocks.iter().map(read).collect::<Result<RowsPage, Setback>>()?;
                require_span(&page, first..=until).map(|()| page)
            }
        };
        let mut words = Words::new(self.live_witnesses());
        let plan = Plan { kind: Kind::Read, prefer: None, width: self.witnesses() };
        Ok((None, client.race(plan, ask, move |page| words.hear(page)).await?))
    }

    /// As [`Self::movements`], but it passes on only the institution's own lines.
    pub(crate) async fn own_movements(
        &self,
        holder: Holder,
        span: RangeInclusive<Height>,
        mut each: impl FnMut(Movement),
    ) -> Result<(), Error> {
        let (mut next, last) =
            ((*span.start()).max(self.accounts_since().await?).max(Height(1)), *span.end());
        let asking = self.asking();
        while next <= last {
            for (header, rows) in self.on_canonical_chain(None, || self.rows_page(None, next..=last)).await?.1
            {
                if self.has_news(asking) {
                    return Err(crate::movements::recovered());
                }
                let is_wanted = |row: &&InstitutionRow| {
                    row.notice == 0 && row.accounts.iter().any(|its| holder.may_have(*its))
                };
                rows.iter().filter(is_wanted).for_each(|row| each(Movement::of(row, &header)));
                next = header.height.next();
            }
        }
        Ok(())
    }

    /// As [`Self::line_at`], and an institution gets the receipt of any of its lines.
    pub async fn line_proof(&self, height: Height, index: u32) -> Result<Option<LineProof>, Error> {
        match self.is_institution() {
            true => self.row_proof(height, index).await,
            false => Ok(self.line_at(height, index).await?.map(LineProof::Whole)),
        }
    }

    /// The rows prove whether there is such a line, so no single source's refusal is believed.
    pub(crate) async fn row_proof(&self, height: Height, index: u32) -> Result<Option<LineProof>, Error> {
        let read = || async {
            let (_, rows) = self.rows_at(height).await?;
            if !rows.iter().any(|its| its.index == index && its.notice == 0) {
                return Ok(None);
            }
            let client = self.for_bulk();
            match client.read(None, |link| ask_line(client.clone(), link, height, index)).await {
                // Nothing has been sent that could still settle.
                Err(Error::Unknown { last: Some(cause @ Cause::Unauthorised), .. }) => {
                    let detail = "the line is final, but its receipt would give others' lines away".into();
                    Err(Error::Refused { cause, detail })
                }
                proof => proof.map(Some),
            }
        };
        self.on_canonical_chain(None, read).await
    }
}

async fn ask_line(client: Client, link: Arc<Link>, height: Height, index: u32) -> Result<LineProof, Setback> {
    let (mut api, request) = (link.api.clone(), LineRequest { height: height.0, index });
    let reply = link.or_carried(api.get_line(checked_by_client(request)), Call::GetLine(request)).await?;
    let other = || Setback::lie("the receipt is that of another line");
    match reply.proof.ok_or_else(other)? {
        line_reply::Proof::Receipt(bytes) => {
            let Receipt { finality, inclusion, .. } = decode(&bytes)?;
            let proved = link.chain.prove_decoded(finality, &link.api).await?;
            let receipt = Confirmation::check(link.validator, inclusion, &proved)?;
            let lines = receipt.entry().submission.content.lines().count() as u32;
            let position =
                index.checked_sub(receipt.index()).filter(|its| *its < lines && receipt.height() == height);
            Ok(LineProof::Whole(ProvedLine { position: position.ok_or_else(other)?, receipt }))
        }
        line_reply::Proof::LineReceipt(bytes) => {
            let receipt: LineReceipt = decode(&bytes)?;
            let sealed = link.chain.prove_at(height, &encode(&receipt.finality), &link.api).await?;
            let receipt =
                Some(receipt).filter(|its| (its.height, its.index()) == (height, index)).ok_or_else(other)?;
            Ok(LineProof::OneOfMany(
                client.pedigree(sealed.header().epoch).renew(receipt, &sealed.finality)?.into(),
            ))
        }
    }
}

fn rows_in(block: &RowsOfBlock) -> Result<Vec<InstitutionRow>, Setback> {
    InstitutionRow::all_in(&block.rows).ok_or_else(|| Setback::lie("its rows cannot be decoded"))
}

fn require_span(page: &RowsPage, wanted: RangeInclusive<Height>) -> Result<(), Setback> {
    let is_chain = page.is_sorted_by(|(one, _), (next, _)| next.parent == one.hash());
    let ends = page.first().zip(page.last()).map(|(first, last)| (first.0.height, last.0.height));
    match ends {
        Some((first, last)) if is_chain && first == *wanted.start() && last <= *wanted.end() => Ok(()),
        _ => Err(Setback::lie("its blocks are not those that were asked for")),
    }
}

/// The blocks of a `reply`, which must all come after the opening of the `institution`.
pub(crate) async fn proved(
    link: &Link,
    institution: InstitutionId,
    wanted: RangeInclusive<Height>,
    reply: RowsReply,
) -> Result<RowsPage, Setback> {
    let last = Height(wanted.start().0 + reply.blocks.len() as u64 - 1);
    let sealed = link.chain.prove_at(last, &reply.finality, &link.source_of_proofs()).await?;
    // What this client has proved earlier need not begin where the reply's proof does.
    let offered: Finality = decode(&reply.finality)?;
    let mut page = RowsPage::new();
    for (height, block) in (wanted.start().0..).map(Height).zip(&reply.blocks) {
        let header = match offered.header(height) {
            _ if height == last => sealed.header().clone(),
            Some(header) => header.clone(),
            None => decode(&block.header)?,
        };
        if !decode::<RowsProof>(&block.proof)?.proves(&block.rows, institution, &header) {
            return Err(Setback::lie(format!("its rows differ from those of block {height}")));
        }
        page.push((header, rows_in(block)?));
    }
    require_span(&page, wanted).map(|()| page)
}
