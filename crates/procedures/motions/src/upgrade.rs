//! Whether a version of the ledger can be activated.

use switchyard_client::Client;
use switchyard_types::{Activation, FormatVersion, Header, Outcome};
use switchyard_user_io::Failure;

pub async fn version_after(client: &Client, header: &Header) -> Result<FormatVersion, Failure> {
    Ok(client.epoch(header.epoch_after()).await?.version)
}

/// Says why the ledger would refuse the motion, before members spend time on it or its name is used up.
pub async fn require_open(client: &Client, motion: &Activation, newest: &Header) -> Result<(), Failure> {
    let active = version_after(client, newest).await?;
    motion.flaw(newest.motions, active, &newest.rollout()).map_or(Ok(()), |flaw| {
        let advice = match motion.version > active.next() {
            true => format!(". Activate version {} first", active.next()),
            false => String::new(),
        };
        Err(Failure::refused(
            Outcome::Lapsed.name(),
            format!("{flaw}; the network runs version {active}{advice}"),
        ))
    })
}
