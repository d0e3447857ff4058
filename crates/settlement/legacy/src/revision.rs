//! The revised rules of version 2, which release 0.6.0 brought.
//!
//! Blocks of earlier releases must execute as they did, so the rules hold from the first block of version 2 whose
//! proposal asks for [them](Rules::Revised), and then for good. Only the state says so, and clients do not read it.
//! A rollback that that release accepted outdates ids in version 1 as well.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::formats::*;
use crate::names::OrderQuota;
use crate::rollbacks;
use crate::state::State;

/// The state that the revised rules keep.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Revised {
    /// Ids from before this time may have been signed for a chain that the members have given up.
    ids_from: Timestamp,
    pub orders: OrderQuota,
}

/// It ends an outline, and has no bytes there until the rules hold.
#[derive(Clone, Default)]
pub struct Revision(pub Option<Revised>);

impl BorshSerialize for Revision {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.iter().try_for_each(|revised| revised.serialize(writer))
    }
}

impl BorshDeserialize for Revision {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut rest = Vec::new();
        reader.read_to_end(&mut rest)?;
        (!rest.is_empty()).then(|| borsh::from_slice(&rest)).transpose().map(Self)
    }
}

impl State {
    pub fn revised(&self) -> Option<&Revised> {
        self.added.revision.0.as_ref().filter(|_| self.version() >= FormatVersion::V2)
    }

    /// Opens a block of `proposal`, whose time is `now`.
    pub fn revise(&mut self, proposal: &Proposal, now: Timestamp) {
        let is_due = self.version() >= FormatVersion::V2 || rollbacks::accepted_at(proposal).is_some();
        if proposal.rules() == Rules::Revised && is_due {
            self.added.revision.0.get_or_insert_default();
        }
        let Some(Revised { ids_from, .. }) = &mut self.added.revision.0 else { return };
        match rollbacks::accepted_at(proposal) {
            Some(rank) if proposal.time == Timestamp(0) => *ids_from = rank,
            // An id that is dated by this block has its millisecond.
            Some(_) => *ids_from = Timestamp(now.0 - now.0 % 1000),
            // No leader may date a block so far back, so that rank is no time. It must not stop payments.
            None if *ids_from > now + ID_EARLY_MAX && !proposal.round.is_decided() => {
                *ids_from = Timestamp(0)
            }
            None => {}
        }
    }

    /// Whether it may rest on blocks that have been given up: it is tied to another era, or is from before the members last
    /// accepted a rollback. A validator's own requests rest on no block.
    pub fn is_outdated(&self, Content { id, action, .. }: &Content) -> bool {
        (self.added.revision.0.as_ref())
            .is_some_and(|revised| id.time() < revised.ids_from || !suits(id, self.governance.epoch.era))
            && matches!(action, Action::Transfers(_) | Action::Member { .. })
    }
}
