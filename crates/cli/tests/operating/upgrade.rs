//! Networks that release 0.3.0 left when it was killed under load, after two switches, snapshots and the loss of
//! a disk. `scripts/write-old-network.sh` made them.

use std::ops::RangeInclusive;

use switchyard_client::{Cause, Client, Error, Network, Options};
use switchyard_types::*;

use crate::fixture::*;

/// Each receipt file is named after its payment.
pub fn assert_keeps_its_receipts(folder: &Folder) {
    for file in std::fs::read_dir(folder.path("receipts")).unwrap() {
        let name = file.unwrap().file_name().into_string().unwrap();
        if name.starts_with('.') {
            continue;
        }
        let kept = folder.run(&format!("verify --genesis genesis.json receipts/{name}")).done();
        let found = folder.run(&format!("receipt --from 2 --id {}", kept["id"].as_str().unwrap())).done();
        let named = folder.run(&format!("receipt --from 2 --name {name}")).done();
        for field in ["id", "height", "time", "index"] {
            assert!(
                !kept[field].is_null() && kept[field] == found[field] && kept[field] == named[field],
                "{name}: {field}"
            );
        }
    }
}

fn has_upgraded(folder: &Folder) -> bool {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let header = runtime.block_on(async {
        let client = Client::new(Network::load(&folder.path("")).unwrap(), Options::default()).unwrap();
        client.latest_header().await.unwrap()
    });
    !header.is_before_upgrade()
}

fn goes_on_in_version_3(protocol: &str, epochs: RangeInclusive<u64>) {
    let mut net = Net::unpack(protocol);
    net.start_all();
    let Net { processes, folder } = &mut net;
    folder.await_status(|status| {
        epochs.contains(&number(&status["epoch"]))
            && status["protocol"] == protocol
            && status["voters"] == 4
            && has_upgraded(folder)
    });
    assert_keeps_its_receipts(folder);
    folder.run("transfer --from 2 --to 3 --amount 1 --receipt new").done();
    folder.run("verify --genesis genesis.json new").done();
    let first = folder.run("transfer --from 2 --to 3 --amount 1 --name first");
    first.fails(1, "over a week ago");
    assert_eq!(first.json["height"], 1, "an old name has paid again");

    processes.kill_all();
    std::fs::remove_dir_all(processes.folder(ValidatorId(1)).join("data")).unwrap();
    std::fs::create_dir(processes.folder(ValidatorId(1)).join("data")).unwrap();
    net.start_all();
    net.folder.run("switch now --to panel --in-blocks 5").done();
    net.folder.run("transfer --from 2 --to 3 --amount 1").done();
    assert_eq!(net.folder.run("audit").done()["valid"], true);
}

#[test]
fn an_old_network_goes_on_under_pbft() {
    goes_on_in_version_3("pbft", 5..=5);
}

/// This one stopped in epoch 3, before validator 3 had rejoined. One end of an epoch serves both the rejoin and the
/// upgrade if they are ordered together.
#[test]
fn an_old_network_goes_on_under_hotstuff() {
    goes_on_in_version_3("hotstuff", 4..=5);
}

#[test]
fn an_old_network_goes_on_under_raft() {
    goes_on_in_version_3("raft", 5..=5);
}

/// Nine days before it stopped, that network paid the transfer `first` and the file `wages`, and part of `cut`.
#[test]
fn names_that_the_old_release_had_forgotten_do_not_pay_again() {
    forgotten_names_do_not_pay_again(Net::unpack("lapsed"));
}

/// Release 0.6.0 has taken such a network to version 2.
#[test]
fn forgotten_names_do_not_pay_again_after_a_second_upgrade() {
    let net = forgotten_names_do_not_pay_again(Net::unpack_of("0.6.0", "lapsed"));
    assert_eq!(net.folder.run("audit").done()["valid"], true);
}

fn forgotten_names_do_not_pay_again(mut net: Net) -> Net {
    net.start_all();
    net.folder.write("wages.csv", "from,to,amount\n5,7,10\n6,7,20\n");
    net.folder.write("changed.csv", "from,to,amount\n4,7,10\n6,7,20\n");
    let balances = |folder: &Folder| {
        [3, 7].map(|payee| folder.run(&format!("balance {payee}")).done()["balance"].clone())
    };
    let before = balances(&net.folder);
    let check = |folder: &Folder, options: &str| {
        let first = folder.run(&format!("transfer --from 2 --to 3 --amount 1 --name first {options}"));
        first.fails(1, "over a week ago");
        assert_eq!((&first.json["height"], &first.json["repeat"]), (&1.into(), &true.into()));
        folder
            .run(&format!("transfer --from 2 --to 3 --amount 2 --name first {options}"))
            .fails(1, "check a statement");
        let wages = folder.run(&format!("submit wages.csv --name wages {options}"));
        wages.fails(1, "30 of 30 is paid");
        assert_eq!(
            (number(&wages.json["repeats"]), &wages.json["error"]),
            (2, &"used_before_upgrade".into())
        );
        folder.run(&format!("submit changed.csv --name wages {options}")).fails(1, "other contents");
        assert_eq!(balances(folder), before);
    };
    check(&net.folder, "");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Network::load(&net.folder.path("")).unwrap(), Options::default()).unwrap();
        let (from, to) = (AccountId(2), AccountId(3));
        let action = Action::Transfers(vec![Transfer { from, to, amount: 1, reference: String::new() }]);
        let key = client.network().genesis.test.unwrap().key(TestKey::Account(from));
        let rerun = [client.sign(&key, Some(Name::of_job("first", &action)), action)];
        let alone = client.submit(&rerun[0], None).await.map(drop);
        for answer in [alone, client.submit_in_order(&rerun, None, drop).await] {
            assert!(matches!(answer, Err(Error::UsedBeforeUpgrade { first }) if first.height() == Height(1)));
        }
        // The file `wages` was paid payer by payer, so even under a wrong key it must not be called unpaid.
        let line = |(from, amount)| Transfer {
            from: AccountId(from),
            to: AccountId(7),
            amount,
            reference: String::new(),
        };
        let action = Action::Transfers([(5, 10), (6, 20)].map(line).into());
        let whole = [client.sign(&key, Some(Name::of_job("wages", &action)), action)];
        let alone = client.submit(&whole[0], None).await.map(drop);
        for answer in [alone, client.submit_in_order(&whole, None, drop).await] {
            assert!(
                matches!(answer, Err(Error::Unknown { last: Some(Cause::Unauthorised), .. })),
                "{answer:?}"
            );
        }
    });
    assert_keeps_its_receipts(&net.folder);

    net.folder.write("cut.csv", &format!("from,to,amount\n{}", "8,9,1\n".repeat(100_000)));
    let cut = net.folder.run("submit cut.csv --name cut --results results.csv");
    let paid = number(&net.folder.run("balance 9").done()["balance"]) - 1_000_000_000;
    assert_eq!([number(&cut.json["settled"]), paid], [100_000; 2]);
    cut.fails(1, "those earlier lines were not paid now");

    net.processes.kill_all();
    let data = |validator| net.processes.folder(ValidatorId(validator)).join("data");
    std::fs::remove_dir_all(data(1)).unwrap();
    let length = std::fs::metadata(data(2).join("old-names.list")).unwrap().len();
    std::fs::write(data(2).join("old-names.list"), vec![0; length as usize]).unwrap();
    net.start_all();
    net.folder.await_status(|status| status["voters"] == 4);
    check(&net.folder, "--validator 1");
    check(&net.folder, "--validator 2");
    net
}

#[test]
fn the_admission_queue_refuses_a_later_part_whose_further_payer_had_used_the_name_in_the_old_release() {
    let mut net = Net::unpack("lapsed");
    net.start_all();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Network::load(&net.folder.path("")).unwrap(), Options::default()).unwrap();
        let key = client.network().genesis.test.unwrap().key(TestKey::Account(AccountId(4)));
        net.folder.run(&format!("account rekey 2 --public-key {}", key.public_key())).done();
        let line = |&from: &u32| Transfer {
            from: AccountId(from),
            to: AccountId(3),
            amount: 1,
            reference: String::new(),
        };
        let send = async |first, payers: &[u32]| {
            let offsets = [Offset { first, total: 2 }, Offset { first: 0, total: 1 }];
            let name = Name {
                label: "first".into(),
                cut: Cut::Offsets(offsets[..payers.len()].into()),
                job: [9; 16],
            };
            client
                .submit(
                    &client.sign(&key, Some(name), Action::Transfers(payers.iter().map(line).collect())),
                    None,
                )
                .await
        };
        send(0, &[4]).await.unwrap();
        let answer = send(1, &[4, 2]).await.map(drop);
        assert!(answer.as_ref().is_err_and(|error| error.is_refusal(Cause::Conflict)), "{answer:?}");
    });
}

/// In that network a program sent the first half of `wages`, and all of `short`, each as one submission with two payers.
#[test]
fn lists_that_a_program_sent_under_the_old_release_are_reported_as_they_were_paid() {
    let mut net = Net::unpack("program");
    net.start_all();
    let folder = &net.folder;
    switchyard_client::key_file::write(&folder.path("firm.key"), &[7; 32]).unwrap();
    let gained = |payee| number(&folder.run(&format!("balance {payee}")).done()["balance"]) - 1_000_000_000;
    folder.write("wages.csv", &format!("from,to,amount\n{}", "1,50,1\n3,50,1\n".repeat(2_000)));
    // The sample is over a week old, so the command also warns that its name had lapsed.
    let wages = folder.run("submit wages.csv --name wages --key firm.key");
    wages.fails(1, "those earlier lines were not paid now");
    let lines = wages.json["lines"].as_array().unwrap();
    assert!(lines.iter().all(|line| line["status"] == "settled"));
    let old = lines.iter().filter(|line| line["id"] == lines[0]["id"]);
    assert!(old.map(|line| number(&line["line"])).eq(2..=2_001), "only the first half was paid before");
    assert_eq!((lines.len(), number(&wages.json["repeats"]), gained(50)), (4_000, 2_000, 4_000));

    folder.write("short.csv", "from,to,amount\n1,2,100\n3,777777,700\n");
    assert_eq!(
        folder.run("submit short.csv --name short --key firm.key --results results.csv").json["refused"],
        1
    );
    let results = std::fs::read_to_string(folder.path("results.csv")).unwrap();
    folder.write("mended.csv", &results.replace(",777777,", ",4,"));
    for _ in 0..2 {
        folder.run("submit mended.csv --only-refused --name short+refused --key firm.key").done();
    }
    assert_eq!(gained(4), 700);
}

#[test]
fn a_key_whose_account_was_opened_without_a_name_gets_no_second() {
    let mut net = Net::unpack("pbft");
    net.start_all();
    let key = SecretKey::from_seed(&[7; 32]).public_key();
    let opened = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Network::load(&net.folder.path("")).unwrap(), Options::default()).unwrap();
        let operator = client.network().genesis.test.unwrap().key(TestKey::Operator(ValidatorId(1)));
        let action = Action::Member { member: ValidatorId(1), order: MemberOrder::OpenAccount { key } };
        client.submit(&client.sign(&operator, None, action), None).await.unwrap().outcomes()[0]
    });
    let open = |options| {
        let account =
            &net.folder.run(&format!("account open --public-key {key} {options}")).done()["account"];
        Outcome::Opened(AccountId(number(account) as u32))
    };
    assert_eq!(open("--member 1"), opened);
    assert_ne!(open("--member 1 --name second"), opened);
    assert_ne!(open("--member 2"), opened);
}
