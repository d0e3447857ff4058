//! Makes `vectors/freshness.json`. Each verdict is stated here by hand, and then checked.

use serde_json::{Value, json};
use switchyard_types::FaultModel::{Byzantine, Crash};
use switchyard_types::*;

use crate::canonical::{decision, recovery};
use crate::freshness::{NONCE, block, proof};
use crate::history::History;
use crate::network::*;

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/freshness.json");
/// Two may lie. A quorum is five, or four under the crash model.
const VALIDATORS: usize = 7;

#[derive(Clone, Copy, PartialEq)]
enum Shows {
    Nothing,
    Standing,
    Latest,
}

fn case(about: &str, (epochs, header): (&EpochChain, &Header), proof: FreshnessProof, shows: Shows) -> Value {
    let (stands, is_latest) = (shows != Shows::Nothing, shows == Shows::Latest);
    assert_eq!(proof.check_standing(&NONCE, epochs).is_ok(), stands, "{about}");
    assert_eq!(proof.check_latest(&NONCE, header, epochs).is_ok(), is_latest, "{about}");
    json!({
        "about": about,
        "handoffs": Vec::from_iter(epochs.handoffs().iter().map(|handoff| hex::encode(encode(handoff)))),
        "header": hex::encode(encode(header)),
        "nonce": hex::encode(NONCE.0),
        "proof": hex::encode(encode(&proof)),
        "stands": stands,
        "is_latest": is_latest,
    })
}

fn byzantine() -> Value {
    use Shows::*;
    let network = Network::in_version(FormatVersion::V3, VALIDATORS, Byzantine);
    let (first, header) = (network.epochs(), block(&network, 7));
    let recovered = first.branch(&[recovery(&network, &decision(&network, 1, &[]), 5)]).unwrap();
    let (seventh, after_recovery) = ((&first, &header), (&recovered, &recovered.handoffs()[0].header));
    let changed = |change: fn(&mut FreshnessProof)| {
        let mut proof = proof(&first, &[(5, Some(7))]);
        change(&mut proof);
        proof
    };
    let cases = [
        case(
            "a quorum has sealed nothing higher",
            seventh,
            proof(&first, &[(1, Some(3)), (4, Some(7)), (2, Some(9))]),
            Latest,
        ),
        case(
            "one of the quorum has sealed a later block",
            seventh,
            proof(&first, &[(4, Some(7)), (1, Some(8))]),
            Standing,
        ),
        case("one of the quorum may not vote", seventh, proof(&first, &[(4, Some(7)), (1, None)]), Standing),
        case("too few have signed", seventh, proof(&first, &[(4, Some(7))]), Nothing),
        case("the path is that of another nonce", seventh, changed(|proof| proof.path.reverse()), Nothing),
        case(
            "a signer is repeated",
            seventh,
            changed(|proof| proof.attestations.signed.copy_within(0..1, 1)),
            Nothing,
        ),
        case(
            "a height is not the signed one",
            seventh,
            changed(|proof| proof.attestations.signed[0].1.sealed = Some(Height(6))),
            Nothing,
        ),
        case("the block of a recovery", after_recovery, proof(&recovered, &[(5, Some(1))]), Latest),
        case(
            "a higher block that the recovery gave up",
            seventh,
            proof(&recovered, &[(7, Some(1))]),
            Nothing,
        ),
        case(
            "the generation before a known recovery",
            after_recovery,
            proof(&first, &[(7, Some(1))]),
            Nothing,
        ),
    ];
    json!({"genesis": network.genesis, "cases": cases})
}

fn crash() -> Value {
    use Shows::*;
    let network = Network::in_version(FormatVersion::V3, VALIDATORS, Crash);
    let (pilot, last) = (network.epochs(), network.first_header(Some(Byzantine)));
    let handoff = Handoff { certificate: seal(&network.epoch, &last, VALIDATORS), header: last.clone() };
    let later = pilot.branch(&[handoff]).unwrap();
    let by = |signers| proof(&pilot, &[(signers, Some(1))]);
    let cases = [
        case("a majority in a crash epoch", (&pilot, &block(&network, 1)), by(4), Latest),
        case("a minority in a crash epoch", (&pilot, &block(&network, 1)), by(3), Nothing),
        case("the last block of a crash epoch, without its handoff", (&pilot, &last), by(4), Standing),
        case("the last block of a crash epoch, by a majority", (&later, &last), by(4), Nothing),
        case("the last block of a crash epoch, by the next epoch's quorum", (&later, &last), by(5), Latest),
    ];
    json!({"genesis": network.genesis, "cases": cases})
}

fn version_5() -> Value {
    use Shows::*;
    let network = Network::in_version(FormatVersion::V4, 4, Byzantine);
    let founded = History { epochs: network.epochs(), blocks: vec![network.genesis.header()] }.paid(1);
    let activated = founded.changed(|next| next.version = FormatVersion::V5);
    let grown = activated.with_newcomer();
    let [before, after, among_five] = [&founded, &activated, &grown].map(|its| (&its.epochs, its.tip()));
    let by = |its: &History, signers| proof(&its.epochs, &[(signers, Some(1))]);
    let cases = [
        case("a quorum attests the era", after, by(&activated, 3), Latest),
        case("attestations without an era, in version 5", after, by(&founded, 4), Nothing),
        case("an era of version 5, for a reader in version 4", before, by(&activated, 4), Nothing),
        case("an era that the reader has missed", after, by(&grown, 4), Nothing),
        case("three of five, after an admission", among_five, by(&grown, 3), Nothing),
        case("four of five, after an admission", among_five, by(&grown, 4), Latest),
    ];
    json!({"genesis": network.genesis, "cases": cases})
}

fn vectors() -> String {
    format!("{:#}\n", json!([byzantine(), crash(), version_5()]))
}

#[test]
fn the_published_proofs_of_freshness_get_their_verdicts() {
    let [published, made] =
        [std::fs::read_to_string(FILE).unwrap(), vectors()].map(|text| text.parse::<Value>().unwrap());
    assert!(published == made, "the format has changed");
}

#[test]
#[ignore = "it overwrites a published vector"]
fn write_the_proofs_of_freshness() {
    std::fs::write(FILE, vectors()).unwrap();
}
