//! What holds and deals share: reading their records, and finding the lines that began and ended them.

use std::sync::Arc;
use std::time::Duration;

use switchyard_api::question::Call;
use switchyard_api::{HoldsReply, HoldsRequest, OpenHoldsRequest};
use switchyard_types::{
    Deal, Digest, Entry, Finality, Height, HoldLabels, HoldProof, HoldRecord, Inclusion, InstitutionRow,
    LabelTail, LineRef, Outcome, Timestamp, ValidatorId, encode, labels_id, limits,
};
use tokio::time::{Instant, sleep};

use crate::latest::Challenge;
use crate::link::Link;
use crate::setback::{Setback, decode};
use crate::{Cause, Client, Confirmation, Error, FinalBlock, LineProof, history};

/// The result is known already, so a frozen validator that may hold what the others have pruned gets only a moment.
const RECEIPT_WAIT: Duration = Duration::from_secs(3);
const TRY_PAUSE: Duration = Duration::from_millis(500);

/// The result of accepting or rejecting a hold, or of joining or cancelling a deal.
#[derive(Clone, Debug)]
#[must_use = "it may have been refused"]
pub struct Answered {
    /// A success if what was asked for has happened, now or before. Otherwise it says why that cannot happen now.
    pub outcome: Outcome,
    /// It had happened before, and this call has changed nothing.
    pub repeat: bool,
    /// The line that has that outcome. There is none if its block cannot be read, or for a refusal that took no line.
    pub line: Option<ProvedLine>,
    /// Why its block could not be read.
    pub lack: Option<Error>,
}

impl Answered {
    pub(crate) fn by(receipt: Confirmation) -> Self {
        Self {
            outcome: receipt.outcomes()[0],
            repeat: false,
            line: Some(ProvedLine { receipt, position: 0 }),
            lack: None,
        }
    }

    pub(crate) fn refused(outcome: Outcome) -> Self {
        Self::before(outcome, Ok(None))
    }

    /// For what was settled before the call, given the search for its `line`.
    pub(crate) fn before(outcome: Outcome, line: Result<Option<ProvedLine>, Error>) -> Self {
        Self { outcome, repeat: outcome.is_success(), lack: line.clone().err(), line: line.ok().flatten() }
    }
}

/// One line of a final submission.
#[derive(Clone, Debug)]
pub struct ProvedLine {
    pub receipt: Confirmation,
    /// The line's place in its submission.
    pub position: u32,
}

impl ProvedLine {
    pub fn line(&self) -> LineRef<'_> {
        self.receipt.entry().submission.content.lines().nth(self.position as usize).expect("it has that line")
    }
}

/// The error of a read that follows a refused line, which alone does not show what an earlier run has done.
pub(crate) fn unread(error: Error) -> Error {
    match error {
        Error::UnknownHold { .. } => error,
        _ => Error::Unknown {
            last: None,
            detail: format!("this line was refused, and an earlier one may not have been: {error}"),
        },
    }
}

/// One validator's answer about some ids, in a state that is proved to be the latest.
pub(crate) struct Records {
    /// That of the state's block.
    pub time: Timestamp,
    /// One for each id.
    pub proved: Vec<Option<HoldRecord>>,
    /// The first id's end, on the validator's word.
    pub end: Option<HoldRecord>,
    /// Those of the first id's open hold, if they were asked for and the state has them.
    pub labels: Option<HoldLabels>,
}

/// The second of the `ids` may be the first one's [`labels_id`]. An institution must give the `deal` that they are of, and gets
/// only the validator's word.
pub(crate) async fn ask(
    client: &Client,
    link: &Link,
    (ids, deal): (&[Digest], Option<&Deal>),
    floor: Height,
) -> Result<Records, Setback> {
    let challenge = Challenge::new();
    let deal = deal.filter(|_| client.is_institution()).map(|its| encode(its).into()).unwrap_or_default();
    let request =
        HoldsRequest { ids: ids.iter().flat_map(|id| id.0).collect(), nonce: challenge.nonce(), deal };
    let HoldsReply { block, proofs, end, records, labels } =
        link.signed_if_possible(link.api.clone().get_holds(request.clone()), Call::GetHolds(request)).await?;
    if if client.is_institution() { &records } else { &proofs }.len() != ids.len() {
        return Err(Setback::lie("it answers another question"));
    }
    let header = challenge.check(client, link, &block.unwrap_or_default(), floor).await?;
    if client.is_institution() {
        let proved = records.iter().map(|its| unless_empty(its)).collect::<Result<_, _>>()?;
        return Ok(Records {
            time: header.time,
            proved,
            end: unless_empty(&end)?,
            labels: unless_empty(&labels)?,
        });
    }
    let mut proofs =
        proofs.iter().map(|its| unless_empty::<HoldProof>(its)).collect::<Result<Vec<_>, Setback>>()?;
    let of_labels = (ids.get(1) == Some(&labels_id(ids[0]))).then(|| proofs[1].take());
    let check =
        |(id, proof): (_, &Option<HoldProof>)| proof.as_ref().map(|its| its.check(id, &header)).transpose();
    let proved = ids.iter().zip(&proofs).map(check).collect::<Result<Vec<_>, _>>()?;
    let open = proofs[0].as_ref().filter(|_| proved[0].is_some_and(|record| record.ended.is_none()));
    let labels = match open.map(HoldProof::label_tail).zip(of_labels) {
        Some((LabelTail::Cell(cell), Some(proof))) => Some(proof.check_labels(cell, &header)?),
        Some((LabelTail::Cell(_), None)) => return Err(Setback::lie("it leaves out a hold's labels")),
        Some((LabelTail::BLANK, _)) => Some(HoldLabels::BLANK),
        _ => None,
    };
    Ok(Records { time: header.time, proved, end: unless_empty(&end)?, labels })
}

fn unless_empty<T: borsh::BorshDeserialize>(bytes: &[u8]) -> Result<Option<T>, Setback> {
    (!bytes.is_empty()).then(|| decode(bytes)).transpose()
}

impl Client {
    /// Has `send` sign and send a join or an accept, until it is no longer `expired` for the sake of an earlier try.
    ///
    /// A refused try ends all that have older ids, and a faster clock may have dated it a little after its own block. Another
    /// machine may keep making such tries, so this goes on until the timeout.
    pub(crate) async fn past_refused_tries<F: Future<Output = Result<Answered, Error>>>(
        &self,
        send: impl Fn() -> F,
    ) -> Result<Answered, Error> {
        let (began, mut is_last) = (Instant::now(), false);
        loop {
            match send().await {
                Err(error) if error.is_refusal(Cause::Expired) && !is_last => sleep(TRY_PAUSE).await,
                Err(error) if error.is_refusal(Cause::Expired) => {
                    let detail = format!(
                        "each try was outdated when it came, and the hold or deal may still be open: {error}"
                    );
                    return Err(Error::Unknown { last: None, detail });
                }
                sent => return sent,
            }
            is_last = began.elapsed() > self.timeout.max(limits::ID_EARLY_MAX);
            // On a machine whose clock is slow, only a new block makes ids later.
            if let Ok(newest) = self.hasty().latest_header().await {
                Box::pin(self.hasty().close_period(newest.time.next())).await.ok();
            }
        }
    }

    /// The first line in the block at `height` that has succeeded on the hold or the deal `id`, and is `wanted`.
    pub(crate) async fn line_in(
        &self,
        height: Height,
        id: Digest,
        wanted: impl Fn(LineRef, Outcome) -> bool + Copy + Send + Sync + 'static,
    ) -> Result<Option<ProvedLine>, Error> {
        if self.is_institution() {
            let (header, rows) = self.rows_at(height).await?;
            let is_it = |its: &&InstitutionRow| {
                its.hold(&header) == Some(id)
                    && its.outcome.is_success()
                    && wanted(its.line.as_ref(), its.outcome)
            };
            let Some(row) = rows.iter().find(is_it) else { return Ok(None) };
            return self.line_at(height, row.index).await;
        }
        let position_in = move |entry: &Entry| {
            let content = &entry.submission.content;
            content.lines().zip(&entry.outcomes).zip(content.record_ids()).position(
                |((line, &outcome), record)| {
                    record == Some(id) && outcome.is_success() && wanted(line, outcome)
                },
            )
        };
        self.find_line(height, position_in).await
    }

    /// The line that has this `index` in the block at `height`, if there is one. An institution gets only its own
    /// rows, and needs [`Self::line_proof`] for one of another's several lines.
    pub async fn line_at(&self, height: Height, index: u32) -> Result<Option<ProvedLine>, Error> {
        if self.is_institution() {
            return self.row_proof(height, index).await?.map(LineProof::whole).transpose();
        }
        let position_in = move |entry: &Entry| {
            Some(index.checked_sub(entry.index)? as usize)
                .filter(|position| *position < entry.submission.content.lines().count())
        };
        self.find_line(height, position_in).await
    }

    async fn find_line(
        &self,
        height: Height,
        position_in: impl Fn(&Entry) -> Option<usize> + Copy + Send + Sync + 'static,
    ) -> Result<Option<ProvedLine>, Error> {
        let find = move |link: Arc<Link>| async move {
            let FinalBlock { block, finality, .. } = history::block(&link, height).await?;
            let found = (0..)
                .zip(&block.entries)
                .find_map(|(place, entry)| Some((place, entry, position_in(entry)?)));
            let Some(((place, entry, position), finality)) = found.zip(finality) else { return Ok(None) };
            let inclusion =
                Inclusion { height, position: place, entry: entry.clone(), path: block.tree().path(place) };
            let proved = link.chain.prove_decoded(Finality::clone(&finality), &link.api).await?;
            let receipt = Confirmation::check(link.validator, inclusion, &proved)?;
            Ok(Some(ProvedLine { receipt, position: position as u32 }))
        };
        let client = self.for_bulk();
        self.on_canonical_chain(None, || client.read(None, find)).await
    }

    /// A clone for a line that a call can do without.
    pub(crate) fn hasty(&self) -> Self {
        self.with_timeout(RECEIPT_WAIT.min(self.timeout))
    }

    /// The holds, deals and shares that are open after the recent block at `height`, on the word of `validator` alone. It
    /// needs no quorum, so it serves a recovery. A liar's list may be endless, so limit the wait.
    pub async fn open_holds(&self, validator: ValidatorId, height: Height) -> Result<Vec<HoldRecord>, Error> {
        self.checked_link(validator)?;
        let (client, mut all, mut next) = (self.surveying(validator).for_bulk(), Vec::new(), Some(0));
        while let Some(start) = next {
            let ask = |link: Arc<Link>| async move {
                let page = link
                    .api
                    .clone()
                    .get_open_holds(OpenHoldsRequest { height: height.0, start })
                    .await?
                    .into_inner();
                Ok((
                    page.records
                        .iter()
                        .map(|record| decode(record))
                        .collect::<Result<Vec<HoldRecord>, _>>()?,
                    page.next,
                ))
            };
            let (records, after) = client.read(None, ask).await?;
            all.extend(records);
            next = after.filter(|after| *after > start);
        }
        Ok(all)
    }
}
