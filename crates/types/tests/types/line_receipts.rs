use switchyard_types::*;

use crate::network::*;

const PAYEES: [&str; 5] = ["Payee-A", "Payee-B", "Payee-C", "Payee-D", "Payee-E"];

fn wages(network: &Network) -> Receipt {
    let pay =
        |payee: &str| Transfer { from: AccountId(0), to: AccountId(1), amount: 7, reference: payee.into() };
    let (id, terms) = (SubmissionId::new(network.genesis.time, &[1; 10]), network.epoch.config.terms());
    let content = Content { id, terms, name: None, action: Action::Transfers(PAYEES.map(pay).into()) };
    let submission =
        Submission::sign(&network.genesis.id(), &KEYS.key(TestKey::Account(AccountId(0))), content);
    let mut outcomes = vec![Outcome::Settled; PAYEES.len()];
    outcomes[2] = Outcome::Frozen;
    let entry = Entry { submission, index: 0, outcomes };
    let header = Header { entries: 1, entries_root: entry.hash(), ..network.first_header(None) };
    let certificate = seal(&network.epoch, &header, network.epoch.quorum());
    Receipt {
        handoffs: Vec::new(),
        finality: Finality::new(vec![header], certificate),
        inclusion: Inclusion { height: Height(1), position: 0, entry, path: Vec::new() },
    }
}

#[test]
fn a_block_of_lists_and_single_payments_has_the_tree_of_their_hashes() {
    let network = Network::new(4, FaultModel::Byzantine);
    let list = wages(&network).inclusion.entry;
    let single = Entry { submission: network.payment(1), index: 0, outcomes: vec![Outcome::Settled] };
    let entry = |index| Entry { index, ..if index % 3 == 1 { list.clone() } else { single.clone() } };
    for count in [0, 1, 2, 400] {
        let block = Block { header: network.first_header(None), entries: (0..count).map(entry).collect() };
        assert_eq!(block.tree(), MerkleTree::new(block.entries.iter().map(Entry::hash).collect()));
    }
}

#[test]
fn the_receipt_of_a_line_proves_its_outcome_and_shows_no_other_line() {
    let network = Network::new(4, FaultModel::Byzantine);
    let whole = wages(&network);
    for (number, payee) in (0..).zip(PAYEES) {
        let receipt = whole.of_line(number).unwrap();
        assert_eq!(receipt.check_from(network.epochs()).unwrap(), whole.check(&network.genesis).unwrap());
        assert_eq!(receipt.outcome == Outcome::Settled, number != 2);
        let shows = |secret: &[u8]| encode(&receipt).windows(secret.len()).any(|bytes| bytes == secret);
        assert!(PAYEES.iter().all(|other| shows(other.as_bytes()) == (*other == payee)));
        assert!(!shows(&whole.inclusion.entry.submission.signature.0), "it gives the other lines' salts");
    }
    assert_eq!(whole.of_line(PAYEES.len() as u32), None);
}

#[test]
fn no_byte_of_a_lines_receipt_can_change() {
    let network = Network::new(4, FaultModel::Byzantine);
    for (place, changed) in with_one_byte_changed(&wages(&network).of_line(2).unwrap()) {
        assert!(changed.check_from(network.epochs()).is_err(), "byte {place}");
    }
}
