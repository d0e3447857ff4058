//! Tells ahead of execution which submissions no block could include.

use switchyard_types::*;

use crate::Ledger;
use crate::admission::{check_fence, is_of_generation};

impl Ledger {
    /// Why the submission would be left out at the certified height, if its terms have lapsed or its key lacks
    /// authority. What has only been executed may be undone, and so plays no part. It reads no disk, and so does not
    /// tell whether it is a retry.
    pub fn junk_fate(&self, submission: &Submission) -> Option<Fate> {
        let (certified, content) = (self.certified_version(), &submission.content);
        if !is_of_generation(content, &certified.outline.governance.epoch) {
            return Some(Fate::OtherGeneration);
        }
        if certified.header.time > content.last_time() {
            return Some(Fate::Late);
        }
        let authority = self.state.authorise(submission, &certified.outline.governance, |id| self.holder(id));
        authority.err().or_else(|| check_fence(content, |id| self.account(id)).err())
    }
}
