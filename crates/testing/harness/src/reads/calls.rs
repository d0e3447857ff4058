//! The client's calls behind each kind of read.

use switchyard_api::{ReceiptRequest, receipt_request};
use switchyard_client::{Cause, Client, Error, Proofs};
use switchyard_types::*;

use super::Status;
use crate::model::Holding;

/// The latest balance, proved or on the word of the validator of the account's member.
pub async fn balance(
    client: &Client,
    account: AccountId,
    is_proved: bool,
) -> Result<(Height, Holding), Error> {
    let proofs = if is_proved { Proofs::Checked } else { Proofs::Skipped };
    let read = client.accounts(&[account], None, proofs).await?;
    Ok((read.height, read.accounts[0].into()))
}

/// None if the answer is that no block holds the submission.
pub async fn proved_status(
    client: &Client,
    actor: AccountId,
    id: SubmissionId,
) -> Result<Option<Status>, Error> {
    match client.receipt(Scope::Account(actor), &Lookup::Id(id)).await {
        Err(error) if error.is_refusal(Cause::NotFound) => Ok(None),
        receipt => {
            receipt.map(|receipt| Some(Status::new(receipt.height(), receipt.index(), receipt.outcomes())))
        }
    }
}

/// The same, on the word of the validator of the actor's member.
pub async fn trusted_status(
    client: &Client,
    actor: AccountId,
    id: SubmissionId,
) -> Result<Option<Status>, Error> {
    let request = ReceiptRequest {
        scope: Some(receipt_request::Scope::Account(actor.0)),
        lookup: Some(receipt_request::Lookup::Id(id.0.to_vec().into())),
        known_epoch: u64::MAX,
        ..ReceiptRequest::default()
    };
    let validator = crate::holder(client.network().committee(), actor);
    let answer = client.await_answer(validator, client.api(validator)?.get_receipt(request)).await;
    let reply = match answer.ok_or_else(|| Error::Unavailable { detail: "no answer came in time".into() })? {
        Ok(reply) => reply.into_inner(),
        Err(status) if status.code() == tonic::Code::NotFound => return Ok(None),
        Err(status) => return Err(Error::Unavailable { detail: status.message().into() }),
    };
    let Receipt { inclusion: Inclusion { height, entry, .. }, .. } =
        borsh::from_slice(&reply.receipt).map_err(|error| Error::Wrong { detail: error.to_string() })?;
    Ok(Some(Status::new(height, entry.index, &entry.outcomes)))
}
