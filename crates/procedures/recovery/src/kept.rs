//! Which orders fit a decision.

use std::collections::BTreeMap;

use switchyard_types::{AccountId, StandingOrder, ValidatorId, encode};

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
        let substitute = freeze_for(order).filter(|(account, freeze)| {
            freezes.contains_key(account) && orders.iter().all(|(_, its)| *its != freeze.1)
        });
        let freed = substitute.as_ref().map_or(0, |(_, freeze)| encode(freeze).len());
        if takes_room(encode(order).len() - freed) {
            substitute.and_then(|(account, _)| freezes.remove(&account));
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
