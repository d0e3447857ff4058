//! What a read waits for: the word of a quorum, given after the read arrived, that this validator's chain stands, and
//! perhaps that it has reached the latest block.

use switchyard_api::{CHECKS_FRESHNESS_HEADER, Cause, FreshnessReply, FreshnessRequest, Refusal};
use switchyard_types::{Height, Nonce};
use tonic::Request;

use super::questions::Attested;
use crate::context::Context;

/// Who sees to it that a read of the past is of a chain that stands.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Checker {
    Validator,
    /// One proof serves many of its reads, so none of them need wait.
    Client,
}

impl Checker {
    pub fn of<T>(request: &Request<T>) -> Self {
        if request.metadata().contains_key(CHECKS_FRESHNESS_HEADER) { Self::Client } else { Self::Validator }
    }
}

pub async fn freshness(context: &Context, request: FreshnessRequest) -> Result<FreshnessReply, Refusal> {
    let attested = context.prove_standing(Some(context.nonce(&request.nonce)?)).await?;
    Ok(FreshnessReply { proof: attested.proof().into(), epoch: attested.epoch.0 })
}

impl Context {
    /// The state at this height or later holds all that any validator had acknowledged before the call.
    pub(crate) async fn fresh_height(&self) -> Result<Height, Refusal> {
        Ok(self.prove_latest(None).await?.height)
    }

    pub(super) async fn prove_latest(&self, nonce: Option<Nonce>) -> Result<Attested, Refusal> {
        self.freshness.ask(nonce, true).await.ok_or_else(|| {
            self.refusal(Cause::Behind, "this validator is catching up, or is not in touch with a quorum")
        })
    }

    /// Refuses a read of the past if a recovery may have given up this validator's chain.
    pub(crate) async fn require_standing(&self, checker: Checker) -> Result<(), Refusal> {
        match checker {
            Checker::Validator => self.prove_standing(None).await.map(drop),
            Checker::Client => Ok(()),
        }
    }

    async fn prove_standing(&self, nonce: Option<Nonce>) -> Result<Attested, Refusal> {
        let _turn = self.turns.proofs.turn(self, 1).await?;
        self.freshness.ask(nonce, false).await.ok_or_else(|| {
            self.refusal(Cause::Behind, "this validator hears too few peers to know that its chain stands")
        })
    }

    pub(super) fn nonce(&self, bytes: &[u8]) -> Result<Nonce, Refusal> {
        bytes.try_into().map(Nonce).map_err(|_| self.refusal(Cause::Malformed, "a nonce has 16 bytes"))
    }
}
