//! What a client signs.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::{Context, Purpose, SignatureBatch};

use crate::limits::{BATCH_BYTES_MAX, NAME_BYTES_MAX, REFERENCE_BYTES_MAX, SUBMISSION_TRANSFERS_MAX};
use crate::{
    AccountId, Action, Content, MemberOrder, NetworkId, NewerFormat, PublicKey, SecretKey, Signature,
    SubmissionId, ValidatorId, encode,
};

/// One signature over one action.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    pub key: PublicKey,
    pub signature: Signature,
    pub content: Content,
}

/// Whose ids and names a submission draws on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Scope {
    /// The actor of its first line, or the account that gives the order.
    Account(AccountId),
    Member(ValidatorId),
}

/// How a receipt is looked up within a [`Scope`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Lookup {
    Id(SubmissionId),
    /// With `part` 0, the first submission under the name. Only versions 1 and 2 had further parts.
    Name {
        label: String,
        part: u32,
    },
    /// The submission that holds the scope's line with this offset in the job, whichever actor leads it.
    Line {
        label: String,
        line: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmissionError {
    #[error("the submission cannot be decoded: {reason}")]
    Malformed { reason: String },
    #[error(
        "the submission is in a newer format than this release reads: upgrade the validator or the tool that reads it"
    )]
    NewerFormat,
    #[error("a submission holds 1 to {SUBMISSION_TRANSFERS_MAX} transfers, not {count}")]
    TransferCount { count: usize },
    #[error("a reference holds up to {REFERENCE_BYTES_MAX} bytes, not {bytes}")]
    ReferenceLength { bytes: usize },
    #[error("a name holds 1 to {NAME_BYTES_MAX} bytes, not {bytes}")]
    NameLength { bytes: usize },
    #[error("{reason}")]
    Inconsistent { reason: &'static str },
    #[error("a batch or a submission holds 1 to {BATCH_BYTES_MAX} bytes, not {bytes}")]
    Size { bytes: usize },
    #[error("the signature does not match the key, the contents and this network")]
    BadSignature,
}

impl Submission {
    /// Where the signed content starts in the encoding.
    pub const CONTENT_OFFSET: usize = 96;

    pub fn sign(network: &NetworkId, key: &SecretKey, content: Content) -> Self {
        let signature = key.sign(&Self::context(network), &encode(&content));
        Self { key: key.public_key(), signature, content }
    }

    pub fn context(network: &NetworkId) -> Context {
        Context::new(Purpose::Submission, network)
    }

    /// Reads one submission off the front of `bytes` and checks its limits, but not its signature.
    pub fn read(bytes: &mut &[u8]) -> Result<Self, SubmissionError> {
        let submission = Self::deserialize(bytes).map_err(|error| match error.downcast::<NewerFormat>() {
            Ok(NewerFormat) => SubmissionError::NewerFormat,
            Err(error) => SubmissionError::Malformed { reason: error.to_string() },
        })?;
        submission.content.check_limits()?;
        Ok(submission)
    }

    /// As [`Self::read`], where nothing may follow.
    pub fn read_whole(mut rest: &[u8]) -> Result<Self, SubmissionError> {
        let submission = Self::read(&mut rest)?;
        match rest.len() {
            0 => Ok(submission),
            bytes => Err(SubmissionError::Malformed { reason: format!("{bytes} bytes follow its end") }),
        }
    }

    #[must_use]
    pub fn is_signed_for(&self, network: &NetworkId) -> bool {
        self.key.verifies(&Self::context(network), &encode(&self.content), &self.signature)
            && Possession::all_valid(network, Possession::of(&self.content).as_slice())
    }
}

/// The second signature of a submission that gives a validator a new key.
pub(crate) struct Possession {
    key: PublicKey,
    member: Vec<u8>,
    signature: Signature,
}

impl Possession {
    pub fn of(content: &Content) -> Option<Self> {
        match content.action {
            Action::Member {
                member,
                order:
                    MemberOrder::RekeyValidator { key, possession }
                    | MemberOrder::RekeyValidatorAlone { key, possession },
            } => Some(Self { key, member: encode(&member), signature: possession }),
            _ => None,
        }
    }

    pub fn all_valid(network: &NetworkId, possessions: &[Self]) -> bool {
        let mut batch = SignatureBatch::new(Context::new(Purpose::Possession, network), possessions.len());
        possessions.iter().for_each(|one| batch.push(&one.key, &one.member, &one.signature));
        batch.all_valid()
    }
}
