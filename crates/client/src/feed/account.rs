//! The feed of one account, whose cost follows that account and not the network.
//!
//! It reads one stretch of blocks after another. A validator drawn by chance says how far the next stretch can reach. A
//! liar can only delay the feed by that, until another is drawn. An observer would be asked every time, so its word is checked.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join;
use switchyard_api::{MovementsRequest, checked_by_client};
use switchyard_types::{AccountId, Header, Height, ValidatorSet};
use tokio::time::{Instant, sleep};

use super::{FeedBlock, Place};
use crate::canonical::Asking;
use crate::link::Link;
use crate::movements::{Pages, request};
use crate::trail::{Service, Trail, bookmark_of};
use crate::{Client, Error, Holder, Row};

/// So long a validator may keep quiet before another is drawn.
const SILENCE_MAX: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub(super) struct ByAccount {
    account: AccountId,
    stretch: Option<Stretch>,
}

/// Blocks that exist, the first of which follows the feed's last.
struct Stretch {
    pages: Pages,
    end: Header,
    /// It holds only as long as the client learns of no recovery.
    asking: Asking,
}

impl ByAccount {
    pub fn new(account: AccountId) -> Self {
        Self { account, stretch: None }
    }

    pub async fn next(&mut self, client: &Client, place: &Place) -> Result<Vec<FeedBlock>, Error> {
        let (holder, mut trail) = (Holder::Account(self.account), Trail::new(place.last.clone()));
        let mut service = Service::as_of_now();
        loop {
            let mut stretch = match self.stretch.take() {
                Some(stretch) if place.next <= stretch.end.height => stretch,
                ended => {
                    // A feed that has caught up first waits for a row, or it would ask the witnesses about every block.
                    let awaited = if ended.is_some() { place.until } else { place.next };
                    let asked_at = Instant::now();
                    match Stretch::begin(client, holder, place, awaited, &trail).await {
                        Ok(Some(stretch)) => stretch,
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
                    }
                }
            };
            let blocks = stretch.next(client, self.account).await;
            if !client.has_news(stretch.asking) {
                self.stretch = Some(stretch);
                return blocks;
            }
        }
    }
}

impl Stretch {
    /// Waits for a row, or for the block at `awaited`. None if neither comes soon.
    async fn begin(
        client: &Client,
        holder: Holder,
        place: &Place,
        awaited: Height,
        trail: &Trail,
    ) -> Result<Option<Self>, Error> {
        let request = MovementsRequest { with_proofs: false, ..request(holder, place.next, awaited) };
        let open = |link: Arc<Link>| {
            let request = checked_by_client(request.clone());
            async move { Ok((link.validator, link.api.clone().follow_movements(request).await?.into_inner())) }
        };
        let (source, mut stream) =
            client.read(Some(client.draw_validator(&ValidatorSet::default())), open).await?;
        let said = match tokio::time::timeout(SILENCE_MAX, stream.message()).await {
            Err(_) => None,
            Ok(Ok(Some(reply))) => Some(Height(reply.newest_height).max(place.next)),
            // The read of the header asks the others, and tells a pruned block from one validator's failure.
            Ok(_) => Some(place.next),
        };
        drop(stream);
        let proved = if client.is_observer(source) { client.proved_height().await } else { None };
        let Some(newest) = proved.filter(|proved| *proved >= place.next).or(said) else { return Ok(None) };
        let newest = newest.min(place.until);
        let asking = client.asking();
        let ((first, _), (end, _)) = match try_join(client.header(place.next), client.header(newest)).await {
            Err(Error::Behind { .. }) => {
                sleep(RETRY_PAUSE).await;
                return Ok(None);
            }
            headers => headers?,
        };
        if client.has_news(asking) {
            return Ok(None);
        }
        trail.clone().extend(client, &first, first.hash()).await?;
        Ok(Some(Self { pages: Pages::new(client, holder, place.next..=newest), end, asking }))
    }

    async fn next(&mut self, client: &Client, account: AccountId) -> Result<Vec<FeedBlock>, Error> {
        let (last, entries) = self.pages.next().await?.expect("a stretch is dropped at its end");
        let mut blocks = Vec::new();
        for of_block in Vec::from_iter(entries.chunk_by(|a, b| a.height() == b.height())) {
            let header = of_block[0].header();
            let rows = of_block
                .iter()
                .flat_map(|one| Row::all_in(one.entry(), header, |its| its == account))
                .collect();
            let bookmark = bookmark_of(client, header, of_block[0].block_hash()).await?;
            blocks.push(FeedBlock { height: header.height, bookmark, rows });
        }
        if blocks.last().is_none_or(|block| block.height < last) {
            let header =
                if last == self.end.height { self.end.clone() } else { client.header(last).await?.0 };
            let bookmark = bookmark_of(client, &header, header.hash()).await?;
            blocks.push(FeedBlock { height: last, bookmark, rows: Vec::new() });
        }
        Ok(blocks)
    }
}
