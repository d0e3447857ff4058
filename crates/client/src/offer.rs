//! One attempt at one validator, for tests of overload.

use switchyard_types::*;

use crate::setback::Setback;
use crate::{Client, Confirmation, Error};

impl Client {
    /// Sends a new `submission` to `validator` once, however busy that is. It never waits for a turn, tries again or asks another,
    /// and it takes no proof that the receipt's chain stands. To pay, use [`Self::submit`].
    #[doc(hidden)]
    pub async fn offer(
        &self,
        submission: &Submission,
        validator: ValidatorId,
    ) -> Result<Confirmation, Error> {
        let link = self.checked_link(validator)?;
        let (_bound, ticket) = (link.bound_calls.clone(), link.send(encode(submission).into()));
        let setback = match tokio::time::timeout(self.timeout, ticket.answer()).await {
            Ok(Ok(receipt)) if receipt.is_for(&submission.content) => return Ok(receipt),
            Ok(Ok(_)) => Setback::lie("the receipt is that of another submission"),
            Ok(Err(setback)) => setback,
            Err(_) => Setback::unreachable("it has not answered"),
        };
        Err(Error::Unknown { last: setback.cause(), detail: format!("validator {validator} {setback}") })
    }
}
