use std::os::unix::fs::MetadataExt;

use switchyard_types::ValidatorId;

use crate::calendar::{Calendar, DAY};
use crate::fixture::Net;
use crate::{OPENING, balance, new_key};

#[test]
fn a_member_opens_freezes_and_rekeys_its_own_accounts_only() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    let (old, new) = (new_key(folder, "old.key"), new_key(folder, "new.key"));
    for _ in 0..2 {
        let opened = folder.run(&format!("account open --member 2 --public-key {old} --name shop")).done();
        assert_eq!(opened["account"], 100);
    }
    folder.run("transfer --from 1 --to 100 --amount 50").done();
    let pay = |key: &str| folder.run(&format!("transfer --from 100 --to 1 --amount 10 --key {key}"));

    assert_eq!(folder.run("account freeze 100 --member 3").json["status"], "not_held");
    folder.run("account freeze 100 --member 2").done();
    assert_eq!(pay("old.key").json["status"], "frozen");
    folder.run("account unfreeze 100 --member 2").done();
    pay("old.key").done();

    folder.run(&format!("account rekey 100 --member 2 --public-key {new}")).done();
    assert_eq!(pay("old.key").json["error"], "unauthorised");
    pay("new.key").done();
    assert_eq!(balance(folder, 100), 30);
    folder.run("account freeze 100 --key new.key").fails(2, "no member's operator key");
}

#[test]
fn a_validator_votes_under_its_new_key() {
    let Net { folder, processes } = &mut Net::start(OPENING);
    new_key(folder, "new.key");
    folder.run("validator rekey --member 3 --new-key new.key").done();
    folder.await_status(|status| status["epoch"] == 2);
    processes.kill(ValidatorId(3));
    std::fs::rename(folder.path("new.key"), folder.path("validator-3/validator.key")).unwrap();
    processes.start(ValidatorId(3)).unwrap();
    folder.await_status(|status| status["voters"] == 4);
    processes.kill(ValidatorId(2));
    folder.run("transfer --from 1 --to 2 --amount 5 --receipt receipt.json").done();
    folder.run("verify --genesis genesis.json receipt.json").done();
}

#[test]
fn a_key_opens_one_account_and_one_more_for_each_name() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    let key = new_key(folder, "shop.key");
    let open = |name| folder.run(&format!("account open --member 2 --public-key {key} {name}")).done();
    assert_eq!(["", "", "--name second", ""].map(|name| open(name)["account"].clone()), [100, 100, 101, 100]);
}

#[test]
fn an_offline_order_is_private_and_expires_only_if_it_never_took_effect() {
    let mut calendar = Calendar::start(None);
    for account in [1, 2] {
        calendar.run(&format!("account freeze {account} --sign-to {account}.json --valid-hours 1")).done();
    }
    assert_eq!(calendar.net.folder.path("1.json").metadata().unwrap().mode() & 0o777, 0o600);
    let first = calendar.run("order send 1.json").done();
    calendar.pass(DAY);
    let again = calendar.run("order send 1.json").done();
    assert_eq!((&again["id"], &again["repeat"]), (&first["id"], &true.into()));
    calendar.run("order send 2.json").fails(1, "Sign it again");
}
