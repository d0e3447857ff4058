//! One attempt at one validator, for tests of overload.

use bytes::Bytes;
use switchyard_dispatch::{Binding, Request};
use switchyard_types::{Submission, ValidatorId, encode};

use crate::{Client, Confirmation, Error};

impl Client {
    /// Sends a new `submission` to `validator` once, however busy that is. It never waits for credit, tries again or asks another,
    /// and it takes no proof that the receipt's chain is canonical. To pay, use [`Self::submit`].
    #[doc(hidden)]
    pub async fn offer(
        &self,
        submission: &Submission,
        validator: ValidatorId,
    ) -> Result<Confirmation, Error> {
        self.checked_link(validator)?;
        let bytes = Bytes::copy_from_slice(&encode(submission));
        let ticket = self
            .streams()
            .send(Request { bytes, validator, binding: Binding::Offer, timeout: self.timeout }, None);
        ticket.answer().await.and_then(|receipt| receipt.if_for(&submission.content)).map_err(|setback| {
            Error::Unknown { last: setback.cause(), detail: format!("validator {validator} {setback}") }
        })
    }
}
