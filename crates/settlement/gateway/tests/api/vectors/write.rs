//! Makes the vectors anew, for a change of format: `cargo test -p switchyard-gateway -- --ignored write`.

use serde_json::{Value, json};
use switchyard_types::*;

use super::{genesis_case, path, proves, transfers_case};
use crate::chain::*;

/// The order of the base point, little-endian.
const GROUP_ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

#[test]
#[ignore = "it overwrites the published vectors"]
fn write_vectors() {
    let mut chain = Chain::new();
    let opening =
        |account| Account { frozen: account == 1, ..chain.genesis.account(AccountId(account)).unwrap() };
    let accounts = (0..2).map(opening).collect();
    let founded = Genesis { name: "Zürich pilot".into(), accounts, test: None, ..(*chain.genesis).clone() };
    let many =
        (0..5_000).map(|number| Account { member: ValidatorId(number / 2_000), ..founded.accounts[0] });
    let long_name = "A name that takes the members past the first chunk. ".repeat(40);
    let short = Genesis { name: long_name, accounts: many.collect(), ..founded.clone() }.shortened().unwrap();
    let [test, founded, short] = [&*chain.genesis, &founded, &short].map(genesis_case);
    let files = [
        ("genesis", json!({"test": test, "founded": founded, "short": short})),
        ("submissions", submissions(&mut chain)),
        ("signatures", signatures(&chain.genesis)),
        ("receipts", receipts(&mut chain)),
        ("accounts", accounts_at_tip(&chain)),
    ];
    for (name, value) in files {
        std::fs::write(path(name), format!("{value:#}\n")).unwrap();
    }
}

fn hex_of(value: &impl borsh::BorshSerialize) -> String {
    hex::encode(encode(value))
}

fn submissions(chain: &mut Chain) -> Value {
    let part = Some(Name { label: "payroll März".into(), cut: Cut::Part(3), job: [0xab; 16] });
    let referenced = Transfer { reference: "Rechnung Nr. 17 €".into(), ..transfer(70, 3, (1 << 53) - 1) };
    let transfers = [
        ("one transfer", chain.pay(1, 2, 250)),
        (
            "a part of a named job, with a reference",
            chain.pay_all(part, vec![referenced, transfer(70, 4, 1)]),
        ),
    ];
    let (account, key) = (AccountId(4), account_key(1_000).public_key());
    let rejoin = chain.content(None, Action::Rejoin(Rejoin { validator: ValidatorId(1), nonce: u128::MAX }));
    let rekey = MemberOrder::rekey_validator(&chain.genesis.id(), ValidatorId(0), &account_key(1_000));
    let orders = [
        ("open an account", chain.order(MemberOrder::OpenAccount { key })),
        ("freeze an account", chain.order(MemberOrder::FreezeAccount { account, frozen: true })),
        ("re-key an account", chain.order(MemberOrder::RekeyAccount { account, key })),
        ("re-key the validator", chain.order(rekey.clone())),
        ("switch", chain.switch("pbft")),
        ("rejoin", chain.sign(&TEST.key(TestKey::Validator(ValidatorId(1))), rejoin)),
    ];
    let motion = OperatorChange { number: 0, member: ValidatorId(1), key };
    let approve = |member| {
        (member, motion.approve(Generation::first(&chain.genesis.id()), &TEST.key(TestKey::Operator(member))))
    };
    let approvals = chain.genesis.committee().validators().map(approve).collect();
    let change = MemberOrder::ChangeOperator(Box::new(Approved { motion, approvals }));
    // These use the last order's id, so the vectors that are made after them keep theirs.
    let id = orders[orders.len() - 1].1.content.id;
    let sign = |(about, order)| {
        let (member, name) = (ValidatorId(0), None);
        let content = Content { id, terms: Terms::VERSION_2, name, action: Action::Member { member, order } };
        (about, chain.sign(&TEST.key(TestKey::Operator(member)), content))
    };
    let newer =
        [("change an operator", change), ("re-key the validator alone", rekey.twin().unwrap())].map(sign);
    let case = |(about, order)| json!({"about": about, "submission": hex_of(&order)});
    json!({
        "transfers": transfers.map(|(about, one)| transfers_case(&json!(about), &chain.genesis, one.content)),
        "orders": orders.into_iter().chain(newer).map(case).collect::<Vec<_>>(),
    })
}

fn signatures(genesis: &Genesis) -> Value {
    let (context, message) = (Submission::context(&genesis.id()), b"message");
    let case = |about, key: &str, signature: String, valid| {
        let signed_bytes = hex::encode(context.signed_bytes(message));
        json!({"about": about, "key": key, "signed_bytes": signed_bytes, "signature": signature, "valid": valid})
    };
    let (key, plain) = (account_key(1).public_key().to_string(), account_key(1).sign(&context, message));
    let (zero, one, two) = ("00".repeat(32), format!("{:0<64}", "01"), format!("{:0<64}", "02"));
    let (prime_plus_one, negative_one) =
        (format!("ee{}7f", "ff".repeat(30)), format!("01{}80", "00".repeat(30)));
    json!([
        case("an ordinary signature", &key, plain.to_string(), true),
        case("another key's signature", &key, account_key(2).sign(&context, message).to_string(), false),
        case("A and R of order 4", &zero, zero.repeat(2), true),
        case("R with y above the prime", &one, prime_plus_one + &zero, true),
        case("A with x as negative zero", &negative_one, one.clone() + &zero, true),
        case("A not on the curve", &two, one.clone() + &zero, false),
        case("s equal to the group order", &one, one.clone() + GROUP_ORDER, false),
    ])
}

/// Commits each list of submissions as a proposal, and returns the receipt of the first block's entry at `position`.
fn settle(chain: &mut Chain, proposals: &[&[Submission]], position: u32) -> Receipt {
    let handoffs = chain.epochs.handoffs().between(EpochNumber(1), chain.epochs.current().epoch).to_vec();
    let commit = chain.commit(proposals.iter().map(|submissions| vec![batch(submissions)]).collect());
    let block = commit.steps[0].blocks().remove(0);
    let (height, entry) = (block.header.height, block.entries[position as usize].clone());
    let inclusion = Inclusion { height, position, entry, path: block.tree().path(position) };
    Receipt { handoffs, finality: commit.finality(height).unwrap(), inclusion }
}

fn receipts(chain: &mut Chain) -> Value {
    let payments = |chain: &mut Chain| [1, 2, 3, 4, 5].map(|from| chain.pay(from, 40, 10));
    let (first, second, switch) = (payments(chain), payments(chain), chain.switch("pbft"));
    let ordered = settle(chain, &[&[switch]], 0);
    let closing = settle(chain, &[&first], 4);
    let mixed = vec![transfer(6, 7, 1), transfer(6, 7, u64::MAX), transfer(6, 1_000, 1), transfer(6, 7, 0)];
    let (mixed, later) = ([chain.pay(8, 9, 1), chain.pay_all(name("mixed"), mixed)], [chain.pay(8, 9, 1)]);
    let after = settle(chain, &[&[&mixed[..], &second].concat(), &later], 1);
    let (switch, open) = (
        chain.switch("raft"),
        chain.order(MemberOrder::OpenAccount { key: account_key(1_000).public_key() }),
    );
    let (opened, last) = (settle(chain, &[&[switch, open]], 1), [chain.pay(1, 2, 1)]);
    let freeze = [chain.order(MemberOrder::FreezeAccount { account: AccountId(40), frozen: true })];
    settle(chain, &[&freeze], 0);
    let bad = forgeries(chain, &closing, &after);
    let good = [
        ("a switch is ordered in a crash epoch", ordered),
        ("the last block before a Byzantine epoch, an entry without a sibling", closing),
        ("after a switch, mixed outcomes, sealed with a later block", after),
        ("an account is opened", opened),
        ("after two switches", settle(chain, &[&last], 0)),
    ];
    let good_case = |(about, receipt): (_, Receipt)| json!({"about": about, "receipt": hex_of(&receipt), "proves": proves(&chain.genesis, &encode(&receipt)).unwrap()});
    json!({"good": good.map(good_case), "bad": bad})
}

fn forgeries(chain: &Chain, closing: &Receipt, good: &Receipt) -> Vec<Value> {
    let forge = |about, forge: &dyn Fn(&mut Receipt)| {
        let mut receipt = good.clone();
        forge(&mut receipt);
        json!({"about": about, "receipt": hex_of(&receipt)})
    };
    let epoch = |number| chain.epochs.signers(EpochNumber(number)).unwrap();
    let statement = good.finality.certificate.statement;
    let vote = Statement { slot: Slot { kind: 1, ..statement.slot }, ..statement };
    let Claim::Block { height, hash, .. } = statement.claim else { unreachable!("it is a seal") };
    let weaker = Statement { claim: Claim::Block { height, hash, needs: FaultModel::Crash }, ..statement };
    vec![
        forge("too few signatures", &|r| r.finality.certificate.signatures.truncate(2)),
        forge("a repeated signer", &|r| {
            r.finality.certificate.signatures[1] = r.finality.certificate.signatures[0]
        }),
        forge("an unknown signer", &|r| r.finality.certificate.signatures[2].0 = ValidatorId(4)),
        forge("another's signature", &|r| r.finality.certificate.signatures[2].0 = ValidatorId(3)),
        forge("signed in another epoch", &|r| r.finality.certificate = certify(&epoch(1), statement, 4)),
        forge("votes that are not seals", &|r| r.finality.certificate = certify(&epoch(2), vote, 4)),
        forge("a crash claim in a Byzantine epoch", &|r| {
            r.finality.certificate = certify(&epoch(2), weaker, 4)
        }),
        forge("another block's certificate", &|r| {
            r.finality.certificate = closing.finality.certificate.clone()
        }),
        forge("no handoff", &|r| r.handoffs.clear()),
        forge("a handoff with other keys", &|r| {
            r.handoffs[0].header.next_epoch.as_mut().unwrap().validators.reverse()
        }),
        forge("a handoff with too few signatures", &|r| r.handoffs[0].certificate.signatures.truncate(2)),
        forge("a header that is not the sealed one's parent", &|r| r.finality.headers[0].time = START),
        forge("no headers", &|r| r.finality.headers.clear()),
        forge("a changed outcome", &|r| r.inclusion.entry.outcomes[1] = Outcome::Settled),
        forge("another position", &|r| r.inclusion.position += 8),
        forge("a path too long", &|r| r.inclusion.path.push(Digest::ZERO)),
        forge("a path too short", &|r| r.inclusion.path.truncate(1)),
        json!({"about": "a byte left over", "receipt": hex_of(good) + "00"}),
    ]
}

fn accounts_at_tip(chain: &Chain) -> Value {
    let (height, reader) = (chain.tip().height, &chain.replica.reader);
    let case = |(about, account)| {
        let reading = reader.ledger().read().read(AccountId(account), None).unwrap();
        json!({"about": about, "account": account, "state": reading.account, "proof": hex_of(&reading.proof)})
    };
    json!({
        "height": height,
        "handoffs": chain.epochs.handoffs().iter().map(hex_of).collect::<Vec<_>>(),
        "finality": hex_of(&reader.history().commit(height).unwrap().finality(height).unwrap()),
        "proofs": ([("a frozen payee", 40), ("an opened account", 100), ("no such account", 101)].map(case)),
    })
}
