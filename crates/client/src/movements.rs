//! The transfers of one holder over a span of blocks.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use switchyard_api::{Movements, MovementsRequest, Span, movements_request};
use switchyard_types::*;
use tokio::time::{Instant, sleep, timeout};
use tonic::Streaming;

use crate::link::Link;
use crate::setback::{Setback, decode};
use crate::{Client, Confirmation, Error};

/// Validators mark their progress every second.
const SILENCE_MAX: Duration = Duration::from_secs(3);
const REOPEN_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holder {
    Member(ValidatorId),
    Account(AccountId),
}

/// One transfer in a final block.
#[derive(Clone, Copy, Debug)]
pub struct Movement<'a> {
    pub header: &'a Header,
    /// Its place in the block.
    pub index: u32,
    pub id: SubmissionId,
    pub transfer: &'a Transfer,
    pub outcome: Outcome,
}

impl<'a> Movement<'a> {
    pub fn all_in(entry: &'a Entry, header: &'a Header) -> impl Iterator<Item = Self> {
        let content = &entry.submission.content;
        let places = content.transfers().iter().zip(&entry.outcomes).zip(entry.index..);
        places.map(move |((transfer, &outcome), index)| Self {
            header,
            index,
            id: content.id,
            transfer,
            outcome,
        })
    }
}

impl Client {
    /// Passes on, in order, the transfers of every submission that a validator says concerns `holder`.
    /// Each is proved and none comes twice, but nothing proves that none is left out: add them up against
    /// the balances, or use [`Self::follow`], which checks whole blocks.
    pub async fn movements(
        &self,
        holder: Holder,
        span: RangeInclusive<Height>,
        mut each: impl FnMut(Movement),
    ) -> Result<(), Error> {
        let (mut next, last) = ((*span.start()).max(Height(1)), *span.end());
        let mut progress_at = Instant::now();
        while next <= last {
            let mut source =
                self.read(Some(self.any_validator()), |link| open(link, holder, next, last)).await?;
            while next <= last
                && let Ok(Ok((height, proved))) =
                    timeout(SILENCE_MAX, receive(&mut source, next..=last)).await
            {
                proved.iter().flat_map(|one| Movement::all_in(one.entry(), one.header())).for_each(&mut each);
                if height >= next {
                    (next, progress_at) = (height.next(), Instant::now());
                } else if progress_at.elapsed() > SILENCE_MAX {
                    break;
                }
            }
            if next <= last {
                if progress_at.elapsed() > self.timeout {
                    return Err(Error::Unavailable {
                        detail: format!("no validator serves the movements of block {next}"),
                    });
                }
                sleep(REOPEN_PAUSE).await;
            }
        }
        Ok(())
    }
}

type Source = (Arc<Link>, Streaming<Movements>);

async fn open(link: Arc<Link>, holder: Holder, first: Height, last: Height) -> Result<Source, Setback> {
    let holder = match holder {
        Holder::Member(member) => movements_request::Holder::Member(member.0.into()),
        Holder::Account(account) => movements_request::Holder::Account(account.0),
    };
    let span = Span { from_height: first.0, until_height: Some(last.0) };
    let request = MovementsRequest { span: Some(span), holder: Some(holder), with_proofs: true };
    let stream = link.api.clone().follow_movements(request).await?.into_inner();
    Ok((link, stream))
}

/// The height that the stream has reached, and the entries that it shows in that block.
async fn receive(
    (link, stream): &mut Source,
    wanted: RangeInclusive<Height>,
) -> Result<(Height, Vec<Confirmation>), Setback> {
    let reply = stream.message().await?.ok_or_else(|| Setback::unreachable("it ended the stream"))?;
    let height = Height(reply.height);
    if reply.inclusions.is_empty() {
        return Ok((height.min(*wanted.end()), Vec::new()));
    }
    let sealed = link.chain.prove_at(height, &reply.finality, &link.api).await?;
    let check = |inclusion: &bytes::Bytes| Confirmation::check(link.validator, decode(inclusion)?, [&sealed]);
    let proved: Vec<_> = reply.inclusions.iter().map(check).collect::<Result<_, _>>()?;
    if !wanted.contains(&height) || !proved.is_sorted_by(|a, b| a.index() < b.index()) {
        return Err(Setback::lie("its movements are out of order"));
    }
    Ok((height, proved))
}
