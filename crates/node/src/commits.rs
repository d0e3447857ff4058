//! Reads commits from the client API, and makes the checks that need no state. Observers and audits share it.

use borsh::BorshDeserialize;
use bytes::Bytes;
use switchyard_api::CommitReply;
use switchyard_engine::budget::{COMMIT_BYTES_MAX, COMMIT_RELEASES_BYTES_MAX};
use switchyard_types::{Batch, Commit, NetworkId, Step};
use tonic::{Status, Streaming};

/// Checking the signatures of more bytes at once makes them hardly any cheaper.
pub const CHECK_BYTES_AMPLE: usize = 512 << 10;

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

    pub fn bytes(&self) -> usize {
        self.steps.len() + self.rest.len()
    }

    pub fn decode(self) -> Result<Commit, Unsound> {
        let mut commit: Commit = borsh::from_slice(&self.rest).map_err(|_| Unsound::Malformed)?;
        let mut steps = &self.steps[..];
        while !steps.is_empty() {
            commit.steps.push(Step::deserialize(&mut steps).map_err(|_| Unsound::Malformed)?);
        }
        Ok(commit)
    }

    pub fn check(self, network: &NetworkId) -> Result<SignedCommit, Unsound> {
        SignedCommit::check(self.decode()?, network)
    }
}

impl SignedCommit {
    /// This is the costly part of following a chain, and many threads can do it side by side.
    pub fn check(commit: Commit, network: &NetworkId) -> Result<Self, Unsound> {
        if !commit.is_chained() {
            return Err(Unsound::BrokenChain);
        }
        are_signed(std::slice::from_ref(&commit), network)
            .then_some(Self(commit))
            .ok_or(Unsound::BadSubmission)
    }

    /// The same for many. Their signatures are checked together, which is cheaper.
    pub fn check_all(commits: Vec<Commit>, network: &NetworkId) -> Vec<Result<Self, Unsound>> {
        let (mut verdicts, mut group, mut bytes, count) = (Vec::new(), Vec::new(), 0, commits.len());
        for commit in commits {
            bytes += commit.steps.iter().map(|step| step.proposal.batch_bytes()).sum::<usize>();
            group.push(commit);
            if bytes >= CHECK_BYTES_AMPLE || verdicts.len() + group.len() == count {
                let are_sound = group.iter().all(Commit::is_chained) && are_signed(&group, network);
                let judge = |commit| if are_sound { Ok(Self(commit)) } else { Self::check(commit, network) };
                verdicts.extend(group.drain(..).map(judge));
                bytes = 0;
            }
        }
        verdicts
    }
}

fn are_signed(commits: &[Commit], network: &NetworkId) -> bool {
    let batches = commits.iter().flat_map(|commit| &commit.steps).flat_map(|step| step.batches.clone());
    Batch::check_all(network, &Vec::from_iter(batches)).iter().all(Option::is_some)
}
