//! The list of the blocks that a rollback keeps although they were only sealed.

use std::collections::HashMap;

use switchyard_types::{
    CanonicalBlock, Decision, FormatVersion, Frontier, SEALED_BYTES_MAX, SealedBlocks, Undone,
};
use switchyard_user_io::Failure;

use super::super::chains;
use super::super::chains::Asker;
use super::{Findings, sealed_headers};

impl Findings {
    /// Only version 5 has the list, and a rollback never activates it. A motion must have, on the kept chain or a lost one.
    pub(super) fn with_sealed(&self, undone: Undone, base: Frontier) -> Undone {
        let version = undone.version.max(Some(self.signers.version));
        match version >= Some(FormatVersion::V5) {
            true => Undone {
                version,
                sealed: Some(self.sealed_under(base)),
                sole_holders: self.sole_holders(),
                ..undone
            },
            false => undone,
        }
    }

    /// The list shares the proposal's memo with the salvage.
    pub(super) fn room_for_sealed(&self) -> usize {
        let mut versions = self.lost.iter().map(|lost| lost.current().version).chain([self.signers.version]);
        if versions.any(|its| its >= FormatVersion::V5) { SEALED_BYTES_MAX } else { 0 }
    }

    /// Hashes lead down from the base, so a liar's headers add nothing false.
    fn sealed_under(&self, base: Frontier) -> SealedBlocks {
        let headers = self.views.iter().flat_map(sealed_headers);
        let parents: HashMap<_, _> = headers.map(|header| (header.hash(), header.parent)).collect();
        SealedBlocks::under(&base, &self.certified, |block| parents.get(block).copied())
    }

    /// Refuses a rollback whose list has a false block, or leaves out one that it could hold.
    pub async fn require_sealed_listed(&self, asker: Asker<'_>, decision: &Decision) -> Result<(), Failure> {
        let Some(claimed) = decision.undone.signed_sealed().filter(|_| decision.accepts_loss) else {
            return Ok(());
        };
        let known = self.sealed_under(decision.base);
        let mut is_true = claimed.ends_with(&decision.base)
            && claimed.certified <= known.certified
            && (claimed.unlisted == 0 || claimed.listed.len() >= known.listed.len());
        for (height, hash) in claimed.blocks() {
            is_true = is_true
                && match known.at(height) {
                    CanonicalBlock::Only(own) => own == hash,
                    // Validators check these before they seal.
                    CanonicalBlock::ByAncestry => true,
                    CanonicalBlock::ByCertificate => {
                        chains::header(asker, (self.holder, &self.epochs), height)
                            .await
                            .is_some_and(|(header, _)| header.hash() == hash)
                    }
                };
        }
        let message = "it misstates the blocks that were only sealed: propose another decision";
        is_true.then_some(()).ok_or_else(|| Failure::refused("not_borne_out", message))
    }
}
