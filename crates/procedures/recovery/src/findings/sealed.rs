//! The list of the blocks that a rollback keeps although they were only sealed.

use std::collections::HashMap;

use switchyard_types::{CanonicalBlock, Decision, Frontier, SealedBlocks};
use switchyard_user_io::Failure;

use super::super::chains;
use super::super::chains::Asker;
use super::{Findings, sealed_headers};

impl Findings {
    /// Hashes lead down from the base, so a liar's headers add nothing false.
    pub(super) fn sealed_under(&self, base: Frontier) -> SealedBlocks {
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
