//! The receipt of one line, which shows no other line of its submission and so can be handed to the payee.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::chain::receipt::{check_leaf, prove_final};
use crate::ledger::list::{line_hash, line_salts};
use crate::{
    AnyReceipt, Digest, Entry, EpochChain, Finality, Handoff, Height, Inclusion, Line, LineSalt, ListHead,
    MerkleTree, Outcome, ProofError, Provenance, Receipt, Verified, encode,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LineReceipt {
    pub handoffs: Vec<Handoff>,
    pub finality: Finality,
    pub height: Height,
    /// The entry's place among the block's entries, and its path to the block's root.
    pub position: u32,
    pub path: Vec<Digest>,
    pub head: ListHead,
    /// The line's place within its submission, and its path to the root in `head`.
    pub number: u32,
    pub line_path: Vec<Digest>,
    pub salt: LineSalt,
    pub line: Line,
    pub outcome: Outcome,
}

impl Receipt {
    /// The receipt of the submission's line with this `number`, from 0. There is none if that is its only line, or if
    /// the submission is of version 1 or 2, whose lines can only be proved together.
    pub fn of_line(&self, number: u32) -> Option<LineReceipt> {
        let Inclusion { height, position, entry: Entry { submission, index, outcomes }, path } =
            &self.inclusion;
        let (head, tree) = ListHead::of(submission, &encode(submission), *index, outcomes)?;
        let line = submission.content.lines().nth(number as usize)?.to_line();
        Some(LineReceipt {
            handoffs: self.handoffs.clone(),
            finality: self.finality.clone(),
            height: *height,
            position: *position,
            path: path.clone(),
            head,
            number,
            line_path: tree.path(number),
            salt: line_salts(submission)[number as usize],
            line,
            outcome: outcomes[number as usize],
        })
    }
}

impl LineReceipt {
    /// The line's place in its block.
    pub fn index(&self) -> u32 {
        self.head.index.saturating_add(self.number)
    }

    /// Takes what the checker knows already: the genesis, or a checkpoint.
    pub fn check_from(&self, epochs: EpochChain) -> Result<Provenance, ProofError> {
        let (finality, provenance) = prove_final(epochs, &self.handoffs, &self.finality)?;
        self.check_in(&finality).map(|()| provenance)
    }
}

impl AnyReceipt for LineReceipt {
    fn height(&self) -> Height {
        self.height
    }

    fn with_grounds(self, handoffs: Vec<Handoff>, finality: Finality) -> Self {
        Self { handoffs, finality, ..self }
    }

    fn check_in(&self, finality: &Verified<Finality>) -> Result<(), ProofError> {
        let Self { height, position, head, .. } = *self;
        check_leaf(finality, height, head.id, head.hash(), position, &self.path)?;
        let leaf = line_hash(&self.salt, self.line.as_ref(), self.outcome);
        match MerkleTree::root_from(leaf, self.number, head.lines, &self.line_path) == Some(head.lines_root) {
            true => Ok(()),
            false => Err(ProofError::NotIncluded { height }),
        }
    }
}
