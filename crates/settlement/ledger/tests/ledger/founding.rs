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
    assert_eq!(refusal(|genesis| genesis.version = 99), GenesisError::Version { found: 99 });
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

#[test]
fn currencies_need_codes_of_their_own_and_issuers_that_hold_them() {
    let refusal = |change: fn(&mut Genesis)| {
        let mut genesis = genesis_with_currencies(8);
        assert_eq!(check_genesis(&genesis, PROTOCOLS), Ok(()));
        change(&mut genesis);
        check_genesis(&genesis, PROTOCOLS).unwrap_err()
    };
    assert_eq!(
        refusal(|its| its.currencies[1].code = "EUR".into()),
        GenesisError::BadCurrency { code: "EUR".into() }
    );
    assert_eq!(
        refusal(|its| its.currencies[1].exponent = 19),
        GenesisError::BadCurrency { code: "USD".into() }
    );
    assert!(matches!(refusal(|its| its.accounts[6].currency.0 = 0), GenesisError::BadIssuer { .. }));
    assert!(matches!(refusal(|its| its.accounts[1].currency.0 = 2), GenesisError::UnknownCurrency { .. }));
    assert_eq!(refusal(|its| its.accounts[1].held = 1), GenesisError::Uncovered);
    assert_eq!(refusal(|its| its.version = 2), GenesisError::Uncovered);
}

#[test]
fn a_short_genesis_keeps_the_currencies_under_its_id() {
    let long = genesis_with_currencies(2_000);
    let mut short = long.shortened().unwrap();
    assert_eq!((short.id(), &short.currencies), (long.id(), &long.currencies));
    short.currencies[1].issuer = None;
    assert!(!short.is_well_formed() || short.id() != long.id());
}

#[test]
fn a_test_network_deals_out_its_currencies_and_keys_in_turn() {
    let test = TestNetwork { account_keys: 5.try_into().ok(), ..TestNetwork::new(1, 12, 9) };
    let plain = test.genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(0));
    assert_ne!(plain.id(), Genesis { test: Some(TestNetwork::new(1, 12, 9)), ..plain.clone() }.id());
    let genesis = plain.with_test_currencies(&[("EUR".into(), 2), ("JPY".into(), 0)]);
    assert_eq!(
        (check_genesis(&genesis, PROTOCOLS), genesis.currencies[1].issuer),
        (Ok(()), Some(AccountId(4)))
    );
    let accounts: Vec<_> = genesis.test_accounts((0..5).map(key)).collect();
    assert_eq!(accounts, Vec::from_iter((0..).map_while(|id| genesis.account(AccountId(id)))));
    assert_eq!(
        [3, 7, 11].map(|a| (accounts[a].currency.0, accounts[a].key)),
        [(0, key(3)), (1, key(2)), (0, key(1))]
    );
}
