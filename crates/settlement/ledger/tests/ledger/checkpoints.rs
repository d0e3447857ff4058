//! Receipts among 49 beside a checkpoint, after many changes of keys.

use serde_json::{Value, json};
use switchyard_types::*;

use crate::chain::*;
use crate::receipts::{Certified, among_49};

const VECTORS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../vectors/checkpoints.json");

struct Cases {
    genesis: Genesis,
    checkpoint: EpochChain,
    good: [(&'static str, Receipt); 3],
    bad: [(&'static str, Receipt); 4],
}

fn after(changes: u8) -> Cases {
    let mut chain = Certified::new(Genesis { version: 3, ..among_49("pbft", FaultModel::Byzantine) });
    let mut era = |change: u8| {
        let paid = [(); 10].map(|()| chain.pay())[4].clone();
        chain.change_an_operator_key(SecretKey::from_seed(&[change; 32]).public_key());
        paid
    };
    let (old, newest) = (Vec::from_iter((0..changes).map(&mut era)), chain.pay());
    let checkpoint = chain.epochs.clone().pinned();
    assert_eq!(checkpoint.handoffs().len(), usize::from(changes));
    let renew = |old: &Receipt| {
        let (mut finality, Header { epoch, height, .. }) = (old.finality.clone(), &old.finality.headers[0]);
        if let Some(pin) = checkpoint.pin_for(*epoch) {
            let read = |height: Height| chain.headers.get(height.0 as usize).cloned().ok_or(height);
            finality.tie.ancestry = pin.ancestry_of(*height, read).unwrap().unwrap();
        }
        let pedigree = Pedigree::new(&chain.epochs, Some(&checkpoint), *epoch);
        pedigree.renew(old.clone(), &finality.check(&checkpoint).unwrap()).unwrap()
    };
    let first = renew(&old[0]);
    let [mut forged, mut cut, mut swapped] = [(); 3].map(|()| first.clone());
    forged.inclusion.entry.outcomes = vec![Outcome::InsufficientFunds];
    let false_root = forged.inclusion.entry.hash();
    let forged = chain.forge(forged, 49, |header| header.entries_root = false_root);
    cut.finality.tie.ancestry.pop();
    swapped.finality.tie.ancestry.swap(0, 1);
    Cases {
        good: [
            ("a payment of the first era, with its ancestry", first),
            ("a payment of the second era, with its ancestry and no handoffs", renew(&old[1])),
            ("a payment after the checkpoint, with no handoffs", renew(&newest)),
        ],
        bad: [
            ("a payment of the first era, with no ancestry", old[0].clone()),
            (
                "a false block that all the first era's keys have sealed, with the true block's ancestry",
                forged,
            ),
            ("an ancestry that is too short", cut),
            ("an ancestry that is out of order", swapped),
        ],
        genesis: chain.genesis,
        checkpoint,
    }
}

#[test]
fn after_a_hundred_changes_of_keys_receipts_are_small_and_old_keys_forge_nothing() {
    let Cases { genesis, checkpoint, good, bad } = after(100);
    for (about, receipt) in &good {
        assert!(receipt.check_from(checkpoint.clone()).is_ok(), "{about}");
        assert!(2 * encode(receipt).len() < 8_000, "{about}");
    }
    let needs = |epoch| Some(ProofError::NeedsCheckpoint { epoch: EpochNumber(epoch) });
    assert_eq!(good.map(|(_, receipt)| receipt.check(&genesis).err()), [None, needs(2), needs(101)]);
    for (about, receipt) in bad {
        assert!(receipt.check(&genesis).is_ok(), "{about}");
        let refusal = ProofError::BeforeCheckpoint { epoch: EpochNumber(1) };
        assert_eq!(receipt.check_from(checkpoint.clone()), Err(refusal), "{about}");
    }
}

#[test]
fn old_keys_cannot_give_a_pinned_handoff_other_ancestors() {
    let mut chain = Certified::new(among_49("pbft", FaultModel::Byzantine));
    let last = chain.change_an_operator_key(key(0));
    let Finality { mut headers, certificate, .. } =
        chain.forge(last, 49, |header| header.extensions.remove(2)).finality;
    let twin =
        EpochChain::from_checkpoint(&chain.genesis, &[Handoff { header: headers.remove(0), certificate }]);
    assert!(chain.epochs.has_twin_in(&twin.unwrap()) && !chain.epochs.has_twin_in(&chain.epochs));
}

fn vectors() -> Value {
    let Cases { genesis, checkpoint, good, bad } = after(2);
    let handoffs = Vec::from_iter(checkpoint.handoffs().iter().map(|handoff| hex::encode(encode(handoff))));
    let case = |(about, receipt): (&str, Receipt)| {
        let needs_checkpoint = receipt.finality.tie.starts_in.is_some();
        json!({"about": about, "needs_checkpoint": needs_checkpoint, "receipt": hex::encode(encode(&receipt))})
    };
    json!({
        "genesis": genesis,
        "checkpoint": {"format": "switchyard checkpoint", "version": 1, "network": genesis.id(), "handoffs": handoffs},
        "good": good.map(case),
        "bad": bad.map(case),
    })
}

#[test]
fn the_published_vectors_are_current() {
    assert!(serde_json::from_slice::<Value>(&std::fs::read(VECTORS).unwrap()).unwrap() == vectors());
}

#[test]
#[ignore = "it overwrites a published vector"]
fn write_the_vectors_of_checkpoints() {
    std::fs::write(VECTORS, format!("{:#}\n", vectors())).unwrap();
}
