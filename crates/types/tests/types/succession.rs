use switchyard_types::*;

use crate::network::Network;

/// Whoever closes an epoch can try many last headers, and so many ids and eras for the next.
#[test]
fn only_an_epochs_number_shuffles_its_leaders() {
    let epoch = Network::new(49, FaultModel::Byzantine).epoch;
    let mut ground = Network::new(49, FaultModel::Crash).epoch;
    assert!(ground.id != epoch.id && ground.scope() != epoch.scope());
    assert_eq!(ground.succession(), epoch.succession());
    ground.config.number = ground.config.number.next();
    assert_ne!(ground.succession(), epoch.succession());
}
