//! The end of the old rules: one empty block that ends the epoch, and the state that version 3 starts from.

use std::sync::Arc;

use crate::Ledger;
use crate::formats::*;
use crate::governance::Governance;
use crate::memo::{ID_MEMO_BYTES, NameMemo};
use crate::names::NamePage;
use crate::register::Stamp;
use crate::rollbacks::next_account;
use crate::state::State;

/// What the old ledger leaves to its successor. Quotas and rations are not part of it, and start afresh.
pub struct Estate<'a> {
    /// The last block of the old versions. Its state root is for the successor to fill in.
    pub header: Header,
    state: &'a State,
    next_account: u32,
}

impl Ledger {
    /// Executes a proposal of version 3, whose submissions are all left for the next epoch. There is no estate, and no
    /// block, if one of its ancestors has ended the epoch already. The successor must take the commit of this block.
    pub fn bequeath(&mut self, proposal: &Proposal) -> Option<Estate<'_>> {
        let is_open = self.go_back_to(proposal.parent);
        self.reach(proposal, true);
        let (state, parent) = (&self.state, &self.newest().header);
        is_open.then(|| Estate {
            header: last_header(state, parent, proposal),
            state,
            next_account: next_account(proposal),
        })
    }
}

fn last_header(state: &State, parent: &Header, proposal: &Proposal) -> Header {
    let (ended, parent_hash) = (&state.governance.epoch, parent.hash());
    let stamp = Stamp { height: parent.height.next(), time: parent.time.max(proposal.time) };
    let mut next = Governance::clone(&state.governance);
    (next.epoch.version, next.epoch.operators) = (FormatVersion::V3, state.operators().to_vec());
    next.begin_epoch(ended, stamp, &parent_hash, proposal);
    // Release 0.7.0 applied none of this, and made no rollback that names version 4.
    if let Some(rollback) = proposal.rollback().filter(|rollback| rollback.version >= Some(FormatVersion::V4))
    {
        next.epoch.take_rollback(&rollback, stamp.height);
        next.epoch.suspend_for(&rollback, ended.version, stamp.height);
    }
    next.epoch.follow(ended, &parent_hash, proposal);
    Header {
        height: stamp.height,
        parent: parent_hash,
        epoch: ended.number,
        time: stamp.time,
        sequence: proposal.sequence,
        part: 0,
        entries: 0,
        transfers: 0,
        entries_root: Leaves::default().into_tree().root(),
        state_root: Digest::ZERO,
        motions: next.motions,
        pending_switch: next.pending_switch,
        epoch_ending: false,
        protocol: (ended.version >= FormatVersion::V2).then(|| ended.protocol.clone()),
        generation: None,
        extensions: Extensions::default(),
        next_epoch: Some(Box::new(next.epoch)),
    }
}

impl Estate<'_> {
    /// If the block is a recovery that accepts a rollback, the numbers that it retires come last.
    pub fn accounts(&self) -> impl Iterator<Item = switchyard_types::Account> {
        let accounts = &self.state.accounts;
        let ids = (0..accounts.count.max(self.next_account)).map(AccountId);
        ids.map(|id| accounts.get(id).unwrap_or(Account::RETIRED).into())
    }

    /// The memos of the remembered ids, oldest first, each with the height and the time of its block.
    pub fn ids(&self) -> impl Iterator<Item = ([u8; ID_MEMO_BYTES], Height, Timestamp)> {
        let (ids, extent) = (&self.state.ids, self.state.ids.extent());
        (extent.first..extent.end).map(|position| {
            let Stamp { height, time } = ids.stamp(position);
            (*ids.memo(position), height, time)
        })
    }

    /// The pages of the book that the shelf may lack, with the number of the first. The last one is open. They end with
    /// the names that version 1's register still holds.
    pub fn name_pages(&self) -> (u64, Vec<Arc<NamePage>>) {
        let (register, held) = (&self.state.names, self.state.names.extent());
        let (first, mut pages) = self.state.book.pages_in_memory();
        let mut open = Arc::unwrap_or_clone(pages.pop().expect("there is always an open page"));
        for position in held.first..held.end {
            let memo = NameMemo(*register.memo(position));
            // A name that had lapsed may have been used again, and then only its newest use binds.
            let binds = register.newest(memo.key(), &held) == Some(position);
            while binds && !open.add(memo.key(), &memo.record(register.stamp(position), None)) {
                let next = NamePage::after(open.digest());
                pages.push(Arc::new(std::mem::replace(&mut open, next)));
            }
        }
        pages.push(Arc::new(open));
        (first, pages)
    }

    /// False if the book is sure to lack no name, because no block has included one.
    pub fn may_lack_names(&self) -> bool {
        self.state.names.extent().end > 0 || self.state.book.end().open_bytes > 0
    }

    /// An order has no further payer, so its name can be lost only by leaving version 1's register.
    pub fn may_lack_names_of_orders(&self) -> bool {
        self.state.names.extent().first > 0
    }
}
