//! The client's calls behind each kind of read. Each is proved, or on the word of the validator of the account's member.

use switchyard_client::{Client, Error, PaymentStatus, Proofs};
use switchyard_types::*;

use super::Status;
use crate::model::Holding;

fn proofs(is_proved: bool) -> Proofs {
    if is_proved { Proofs::Checked } else { Proofs::Skipped }
}

pub async fn balance(
    client: &Client,
    account: AccountId,
    is_proved: bool,
) -> Result<(Height, Holding), Error> {
    let (height, state) = client.latest_account(account, proofs(is_proved)).await?;
    Ok((height, state.into()))
}

/// None if the answer is that no block holds the submission.
pub async fn status(
    client: &Client,
    actor: AccountId,
    id: SubmissionId,
    is_proved: bool,
) -> Result<Option<Status>, Error> {
    Ok(match client.payment_status(actor, id, proofs(is_proved)).await? {
        PaymentStatus::Final { height, index, outcomes } => Some(Status::new(height, index, &outcomes)),
        PaymentStatus::Pending | PaymentStatus::Expired => None,
    })
}
