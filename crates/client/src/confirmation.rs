//! A receipt that this client has checked.

use std::collections::HashMap;
use std::sync::Arc;

use switchyard_types::{
    Content, Digest, Entry, Finality, Header, Height, Inclusion, Outcome, PathMemo, ProofError, SubmissionId,
    ValidatorId, ValidatorSet, Verified,
};

use crate::chain::Sealed;
use crate::members::Witnesses;
use crate::race::Verdict;
use crate::setback::Setback;

/// A submission and its outcomes, proved to be in a final block. [`crate::Client::export`] makes the
/// form that others can check.
#[derive(Clone, Debug)]
pub struct Confirmation {
    /// Who answered.
    pub validator: ValidatorId,
    pub(crate) sealed: Arc<Sealed>,
    pub(crate) inclusion: Box<Inclusion>,
}

impl Confirmation {
    pub(crate) fn check<'a>(
        validator: ValidatorId,
        inclusion: Inclusion,
        proved: impl IntoIterator<Item = &'a Arc<Sealed>>,
    ) -> Result<Self, Setback> {
        Self::check_with(&mut PathMemo::default(), validator, inclusion, proved)
    }

    pub(crate) fn check_with<'a>(
        paths: &mut PathMemo,
        validator: ValidatorId,
        inclusion: Inclusion,
        proved: impl IntoIterator<Item = &'a Arc<Sealed>>,
    ) -> Result<Self, Setback> {
        let height = inclusion.height;
        let sealed = proved.into_iter().find(|sealed| sealed.header().height == height);
        let sealed = sealed.ok_or(ProofError::WrongBlock { height })?.clone();
        inclusion.check_with(paths, &sealed.finality)?;
        Ok(Self { validator, sealed, inclusion: Box::new(inclusion) })
    }

    pub(crate) fn if_for(self, content: &Content) -> Result<Self, Setback> {
        let receipt = Some(self).filter(|receipt| receipt.is_for(content));
        receipt.ok_or_else(|| Setback::lie("the receipt is that of another submission"))
    }

    /// Whether this is the receipt of `content`: of that very submission, or of an earlier one with the
    /// same name and action.
    pub fn is_for(&self, content: &Content) -> bool {
        let first = &self.entry().submission.content;
        content.repeats(first) && (first.id == content.id || content.name.is_some())
    }

    pub fn entry(&self) -> &Entry {
        &self.inclusion.entry
    }

    /// For a name, that of the first submission.
    pub fn id(&self) -> SubmissionId {
        self.entry().submission.content.id
    }

    pub fn height(&self) -> Height {
        self.inclusion.height
    }

    /// The place of its first transfer in the block.
    pub fn index(&self) -> u32 {
        self.entry().index
    }

    /// One for each transfer, or one for an order.
    pub fn outcomes(&self) -> &[Outcome] {
        &self.entry().outcomes
    }

    pub fn header(&self) -> &Header {
        self.sealed.header()
    }

    pub fn block_hash(&self) -> Digest {
        self.sealed.hash
    }

    /// All of its [`Receipt`] but the handoffs. The receipts of a block share the first part.
    pub fn into_parts(self) -> (Arc<Verified<Finality>>, Box<Inclusion>) {
        (self.sealed.finality.clone(), self.inclusion)
    }

    /// How many validators signed its certificate.
    pub fn signatures(&self) -> usize {
        self.sealed.finality.certificate.signatures.len()
    }
}

/// Takes the first receipt that is proved. One from before the checkpoint must instead come from so many
/// `witnesses`, in answers that they have signed with their present keys.
pub(crate) fn judge_receipts(
    witnesses: Witnesses,
) -> impl FnMut(Confirmation) -> Verdict<Confirmation> + Clone {
    let mut vouchers = HashMap::<Digest, ValidatorSet>::new();
    move |receipt| {
        if !receipt.sealed.is_before_checkpoint {
            return Verdict::Done(receipt);
        }
        let agreeing = vouchers.entry(receipt.block_hash()).or_default();
        agreeing.insert(receipt.validator);
        match witnesses.needed().saturating_sub(agreeing.len()) {
            0 => Verdict::Done(receipt),
            more => Verdict::Needs(more),
        }
    }
}
