//! An archiver whose chain a recovery has given up halts, and cannot list the chain that stands. It leaves the proof of that
//! recovery beside the index, so that readers stop believing the undone blocks at once.

use switchyard_types::*;

use crate::format::{Lineage, unseal};
use crate::{Archive, ArchiveError, Store};

const FOLDER: &str = "recoveries";

/// How the names of the notes begin whose newest recovery this is.
fn stem_of(recovery: &Handoff) -> String {
    format!("{FOLDER}/{}", recovery.header.hash())
}

impl Store {
    pub fn note_recoveries(
        &self,
        standing: &EpochChain,
        decision: Option<Approved<Decision>>,
    ) -> Result<(), ArchiveError> {
        let lineage = Lineage { handoffs: standing.handoffs().clone(), decision };
        let newest = standing.handoffs().recoveries().next_back();
        newest.map_or(Ok(()), |recovery| self.write(&stem_of(recovery), &lineage).map(drop))
    }
}

impl Archive {
    /// Less the blocks that the noted recoveries have given up. None if that leaves nothing.
    pub fn after_noted_recoveries(self) -> Result<Option<Self>, ArchiveError> {
        let keep = |rest: Option<Self>, noted| rest.map_or(Ok(None), |rest| rest.kept_by(&noted));
        self.noted_recoveries()?.into_iter().try_fold(Some(self), keep)
    }

    /// The chains that stand in place of the index's, by the notes.
    pub fn noted_recoveries(&self) -> Result<Vec<EpochChain>, ArchiveError> {
        let mut chains = Vec::new();
        for name in self.store.objects_in(FOLDER)?.into_keys() {
            // The index has overtaken such a note, so damage to it must stop nobody.
            if self.epochs.handoffs().recoveries().any(|its| name.starts_with(&stem_of(its))) {
                continue;
            }
            let Lineage { handoffs, decision } = unseal(&name, &self.store.require(&name)?)?;
            let noted =
                self.epochs.branch(&handoffs).map_err(|error| ArchiveError::unproved(&name, error))?;
            chains.extend(self.epochs.gives_way_to(&noted, decision.as_ref()).then_some(noted));
        }
        Ok(chains)
    }
}
