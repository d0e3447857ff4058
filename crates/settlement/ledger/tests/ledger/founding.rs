//! A genesis that is wrong in one way is refused with that cause.

use switchyard_ledger::{GenesisError, check_genesis};
use switchyard_types::*;

use crate::chain::*;

fn refusal(change: impl FnOnce(&mut Genesis)) -> GenesisError {
    let mut genesis = genesis(4);
    assert_eq!(check_genesis(&genesis, PROTOCOLS), Ok(()));
    change(&mut genesis);
    check_genesis(&genesis, PROTOCOLS).unwrap_err()
}

#[test]
fn the_version_and_the_protocol_must_be_known() {
    assert_eq!(refusal(|genesis| genesis.version = 3), GenesisError::Version { found: 3 });
    let unknown = refusal(|genesis| genesis.protocol = "paxos".into()).to_string();
    assert_eq!(unknown, "the protocol \"paxos\" is unknown; choose one of: pbft, hotstuff, raft");
    assert!(matches!(refusal(|genesis| genesis.protocol = "raft".into()), GenesisError::WrongModel { .. }));
}

#[test]
fn members_need_their_own_names_and_strong_keys() {
    let member = ValidatorId(2);
    assert_eq!(refusal(|genesis| genesis.members.clear()), GenesisError::MemberCount { count: 0 });
    let name = genesis(0).members[0].name.clone();
    assert_eq!(
        refusal(|genesis| genesis.members[2].name = name.clone()),
        GenesisError::MemberName { member, name }
    );
    let key = WEAK_KEY;
    assert_eq!(
        refusal(|genesis| genesis.members[2].operator_key = key),
        GenesisError::WeakMemberKey { member, key }
    );
    let key = genesis(0).members[0].validator_key;
    let repeated = GenesisError::RepeatedMemberKey { member, key };
    assert_eq!(refusal(|genesis| genesis.members[2].validator_key = key), repeated);
}

#[test]
fn accounts_need_a_member_a_strong_key_and_a_total_that_fits() {
    let (account, member) = (AccountId(1), ValidatorId(MEMBERS));
    assert_eq!(
        refusal(|genesis| genesis.accounts[1].member = member),
        GenesisError::UnknownMember { account, member }
    );
    assert_eq!(
        refusal(|genesis| genesis.accounts[1].key = WEAK_KEY),
        GenesisError::WeakAccountKey { account }
    );
    let total = u128::from(u64::MAX) + 3 * u128::from(OPENING_BALANCE);
    assert_eq!(
        refusal(|genesis| genesis.accounts[1].balance = u64::MAX),
        GenesisError::TotalTooLarge { total }
    );
}

#[test]
fn a_test_network_has_the_same_limits() {
    let test = |accounts, opening_balance| Some(TestNetwork::new(1, accounts, opening_balance));
    let derived = |test| refusal(|genesis| (genesis.accounts, genesis.test) = (Vec::new(), test));
    assert_eq!(refusal(|genesis| genesis.test = test(1, 1)), GenesisError::ListedTestAccounts);
    assert_eq!(derived(test(u32::MAX, 0)), GenesisError::AccountCount { count: u32::MAX as usize });
    assert_eq!(derived(test(2, 1 << 63)), GenesisError::TotalTooLarge { total: 1 << 64 });
}
