use serde_json::json;

use super::{Banks, fields};

const TAGS: [&str; 2] = ["8a562c67-ca16-48ba-b074-65581be6f011", "123e4567-e89b-42d3-a456-426614174000"];

#[test]
fn a_files_tags_and_links_outlast_a_refusal_and_show_everywhere() {
    let (banks, digest, [first, second]) = (Banks::start(), "ab".repeat(32), TAGS);
    let folder = &banks.0.folder;
    let rows = format!("1,2,900,{first},{digest},,order\n1,777777,5,,,,order\n1,9,70,{second},,true,\n");
    folder.write("pay.csv", &format!("from,to,amount,UETR,digest,return,linked_group\n{rows}"));
    assert_eq!(
        fields(&banks.run("submit pay.csv --name day --results results.csv").json, "settled refused"),
        "1 2"
    );
    let mended = folder.read("results.csv").replace(",777777,", ",3,");
    assert!(mended.contains(&format!(",day,{second},,true,\n")), "{mended}");
    folder.write("unlinked.csv", &mended.replace("line 2", ""));
    banks.run("submit unlinked.csv --only-refused").fails(2, "keep them in its linked_group");
    folder.write("mended.csv", &mended);
    for repeats in [0, 2] {
        assert_eq!(banks.run("submit mended.csv --only-refused").done()["repeats"], repeats);
    }
    assert_eq!([2, 3, 9].map(|payee| banks.money(payee).0), [900, 5, 70]);

    let paid = banks.run("receipt --from 1 --name day+refused --receipt paid").done();
    let feed =
        banks.run(&format!("credits --account 2 --from-height 1 --until-height {}", paid["height"])).done();
    for shown in
        [&banks.verify("paid", "settled"), &banks.statement("--account 2")["rows"][0], &feed["credits"][0]]
    {
        assert_eq!(fields(shown, "tag digest linked"), format!("{first} {digest} true"));
    }
    assert_eq!(banks.audit()["details"], json!({"tag": 2, "digest": 1, "return": 1, "linked": 1}));
}

#[test]
fn a_file_keeps_its_deadline_and_its_fence_and_is_not_paid_again_with_tags() {
    let banks = Banks::start();
    banks.0.folder.write("pay.csv", &format!("from,to,amount,tag\n1,2,5,{}\n", TAGS[0]));
    let submit =
        |options: &str| banks.run(&format!("submit pay.csv --name day --ignore-column tag {options}"));
    let fence = banks.run("fence raise 1").done()["fence"].take();
    submit("--fence 0").fails(1, "expired");
    submit("--expires-in 0.001").fails(1, "expired");
    assert_eq!(submit(&format!("--fence {fence} --expires-in 600")).done()["repeats"], 0);
    banks.run("submit pay.csv --name day").fails(1, "Do not pay them under a new name");
    assert_eq!(banks.money(2).0, 5);
}
