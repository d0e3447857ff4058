//! Tells ahead of execution which submissions no block could include.

use switchyard_types::limits::ID_LATE_MAX;
use switchyard_types::*;

use crate::Ledger;

impl Ledger {
    /// Why the submission would be left out, if its window has passed at the certified height or its key lacks
    /// authority in the newest executed state. It reads no disk, and so does not tell whether it is a retry.
    pub fn junk_fate(&self, submission: &Submission) -> Option<Fate> {
        let is_late = self.certified().time > submission.content.id.time() + ID_LATE_MAX;
        if is_late { Some(Fate::Late) } else { self.state.authorise(submission).err() }
    }
}
