use crate::fixture::*;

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
