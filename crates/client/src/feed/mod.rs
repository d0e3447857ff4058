//! A holder's rows as their blocks become final, from any height on and with none left out.

mod account;
mod blocks;
mod institution;
mod membership;

use switchyard_types::Height;

use self::account::ByAccount;
use self::blocks::ByBlocks;
use self::institution::ByRows;
use crate::trail::{Last, Trail};
use crate::{Bookmark, Client, Error, Holder, Row};

/// To resume after a restart, give [`Self::next_height`] and [`Self::last_block`] to [`Client::feed`].
pub struct Feed {
    client: Client,
    holder: Holder,
    place: Place,
    /// A call takes it out, and only one that succeeds puts it back. So it is never ahead of the place.
    source: Option<Source>,
}

/// The rows of one block, and the bookmark from which to resume after it.
#[derive(Clone, Debug)]
pub struct FeedBlock {
    pub height: Height,
    pub bookmark: Bookmark,
    pub rows: Vec<Row>,
}

struct Place {
    next: Height,
    until: Height,
    last: Last,
}

impl Place {
    fn new(from: Height, until: Height, last_block: Option<Bookmark>) -> Self {
        let last =
            last_block.map_or(if from > Height(1) { Last::Unknown } else { Last::Nothing }, Last::Given);
        Self { next: from.max(Height(1)), until, last }
    }
}

enum Source {
    Account(Box<ByAccount>),
    Rows(Box<ByRows>),
    Blocks { blocks: Box<ByBlocks>, until: Height },
}

impl Client {
    /// Follows `holder` from block `from`, and as far as `until` if that is given. `last_block` is as for [`Self::resume`].
    ///
    /// An account's feed fetches only that account's submissions, and more validators than can lie sign that none is left
    /// out. A member's feed checks whole blocks, and so does that of a client which may ask only one validator.
    /// [An institution](crate::Network::for_institution) gets its own rows of the holder's, with a proof for each block.
    pub async fn feed(
        &self,
        holder: Holder,
        from: Height,
        until: Option<Height>,
        last_block: Option<Bookmark>,
    ) -> Result<Feed, Error> {
        match holder {
            Holder::Member(member) if self.is_institution() => self.require_own_member(member).await?,
            Holder::Account(account) if self.is_institution() => {
                self.account(account, None).await.map(drop)?
            }
            Holder::Member(member) => self.confirm_member(member).await?,
            Holder::Account(account) if account.0 < self.network().genesis.account_count() => {}
            Holder::Account(account) => self.account(account, None).await.map(drop)?,
        }
        let place = Place::new(from, until.unwrap_or(Height(u64::MAX)), last_block);
        Ok(Feed { client: self.clone(), holder, place, source: None })
    }
}

impl Feed {
    pub fn next_height(&self) -> Height {
        self.place.next
    }

    /// The block that was read last.
    pub fn last_block(&self) -> Option<Bookmark> {
        Trail::new(self.place.last.clone()).last_block().cloned()
    }

    /// Goes on from another place, as a new feed would.
    pub fn go_back(&mut self, from: Height, last_block: Option<Bookmark>) {
        (self.place, self.source) = (Place::new(from, self.place.until, last_block), None);
    }

    /// The next blocks that have rows, under a proof from after the call began that they are canonical. The last of them may have
    /// no rows, and then only says how far the feed has come. None once it has passed `until`.
    ///
    /// It waits and fails as [`Follower::next`](crate::Follower::next) does. Cancelling a call loses nothing.
    pub async fn next(&mut self) -> Result<Option<Vec<FeedBlock>>, Error> {
        let (client, place) = (&self.client, &self.place);
        if place.next > place.until {
            if matches!(place.last, Last::Given(_) | Last::Unknown) {
                // It has read nothing, perhaps because a recovery has made the chain shorter.
                Trail::new(place.last.clone()).require_canonical(client, place.next).await?;
            }
            return Ok(None);
        }
        let by_blocks = || Box::new(ByBlocks::new(client, self.holder, place));
        let is_of_use =
            |source: &Source| !matches!(source, Source::Blocks { until, .. } if *until < place.next);
        let mut source = self.source.take().filter(is_of_use).unwrap_or_else(|| match self.holder {
            _ if client.is_institution() => Source::Rows(ByRows::new(self.holder).into()),
            Holder::Account(account) if client.only.is_none() => {
                Source::Account(ByAccount::new(account).into())
            }
            _ => Source::Blocks { blocks: by_blocks(), until: place.until },
        });
        let mut blocks = loop {
            match &mut source {
                Source::Blocks { blocks, .. } => break blocks.next(client, place).await?,
                Source::Rows(rows) => break rows.next(client, place).await?,
                Source::Account(account) => match account.next(client, place).await {
                    // Too few witnesses hold these blocks, but a whole block proves itself.
                    Err(Error::Pruned { .. } | Error::MaybePruned { .. }) => {
                        source = Source::Blocks { blocks: by_blocks(), until: client.height_seen() };
                    }
                    blocks => break blocks?,
                },
            }
        };
        let last = blocks.pop().expect("a source gives at least one block");
        (self.place.next, self.place.last) = (last.height.next(), Last::Read(last.bookmark.clone()));
        self.source = Some(source);
        Ok(Some(blocks.into_iter().filter(|block| !block.rows.is_empty()).chain([last]).collect()))
    }

    /// Fails with [`Error::GivenUp`] if a block that this feed has given is no longer canonical. It takes a new proof, for a
    /// caller that has waited for something else since, and is about to act on those blocks.
    pub fn confirm(&self) -> impl Future<Output = Result<(), Error>> + Send + use<> {
        let (client, trail) = (self.client.clone(), Trail::new(self.place.last.clone()));
        let height = Height(self.place.next.0 - 1);
        async move { client.on_canonical_chain(None, || trail.require_kept(&client, height)).await }
    }
}
