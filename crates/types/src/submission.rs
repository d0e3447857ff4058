//! What a client signs.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::{Context, Purpose, SignatureBatch};

use crate::limits::*;
use crate::*;

/// One signature over one action.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    pub key: PublicKey,
    pub signature: Signature,
    pub content: Content,
}

/// The signed part of a submission.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Content {
    pub id: SubmissionId,
    pub name: Option<Name>,
    pub action: Action,
}

/// A payer's own name for a job, by which a rerun under a new id finds the first receipt.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Name {
    pub label: String,
    /// Counts a payer's submissions within the job, from 0. A part is ordered only after the one before.
    pub part: u32,
    /// Stands for the whole job's contents, so that a changed job conflicts even in its unchanged parts.
    pub job: [u8; 16],
}

impl Name {
    /// The name that the commands give `action` under `label`. For a payment file, `action` holds all its
    /// transfers in order, and this names each payer's first part.
    pub fn of_job(label: impl Into<String>, action: &Action) -> Self {
        const JOB: switchyard_crypto::HashDomain = switchyard_crypto::HashDomain::new("switchyard 1 job");
        let job = *JOB.hash_value(action).0.first_chunk().expect("a digest has 32 bytes");
        Self { label: label.into(), part: 0, job }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    /// Signed by the key that owns every debited account.
    Transfers(Vec<Transfer>),
    /// Signed by the member's operator key.
    Member { member: ValidatorId, order: MemberOrder },
    /// Signed by the validator's key: it has forgotten its votes and asks for a new epoch.
    Rejoin(Rejoin),
    /// Signed by the validator's key: it ends an epoch of an older version, and the next has `version`.
    Upgrade { validator: ValidatorId, version: FormatVersion },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    pub from: AccountId,
    pub to: AccountId,
    /// Whole minor units.
    pub amount: u64,
    pub reference: String,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MemberOrder {
    OpenAccount {
        key: PublicKey,
    },
    FreezeAccount {
        account: AccountId,
        frozen: bool,
    },
    RekeyAccount {
        account: AccountId,
        key: PublicKey,
    },
    /// Takes effect with a new epoch.
    RekeyValidator {
        key: PublicKey,
        /// The new key's signature of the member's number. No two validators may share a key, so without it a
        /// liar could claim each new key of another member's before that member does.
        possession: Signature,
    },
    /// Any member may submit it: its authority is in the approvals.
    Switch(Box<ApprovedMotion>),
    /// Any member may submit this too.
    ChangeOperator(Box<Approved<OperatorChange>>),
    /// As `RekeyValidator`, for a sender that has seen enough others vote. It is [`Fate::Crowded`] if another
    /// member's new key may have changed that since.
    RekeyValidatorAlone {
        key: PublicKey,
        possession: Signature,
    },
}

impl MemberOrder {
    pub fn rekey_validator(network: &NetworkId, member: ValidatorId, key: &SecretKey) -> Self {
        let possession = key.sign(&Context::new(Purpose::Possession, network), &encode(&member));
        Self::RekeyValidator { key: key.public_key(), possession }
    }

    /// The other of the two orders that give a validator this key.
    pub fn twin(&self) -> Option<Self> {
        match *self {
            Self::RekeyValidator { key, possession } => Some(Self::RekeyValidatorAlone { key, possession }),
            Self::RekeyValidatorAlone { key, possession } => Some(Self::RekeyValidator { key, possession }),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rejoin {
    pub validator: ValidatorId,
    /// Drawn afresh at each start of the validator.
    pub nonce: u128,
}

/// Whose ids and names a submission draws on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Scope {
    /// The first account that it debits.
    Account(AccountId),
    Member(ValidatorId),
}

/// How a receipt is looked up within a [`Scope`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Lookup {
    Id(SubmissionId),
    Name { label: String, part: u32 },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmissionError {
    #[error("the submission cannot be decoded: {reason}")]
    Malformed { reason: String },
    #[error("a submission holds 1 to {SUBMISSION_TRANSFERS_MAX} transfers, not {count}")]
    TransferCount { count: usize },
    #[error("a reference holds up to {REFERENCE_BYTES_MAX} bytes, not {bytes}")]
    ReferenceLength { bytes: usize },
    #[error("a name holds 1 to {NAME_BYTES_MAX} bytes, not {bytes}")]
    NameLength { bytes: usize },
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
        let submission = Self::deserialize(bytes)
            .map_err(|error| SubmissionError::Malformed { reason: error.to_string() })?;
        submission.content.check_limits()?;
        Ok(submission)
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

impl Content {
    pub fn check_limits(&self) -> Result<(), SubmissionError> {
        if let Some(name) = &self.name
            && !(1..=NAME_BYTES_MAX).contains(&name.label.len())
        {
            return Err(SubmissionError::NameLength { bytes: name.label.len() });
        }
        let Action::Transfers(transfers) = &self.action else { return Ok(()) };
        if !(1..=SUBMISSION_TRANSFERS_MAX).contains(&transfers.len()) {
            return Err(SubmissionError::TransferCount { count: transfers.len() });
        }
        match transfers.iter().find(|transfer| transfer.reference.len() > REFERENCE_BYTES_MAX) {
            Some(transfer) => Err(SubmissionError::ReferenceLength { bytes: transfer.reference.len() }),
            None => Ok(()),
        }
    }

    /// Panics on a content that fails [`Self::check_limits`].
    pub fn scope(&self) -> Scope {
        match &self.action {
            Action::Transfers(transfers) => Scope::Account(transfers[0].from),
            Action::Member { member, .. } => Scope::Member(*member),
            Action::Rejoin(rejoin) => Scope::Member(rejoin.validator),
            Action::Upgrade { validator, .. } => Scope::Member(*validator),
        }
    }

    /// The parts of its name that it takes beyond its [scope](Self::scope). Each further payer gives the same part, and
    /// part 0, where any other job would begin.
    pub fn further_parts(&self) -> BTreeSet<(AccountId, u32)> {
        let (Some(name), [first, rest @ ..]) = (&self.name, self.transfers()) else { return BTreeSet::new() };
        let payers = rest.iter().map(|transfer| transfer.from).filter(|payer| *payer != first.from);
        payers.flat_map(|payer| [(payer, 0), (payer, name.part)]).collect()
    }

    /// The places that it takes in a block, and the outcomes that it gets: one for each transfer, or one.
    pub fn weight(&self) -> usize {
        self.transfers().len().max(1)
    }

    pub fn transfers(&self) -> &[Transfer] {
        match &self.action {
            Action::Transfers(transfers) => transfers,
            _ => &[],
        }
    }
}
