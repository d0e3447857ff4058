//! Keeps two lists that are started at once under one name from each paying in part.
//!
//! The ledger keeps names by payer, so it would let each payer go to whichever list reached it first. A job therefore
//! first claims all its payers, each with a transfer of nothing to itself, which the ledger refuses but remembers.
//! It pays only once it holds every claim, and of two lists with a payer in common at most one can.

use std::sync::Arc;

use indicatif::ProgressBar;
use switchyard_client::Cause;
use switchyard_crypto::HashDomain;
use switchyard_types::*;

use super::{Earlier, Job, Keys, Purpose};
use crate::failure::Failure;

const CLAIM: HashDomain = HashDomain::new("switchyard 1 claim");
/// So many claims go one at a time, in an order that rival lists share. Rivals then nearly always meet at one
/// payer, and the loser stops before it has taken another from the winner.
pub(super) const CLAIMS_IN_TURN: usize = 8;

fn claim_of(payer: AccountId) -> Transfer {
    Transfer { from: payer, to: payer, amount: 0, reference: String::new() }
}

/// Such a transfer is no attempt to pay.
pub fn is_claim(transfer: &Transfer) -> bool {
    *transfer == claim_of(transfer.from)
}

impl Job {
    /// A payer that is refused for its key, or is out of names, cannot pay either, and holds up no other.
    pub async fn claim(&self, keys: &Arc<Keys>) -> Result<(), Failure> {
        let (mut payers, label): (Vec<_>, _) = (self.payers().collect(), &self.name.label);
        payers.sort_by_cached_key(|payer| CLAIM.hash_value(&(label, payer)).0);
        let name =
            Name { label: format!("claim {:.32}", hex::encode(CLAIM.hash_value(label).0)), ..self.name };
        let claims = payers.into_iter().map(claim_of).collect();
        let job = Arc::new(Self::of(self.client.clone(), name, claims, Purpose::Claim));
        let results = job.run(keys, Earlier::default(), &ProgressBar::hidden()).await;
        match results.stopped_by.filter(|error| !error.is_refusal(Cause::OutOfNames)) {
            None => Ok(()),
            Some(error) if error.is_refusal(Cause::Conflict) => Err(Failure::refused(
                "conflict",
                format!(
                    "a file with other contents has been started under the name {label:?}, so nothing in this one \
                     was paid. See what that job reports before you give this one a new name"
                ),
            )),
            Some(error) => Err(Failure::not_now(
                "unavailable",
                format!("this run has sent no payment: {error}. Run it again with --name {label}"),
            )),
        }
    }
}
