//! The engine's only holder of the validator's key. It signs one statement for each slot, also across restarts.

use std::collections::BTreeMap;

use switchyard_crypto::{Context, Purpose};
use switchyard_types::{
    Action, Attestation, Batch, Content, Digest, Epoch, FormatVersion, Generation, Height, ImportStep,
    KINDS_MAX, Mark, NetworkId, PublicKey, Quorum, Rejoin, SecretKey, Slot, Statement, Submission,
    SubmissionId, Terms, ValidatorId, Verified, Vote, encode,
};

use crate::wire::SignedMark;

/// Older slots are closed, rather than remembered.
const REMEMBERED_PER_KIND_MAX: usize = 512;

/// The statement with the highest slot, for each kind that has been signed.
pub type HighWater = Vec<Statement>;

#[derive(Default)]
struct Kind {
    signed: BTreeMap<Slot, Statement>,
    /// Nothing new is signed at or below it.
    floor: Option<Slot>,
}

pub struct Guard {
    me: ValidatorId,
    key: SecretKey,
    pub public_key: PublicKey,
    network: NetworkId,
    kinds: [Kind; KINDS_MAX as usize],
}

impl Guard {
    pub fn new(me: ValidatorId, key: SecretKey, network: NetworkId, high_water: &[Statement]) -> Self {
        let mut kinds: [Kind; KINDS_MAX as usize] = Default::default();
        for statement in high_water {
            let signed = BTreeMap::from([(statement.slot, *statement)]);
            kinds[usize::from(statement.slot.kind)] = Kind { signed, floor: Some(statement.slot) };
        }
        Self { me, public_key: key.public_key(), key, network, kinds }
    }

    pub fn is_listed_in(&self, epoch: &Epoch) -> bool {
        epoch.key_of(self.me) == Ok(&self.public_key)
    }

    pub fn start_epoch(&mut self) {
        self.kinds = Default::default();
    }

    /// The caller must save [`Self::high_water`] before the vote leaves.
    pub fn sign(&mut self, epoch: &Epoch, statement: Statement) -> Option<Verified<Vote>> {
        let kind = &mut self.kinds[usize::from(statement.slot.kind)];
        let allowed = match kind.signed.get(&statement.slot) {
            Some(signed) => *signed == statement,
            None => Some(statement.slot) > kind.floor,
        };
        if !allowed {
            return None;
        }
        kind.signed.insert(statement.slot, statement);
        if kind.signed.len() > REMEMBERED_PER_KIND_MAX {
            kind.floor = kind.signed.pop_first().map(|(slot, _)| slot).max(kind.floor);
        }
        Some(epoch.sign(self.me, &self.key, statement))
    }

    /// Whether `quorum` holds a vote of this validator's from beyond all that it remembers signing.
    pub fn has_forgotten(&self, quorum: &Verified<Quorum>) -> bool {
        let slot = quorum.statement.slot;
        let highest = self.kinds[usize::from(slot.kind)].signed.keys().next_back();
        Some(&slot) > highest && quorum.signatures.iter().any(|(signer, _)| *signer == self.me)
    }

    pub fn high_water(&self) -> HighWater {
        self.kinds.iter().filter_map(|kind| kind.signed.values().next_back().copied()).collect()
    }

    pub fn sign_mark(&self, mark: Mark) -> SignedMark {
        SignedMark { mark, signature: self.key.sign(&self.mark_context(), &encode(&mark)) }
    }

    /// An attestation says how things are now, and promises nothing, so it needs no record.
    pub fn attest(&self, root: Digest, generation: Generation, sealed: Option<Height>) -> Attestation {
        Attestation::sign(&self.network, &self.key, root, generation, sealed)
    }

    /// A payload binds its author to nothing, so it needs no record.
    pub fn payload_signer(&self) -> (NetworkId, SecretKey) {
        (self.network, self.key.clone())
    }

    pub fn has_signed(&self, signed: &SignedMark) -> bool {
        self.public_key.verifies(&self.mark_context(), &encode(&signed.mark), &signed.signature)
    }

    fn mark_context(&self) -> Context {
        Context::new(Purpose::Mark, &self.network)
    }

    pub fn sign_rejoin(&self, id: SubmissionId, terms: Terms, nonce: u128) -> Verified<Batch> {
        self.sign_action(id, terms, Action::Rejoin(Rejoin { validator: self.me, nonce }))
    }

    pub fn sign_version(&self, id: SubmissionId, terms: Terms, version: FormatVersion) -> Verified<Batch> {
        self.sign_action(id, terms, Action::Upgrade { validator: self.me, version })
    }

    pub fn sign_import(&self, id: SubmissionId, terms: Terms, step: ImportStep) -> Verified<Batch> {
        self.sign_action(id, terms, Action::Import { member: self.me, step })
    }

    fn sign_action(&self, id: SubmissionId, terms: Terms, action: Action) -> Verified<Batch> {
        let submission =
            Submission::sign(&self.network, &self.key, Content { id, terms, name: None, action });
        let batch = Batch::of(&[submission]).expect("a validator's action fits a batch");
        batch.check(&self.network).expect("it was signed just now")
    }
}
