//! The feed that checks whole blocks, so that no validator's word is needed for what is not in them.

use std::collections::{BTreeSet, HashMap};

use switchyard_types::*;

use super::{FeedBlock, Place};
use crate::{Bookmark, Client, Error, FinalBlock, Follower, Holder, Movement, Proofs, Row};

pub(super) struct ByBlocks {
    holder: Holder,
    follower: Follower,
    /// Of accounts that the genesis does not list. An account never changes its member.
    members: HashMap<AccountId, ValidatorId>,
}

impl ByBlocks {
    pub fn new(client: &Client, holder: Holder, place: &Place) -> Self {
        Self {
            holder,
            follower: client.follow_after(place.next, place.last.clone()),
            members: HashMap::new(),
        }
    }

    pub async fn next(&mut self, client: &Client, place: &Place) -> Result<Vec<FeedBlock>, Error> {
        loop {
            let mut run = self.follower.next().await?;
            run.retain(|(one, _)| one.block.header.height <= place.until);
            let (asking, strangers) = (client.asking(), self.strangers(client, &run));
            if !strangers.is_empty() {
                let read = client.accounts(&strangers, None, Proofs::Checked).await;
                // That may outlast a recovery, which may have undone the blocks and their accounts too.
                if !client.stands(asking.again()).await? {
                    *self = Self::new(client, self.holder, place);
                    continue;
                }
                self.members
                    .extend(strangers.into_iter().zip(read?.accounts.iter().map(|state| state.member)));
            }
            let is_own = |account| self.is_own(client, account) == Some(true);
            let of_block = |(FinalBlock { block, .. }, bookmark)| {
                let rows = block
                    .entries
                    .iter()
                    .flat_map(|entry| Row::all_in(entry, &block.header, is_own))
                    .collect();
                FeedBlock { height: block.header.height, bookmark, rows }
            };
            return Ok(run.into_iter().map(of_block).collect());
        }
    }

    /// None if the account's member must be looked up first.
    fn is_own(&self, client: &Client, account: AccountId) -> Option<bool> {
        Some(match self.holder {
            Holder::Account(own) => account == own,
            Holder::Member(own) => {
                client.network().member_of(account).or_else(|| self.members.get(&account).copied())? == own
            }
        })
    }

    /// The accounts that have effects in `run`, and may or may not be the holder's.
    fn strangers(&self, client: &Client, run: &[(FinalBlock, Bookmark)]) -> Vec<AccountId> {
        let (mut strangers, is_stranger) =
            (BTreeSet::new(), |account| self.is_own(client, account).is_none());
        for Movement { line, outcome, .. } in run.iter().flat_map(|(one, _)| naming(&one.block, is_stranger))
        {
            line.effects(outcome, |account| {
                strangers.extend(is_stranger(account).then_some(account));
                false
            });
        }
        let notices = run.iter().flat_map(|(one, _)| &one.block.entries).filter_map(Entry::notice);
        strangers.extend(notices.map(|notice| notice.transfer.from).filter(|first| is_stranger(*first)));
        strangers.into_iter().collect()
    }
}

/// The block's lines that name a `wanted` account. That is far cheaper to tell than their effects.
fn naming(block: &Block, wanted: impl Fn(AccountId) -> bool) -> impl Iterator<Item = Movement<'_>> {
    let all = block.entries.iter().flat_map(|entry| Movement::all_in(entry, &block.header));
    all.filter(move |movement| movement.line.accounts().any(&wanted))
}
