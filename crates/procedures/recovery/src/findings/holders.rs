//! Whether the newest backup could be a forgery. Whoever holds replaced keys can certify any block of their time, and if every
//! disk is older than the replacement, no later header is left to tell.

use switchyard_node::survey::View;
use switchyard_types::{EpochChain, Height, ValidatorId};
use switchyard_user_io::Failure;

use super::{Findings, list, sealed_headers};

impl Findings {
    /// The members that hold the certified block, if only replaced keys prove it and all of those members could be lying.
    pub(super) fn sole_holders(&self) -> Vec<ValidatorId> {
        let (block, Ok(signers)) = (self.certified.hash(), self.epochs.signers(self.certified.epoch)) else {
            return Vec::new();
        };
        let is_pinned = |lost: &EpochChain| {
            lost.has_every_era_of(&self.epochs)
                && lost.handoffs().iter().any(|its| [its.header.hash(), its.header.parent].contains(&block))
        };
        let doubting = self.lost.iter().filter(|lost| lost.can_retired_keys_certify(&signers));
        let Some(liars_max) = doubting.filter(|lost| !is_pinned(lost)).map(EpochChain::liars_max).max()
        else {
            return Vec::new();
        };
        let has_it = |view: &View| {
            view.engine.frontier.block == block || sealed_headers(view).any(|header| header.parent == block)
        };
        let witnesses = self.those(has_it);
        match () {
            _ if self.certified.height == Height(0) || witnesses.len() > liars_max => Vec::new(),
            _ if witnesses.is_empty() => vec![self.holder],
            _ => witnesses,
        }
    }

    pub fn require_witnesses(&self) -> Result<(), Failure> {
        let (holders, height) = (self.sole_holders(), self.certified.height);
        if holders.is_empty() {
            return Ok(());
        }
        let message = format!(
            "only keys that were replaced later have certified block {height}, and too few members hold it to rule out a \
             forgery: {}. Bring back a newer disk or more backups, or go --without those members. If the others trust \
             their backups, propose with --trust-backups, and the decision names that risk",
            list(&holders)
        );
        Err(Failure::not_now("unproved", message).with("validators", holders))
    }
}
