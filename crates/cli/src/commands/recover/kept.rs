//! What a loss keeps, in words. A thief may have acted on the lost chain, so approvers see all of it.

use switchyard_types::*;

/// Each line starts with a line break.
pub fn text(Salvage { validator_keys, operator_keys, leavers, orders, .. }: &Salvage) -> String {
    let keys =
        [("validator", validator_keys), ("operator", operator_keys)].into_iter().flat_map(|(kind, keys)| {
            keys.iter().map(move |(member, key)| format!("member {member} has the {kind} key {key}"))
        });
    let leavers = leavers.iter().map(|Leaver { member, successor }| match successor {
        Some(successor) => {
            format!("member {member} retires, and member {successor} or its successor takes its accounts if it has a seat")
        }
        None => format!("member {member} retires, and its accounts are frozen"),
    });
    keys.chain(leavers)
        .chain(orders.iter().map(order_text))
        .map(|line| format!("\nkept        {line}"))
        .collect()
}

pub fn order_text((member, order): &(ValidatorId, StandingOrder)) -> String {
    match order {
        StandingOrder::Post(record) => format!("member {member} has posted {}", serde_json::json!(record)),
        StandingOrder::Freeze { account } => format!("account {account} is frozen"),
        StandingOrder::Rekey { account, key } => format!("account {account} has the key {key}"),
    }
}
