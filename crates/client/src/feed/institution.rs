//! An institution's feed. Each block proves its own rows, so one source is enough, and none is trusted.
//!
//! A feed that has caught up keeps one call waiting at its source, which brings the next commit together with a proof that the
//! chain is canonical. A liar can only be slow. So the feed often learns the proved height, and leaves a source that stays behind that.

use std::time::Duration;

use bytes::Bytes;
use switchyard_api::{ROWS_WAIT, RowsRequest};
use switchyard_types::{EpochNumber, Height, Nonce, ValidatorId, ValidatorSet};
use tokio::time::{Instant, sleep, timeout};

use super::{FeedBlock, Place};
use crate::canonical::check_fetched;
use crate::institution::{Opened, RowsPage, proved};
use crate::setback::{Setback, decode};
use crate::trail::{Service, Trail, bookmark_of};
use crate::{Client, Error, Holder, Row};

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// A validator stands in for the observers for about so many reviews.
const STAND_IN_REVIEWS: u32 = 60;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub(super) struct ByRows {
    holder: Holder,
    /// It has sent the last blocks.
    source: Option<ValidatorId>,
    /// Those that have had their turn.
    passed: ValidatorSet,
    reviewed_at: Instant,
    /// The chain was proved to reach so far at the last review.
    owed: Option<Height>,
    review: Option<tokio::task::JoinHandle<Option<Height>>>,
}

impl ByRows {
    pub fn new(holder: Holder) -> Self {
        let (source, passed, owed, review) = Default::default();
        Self { holder, source, passed, reviewed_at: Instant::now(), owed, review }
    }

    pub async fn next(&mut self, client: &Client, place: &Place) -> Result<Vec<FeedBlock>, Error> {
        let (mut trail, mut service) = (Trail::new(place.last.clone()), Service::as_of_now());
        loop {
            let (asking, asked_at) = (client.asking(), Instant::now());
            let page = match self.page(client, place).await {
                Ok(Some(page)) => page,
                Ok(None) => {
                    trail.check_while_quiet(client, place.next, &mut service).await?;
                    continue;
                }
                Err(error @ (Error::Unavailable { .. } | Error::Behind { .. })) => {
                    if !service.bears_failure(client, asked_at, Some(place.next)).await {
                        return Err(error);
                    }
                    sleep(RETRY_PAUSE).await;
                    continue;
                }
                Err(error) => return Err(error),
            };
            // The record may be another after a recovery, so the page counts only if there has been none since it was read.
            if !client.words_stand(asking).await? {
                continue;
            }
            let mut blocks = Vec::new();
            for (header, rows) in &page {
                let bookmark = if blocks.is_empty() && header.height > place.next {
                    trail.require_canonical(client, place.next).await?;
                    bookmark_of(client, header, header.hash()).await?
                } else {
                    trail.extend(client, header, header.hash()).await?
                };
                let rows = rows
                    .iter()
                    .flat_map(|row| Row::of_institution(row, header, |its| self.holder.may_have(its)));
                blocks.push(FeedBlock { height: header.height, bookmark, rows: rows.collect() });
            }
            return Ok(blocks);
        }
    }

    /// None if the next block does not exist yet. If the next few are from before the institution had any account, it is
    /// only the last of those.
    async fn page(&mut self, client: &Client, place: &Place) -> Result<Option<RowsPage>, Error> {
        let opened = client.opened().await?;
        if place.next < opened.accounts_since {
            let last = place.until.min(Height(opened.accounts_since.0 - 1));
            return Ok(Some(vec![(client.header(last).await?.0, Vec::new())]));
        }
        self.review(client, place).await;
        let mut waited = None;
        if let Some(source) = self.source {
            let patience = ROWS_WAIT + REVIEW_INTERVAL;
            match timeout(patience, await_page(client, source, opened, place)).await {
                Ok(Ok(Some(page))) => return Ok(Some(page)),
                Ok(Ok(None)) => waited = Some(source),
                _ => {}
            }
        }
        if client.latest_header().await?.height < place.next {
            if waited.is_none() {
                sleep(RETRY_PAUSE).await;
                self.source = Some(self.draw(client));
            }
            return Ok(None);
        }
        let prefer = waited
            .filter(|_| self.owed.is_none_or(|owed| owed < place.next))
            .unwrap_or_else(|| self.draw(client));
        let (source, page) = client.rows_page(Some(prefer), place.next..=place.until).await?;
        self.source = source.filter(|its| client.network().reads_from_validators || client.is_observer(*its));
        Ok(Some(page))
    }

    /// The proof comes beside the feed, so that no block waits for it.
    async fn review(&mut self, client: &Client, place: &Place) {
        if self.reviewed_at.elapsed() < REVIEW_INTERVAL {
            return;
        }
        if let Some(review) = self.review.take_if(|its| its.is_finished()) {
            self.owed = review.await.ok().flatten();
        }
        let stands_in =
            client.observers().next().is_some() && self.source.is_some_and(|its| !client.is_observer(its));
        if self.owed.is_some_and(|owed| owed >= place.next)
            || stands_in && rand::random_ratio(1, STAND_IN_REVIEWS)
        {
            self.source = Some(self.draw(client));
        }
        let client = client.clone();
        self.review.get_or_insert_with(|| tokio::spawn(async move { client.proved_height().await }));
        self.reviewed_at = Instant::now();
    }

    /// Another source, by chance. Observers come first, and each has one turn until all have had theirs.
    fn draw(&mut self, client: &Client) -> ValidatorId {
        self.passed = self.passed.iter().chain(self.source).collect();
        let untried = Vec::from_iter(client.observers().filter(|its| !self.passed.contains(*its)));
        if !untried.is_empty() {
            return untried[rand::random_range(..untried.len())];
        }
        let passed = std::mem::take(&mut self.passed);
        match client.network().reads_from_validators {
            true => client.draw_validator(&passed),
            false => {
                client.observers_for(client.any_validator()).next().unwrap_or_else(|| client.any_validator())
            }
        }
    }
}

/// None if `source` says that the next block has not come.
async fn await_page(
    client: &Client,
    source: ValidatorId,
    opened: Opened,
    &Place { next, until, .. }: &Place,
) -> Result<Option<RowsPage>, Setback> {
    if next <= opened.at {
        return Err(Setback::unreachable("only witnesses show the rows from before the opening"));
    }
    let (link, asked_at, nonce) =
        (client.for_bulk().link(source).clone(), Instant::now(), Nonce(rand::random()));
    let request = RowsRequest {
        from_height: next.0,
        until_height: until.0,
        waits: true,
        nonce: Bytes::copy_from_slice(&nonce.0),
    };
    let mut reply = link.api.clone().get_rows(request).await?.into_inner();
    if reply.blocks.is_empty() {
        // A source that answers at once must not keep the feed busy.
        tokio::time::sleep_until(asked_at + ROWS_WAIT).await;
        return Ok(None);
    }
    let freshness = reply.freshness.take().unwrap_or_default();
    let page = proved(&link, opened.id, next..=until, reply).await?;
    let proof = (nonce, decode(&freshness.proof)?, EpochNumber(freshness.epoch));
    client.shared.canonical.note(check_fetched(&link, asked_at, proof).await?);
    Ok(Some(page))
}
