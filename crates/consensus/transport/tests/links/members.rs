//! Links across changes of members.

use std::sync::mpsc;

use switchyard_transport::{Notice, Noticer, Options};
use switchyard_types::*;

use crate::fixture::*;

fn retire(member: u16) -> impl FnOnce(&mut EpochConfig) {
    move |next| next.retire(ValidatorId(member))
}

#[test]
fn a_newcomer_gets_links_once_it_is_admitted_and_the_others_keep_theirs() {
    let mut network = Network::new(3);
    let Member { validator_key, operator_key, .. } = network.genesis.members.pop().unwrap();
    let founder = |me| Node::start(Options { peers: network.peers[..2].to_vec(), ..network.options(me) });
    let mut nodes = [founder(0), founder(1), network.start(2)];
    run_until(&mut nodes, |[a, b, new]| {
        a.is_linked(1) && b.is_linked(0) && new.fails_with(0, "not its key in epoch 1")
    });

    let mut epochs = EpochChain::new(&network.genesis);
    network.end_epoch(&mut epochs, Round(0), 1, |next| _ = next.admit(validator_key, operator_key));
    nodes[0].transport.pin(&epochs);
    // Validator 1 can learn of the admission only from the newcomer itself.
    run_until(&mut nodes, |[a, b, new]| a.is_linked(2) && b.is_linked(2) && new.is_linked(1));
    assert!(nodes.iter().all(|node| node.proved == Some(Committee::new(3))));
    assert_eq!(nodes[0].links, [(1, true), (2, true)]);
}

#[test]
fn a_leaver_is_cut_off_and_told_why_but_dismissed_only_by_a_quorum_that_has_saved_it() {
    let network = Network::new(3);
    let (founding, mut epochs) = (network.epochs(1), network.epochs(1));
    network.end_epoch(&mut epochs, Round(0), 1, retire(0));
    let start = |me, known: &EpochChain| {
        let node = Node::start(Options { epochs: known.clone(), ..network.options(me) });
        let noticer =
            Noticer { decision: Box::new(|_| None), earlier_proof: Box::new(|_| None), take: Box::new(drop) };
        node.transport.connector().exchange_notices(&founding, noticer);
        node
    };
    let mut nodes = [start(0, &founding), start(1, &founding), start(2, &epochs)];
    nodes[1].transport.pin(&epochs);
    run_until(&mut nodes, |[leaver, ..]| {
        leaver.proved.is_some() && [1, 2].iter().all(|&peer| leaver.fails_with(peer, "member 0 has retired"))
    });
    assert!(!nodes[0].transport.connector().is_dismissed() && !nodes[1].is_linked(0));
    nodes[2].transport.pin(&epochs);
    run_until(&mut nodes, |[leaver, ..]| leaver.transport.connector().is_dismissed());
}

#[test]
fn a_retirement_that_a_recovery_gave_up_neither_counts_nor_prevents_a_link() {
    let network = Network::new(3);
    let (mut canonical, mut given_up) = (network.epochs(1), network.epochs(1));
    network.end_epoch(&mut canonical, Round(1 << 63), 1, |_| {});
    network.end_epoch(&mut given_up, Round(0), 1, retire(2));
    network.end_epoch(&mut given_up, Round(0), 1, |_| {});
    let mut nodes = [(0, canonical), (1, given_up)]
        .map(|(me, epochs)| Node::start(Options { epochs, ..network.options(me) }));
    link(&mut nodes);
    assert_eq!(nodes[0].proved, None);
}

#[test]
fn new_keys_that_a_handshake_proves_are_reported() {
    let network = Network::new(2);
    let (mut epochs, key) = (network.epochs(1), SecretKey::from_seed(&key_seed(1, 2)).public_key());
    network.end_epoch(&mut epochs, Round(0), 1, |next| next.validators[1] = key);
    let mut nodes =
        [network.start(0), Node::start(Options { epochs, key_seed: key_seed(1, 2), ..network.options(1) })];
    run_until(&mut nodes, |[laggard, _]| laggard.proved.is_some());
}

/// It reports every notice to `arrive`.
fn start_noticing(options: Options, arrive: &mpsc::Sender<Notice>) -> Node {
    let (epochs, node) = (options.epochs.clone(), Node::start(options));
    let [take, others] =
        [arrive.clone(), arrive.clone()].map(|arrive| Box::new(move |its| drop(arrive.send(its))));
    node.transport.connector().exchange_notices(
        &epochs,
        Noticer { decision: Box::new(|_| None), earlier_proof: Box::new(|_| None), take },
    );
    node.transport.connector().report_other_chains(others);
    node
}

#[test]
fn a_machine_that_goes_by_forged_keys_is_shown_the_true_chain_without_a_link() {
    let (network, (arrive, notices)) = (Network::new(2), mpsc::channel());
    let _nodes = [(0, 5), (1, 2)].map(|(me, its)| {
        let (mut epochs, key) = (network.epochs(1), SecretKey::from_seed(&key_seed(1, its)).public_key());
        network.end_epoch(&mut epochs, Round(0), 1, |next| next.validators[1] = key);
        let key_seed = key_seed(me, if me == 0 { 1 } else { its });
        start_noticing(Options { epochs, key_seed, ..network.options(me) }, &arrive)
    });
    let mut senders = std::iter::from_fn(|| notices.recv_timeout(PATIENCE).ok()).take(10);
    assert!(senders.any(|notice| notice.from == ValidatorId(1)));
}

/// Each has retired the other's number.
#[test]
fn a_validator_whose_chain_has_retired_every_standing_member_hears_of_the_recovery() {
    let (network, (arrive, notices)) = (Network::new(2), mpsc::channel());
    let _nodes = [(0, Round(1 << 63)), (1, Round(0))].map(|(me, round)| {
        let mut epochs = network.epochs(1);
        network.end_epoch(&mut epochs, round, 1, retire(1 - me));
        start_noticing(Options { epochs, ..network.options(me) }, &arrive)
    });
    let mut senders = std::iter::from_fn(|| notices.recv_timeout(PATIENCE).ok()).take(10);
    assert!(
        senders.any(|notice| notice.epochs.newest_recovery().is_some()),
        "it never hears of the recovery"
    );
}

/// Validator 1 shows a chain that does not list its key, as if it had replaced that since.
#[test]
fn the_proof_of_a_recovery_counts_whatever_key_the_dialled_peer_has() {
    let (network, (arrive, notices)) = (Network::new(4), mpsc::channel());
    let (mut given_up, mut recovered) = (network.epochs(1), network.epochs(1));
    network.end_epoch(&mut given_up, Round(0), 1, retire(3));
    network.end_epoch(&mut recovered, Round(1 << 63), 1, |_| {});
    let _nodes = [
        start_noticing(Options { epochs: given_up, ..network.options(0) }, &arrive),
        start_noticing(
            Options { epochs: recovered, key_seed: key_seed(1, 7), ..network.options(1) },
            &arrive,
        ),
    ];
    let mut senders = std::iter::from_fn(|| notices.recv_timeout(PATIENCE).ok()).take(10);
    assert!(senders.any(|notice| notice.from == ValidatorId(1)), "it never hears of the recovery");
}
