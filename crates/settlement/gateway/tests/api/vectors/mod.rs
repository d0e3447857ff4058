//! The published vectors, which the Python tests check too. They pin the formats of docs/formats.md.

mod write;

use std::path::PathBuf;

use borsh::BorshDeserialize;
use serde_json::{Value, from_value, json};
use switchyard_types::*;

fn path(name: &str) -> PathBuf {
    PathBuf::from(format!("{}/../../../vectors/{name}.json", env!("CARGO_MANIFEST_DIR")))
}

fn vectors(name: &str) -> Value {
    serde_json::from_slice(&std::fs::read(path(name)).unwrap()).unwrap()
}

fn cases(list: &Value) -> &[Value] {
    list.as_array().filter(|cases| !cases.is_empty()).unwrap()
}

fn bytes(text: &Value) -> Vec<u8> {
    hex::decode(text.as_str().unwrap()).unwrap()
}

fn decode<T: BorshDeserialize>(text: &Value) -> T {
    borsh::from_slice(&bytes(text)).unwrap()
}

/// The newest version's vectors, and those that older releases published.
const FOLDERS: [&str; 2] = [".", "1"];

fn genesis() -> Genesis {
    genesis_in(FOLDERS[0])
}

fn genesis_in(folder: &str) -> Genesis {
    from_value(vectors(&format!("{folder}/genesis"))["test"]["genesis"].take()).unwrap()
}

fn genesis_case(genesis: &Genesis) -> Value {
    json!({"genesis": genesis, "network_id": genesis.id(), "first_epoch_id": EpochChain::new(genesis).current().id})
}

fn transfers_case(about: &Value, genesis: &Genesis, content: Content) -> Value {
    let seed = genesis.test.unwrap().key_seed(TestKey::Account(content.transfers()[0].from));
    let transfer =
        |t: &Transfer| json!({"from": t.from, "to": t.to, "amount": t.amount, "reference": t.reference});
    let name = |name: &Name| json!({"label": name.label, "part": name.part(), "job": hex::encode(name.job)});
    json!({
        "about": about,
        "seed": hex::encode(seed),
        "id": content.id.to_string(),
        "name": content.name.as_ref().map(name),
        "transfers": content.transfers().iter().map(transfer).collect::<Vec<_>>(),
        "signed_bytes": hex::encode(Submission::context(&genesis.id()).signed_bytes(&encode(&content))),
        "submission": hex::encode(encode(&Submission::sign(&genesis.id(), &SecretKey::from_seed(&seed), content))),
    })
}

/// None if it proves nothing.
fn proves(genesis: &Genesis, receipt: &[u8]) -> Option<Value> {
    let receipt: Receipt = borsh::from_slice(receipt).ok()?;
    let (epoch, entry) = (receipt.check(genesis).ok()?, &receipt.inclusion.entry);
    Some(json!({
        "id": entry.submission.content.id.to_string(),
        "height": receipt.inclusion.height,
        "index": entry.index,
        "outcomes": entry.outcomes.iter().map(|outcome| match outcome {
            Outcome::Opened(_) => "opened",
            _ => outcome.name(),
        }).collect::<Vec<_>>(),
        "epoch": epoch.signers.epoch,
        "protocol": epoch.protocol,
        "signatures": receipt.finality.certificate.signatures.len(),
    }))
}

#[test]
fn a_genesis_gives_its_ids() {
    let in_every_version = FOLDERS.into_iter().flat_map(|folder| [(folder, "test"), (folder, "founded")]);
    for (folder, kind) in in_every_version.chain([(".", "short")]) {
        let case = &vectors(&format!("{folder}/genesis"))[kind];
        assert_eq!(genesis_case(&from_value(case["genesis"].clone()).unwrap()), *case);
    }
}

#[test]
fn submissions_are_signed_byte_for_byte() {
    let (vectors, genesis) = (vectors("submissions"), genesis());
    for case in cases(&vectors["transfers"]) {
        assert_eq!(
            transfers_case(&case["about"], &genesis, decode::<Submission>(&case["submission"]).content),
            *case
        );
    }
    for case in cases(&vectors["orders"]) {
        assert!(decode::<Submission>(&case["submission"]).is_signed_for(&genesis.id()), "{case}");
    }
}

#[test]
fn signatures_get_the_published_verdict() {
    let context = Submission::context(&genesis().id());
    for case in cases(&vectors("signatures")) {
        let message =
            bytes(&case["signed_bytes"]).strip_prefix(&context.signed_bytes(&[])[..]).unwrap().to_vec();
        let valid =
            decode::<PublicKey>(&case["key"]).verifies(&context, &message, &decode(&case["signature"]));
        assert_eq!(valid, case["valid"], "{case}");
    }
}

#[test]
fn good_receipts_prove_their_outcomes_and_bad_ones_nothing() {
    FOLDERS.into_iter().for_each(check_receipts);
}

fn check_receipts(folder: &str) {
    let (vectors, genesis) = (vectors(&format!("{folder}/receipts")), genesis_in(folder));
    for case in cases(&vectors["good"]) {
        assert_eq!(proves(&genesis, &bytes(&case["receipt"])).unwrap(), case["proves"]);
    }
    for case in cases(&vectors["bad"]) {
        assert_eq!(proves(&genesis, &bytes(&case["receipt"])), None, "{}", case["about"]);
    }
}

#[test]
fn proofs_give_their_accounts() {
    FOLDERS.into_iter().for_each(check_accounts);
}

fn check_accounts(folder: &str) {
    let (vectors, mut epochs) =
        (vectors(&format!("{folder}/accounts")), EpochChain::new(&genesis_in(folder)));
    cases(&vectors["handoffs"]).iter().for_each(|handoff| epochs.extend(&decode(handoff)).unwrap());
    let finality = decode::<Finality>(&vectors["finality"]).check(&epochs).unwrap();
    let header = finality.header(from_value(vectors["height"].clone()).unwrap()).unwrap();
    for case in cases(&vectors["proofs"]) {
        let account = from_value(case["account"].clone()).unwrap();
        assert_eq!(
            json!(decode::<AccountProof>(&case["proof"]).check(account, header).unwrap()),
            case["state"]
        );
    }
}
