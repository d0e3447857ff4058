//! The feed that checks whole blocks, so that no validator's word is needed for what is not in them.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use switchyard_types::{AccountId, Block, Entry};

use super::membership::Membership;
use super::{FeedBlock, Place};
use crate::accounts::REQUESTS_AT_ONCE;
use crate::trail::bookmark_of;
use crate::{Bookmark, Client, Error, Follower, Holder, Movement, Proofs, Row};

pub(super) struct ByBlocks {
    follower: Follower,
    owners: Owners,
}

/// Tells the holder's accounts from the others.
struct Owners {
    holder: Holder,
    membership: Membership,
}

impl ByBlocks {
    pub fn new(client: &Client, holder: Holder, place: &Place) -> Self {
        let follower = client.follow_after(place.next, place.last.clone());
        Self { follower, owners: Owners { holder, membership: Membership::default() } }
    }

    pub async fn next(&mut self, client: &Client, place: &Place) -> Result<Vec<FeedBlock>, Error> {
        loop {
            let mut run = self.follower.next().await?;
            run.retain(|(one, _)| one.block.header.height <= place.until);
            let (asking, strangers) =
                (client.asking(), self.owners.strangers(client, &run.iter().map(|(one, _)| &one.block)));
            if !strangers.is_empty() {
                let read = self.owners.look_up(client, strangers).await;
                // That may outlast a recovery, which may have undone the blocks and their accounts too.
                if !client.is_canonical(asking.again()).await? {
                    *self = Self::new(client, self.owners.holder, place);
                    continue;
                }
                read?;
            }
            return Ok(self
                .owners
                .rows(client, run.into_iter().map(|(one, bookmark)| (one.block, bookmark))));
        }
    }
}

impl Client {
    /// What a [feed](Self::feed) of `holder` would give for these `blocks`, which the caller has proved to be canonical.
    pub async fn rows_in(&self, holder: Holder, blocks: Vec<Block>) -> Result<Vec<FeedBlock>, Error> {
        self.refuse_institution("read an archive")?;
        let (mut owners, mut bookmarks) = (Owners { holder, membership: Membership::default() }, Vec::new());
        owners.look_up(self, owners.strangers(self, &blocks.iter())).await?;
        for Block { header, .. } in &blocks {
            bookmarks.push(bookmark_of(self, header, header.hash()).await?);
        }
        Ok(owners.rows(self, blocks.into_iter().zip(bookmarks)))
    }
}

impl Owners {
    async fn look_up(&mut self, client: &Client, strangers: Vec<AccountId>) -> Result<(), Error> {
        let Holder::Member(member) = self.holder else { return Ok(()) };
        // A range has no proof, and the word of a sole source would let it pass others' lines off as the member's.
        if let Some(ranges) = self.membership.ranges_for(&strangers).filter(|_| client.only.is_none()) {
            let read = || {
                let reads =
                    Vec::from_iter(ranges.iter().map(|its| client.accounts_among(member, its.clone())));
                stream::iter(reads).buffered(REQUESTS_AT_ONCE).try_collect::<Vec<_>>()
            };
            let found = client.on_canonical_chain(None, read).await?;
            ranges.into_iter().zip(found).for_each(|(range, own)| self.membership.learn_range(range, &own));
        } else if !strangers.is_empty() {
            let read = client.accounts(&strangers, None, Proofs::Checked).await?;
            let are_own = read.accounts.iter().map(|state| state.member == member);
            self.membership.learn_singles(strangers.into_iter().zip(are_own));
        }
        Ok(())
    }

    fn rows(&self, client: &Client, run: impl Iterator<Item = (Block, Bookmark)>) -> Vec<FeedBlock> {
        let is_own = |account| self.is_own(client, account) == Some(true);
        let of_block = |(Block { header, entries }, bookmark)| {
            let rows = entries.iter().flat_map(|entry| Row::all_in(entry, &header, is_own)).collect();
            FeedBlock { height: header.height, bookmark, rows }
        };
        run.map(of_block).collect()
    }

    /// None if the account's member must be looked up first.
    fn is_own(&self, client: &Client, account: AccountId) -> Option<bool> {
        match self.holder {
            Holder::Account(own) => Some(account == own),
            Holder::Member(own) => client
                .network()
                .member_of(account)
                .map(|its| its == own)
                .or_else(|| self.membership.is_own(account)),
        }
    }

    /// The accounts that have effects in `run`, and may or may not be the holder's.
    fn strangers<'a>(
        &self,
        client: &Client,
        run: &(impl Iterator<Item = &'a Block> + Clone),
    ) -> Vec<AccountId> {
        let (mut strangers, is_stranger) =
            (BTreeSet::new(), |account| self.is_own(client, account).is_none());
        for Movement { line, outcome, .. } in run.clone().flat_map(|block| naming(block, is_stranger)) {
            line.effects(outcome, |account| {
                strangers.extend(is_stranger(account).then_some(account));
                false
            });
        }
        let notices = run.clone().flat_map(|block| &block.entries).filter_map(Entry::notice);
        strangers.extend(notices.map(|notice| notice.transfer.from).filter(|first| is_stranger(*first)));
        strangers.into_iter().collect()
    }
}

/// The block's lines that name a `wanted` account. That is far cheaper to tell than their effects.
fn naming(block: &Block, wanted: impl Fn(AccountId) -> bool) -> impl Iterator<Item = Movement<'_>> {
    let all = block.entries.iter().flat_map(|entry| Movement::all_in(entry, &block.header));
    all.filter(move |movement| movement.line.accounts().any(&wanted))
}
