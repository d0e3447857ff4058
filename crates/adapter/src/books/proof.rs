//! The receipt of one line. Several callers' lines share a submission, so a receipt must show no other.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_client::{Cause, Client, Confirmation, LineProof, Movement};
use switchyard_types::{
    AnyReceipt, Finality, Height, LineReceipt, ListHead, Operation, ProofError, Receipt, Verified, hold_id,
};

use super::booked::Booked;
use crate::caller::Caller;
use crate::problem::{Kind, Result, require};
use crate::service::Adapter;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Proof {
    OnlyLine(Box<Receipt>),
    OneOfMany(Box<LineReceipt>),
}

impl Proof {
    /// Of the submission's line at `position`.
    pub fn of(client: &Client, confirmation: &Confirmation, position: u32) -> Self {
        let receipt = client.export(confirmation);
        receipt
            .of_line(position)
            .map_or_else(|| Self::OnlyLine(receipt.into()), |it| Self::OneOfMany(it.into()))
    }

    pub fn of_line(client: &Client, proof: LineProof) -> Self {
        match proof {
            LineProof::Whole(line) => Self::of(client, &line.receipt, line.position),
            LineProof::OneOfMany(receipt) => Self::OneOfMany(receipt),
        }
    }

    /// For a reader that follows the chain, and so has them already.
    pub fn without_handoffs(mut self) -> Self {
        match &mut self {
            Self::OnlyLine(receipt) => receipt.handoffs.clear(),
            Self::OneOfMany(receipt) => receipt.handoffs.clear(),
        }
        self
    }

    pub fn block(&self) -> (Height, &Finality) {
        match self {
            Self::OnlyLine(receipt) => (receipt.inclusion.height, &receipt.finality),
            Self::OneOfMany(receipt) => (receipt.height, &receipt.finality),
        }
    }

    /// The line that it proves, given the `verified` finality of its block.
    pub fn check(&self, verified: &Verified<Finality>) -> Result<Booked, ProofError> {
        let (height, _) = self.block();
        let absent = || ProofError::NotIncluded { height };
        let header = verified.header(height).ok_or_else(absent)?;
        match self {
            Self::OnlyLine(receipt) => {
                receipt.inclusion.check(verified)?;
                Movement::all_in(&receipt.inclusion.entry, header).next().map(Booked::from).ok_or_else(absent)
            }
            Self::OneOfMany(receipt) => {
                receipt.check_in(verified)?;
                let LineReceipt { head: ListHead { id, .. }, number, outcome, .. } = **receipt;
                let line = receipt.line.clone();
                let hold = match &line.detail.operation {
                    Operation::Hold { .. } => {
                        header.generation.map(|its| hold_id(its.mark(), line.transfer.from, id, number))
                    }
                    other => other.record_id(),
                };
                Ok(Booked { height, time: header.time, index: receipt.index(), id, line, outcome, hold })
            }
        }
    }
}

impl Adapter {
    pub async fn proof(&self, caller: &Caller, height: Height, index: u32) -> Result<Proof> {
        let missing =
            || Kind::NotFound.because(format!("block {height} has no line {index} that concerns you"));
        if height == Height(0)
            || height > self.client.height_seen() && height > self.client.latest_header().await?.height
        {
            return Err(missing());
        }
        let proved = match self.client.line_proof(height, index).await {
            Err(withheld) if withheld.is_refusal(Cause::Unauthorised) => {
                return Err(Kind::Forbidden.because(withheld));
            }
            proved => proved?.ok_or_else(missing)?,
        };
        let line = match &proved {
            LineProof::Whole(whole) => whole.line(),
            LineProof::OneOfMany(receipt) => receipt.line.as_ref(),
        };
        self.any_own(caller, &Vec::from_iter(line.accounts())).await?.ok_or_else(missing)?;
        let proof = Proof::of_line(&self.client, proved);
        // A submission from before version 3 can be proved only as a whole.
        if let Proof::OnlyLine(receipt) = &proof {
            for line in Vec::from_iter(receipt.inclusion.entry.submission.content.lines()) {
                require!(
                    self.any_own(caller, &Vec::from_iter(line.accounts())).await?.is_some(),
                    Forbidden,
                    "this line is from before release 0.7.0, so its receipt would show other lines that do not concern you. \
                     The adapter's operator can fetch it with `switchyard receipt`"
                );
            }
        }
        Ok(proof)
    }
}
