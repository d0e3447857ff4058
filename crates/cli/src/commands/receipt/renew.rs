//! An old receipt, proved again for the folder's checkpoint.
//!
//! Anyone who holds a receipt can renew it, also from an archive. It then holds under every later checkpoint, unless a
//! recovery undoes the change of keys.

use std::path::Path;

use switchyard_audit::Offline;
use switchyard_types::{AnyReceipt, EpochChain, LineReceipt, ProofError, Provenance, Receipt};
use switchyard_user_io::{Destination, Failure, Report};

use crate::commands::verify;
use crate::commands::verify::Saved;
use crate::user::line_receipt;
use crate::user::receipts::Summary;

pub enum Prover<'a> {
    Network(&'a switchyard_client::Client),
    Archive(&'a Offline),
}

impl Prover<'_> {
    pub async fn renew_file(&self, path: &Path, to: Option<Destination>) -> Result<Report, Failure> {
        Ok(match verify::read(path)? {
            Saved::Whole(old) => {
                let receipt = self.renew(*old, Receipt::check_from).await?;
                Summary::of_receipt(&receipt).saved_as(Some(&receipt), to)
            }
            Saved::Line(old) => line_receipt::saved(&self.renew(*old, LineReceipt::check_from).await?, to),
        })
    }

    async fn renew<R: AnyReceipt>(
        &self,
        old: R,
        check: fn(&R, EpochChain) -> Result<Provenance, ProofError>,
    ) -> Result<R, Failure> {
        match self {
            Self::Network(client) => Ok(client.renew(old).await?),
            Self::Archive(offline) => {
                let (_, finality) = offline.archive.block(old.height())?;
                let renewed = offline.pedigree(&finality).renew(old, &finality);
                let renewed = renewed.map_err(|_| super::archived::unknown(offline))?;
                // The archive proves blocks of versions 1 and 2 by all that follow them, which no receipt can carry.
                match offline.checkpoint.clone().map(|checkpoint| check(&renewed, checkpoint)) {
                    Some(Err(error)) => Err(Failure::refused(
                        "invalid",
                        format!(
                            "the receipt is true, but cannot be made to hold under the checkpoint: {error}"
                        ),
                    )),
                    _ => Ok(renewed),
                }
            }
        }
    }
}
