//! Tells ahead of execution which submissions no block could include.

use switchyard_types::limits::ID_LATE_MAX;
use switchyard_types::*;

use crate::Ledger;

impl Ledger {
    /// Why the submission would be left out at the certified height, if its window has passed or its key lacks
    /// authority. What has only been executed may be undone, and so plays no part. It reads no disk, and so does not
    /// tell whether it is a retry.
    pub fn junk_fate(&self, submission: &Submission) -> Option<Fate> {
        let certified = self.certified_version();
        if certified.header.time > submission.content.id.time() + ID_LATE_MAX {
            return Some(Fate::Late);
        }
        self.state.authorise(submission, &certified.outline.governance, |id| self.holder(id)).err()
    }
}
