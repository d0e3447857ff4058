use rusqlite::Connection;
use switchyard_client::now;
use switchyard_types::{BankNames, CurrencyId, Height, Institution, Registry};
use tempfile::TempDir;

use super::*;

const STATED: &str = "full_history = true\n";

fn entry(bic: &str, account: u32, more: &str) -> String {
    format!("[[banks]]\nbic = '{bic}'\naccounts.EUR = {account}\nadapter = 'http://127.0.0.1:1'\n{more}\n")
}

fn former(account: u32) -> String {
    format!("former_accounts = [{{ account = {account}, until = '2020-01-31' }}]\n")
}

fn folder() -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    std::fs::create_dir(folder.path().join("data")).unwrap();
    folder
}

fn load(folder: &TempDir, text: &str) -> Result<Directory, String> {
    std::fs::write(folder.path().join(file::NAME), text).unwrap();
    let config = Config::load(folder.path(), ([127, 0, 0, 1], 0).into()).unwrap();
    Directory::load(&config, &folder.path().join("data"), |_| ()).map_err(|error| error.to_string())
}

#[track_caller]
fn expect_refusal(folder: &TempDir, text: &str, reason: &str) {
    let error = load(folder, text).err().expect("the file has been taken");
    assert!(error.contains(reason), "{error}");
}

#[test]
fn a_file_must_say_that_it_has_the_histories() {
    expect_refusal(&folder(), &entry("AAAADEFF", 0, ""), "switchyard directory export");
    assert!(load(&folder(), "").unwrap().is_empty());
}

#[test]
fn a_file_that_drops_or_moves_anything_is_refused_and_leaves_no_trace() {
    let (folder, id) = (folder(), "clearing_ids = ['0210']\n");
    let (old, both) = ("former_bics = ['AAAADEFF']\n", "former_bics = ['NNNNDEFF', 'AAAADEFF']\n");
    let first = STATED.to_string() + &entry("NNNNDEFF", 0, &[old, id].concat());
    load(&folder, &first).unwrap();
    for (banks, reason) in [
        (String::new(), "it drops AAAADEFFXXX"),
        (entry("NNNNDEFF", 0, id), "it drops AAAADEFFXXX"),
        (entry("OOOODEFF", 0, &[old, id].concat()), "it drops NNNNDEFFXXX"),
        (entry("NNNNDEFF", 8, &[old, id].concat()), "it drops account 0"),
        (entry("NNNNDEFF", 0, old) + &entry("CCCCITMM", 4, id), "it drops the clearing id 0210"),
        (entry("NNNNDEFF", 0, id) + &entry("AAAADEFF", 4, ""), "to different banks"),
        (entry("NNNNDEFF", 0, &[both, id].concat()), "must begin with AAAADEFFXXX"),
        (entry("NNNNDEFF", 0, &[old, id].concat()) + &entry("AAAADEFF", 4, ""), "another bank has"),
    ] {
        expect_refusal(&folder, &[STATED, &banks].concat(), reason);
        load(&folder, &first).unwrap();
    }
}

#[test]
fn a_former_account_is_the_banks_only_for_lines_of_its_time() {
    let directory = load(&folder(), &(STATED.to_string() + &entry("AAAADEFF", 8, &former(0)))).unwrap();
    let gave = |day| directory.gave("AAAADEFF500", AccountId(0), crate::time::parse(day).unwrap());
    assert_eq!(["2019-01-01", "2020-02-04", "2020-02-06"].map(gave), [true, true, false]);
    assert!(directory.may_have_used("AAAADEFF", AccountId(0)));
}

#[test]
fn a_head_office_does_not_speak_for_a_branch_that_is_listed() {
    let text = [STATED, &entry("AAAADEFF", 0, ""), &entry("AAAADEFF500", 8, "")].concat();
    let directory = load(&folder(), &text).unwrap();
    assert!(!directory.gave("AAAADEFF500", AccountId(0), now()));
    assert!(directory.may_have_used("AAAADEFF500", AccountId(0)));
}

#[test]
fn the_names_of_an_open_record_outrank_the_file() {
    let ids = "clearing_ids = ['DEBLZ:1', 'DEBLZ:2']";
    let text = [STATED, &entry("BBBBFRPP", 1, ""), &entry("CCCCITMM", 2, ids)].concat();
    let file = load(&folder(), &text).unwrap();
    let record = |bic: &str, ids: &[&str], account| {
        let names =
            BankNames { bics: vec![full(bic)], clearing_ids: ids.iter().map(|id| id.to_string()).collect() };
        let mut record = Institution { names, opened: Some(Height(1)), ..Institution::default() };
        record.settle_through(AccountId(account), CurrencyId(0), Timestamp(0));
        record
    };
    let (b, disputed, c) = (
        record("BBBBFRPP", &["DEBLZ:1"], 1),
        record("BBBBFRPP", &["DEBLZ:1"], 9),
        record("CCCCITMM", &[], 2),
    );
    for (records, has_second_id) in [(vec![b.clone()], true), (vec![disputed], true), (vec![b, c], false)] {
        let registry = &mut Registry::default();
        records.into_iter().for_each(|record| registry.enrol(record));
        let enrolled =
            Enrolled { registry, units: &[], suspended: Default::default(), is_test_network: true };
        let directory = file.with_records(&enrolled, &file);
        assert_eq!(directory.bank("DEBLZ:1").unwrap().bic, "BBBBFRPPXXX");
        assert_eq!(directory.bank("DEBLZ:2").is_ok(), has_second_id);
        assert_eq!(directory.bearers("DEBLZ:1").last().unwrap().bic, "CCCCITMMXXX");
    }
}

#[test]
fn an_export_has_all_that_release_0_8_0_has_noted() {
    let (folder, today) =
        (folder(), entry("OOOODEFF", 8, "") + &entry("CCCCITMM", 4, "clearing_ids = ['0210']"));
    load(&folder, "").unwrap();
    let path = folder.path().join("data/directory.db");
    let notes = "INSERT INTO accounts VALUES ('AAAADEFFXXX', 0, 1e15), ('LEAVDEFFXXX', 4, 1e15), ('NNNNDEFFXXX', 0, 2e15),
            ('OOOODEFFXXX', 0, 3e15), ('OOOODEFFXXX', 8, NULL), ('CCCCITMMXXX', 4, NULL);
        INSERT INTO bics VALUES ('NNNNDEFFXXX', 'AAAADEFFXXX'), ('OOOODEFFXXX', 'NNNNDEFFXXX'), ('OOOODEFFXXX', 'AAAADEFFXXX');
        INSERT INTO clearing_ids VALUES ('0210', 'LEAVDEFFXXX'), ('0210', 'CCCCITMMXXX');
        INSERT INTO addresses VALUES ('LEAVDEFFXXX', 'http://127.0.0.1:1');
        DROP TABLE banks";
    Connection::open(path).unwrap().execute_batch(notes).unwrap();
    let export = |text: &str| {
        std::fs::write(folder.path().join(file::NAME), text).unwrap();
        export_directory(folder.path()).map_err(|error| error.to_string())
    };
    assert!(export(&today.replace("OOOODEFF", "PPPPDEFF")).unwrap_err().contains("it drops OOOODEFFXXX"));
    let text = export(&today).unwrap();
    assert_eq!(export(&text).unwrap(), text);
    let directory = load(&self::folder(), &text).unwrap();
    let History { bics, accounts, .. } = &directory.bank("NNNNDEFF").unwrap().history;
    assert_eq!(bics, &["AAAADEFFXXX", "NNNNDEFFXXX", "OOOODEFFXXX"]);
    assert_eq!(accounts, &[(AccountId(0), Some(Timestamp(3e15 as u64))), (AccountId(8), None)].into());
    let bearers = Vec::from_iter(directory.bearers("0210").iter().map(|bank| &*bank.bic));
    assert_eq!(bearers, ["CCCCITMMXXX", "LEAVDEFFXXX"]);
    assert!(
        directory.courier("LEAVDEFF", AccountId(4)).is_ok() && directory.account("LEAVDEFF", "EUR").is_err()
    );
}
