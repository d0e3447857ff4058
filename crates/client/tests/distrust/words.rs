//! Whose word a read without proofs takes.

use switchyard_client::{Client, Network, Options, Proofs};
use switchyard_types::*;

use crate::fake::Conduct::*;
use crate::fake::Fakes;
use crate::ledger::{Chain, TEST};
use crate::reads::three_blocks;

const PAYER: AccountId = AccountId(0);
const BALANCE: u64 = TEST.opening_balance - 30;

#[tokio::test]
async fn a_list_of_accounts_takes_the_word_only_of_the_validator_that_holds_them_all() {
    let net = three_blocks(&[Down, Alters]);
    for (height, count) in [(None, 2), (Some(Height(3)), 2), (None, 1500)] {
        let mut ids = vec![PAYER; count];
        ids[0] = AccountId(1);
        let read = net.client.accounts(&ids, height, Proofs::Skipped).await.unwrap();
        assert_eq!(read.accounts[1].balance, BALANCE);
    }
    let net = three_blocks(&[Distant, Alters, Distant, Distant, Distant, Distant, Distant]);
    assert!(net.hasty().accounts(&[PAYER], None, Proofs::Skipped).await.is_err());
}

#[tokio::test]
async fn no_word_is_taken_from_another_network() {
    let (net, other) =
        (three_blocks(&[]), Fakes::on(Chain::under(FormatVersion::V3, "raft", FaultModel::Crash), &[]));
    let client = || {
        let observers = vec![other.client.network().validators[0].api.clone()];
        Client::new(Network { observers, ..net.client.network().clone() }, Options::default()).unwrap()
    };
    assert_eq!(client().latest_account(PAYER, Proofs::Skipped).await.unwrap().1.balance, BALANCE);
    assert_eq!(client().recent_account(PAYER).await.unwrap().1.balance, BALANCE);
    assert_eq!(
        client().accounts(&[PAYER], None, Proofs::Skipped).await.unwrap().accounts[0].balance,
        BALANCE
    );
}

#[tokio::test]
async fn a_recent_state_is_recent_to_a_new_client_too() {
    let (height, account) = three_blocks(&[]).client.recent_account(PAYER).await.unwrap();
    assert_eq!((height, account.balance), (Height(3), BALANCE));
}

#[tokio::test]
async fn founding_accounts_that_fit_the_networks_id_need_no_witnesses() {
    let test = Chain::in_version(FormatVersion::V3).genesis;
    let accounts = (0..2000).filter_map(|id| test.account(AccountId(id % TEST.accounts))).collect();
    let whole = Genesis { test: None, accounts, ..test };
    for conducts in [&[Down, Down, Down, Down, Down, Down][..], &[Alters, Alters]] {
        let net = Fakes::on(Chain::from_genesis(whole.clone()), conducts);
        let network = Network { genesis: whole.shortened().unwrap(), ..net.client.network().clone() };
        assert!(network.genesis.accounts.is_empty());
        let client = Client::new(network, Options::default()).unwrap().starting_at(ValidatorId(0)).unwrap();
        assert_eq!(client.whole_genesis().await.unwrap().accounts, whole.accounts);
    }
}
