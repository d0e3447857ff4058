//! Whether the blocks that a follower has read are still canonical. A recovery may give blocks up, and their heights
//! are then used again, so a height alone does not say which block was read.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use switchyard_types::{Digest, Finality, Header, Height, ValidatorId};
use tokio::time::{Instant, timeout};

use crate::bookmark::Landmark;
use crate::parting::Parting;
use crate::setback::decode;
use crate::{Bookmark, Client, Error};

/// A check that takes longer is left for the next quiet spell.
const QUIET_CHECK_MAX: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) enum Last {
    /// The follower has read nothing, and does not go on from an earlier one.
    Nothing,
    /// It may go on from an earlier follower, whose last block is not known.
    Unknown,
    /// An earlier follower read this block last. It is the next to be read, or the one before.
    Given(Bookmark),
    Read(Bookmark),
}

#[derive(Clone)]
pub(crate) struct Trail {
    last: Last,
}

/// How a follower has been served while it waits for one block.
pub(crate) struct Service {
    served_at: Instant,
    /// The timeout counts from here, since the network may have been well for long after `served_at`.
    failing_since: Option<Instant>,
    /// The network was stalled when the time last ran out.
    was_stalled: bool,
}

impl Service {
    pub fn as_of_now() -> Self {
        Self { served_at: Instant::now(), failing_since: None, was_stalled: false }
    }

    /// Notes the failure of what was asked at `asked_at`, and says whether there is time for another try. The time begins
    /// again while the network is stalled before the block `awaited`, since the reader then misses nothing. It begins
    /// once more after that, since the stall may have ended only a moment ago.
    pub async fn bears_failure(
        &mut self,
        client: &Client,
        asked_at: Instant,
        awaited: Option<Height>,
    ) -> bool {
        if self.failing_since.get_or_insert(asked_at).elapsed() < client.timeout {
            return true;
        }
        let Some(awaited) = awaited else { return false };
        let is_stalled = client.is_stalled_before(awaited).await;
        let was_stalled = std::mem::replace(&mut self.was_stalled, is_stalled);
        self.failing_since.take_if(|_| is_stalled || was_stalled).is_some()
    }
}

impl Trail {
    pub fn new(last: Last) -> Self {
        Self { last }
    }

    pub fn last_block(&self) -> Option<&Bookmark> {
        match &self.last {
            Last::Given(last) | Last::Read(last) => Some(last),
            Last::Nothing | Last::Unknown => None,
        }
    }

    /// Takes the next block, unless it shows that an earlier one was given up.
    pub async fn extend(
        &mut self,
        client: &Client,
        header: &Header,
        hash: Digest,
    ) -> Result<Bookmark, Error> {
        let Header { height, parent, .. } = header;
        let bookmark = bookmark_of(client, header, hash).await?;
        let follows = match &self.last {
            Last::Nothing => true,
            Last::Unknown => bookmark.recoveries.is_empty(),
            Last::Given(last) => last.block == *parent || last.block == hash,
            Last::Read(last) => last.block == *parent,
        };
        if !follows {
            self.require_kept(client, *height).await?;
            return Err(Error::Wrong {
                detail: format!("block {height} does not follow the block that was read last"),
            });
        }
        self.last = Last::Read(bookmark.clone());
        Ok(bookmark)
    }

    /// For when block `next` does not come. The chain may have gone back, and be too short to show that in a block. Or the
    /// source may be cut off, so only a proof of the latest block counts as service.
    pub async fn check_while_quiet(
        &mut self,
        client: &Client,
        next: Height,
        service: &mut Service,
    ) -> Result<(), Error> {
        let hasty = client.with_timeout(QUIET_CHECK_MAX);
        let ask = hasty
            .read(Some(hasty.any_validator()), |link| async move { link.chain.keep_up(&link.api).await });
        ask.await.ok();
        let is_in_doubt =
            self.parting(&client.shared.chain.recoveries()).is_some_and(|height| height <= next);
        if is_in_doubt || service.failing_since.is_some() || service.served_at.elapsed() > client.timeout / 4
        {
            let asked_at = Instant::now();
            match self.require_canonical(client, next).await {
                Ok(()) => *service = Service::as_of_now(),
                Err(error @ Error::GivenUp { .. }) => return Err(error),
                Err(error) => {
                    service.bears_failure(client, asked_at, Some(next)).await.then_some(()).ok_or(error)?
                }
            }
        }
        Ok(())
    }

    /// Fails unless a new proof shows that what was read before block `next` is canonical. That block need not exist.
    pub async fn require_canonical(&mut self, client: &Client, next: Height) -> Result<(), Error> {
        let client = &Client { is_bulk: false, ..client.clone() };
        loop {
            let (asking, newest) = (client.asking(), client.latest_header().await?);
            let mut trail = self.clone();
            let verdict = trail.compare(client, next, newest).await;
            if !client.has_news(asking) {
                *self = trail;
                return verdict;
            }
        }
    }

    async fn compare(&mut self, client: &Client, next: Height, newest: Header) -> Result<(), Error> {
        if self.parting(&client.shared.chain.recoveries()).is_none() {
            return Ok(());
        }
        if next <= newest.height {
            let (header, _) = client.header(next).await?;
            return self.clone().extend(client, &header, header.hash()).await.map(drop);
        }
        match &mut self.last {
            Last::Nothing => Ok(()),
            Last::Given(last) | Last::Read(last) if last.block == newest.hash() => {
                bookmark_of(client, &newest, last.block).await.map(|tip| *last = tip)
            }
            _ => self.require_kept(client, next).await,
        }
    }

    fn passed(&self) -> &[Landmark] {
        self.last_block().map_or(&[], |last| &last.recoveries)
    }

    /// The first height at which the chain that was read and the one with the `canonical` recoveries differ, if the
    /// reading came that far. One of them has a recovery there that the other lacks.
    fn parting(&self, canonical: &[Header]) -> Option<Height> {
        let passed = self.passed();
        let shared = passed.iter().zip(canonical).take_while(|(own, its)| **own == Landmark::of(its)).count();
        let (own, its) = (passed.get(shared), canonical.get(shared));
        own.map(|own| own.height).into_iter().chain(its.map(|its| its.height)).min()
    }

    /// Fails if the chains part at `height` or before.
    pub async fn require_kept(&self, client: &Client, height: Height) -> Result<(), Error> {
        let canonical = client.shared.chain.recoveries();
        let Some(parting) = self.parting(&canonical) else { return Ok(()) };
        let parted = Parting::new(client, self.last_block(), &canonical, parting);
        let Some((kept_height, block)) = parted.kept_below(height).await? else { return Ok(()) };
        let kept_block = Bookmark::new(kept_height, block, &canonical);
        Err(Error::GivenUp { kept_height, kept_block, is_certain: self.last_block().is_some() })
    }
}

impl Client {
    /// The headers from `height` down that only a recovery has made final. The chain that it gave up may have certified their
    /// rivals. A liar can only make the list longer.
    pub async fn only_sealed_up_to(&self, mut height: Height) -> Result<Vec<Header>, Error> {
        let (mut sealed, mut others) =
            (Vec::new(), self.validators().filter(|_| self.only.is_none()).collect());
        loop {
            match self.header(height).await {
                Ok((header, Some(finality)))
                    if finality.certificate.statement.slot.round.is_decided()
                        && !self.shared.chain.recoveries().contains(&header) =>
                {
                    if self.is_certified_at_any(&header, &mut others).await {
                        return Ok(sealed);
                    }
                    height = Height(height.0 - 1);
                    sealed.push(header);
                }
                // Validators prune whole commits, so the block before the oldest that they hold has its own certificate.
                Ok(_) | Err(Error::Pruned { .. }) => return Ok(sealed),
                Err(error) => return Err(error),
            }
        }
    }

    /// A validator that has caught up may hold hundreds of certified blocks under a recovery's certificate alone, so the
    /// `others` are asked for a better proof. Those that give none at all are not asked again.
    async fn is_certified_at_any(&self, header: &Header, others: &mut Vec<ValidatorId>) -> bool {
        // `Self::header` would give the proof that this client remembers.
        let ask = |validator| async move {
            let offered =
                timeout(QUIET_CHECK_MAX, self.link(validator).offered_finality(header.height)).await;
            (validator, offered.ok().and_then(|its| decode::<Finality>(&its.ok()?).ok()))
        };
        let mut answers: FuturesUnordered<_> = std::mem::take(others).into_iter().map(ask).collect();
        while let Some((validator, answer)) = answers.next().await {
            let Some(finality) = answer else { continue };
            if finality.headers.contains(header)
                && !finality.certificate.statement.slot.round.is_decided()
                && finality.check(&self.epochs()).is_ok()
            {
                return true;
            }
            others.push(validator);
        }
        false
    }

    /// The bookmark of the block that stands at `height`, for a feed that begins after it.
    pub async fn bookmark(&self, height: Height) -> Result<Bookmark, Error> {
        let ask = || async {
            let (header, _) = self.header(height).await?;
            bookmark_of(self, &header, header.hash()).await
        };
        self.on_canonical_chain(None, ask).await
    }
}

pub(crate) async fn bookmark_of(client: &Client, header: &Header, block: Digest) -> Result<Bookmark, Error> {
    if header.next_epoch.is_some() && header.entries == 0 {
        // It may itself be the block of a recovery.
        client.epoch(header.epoch.next()).await?;
    }
    Ok(Bookmark::new(header.height, block, &client.shared.chain.recoveries()))
}
