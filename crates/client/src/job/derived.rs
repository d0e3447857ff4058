//! The names that follow from a job's own: that of its retry, and that of its rest after the upgrade.
//!
//! Such a name is safe only because its sender has just read what it rests on. Written by hand it rests on nothing, and
//! after a loss it would pay beside the job itself. So a caller can continue what has begun under it, and begin nothing.

use switchyard_crypto::HashDomain;
use switchyard_types::limits::NAME_BYTES_MAX;
use switchyard_types::*;

use crate::names::history_unknown;
use crate::{Client, Error};

const AGAIN: HashDomain = HashDomain::new("switchyard 1 again");
const REFUSED: &str = "+refused";
const REST: &str = "+rest";

/// The name under which the refused lines of the job `label` are paid.
pub fn refused_label(label: &str) -> String {
    derived_label(label, REFUSED)
}

pub(super) fn rest_label(label: &str) -> String {
    derived_label(label, REST)
}

fn derived_label(label: &str, ending: &str) -> String {
    let longer = Some(format!("{label}{ending}")).filter(|label| label.len() <= NAME_BYTES_MAX);
    longer.unwrap_or_else(|| format!("{:.32}{ending}", hex::encode(AGAIN.hash(label.as_bytes()).0)))
}

/// Why a caller cannot begin a job under `label`, if it cannot.
pub(super) fn reservation_of(label: &str) -> Option<Error> {
    let reason = "a new name of your own cannot end in +refused or +rest, so nothing was sent. Run the payment again under \
                  its first name, and retry it if it is still refused. For that, add --retry or --only-refused to a command";
    (label.ends_with(REFUSED) || label.ends_with(REST))
        .then(|| SubmissionError::Inconsistent { reason }.into())
}

impl Client {
    /// Fails if a submission that the caller has signed would begin a job under a derived name.
    pub(crate) async fn require_own_name(&self, content: &Content) -> Result<(), Error> {
        let Some(Name { label, job, .. }) = &content.name else { return Ok(()) };
        let Some(reserved) = reservation_of(label) else { return Ok(()) };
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
