//! Which chain an archive's reader believes. Every list of handoffs in it counts, whether or not the index names it.
//!
//! An archiver whose chain a recovery has given up halts, and cannot list the canonical chain. It leaves the proof of that
//! recovery as a note, so that readers stop believing the undone blocks at once.

use switchyard_types::{Approved, Decision, EpochChain, ProofError};

use crate::format::{HANDOFFS, Lineage, Object, unseal};
use crate::{ArchiveError, Store, in_order};

const NOTES: &str = "recoveries";
const AT_ONCE: usize = 16;

type Shown = (EpochChain, Option<Approved<Decision>>);

pub(crate) struct Belief {
    pub epochs: EpochChain,
    /// Chains with a recovery that may have given up blocks of that one. Only a checkpoint can say whether it has.
    pub rivals: Vec<EpochChain>,
}

impl Store {
    /// It writes two copies. Readers pass over a damaged note, which anybody could have added.
    pub fn note_recoveries(
        &self,
        canonical: &EpochChain,
        decision: Option<Approved<Decision>>,
    ) -> Result<(), ArchiveError> {
        let lineage = Lineage { handoffs: canonical.handoffs().clone(), decision };
        let Some(newest) = canonical.handoffs().recoveries().next_back() else { return Ok(()) };
        let write =
            |copy| self.write(&format!("{NOTES}/{}-{copy}", newest.header.hash()), &lineage).map(drop);
        write(1).or(write(2))
    }

    /// What one who `knows` these epochs believes, where the index has `listed` some. It adds the objects that it passes
    /// over to the `flaws`.
    pub(crate) fn belief(
        &self,
        known: &EpochChain,
        listed: Option<&Object>,
        flaws: &mut Vec<ArchiveError>,
    ) -> Result<Belief, ArchiveError> {
        let mut names = Vec::from_iter(self.objects_in(HANDOFFS)?.into_keys().rev());
        names.extend(self.objects_in(NOTES)?.into_keys());
        names.retain(|name| listed.is_none_or(|listed| listed.name != *name));
        let names = listed.map(|listed| listed.name.clone()).into_iter().chain(names);
        let read = |name: String| (self.require(&name).and_then(|bytes| unseal(&name, &bytes)), name);
        let (mut epochs, mut all) = (known.clone().unpinned(), Vec::<Shown>::new());
        in_order(names, AT_ONCE, read, |(lineage, name)| {
            match lineage.map(|Lineage { handoffs, decision }| (epochs.branch(&handoffs), decision)) {
                Ok((Ok(theirs), decision)) => {
                    all.push((theirs, decision));
                    heed(&mut epochs, &all[all.len() - 1]);
                }
                // A quorum has signed that.
                Ok((Err(error @ ProofError::NewerFormat { .. }), _)) => {
                    return Err(ArchiveError::unproved(&name, error));
                }
                Ok((Err(error), _)) => flaws.push(ArchiveError::unproved(&name, error)),
                Err(error) if error.is_about_an_object() => flaws.push(error),
                Err(error) => return Err(error),
            }
            Ok(())
        })?;
        // A later one may be the chain that an earlier one leads on from.
        all.iter().for_each(|shown| heed(&mut epochs, shown));
        // Between unrelated recoveries, only the reader's own knowledge chooses, since nobody signs the index.
        let is_rival = |(theirs, decision): &Shown| {
            epochs.has_missed_a_recovery_of(theirs)
                && !theirs.has_missed_a_recovery_of(known)
                && (theirs.has_every_era_of(known) || known.is_reached_by(theirs, decision.as_ref()))
        };
        Ok(Belief { rivals: all.into_iter().filter(is_rival).map(|(theirs, _)| theirs).collect(), epochs })
    }
}

/// Goes over to `theirs` if that is proved to be canonical, and otherwise follows it as far as it leads on.
fn heed(own: &mut EpochChain, (theirs, decision): &Shown) {
    if own.gives_way_to(theirs, decision.as_ref()) && !own.has_twin_in(theirs) {
        *own = theirs.clone();
    } else {
        _ = theirs
            .handoffs()
            .after(own.current().config.number)
            .iter()
            .try_for_each(|handoff| own.extend(handoff));
    }
}
