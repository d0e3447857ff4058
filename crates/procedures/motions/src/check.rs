//! The checks before any member's order is sent.

use switchyard_client::Client;
use switchyard_types::{MemberOrder, ValidatorId};
use switchyard_user_io::Failure;

use crate::{members, registry, switch, upgrade};

/// The checks that an order may go ahead without.
#[derive(Clone, Copy, Default)]
pub struct Waivers {
    /// Validators that lack the protocol may halt at a switch.
    pub leave_behind: bool,
    /// The network may stall until a validator runs with its new key.
    pub accept_stall: bool,
}

/// Refuses an order that the ledger would refuse, or that would stall the network.
pub async fn check(
    client: &Client,
    member: ValidatorId,
    order: &MemberOrder,
    waivers: Waivers,
) -> Result<(), Failure> {
    match order {
        MemberOrder::RekeyValidator { .. } | MemberOrder::RekeyValidatorAlone { .. }
            if !waivers.accept_stall =>
        {
            members::require_spare_voter(client, member).await
        }
        MemberOrder::Switch(approved) => {
            switch::require_ready(client, &approved.motion, waivers.leave_behind).await
        }
        MemberOrder::ChangeOperator(approved) => {
            members::require_operator_change_open(client, &approved.motion, &client.latest_header().await?)
                .await
        }
        MemberOrder::Registry(order) => registry::require_fit(client, member, order).await,
        MemberOrder::ChangeMembers(approved) => members::require_ready(client, &approved.motion).await,
        MemberOrder::Activate(approved) => {
            upgrade::require_open(client, &approved.motion, &client.latest_header().await?).await
        }
        _ => Ok(()),
    }
}
