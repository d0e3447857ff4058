use serde_json::json;
use switchyard_types::*;

use crate::fixture::Folder;

#[test]
fn evidence_convicts_only_the_signer_of_two_statements_for_one_slot() {
    let test = TestNetwork::new(1, 4, 1);
    let genesis = test.genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(0));
    let folder = Folder::new();
    folder.write("genesis.json", &json!(genesis).to_string());
    let vote = |signer, key, round, subject| {
        let slot = Slot { kind: 1, round: Round(round), sequence: Sequence(9) };
        let statement = Statement { slot, subject: Digest([subject; 32]), claim: Claim::None };
        let key = test.key(TestKey::Validator(ValidatorId(key)));
        EpochChain::new(&genesis).current().sign(ValidatorId(signer), &key, statement).into_inner()
    };
    let check = |second| {
        let evidence = [Equivocation { epoch: EpochNumber(1), first: vote(2, 2, 0, 1), second }];
        let file =
            json!({"format": "switchyard evidence", "version": 1, "handoffs": [], "evidence": evidence});
        folder.write("evidence.json", &file.to_string());
        folder.run("evidence check --genesis genesis.json evidence.json")
    };
    assert_eq!(check(vote(2, 2, 0, 2)).done()["lies"][0]["validator"], 2);
    check(vote(2, 2, 0, 1)).fails(1, "do not conflict");
    check(vote(2, 2, 1, 2)).fails(1, "do not conflict");
    check(vote(2, 3, 0, 2)).fails(1, "signature is wrong");
    folder.write("later.json", r#"{"format": "switchyard evidence", "version": 2}"#);
    folder.run("evidence check --genesis genesis.json later.json").fails(2, "version is 2");
}
