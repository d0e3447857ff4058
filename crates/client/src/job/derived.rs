//! The names that follow from a job's own: that of its retry, and that of its rest after the upgrade.
//!
//! Such a name is safe only because its sender has just read what it rests on. Written by hand it rests on nothing, and
//! after a rollback it would pay beside the job itself. So a caller can continue what has begun under it, and begin nothing.

use switchyard_types::{Content, Name, NameState, SubmissionError, is_derived_label};

use crate::names::history_unknown;
use crate::{Cause, Client, Error};

/// Why a caller cannot begin a job under `label`, if it cannot.
pub(super) fn reservation_of(label: &str) -> Option<Error> {
    let reason = "a new name of your own cannot end in +refused or +rest, so nothing was sent. Run the payment again under \
                  its first name, and retry it if it is still refused. For that, add --retry or --only-refused to a command";
    is_derived_label(label).then(|| SubmissionError::Inconsistent { reason }.into())
}

impl Client {
    /// Fails if a submission that the caller has signed would begin a job under a derived name, or one that a former
    /// issuer has used.
    pub(crate) async fn require_own_name(&self, content: &Content) -> Result<(), Error> {
        let Some(Name { label, job, .. }) = &content.name else { return Ok(()) };
        let mut reserved = reservation_of(label);
        if reserved.is_none() && content.lines().any(|line| line.changes_supply()) {
            reserved = match Box::pin(self.require_no_unnoted_issue(label, &content.action)).await {
                Err(error)
                    if !matches!(
                        error,
                        Error::Refused { cause: Cause::Used | Cause::HistoryUnknown, .. }
                    ) =>
                {
                    return Err(error);
                }
                free => free.err(),
            };
        }
        let Some(reserved) = reserved else { return Ok(()) };
        let states = Box::pin(self.name_states(label, Some(job), &[content.scope()])).await?;
        match states[0] {
            // No block can include it any more, and only the validators can say whether one has.
            _ if content.terms.generation != Some(self.generation().mark()) => Ok(()),
            NameState::Unused => Err(reserved),
            NameState::HistoryUnknown => Err(history_unknown()),
            NameState::Job(_) | NameState::Closed(_) => Ok(()),
        }
    }
}
