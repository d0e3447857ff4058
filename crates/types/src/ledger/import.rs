//! The import of old names: those that versions 1 and 2 used, and left out of the ledger.
//!
//! The names make one sorted list, which is cut into pieces. Each piece holds the hash of the next, so the hash of the
//! first is a *root* that stands for all of them. The ledger learns the root, and then takes the pieces in order.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::{HashDomain, Purpose};

use crate::{Approvable, Digest, Height, Timestamp};

const PIECE: HashDomain = HashDomain::new("switchyard 1 old names");

/// So many fit in one submission.
pub const IMPORT_PIECE_NAMES_MAX: usize = 2048;

/// One use of a name's part. It has no outcomes, so it can only refuse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ImportedName {
    /// A short hash of the scope, the label and the part.
    pub key: [u8; 14],
    pub height: Height,
    pub time: Timestamp,
    /// The [`job_mark`] of its job.
    pub job: [u8; 8],
    /// The [`contents_mark`] of its submission.
    pub contents: [u8; 8],
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ImportPiece {
    pub names: Vec<ImportedName>,
    /// The hash of the next piece, or zero after the last. So the root of an empty list is zero.
    pub next: Digest,
}

impl ImportPiece {
    pub fn hash(&self) -> Digest {
        PIECE.hash_value(self)
    }

    /// The pieces of a list, in order, with its root.
    pub fn cut(names: &[ImportedName]) -> (Vec<Self>, Digest) {
        let (mut pieces, mut next) = (Vec::new(), Digest::ZERO);
        for names in names.chunks(IMPORT_PIECE_NAMES_MAX).rev() {
            let piece = Self { names: names.to_vec(), next };
            next = piece.hash();
            pieces.push(piece);
        }
        pieces.reverse();
        (pieces, next)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ImportStep {
    /// The validator has read every old block, and their list has this root. That list is the same for everybody, so the
    /// word of more validators than can lie proves it.
    Vouch {
        root: Digest,
    },
    Piece(ImportPiece),
}

/// Old blocks that could not be read for their names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryGap {
    pub first: Height,
    pub last: Height,
}

/// Approves a list of old names, where too few validators hold every old block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ImportMotion {
    /// Must equal [`Header::motions`] when it is ordered, so approvals are used once and lapse.
    pub number: u64,
    pub root: Digest,
    /// The members accept that the list may lack names of these blocks, which could then pay again.
    pub gap: Option<HistoryGap>,
}

impl Approvable for ImportMotion {
    const PURPOSE: Purpose = Purpose::Import;
}
