//! Makes the vectors anew, for a change of format: `cargo test -p switchyard-gateway -- --ignored write`.

use serde_json::{Value, json};
use switchyard_replica::Settings;
use switchyard_types::*;

use super::{additions, genesis_case, operations, path, proves, transfers_case, vectors};
use crate::chain::*;

/// The order of the base point, little-endian.
const GROUP_ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

#[test]
#[ignore = "it overwrites the published vectors"]
fn write_vectors() {
    for (name, value) in made_now() {
        std::fs::write(path(&name), format!("{value:#}\n")).unwrap();
    }
}

/// Their headers commit to the state, so this pins the rules and the state's bytes too.
#[test]
fn this_release_still_makes_the_published_vectors() {
    for (name, value) in made_now() {
        assert!(value == vectors(&name), "{name} has changed, and that takes a new version");
    }
}

/// Release 0.9.0 ends this generator's chain with that hash, which covers every block before it.
#[test]
fn version_5_yields_what_its_release_does() {
    let (_, accounts) = vectors_of(5).into_iter().find(|(name, _)| *name == "accounts").unwrap();
    let last = super::decode::<Finality>(&accounts["finality"]).headers.pop().unwrap();
    assert_eq!(last.hash().to_string(), "31d58c81f258ac1d7e280001267c9d5c16812ad7f81ce36609a468d782ef62ba");
}

/// The receipts and accounts of versions 4 and 5 were published from builds before their releases, so they only have to verify.
fn made_now() -> impl Iterator<Item = (String, Value)> {
    // Later versions sign submissions as version 3 does.
    let newer = vectors_of(6).into_iter().filter(|(name, _)| !["submissions", "signatures"].contains(name));
    let older = vectors_of(3).into_iter().map(|(name, value)| (name.to_owned(), value));
    let additions = ("5/additions".to_owned(), additions::make(&super::genesis_in("5")));
    newer.map(|(name, value)| (format!("6/{name}"), value)).chain([additions]).chain(older)
}

fn vectors_of(version: u32) -> Vec<(&'static str, Value)> {
    let genesis = Genesis::clone(&Chain::new().genesis).with_test_currencies(&[("EUR".into(), 2)]);
    let genesis = Genesis { version, ..genesis };
    let mut chain = Chain::founded(genesis, Settings::default());
    let opening =
        |account| Account { frozen: account == 1, ..chain.genesis.account(AccountId(account)).unwrap() };
    let accounts = (0..2).map(opening).collect();
    let founded = Genesis { name: "Zürich pilot".into(), accounts, test: None, ..(*chain.genesis).clone() };
    let many =
        (0..5_000).map(|number| Account { member: ValidatorId(number / 2_000), ..founded.accounts[0] });
    let long_name = "A name that takes the members past the first chunk. ".repeat(40);
    let short = Genesis { name: long_name, accounts: many.collect(), ..founded.clone() }.shortened().unwrap();
    let [test, founded, short] = [&*chain.genesis, &founded, &short].map(genesis_case);
    let lines = operations::settle_every_kind(&mut chain);
    let mut files = vec![
        ("genesis", json!({"test": test, "founded": founded, "short": short})),
        ("submissions", submissions(&mut chain, &lines)),
        ("signatures", signatures(&chain.genesis)),
        ("receipts", receipts(&mut chain, lines)),
        ("accounts", accounts_at_tip(&chain)),
    ];
    files.extend((version == 6).then(|| ("additions", additions::make(&chain.genesis))));
    files
}

pub fn hex_of(value: &impl borsh::BorshSerialize) -> String {
    hex::encode(encode(value))
}

fn submissions(chain: &mut Chain, lines: &[(&str, Receipt)]) -> Value {
    let cut = Cut::Offsets(vec![Offset { first: 6_000, total: 9_000 }, Offset { first: 0, total: 1 }]);
    let name = Some(Name { label: "payroll März".into(), cut, job: [0xab; 16] });
    let (plain, whole) =
        (chain.pay(1, 2, 250), Action::Transfers(vec![transfer(1, 2, 5), transfer(1, 3, 6)]));
    let after = Some(After { scope: plain.content.scope(), id: plain.content.id });
    let (terms, bound) = (
        Terms { after, not_after: Some(chain.now), fence: Some(3), ..plain.content.terms },
        chain.pay(2, 3, 250),
    );
    let referenced = Transfer { reference: "Rechnung Nr. 17 €".into(), ..transfer(70, 3, (1 << 53) - 1) };
    let transfers = [
        ("one transfer", plain),
        (
            "a cut of a named job with two payers, and a reference",
            chain.pay_all(name, vec![referenced, transfer(71, 4, 1)]),
        ),
        ("a whole job, under its own digest", chain.act(Some(Name::of_job("rent", &whole)), whole)),
        ("after the first transfer, with a deadline and a fence", chain.under(terms, &bound)),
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
    let change = approved(chain, OperatorChange { number: 0, member: ValidatorId(1), key });
    let (currency, issuer) = (CurrencyId(1), ValidatorId(1));
    let dollars =
        approved(chain, CurrencyMotion { number: 0, currency, code: "USD".into(), exponent: 2, issuer, key });
    let own = |order| Action::Account { account: AccountId(0), order };
    let newer = [
        ("change an operator", chain.order(MemberOrder::ChangeOperator(change))),
        ("re-key the validator alone", chain.order(rekey.twin().unwrap())),
        ("open many accounts", chain.order(MemberOrder::OpenAccounts { key, currency, count: 500 })),
        ("set a currency", chain.order(MemberOrder::SetCurrency(dollars))),
        ("raise a fence", chain.act(None, own(AccountOrder::RaiseFence { number: 3 }))),
        ("resume a currency", chain.act(None, own(AccountOrder::ResumeCurrency))),
    ];
    let lines = lines.iter().map(|(about, receipt)| (about, &receipt.inclusion.entry.submission));
    let lines = lines.filter(|(_, one)| !one.is_release());
    let lines = lines.map(|(about, one)| transfers_case(&json!(about), &chain.genesis, one.content.clone()));
    let case = |(about, order)| json!({"about": about, "submission": hex_of(&order)});
    json!({
        "transfers": transfers.map(|(about, one)| transfers_case(&json!(about), &chain.genesis, one.content)),
        "lines": lines.collect::<Vec<_>>(),
        "orders": orders.into_iter().chain(newer).map(case).collect::<Vec<_>>(),
    })
}

pub fn approved<M: Approvable>(chain: &Chain, motion: M) -> Box<Approved<M>> {
    let approve =
        |member| (member, motion.approve(chain.epochs.generation(), &TEST.key(TestKey::Operator(member))));
    let approvals = chain.genesis.committee().validators().map(approve).collect();
    Box::new(Approved { motion, approvals })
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
pub fn settle(chain: &mut Chain, proposals: &[&[Submission]], position: u32) -> Receipt {
    let handoffs = chain.epochs.handoffs().between(EpochNumber(1), chain.epochs.current().epoch).to_vec();
    let commit = chain.commit(proposals.iter().map(|submissions| vec![batch(submissions)]).collect());
    let block = commit.steps[0].blocks().remove(0);
    let (height, entry) = (block.header.height, block.entries[position as usize].clone());
    let inclusion = Inclusion { height, position, entry, path: block.tree().path(position) };
    Receipt { handoffs, finality: commit.finality(height).unwrap(), inclusion }
}

fn receipts(chain: &mut Chain, lines: Vec<(&'static str, Receipt)>) -> Value {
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
    let of_lines = operations::line_receipts(&chain.genesis, &lines[0].1);
    json!({"good": good.into_iter().chain(lines).map(good_case).collect::<Vec<_>>(), "bad": bad, "lines": of_lines})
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
