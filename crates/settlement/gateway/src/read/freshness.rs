//! What a read waits for: the word of a quorum, given after the read arrived, that this validator's chain is canonical, and
//! perhaps that it has reached the latest block.

use std::sync::Arc;

use bytes::Bytes;
use switchyard_api::{
    CHECKS_FRESHNESS_HEADER, Cause, FreshnessReply, FreshnessRequest, LatestBlock,
    NO_QUORUM_FOR_CANONICAL_CHAIN, NO_QUORUM_FOR_LATEST, Refusal,
};
use switchyard_types::{Digest, Handoff, Height, Nonce};
use tonic::Request;

use super::accounts::finality;
use super::questions::Attested;
use super::quotas::Quota;
use crate::context::Context;
use crate::room::Caller;

/// Who sees to it that a read of the past is of a canonical chain.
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

pub async fn freshness(
    context: &Arc<Context>,
    caller: &Caller,
    request: FreshnessRequest,
) -> Result<FreshnessReply, Refusal> {
    let leaf = match &request.root[..] {
        [] => context.nonce(&request.nonce)?.leaf(),
        root => {
            Digest(root.try_into().map_err(|_| context.refusal(Cause::Malformed, "a root has 32 bytes"))?)
        }
    };
    let attested = if request.latest {
        let _turn = context.turn(caller, Quota::Proofs, 1).await?;
        context.prove_latest(Some(leaf)).await?
    } else {
        context.prove_canonical(caller, Some(leaf)).await?
    };
    Ok(FreshnessReply { proof: attested.proof().into(), epoch: attested.epoch.0, height: attested.height.0 })
}

impl Context {
    /// The state at this height or later holds all that any validator had acknowledged before the call.
    pub(crate) async fn fresh_height(&self) -> Result<Height, Refusal> {
        Ok(self.prove_latest(None).await?.height)
    }

    pub(super) async fn prove_latest(&self, leaf: Option<Digest>) -> Result<Attested, Refusal> {
        self.freshness.ask(leaf, true).await.ok_or_else(|| self.refusal(Cause::Behind, NO_QUORUM_FOR_LATEST))
    }

    /// What `read` finds at the height that it is given or at a later one, and the proof for `nonce` that this is fresh.
    pub(super) async fn read_latest<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        nonce: Option<Nonce>,
        read: impl Fn(Height) -> F,
    ) -> Result<(T, Bytes), Refusal> {
        loop {
            let attested = self.prove_latest(nonce.map(|nonce| nonce.leaf())).await?;
            let found = read(attested.height).await?;
            if nonce.is_none() {
                return Ok((found, Bytes::new()));
            }
            // The attestations count only in the era in which they were gathered.
            if !self.view.handoffs().after(attested.epoch).iter().any(Handoff::begins_era) {
                return Ok((found, attested.proof().into()));
            }
        }
    }

    /// For a read of the ledger at `height`. The caller adds the proof of freshness.
    pub(super) async fn latest_block(self: &Arc<Self>, height: Height) -> Result<LatestBlock, Refusal> {
        self.catch_up(height).await?;
        let finality = if height == Height(0) { Bytes::new() } else { finality(self, height).await? };
        Ok(LatestBlock { height: height.0, finality, freshness: Bytes::new() })
    }

    /// Refuses a read of the past if a recovery may have given up this validator's chain.
    pub(crate) async fn require_canonical(
        self: &Arc<Self>,
        caller: &Caller,
        checker: Checker,
    ) -> Result<(), Refusal> {
        match checker {
            Checker::Validator => self.prove_canonical(caller, None).await.map(drop),
            Checker::Client => Ok(()),
        }
    }

    async fn prove_canonical(
        self: &Arc<Self>,
        caller: &Caller,
        leaf: Option<Digest>,
    ) -> Result<Attested, Refusal> {
        let _turn = self.turn(caller, Quota::Proofs, 1).await?;
        self.freshness
            .ask(leaf, false)
            .await
            .ok_or_else(|| self.refusal(Cause::Behind, NO_QUORUM_FOR_CANONICAL_CHAIN))
    }

    pub(super) fn nonce_if_any(&self, bytes: &[u8]) -> Result<Option<Nonce>, Refusal> {
        (!bytes.is_empty()).then(|| self.nonce(bytes)).transpose()
    }

    fn nonce(&self, bytes: &[u8]) -> Result<Nonce, Refusal> {
        bytes.try_into().map(Nonce).map_err(|_| self.refusal(Cause::Malformed, "a nonce has 16 bytes"))
    }
}
