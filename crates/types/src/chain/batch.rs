//! Submissions as they travel between validators.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use switchyard_crypto::{HashDomain, SignatureBatch};

use crate::ledger::submission::Possession;
use crate::limits::BATCH_BYTES_MAX;
use crate::{Digest, Glance, NetworkId, Submission, SubmissionError, Verified, encode};

const BATCH: HashDomain = HashDomain::new("switchyard 1 batch");

/// Names a batch. The size is part of the name, so room can be set aside before it is fetched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct BatchId {
    pub digest: Digest,
    #[borsh(deserialize_with = "read_size")]
    pub bytes: u32,
}

fn read_size(reader: &mut impl io::Read) -> io::Result<u32> {
    let bytes = u32::deserialize_reader(reader)?;
    if bytes as usize <= BATCH_BYTES_MAX { Ok(bytes) } else { Err(io::Error::other("no batch is so large")) }
}

/// Encoded submissions, end to end. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    id: BatchId,
    bytes: Bytes,
}

impl Batch {
    pub fn new(bytes: Bytes) -> Result<Self, SubmissionError> {
        if !(1..=BATCH_BYTES_MAX).contains(&bytes.len()) {
            return Err(SubmissionError::Size { bytes: bytes.len() });
        }
        Ok(Self { id: BatchId { digest: BATCH.hash(&bytes), bytes: bytes.len() as u32 }, bytes })
    }

    pub fn of(submissions: &[Submission]) -> Result<Self, SubmissionError> {
        Self::new(submissions.iter().flat_map(encode).collect())
    }

    pub fn id(&self) -> BatchId {
        self.id
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Each submission with its encoding. Stops at the first malformed one; a checked batch has none.
    pub fn submissions(&self) -> impl Iterator<Item = (Submission, &[u8])> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let start = Some(rest).filter(|rest| !rest.is_empty())?;
            let submission = Submission::read(&mut rest).ok()?;
            Some((submission, &start[..start.len() - rest.len()]))
        })
    }

    /// A look at each submission of a checked batch.
    pub fn glances(&self) -> impl Iterator<Item = Glance<'_>> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let glance = Glance::at(Some(rest).filter(|rest| !rest.is_empty())?)?;
            rest = &rest[glance.encoding.len()..];
            Some(glance)
        })
    }

    /// Checks the form and the signature of every submission, all batches at once, and keeps the good
    /// batches if some are bad. The verdicts are in the order given.
    pub fn check_all(network: &NetworkId, batches: &[Batch]) -> Vec<Option<Verified<Batch>>> {
        let together = all_valid(network, batches);
        let alone = |batch| batches.len() > 1 && all_valid(network, std::slice::from_ref(batch));
        batches.iter().map(|batch| (together || alone(batch)).then(|| Verified::new(batch.clone()))).collect()
    }

    pub fn check(self, network: &NetworkId) -> Option<Verified<Batch>> {
        all_valid(network, std::slice::from_ref(&self)).then(|| Verified::new(self))
    }
}

fn all_valid(network: &NetworkId, batches: &[Batch]) -> bool {
    let bytes: usize = batches.iter().map(|batch| batch.bytes.len()).sum();
    let encodings = Vec::from_iter(batches.iter().flat_map(Batch::glances).map(|glance| glance.encoding));
    if encodings.iter().map(|encoding| encoding.len()).sum::<usize>() != bytes {
        return false;
    }
    let mut signatures = SignatureBatch::new(Submission::context(network), encodings.len());
    let mut possessions = Vec::new();
    for encoding in encodings {
        let Ok(submission) = &Submission::read_whole(encoding) else { return false };
        signatures.push(&submission.key, &encoding[Submission::CONTENT_OFFSET..], &submission.signature);
        possessions.extend(Possession::of(&submission.content));
    }
    signatures.all_valid() && Possession::all_valid(network, &possessions)
}

impl BorshSerialize for Batch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.bytes[..].serialize(writer)
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let length = u32::deserialize_reader(reader)? as usize;
        if length > BATCH_BYTES_MAX {
            return Err(io::Error::other(SubmissionError::Size { bytes: length }));
        }
        let mut bytes = vec![0; length];
        reader.read_exact(&mut bytes)?;
        Self::new(bytes.into()).map_err(io::Error::other)
    }
}
