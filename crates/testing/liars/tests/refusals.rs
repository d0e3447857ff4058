//! A liar checks what it is pointed at before it reads a key or opens a socket.

use clap::ValueEnum;
use switchyard_liars::{Args, Kind, LiarError};
use switchyard_node::{CONFIG_FILE, Config, Listen};
use switchyard_types::*;

fn test_genesis() -> Genesis {
    let test = TestNetwork::new(1, 2, 1);
    test.genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(0))
}

/// The folder has no key, so no liar could start from it.
fn refusal(genesis: &Genesis, kind: Kind, accomplices: &[u16]) -> LiarError {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("genesis.json"), serde_json::to_vec(genesis).unwrap()).unwrap();
    let any = "127.0.0.1:0".parse().unwrap();
    let listen = Listen { peer: any, api: any, http: any };
    let config = Config::new(ValidatorId(0), "genesis.json".into(), Vec::new(), listen);
    switchyard_node::set_up(folder.path(), &config, genesis).unwrap();
    let (config, accomplices) =
        (folder.path().join(CONFIG_FILE), accomplices.iter().copied().map(ValidatorId));
    switchyard_liars::run(Args {
        kinds: vec![kind],
        config,
        accomplices: accomplices.collect(),
        from_height: Height(0),
    })
    .unwrap_err()
}

#[test]
fn every_kind_refuses_a_network_that_is_not_for_tests() {
    let genesis = Genesis { test: None, ..test_genesis() };
    for &kind in Kind::value_variants() {
        assert!(matches!(refusal(&genesis, kind, &[]), LiarError::NotTestNetwork { .. }));
    }
}

#[test]
fn accomplices_must_be_members_and_leave_somebody_honest() {
    assert!(matches!(refusal(&test_genesis(), Kind::Mute, &[4]), LiarError::UnknownValidator { .. }));
    assert!(matches!(refusal(&test_genesis(), Kind::Mute, &[1, 2, 3]), LiarError::NobodyHonest));
}
