//! Which orders fit a decision, and what a loss keeps in words. A thief may have acted on the lost chain, so approvers see all
//! of it.

use std::collections::BTreeMap;

use switchyard_types::*;

type Order = (ValidatorId, StandingOrder);

/// As many `orders` as fit in `room` bytes, of which each member gets an equal share if it needs that.
///
/// Freezes come first. They are small, so one also stands in for each new key that finds no room, and no replaced key pays.
pub fn fit(orders: &[Order], mut room: usize) -> Vec<Order> {
    let mut takes_room = |bytes| room.checked_sub(bytes).map(|left| room = left).is_some();
    let mut freezes = BTreeMap::new();
    for (account, freeze) in in_turns(orders).filter_map(freeze_for) {
        if !freezes.contains_key(&account) && takes_room(encode(&freeze).len()) {
            freezes.insert(account, freeze);
        }
    }
    let mut kept = Vec::new();
    for order in in_turns(orders).filter(|(_, its)| !matches!(its, StandingOrder::Freeze { .. })) {
        let stand_in = freeze_for(order).filter(|(account, freeze)| {
            freezes.contains_key(account) && orders.iter().all(|(_, its)| *its != freeze.1)
        });
        let freed = stand_in.as_ref().map_or(0, |(_, freeze)| encode(freeze).len());
        if takes_room(encode(order).len() - freed) {
            stand_in.and_then(|(account, _)| freezes.remove(&account));
            kept.push(order.clone());
        }
    }
    kept.extend(freezes.into_values());
    kept
}

/// The freeze that this order is, or that can stand in for it.
pub fn freeze_for((member, order): &Order) -> Option<(AccountId, Order)> {
    match *order {
        StandingOrder::Freeze { account } | StandingOrder::Rekey { account, .. } => {
            Some((account, (*member, StandingOrder::Freeze { account })))
        }
        StandingOrder::Post(_) | StandingOrder::Dismiss { .. } | StandingOrder::Oversee { .. } => None,
    }
}

/// The member that has had the fewest bytes goes next.
fn in_turns(orders: &[Order]) -> impl Iterator<Item = &Order> {
    let mut used = BTreeMap::<_, usize>::new();
    let mut turns = Vec::from_iter(orders.iter().map(|order| {
        let bytes = used.entry(order.0).or_default();
        *bytes += encode(order).len();
        (*bytes, order)
    }));
    turns.sort_by_key(|(bytes, _)| *bytes);
    turns.into_iter().map(|(_, order)| order)
}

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

pub fn order_text((member, order): &Order) -> String {
    match order {
        StandingOrder::Post(record) => format!("member {member} has posted {}", serde_json::json!(record)),
        StandingOrder::Freeze { account } => format!("account {account} is frozen"),
        StandingOrder::Rekey { account, key } => format!("account {account} has the key {key}"),
        StandingOrder::Oversee { overseer: Some(overseer) } => format!("member {overseer} is the overseer"),
        StandingOrder::Oversee { overseer: None } => "the network has no overseer".into(),
        StandingOrder::Dismiss { currency, successor } => format!(
            "currency {currency} has lost its issuer to account {successor}. That account is undone, so repeat the motion"
        ),
    }
}
