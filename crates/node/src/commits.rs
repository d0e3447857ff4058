//! Reads commits from the client API, and makes the checks that need no state. Observers and audits share it.

use borsh::BorshDeserialize;
use bytes::Bytes;
use switchyard_api::CommitReply;
use switchyard_engine::budget::{COMMIT_BYTES_MAX, COMMIT_RELEASES_BYTES_MAX};
use switchyard_types::*;
use tonic::{Status, Streaming};

#[derive(Debug, thiserror::Error)]
pub enum Unsound {
    #[error("a commit cannot be decoded")]
    Malformed,
    #[error("a submission is malformed, or its signature is wrong")]
    BadSubmission,
    #[error("a proposal does not follow the one before it, or does not name its batches")]
    BrokenChain,
}

/// A commit as a stream `in_pieces` has sent it.
pub struct EncodedCommit {
    steps: Vec<u8>,
    rest: Bytes,
}

/// A commit whose proposals lead to its certificate's subject, and in which every submission's signature is good. Neither
/// the certificate nor the executions have been checked.
pub struct SignedCommit(pub Commit);

impl EncodedCommit {
    pub async fn receive(commits: &mut Streaming<CommitReply>) -> tonic::Result<Self> {
        let mut steps = Vec::new();
        while steps.len() <= COMMIT_BYTES_MAX + COMMIT_RELEASES_BYTES_MAX {
            let reply = commits.message().await?.ok_or_else(|| Status::unknown("its stream ended early"))?;
            steps.extend_from_slice(&reply.steps);
            if !reply.commit.is_empty() {
                return Ok(Self { steps, rest: reply.commit });
            }
        }
        Err(Status::unknown("its commit has no end"))
    }

    /// This is the costly part of following a chain, and many threads can do it side by side.
    pub fn check(self, network: &NetworkId) -> Result<SignedCommit, Unsound> {
        let mut commit: Commit = borsh::from_slice(&self.rest).map_err(|_| Unsound::Malformed)?;
        let mut steps = &self.steps[..];
        while !steps.is_empty() {
            commit.steps.push(Step::deserialize(&mut steps).map_err(|_| Unsound::Malformed)?);
        }
        SignedCommit::check(commit, network)
    }
}

impl SignedCommit {
    pub fn check(commit: Commit, network: &NetworkId) -> Result<Self, Unsound> {
        if !commit.is_chained() {
            return Err(Unsound::BrokenChain);
        }
        let batches: Vec<_> = commit.steps.iter().flat_map(|step| step.batches.clone()).collect();
        let is_signed = Batch::check_all(network, &batches).iter().all(Option::is_some);
        is_signed.then_some(Self(commit)).ok_or(Unsound::BadSubmission)
    }
}
