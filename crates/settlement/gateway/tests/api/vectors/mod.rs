//! The published vectors, which the Python tests check too. They pin the formats of crates/types/README.md.

mod additions;
mod operations;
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

/// The vectors of version 3, and those of the others.
const FOLDERS: [&str; 6] = [".", "2", "1", "4", "5", "6"];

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
    let seed = genesis.test.unwrap().key_seed(TestKey::Account(content.lines().next().unwrap().actor()));
    let name = |Name { label, job, cut }: &Name| match cut {
        Cut::Part(part) => json!({"label": label, "part": part, "job": hex::encode(job)}),
        Cut::Offsets(offsets) => {
            let offsets: Vec<_> =
                offsets.iter().map(|its| json!({"first": its.first, "total": its.total})).collect();
            json!({"label": label, "offsets": offsets, "job": hex::encode(job)})
        }
    };
    let Terms { generation, after, not_after, fence } = content.terms;
    let mut case = json!({
        "about": about,
        "seed": hex::encode(seed),
        "id": content.id.to_string(),
        "name": content.name.as_ref().map(name),
        "transfers": content.lines().map(operations::describe).collect::<Vec<_>>(),
        "signed_bytes": hex::encode(Submission::context(&genesis.id()).signed_bytes(&encode(&content))),
        "submission": hex::encode(encode(&Submission::sign(&genesis.id(), &SecretKey::from_seed(&seed), content))),
    });
    if let Some(GenerationMark(generation)) = generation {
        let after = after.map(|After { scope, id }| match scope {
            Scope::Account(account) => json!({"account": account, "id": id.to_string()}),
            Scope::Member(member) => json!({"member": member, "id": id.to_string()}),
        });
        case["terms"] = json!({"generation": hex::encode(generation), "after": after, "not_after": not_after, "fence": fence});
    }
    case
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
    for (folder, kind) in in_every_version.chain([(".", "short"), ("2", "short")]) {
        let case = &vectors(&format!("{folder}/genesis"))[kind];
        assert_eq!(genesis_case(&from_value(case["genesis"].clone()).unwrap()), *case);
    }
}

#[test]
fn submissions_are_signed_byte_for_byte() {
    check_submissions(".", &["transfers", "lines"]);
    check_submissions("2", &["transfers"]);
}

fn check_submissions(folder: &str, kinds: &[&str]) {
    let (vectors, genesis) = (vectors(&format!("{folder}/submissions")), genesis_in(folder));
    for case in kinds.iter().flat_map(|kind| cases(&vectors[kind])) {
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
    FOLDERS[..2].iter().copied().for_each(check_signatures);
}

fn check_signatures(folder: &str) {
    let context = Submission::context(&genesis_in(folder).id());
    for case in cases(&vectors(&format!("{folder}/signatures"))) {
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
