use switchyard_client::{Client, Error, Holder, Network, Options};
use switchyard_types::{AccountId, Height};

use crate::fixture::*;
use crate::recovery::approve;

#[test]
fn a_checkpoint_keeps_later_receipts_and_drops_those_of_a_pilot() {
    let Net { folder, .. } = &Net::start(10);
    folder.run("switch now --to raft --in-blocks 3").done();
    let pilot = folder.run("transfer --from 0 --to 1 --amount 1 --receipt pilot").done();
    folder.run("switch now --to pbft --in-blocks 3").done();
    assert_eq!(folder.run("checkpoint --out checkpoint.json").done()["epoch"], 3);
    folder.run("switch now --to hotstuff --in-blocks 3").done();
    folder.run("transfer --from 0 --to 1 --amount 1 --receipt later").done();

    for (checkpoint, crash_epochs) in [("", 1), ("--checkpoint checkpoint.json", 0)] {
        let proved = folder.run(&format!("verify --genesis genesis.json {checkpoint} later")).done();
        assert!(proved["protocol"] == "hotstuff" && proved["crash_epochs"] == crash_epochs, "{proved}");
    }
    folder.run("verify --genesis genesis.json pilot").done();
    folder.run("verify --genesis genesis.json --checkpoint checkpoint.json pilot").fails(1, "older keys");
    let old_block = folder.run(&format!("block {} --timeout 1", pilot["height"]));
    assert!(old_block.exit != 0 && old_block.json.to_string().contains("older keys"), "{old_block:?}");
    folder.run("verify --genesis genesis.json --checkpoint later later").fails(2, "not a checkpoint");
    assert_eq!(folder.run("audit").done()["valid"], true);
}

#[test]
fn a_payment_from_before_the_checkpoint_is_found_on_the_word_of_enough_validators() {
    let Net { folder, processes } = &mut Net::start(10);
    folder.write("wages.csv", "from,to,amount\n2,3,1\n4,3,11\n");
    let transfer = "transfer --from 0 --to 1 --amount 1 --name rent";
    let (first, job) = (folder.run(transfer).done(), "submit wages.csv --name wages");
    let lines = folder.run(job).json["lines"].clone();
    folder.run("keygen --out new.key").done();
    folder.run("validator rekey --member 3 --new-key new.key").done();
    folder.await_status(|status| status["epoch"] == 2);
    assert_eq!(folder.run("checkpoint --out checkpoint.json").done()["epoch"], 2);

    let by_id = format!("receipt --from 0 --id {}", first["id"].as_str().unwrap());
    for line in [transfer, "receipt --from 0 --name rent", &by_id] {
        assert_eq!(folder.run(&format!("{line} --receipt saved")).done()["id"], first["id"], "{line}");
        folder.run("verify --genesis genesis.json saved").done();
    }
    assert_eq!(folder.run(job).json["lines"], lines);

    // Validator 0 sits at every address, so the client has it carry nothing. All run, so only the second word is lacking.
    let mut network = Network::load(&folder.path("")).unwrap();
    network.validators = vec![network.validators[0].clone(); 4];
    network.save(&folder.path("")).unwrap();
    folder.run("balance 0").done();
    folder.run(&format!("{by_id} --timeout 2")).fails(3, "1 answered, and it takes the word of 2");
    (1..4).for_each(|validator| processes.kill(switchyard_types::ValidatorId(validator)));
    folder.run(&format!("{by_id} --timeout 2")).fails(3, "it takes the word of 2");
}

#[test]
fn movements_from_before_the_checkpoint_are_pruned() {
    let Net { folder, .. } = &Net::start(10);
    let pay = || Height(number(&folder.run("transfer --from 0 --to 1 --amount 1").done()["height"]));
    let retired = pay();
    // A validator may prove an epoch's last blocks by its handoff, which the checkpoint pins.
    pay();
    folder.run("switch now --to raft --in-blocks 3").done();
    folder.run("switch now --to pbft --in-blocks 3").done();
    let later = pay();
    folder.run("checkpoint --out checkpoint.json").done();

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Network::load(&folder.path("")).unwrap(), Options::default()).unwrap();
        let (holder, mut heights) = (Holder::Account(AccountId(1)), Vec::new());
        let answer = client.movements(holder, retired..=later, |_| {}).await;
        assert!(matches!(answer, Err(Error::Pruned { .. })), "{answer:?}");
        client.movements(holder, later..=later, |its| heights.push(its.header.height)).await.unwrap();
        assert_eq!(heights, [later]);
    });
}

#[test]
fn a_motion_from_before_the_checkpoint_is_refused_for_that_reason_and_found_without_it() {
    let Net { folder, .. } = &Net::start(10);
    let key = folder.run("keygen --out new.key").done()["public_key"].as_str().unwrap().to_owned();
    folder.run(&format!("operator propose change.json --member 2 --public-key {key}")).done();
    approve(folder, "operator approve change.json");
    folder.run("transfer --from 0 --to 1 --amount 1").done();
    let first = folder.run("operator submit change.json --member 0").done();
    folder.await_status(|status| status["epoch"] == 2);
    folder.run("checkpoint --out checkpoint.json").done();
    folder.run("operator submit change.json --member 1").fails(1, "older keys than those of the checkpoint");
    std::fs::remove_file(folder.path("checkpoint.json")).unwrap();
    assert_eq!(folder.run("operator submit change.json --member 1").done()["id"], first["id"]);
}
