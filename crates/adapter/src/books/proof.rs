//! The receipt of one line. Several callers' lines share a submission, so a receipt must show no other.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_client::{Client, ProvedLine};
use switchyard_types::*;

use crate::caller::Caller;
use crate::problem::{Kind, Result};
use crate::service::Adapter;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Proof {
    OnlyLine(Box<Receipt>),
    OneOfMany(Box<LineReceipt>),
}

impl Proof {
    pub fn of(client: &Client, proved: &ProvedLine) -> Self {
        let receipt = client.export(&proved.receipt);
        receipt
            .of_line(proved.position)
            .map_or_else(|| Self::OnlyLine(receipt.into()), |it| Self::OneOfMany(it.into()))
    }
}

impl Adapter {
    pub async fn proof(&self, caller: &Caller, height: Height, index: u32) -> Result<Proof> {
        let missing =
            || Kind::NotFound.because(format!("block {height} has no line {index} that concerns you"));
        if height > self.client.height_seen() && height > self.client.latest_header().await?.height {
            return Err(missing());
        }
        let proved = self.client.line_at(height, index).await?.ok_or_else(missing)?;
        self.any_own(caller, &Vec::from_iter(proved.line().accounts())).await?.ok_or_else(missing)?;
        Ok(Proof::of(&self.client, &proved))
    }
}
