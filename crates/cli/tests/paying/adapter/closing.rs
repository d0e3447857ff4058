//! The close of a day: statements in parts, every member's position, and the search for a tag.

use serde_json::{Value, json};

use super::json::{order, with};
use super::service::Http;
use super::{eventually, start_adapter, start_net};
use crate::{OPENING, new_key};

const TAG: &str = "8a562c67-ca16-48ba-b074-65581be6f011";

fn hold(payer: &Http, key: &str, amount: &str, seconds: u32) -> String {
    let held = payer.pay(key, &with(order(8, 9, amount), "hold_seconds", seconds)).json(200);
    format!("/v1/holds/{}", held["hold"].as_str().unwrap())
}

#[test]
fn the_parts_of_a_statement_join_up_to_the_whole() {
    let net = start_net();
    let bank = start_adapter(&net.folder, 0, "a");
    (0..7).for_each(|number| _ = bank.pay(&format!("k{number}"), &order(8, 9, "1.00")).json(200));
    net.folder.write("five.csv", &format!("from,to,amount\n{}", "9,8,30\n".repeat(5)));
    net.folder.run("submit five.csv --name five --results five.out").done();
    bank.pay("last", &order(8, 9, "1.00")).json(200);
    let whole = bank.get("/v1/accounts/8/statement?since=2020-01-01").json(200);
    let until = whole["closing"]["time"].as_str().unwrap();

    let (mut query, mut parts) =
        (Some(format!("since=2020-01-01&until={until}&limit=3&sequence=40")), Vec::<Value>::new());
    while let Some(asked) = query {
        let part = bank.get(&format!("/v1/accounts/8/statement?{asked}")).json(200);
        assert_eq!(part["opening"], *parts.last().map_or(&whole["opening"], |before| &before["closing"]));
        query = part["next"].as_str().map(String::from);
        let camt = bank.get(&format!("/v1/iso20022/accounts/8/statement?{asked}"));
        assert_eq!(
            camt.head.lines().find_map(|line| line.strip_prefix("switchyard-next: ")),
            query.as_deref()
        );
        assert!(camt.body.contains(&format!("<ElctrncSeqNb>{}<", 40 + parts.len())), "{}", camt.body);
        parts.push(part);
    }
    let entries = Vec::from_iter(parts.iter().map(|part| part["entries"].as_array().unwrap().clone()));
    assert_eq!(Vec::from_iter(entries.iter().map(Vec::len)), [3, 3, 1, 5, 1]);
    assert_eq!((&json!(entries.concat()), &parts[4]["closing"]), (&whole["entries"], &whole["closing"]));

    let camt = bank.get("/v1/iso20022/accounts/8/statement?since=2020-01-01").body.replace([' ', '\n'], "");
    let totals = "<TxsSummry><TtlNtries><NbOfNtries>13</NbOfNtries><Sum>9.50</Sum><TtlNetNtry><Amt>6.50</Amt><CdtDbtInd>DBIT</CdtDbtInd>\
        </TtlNetNtry></TtlNtries><TtlCdtNtries><NbOfNtries>5</NbOfNtries><Sum>1.50</Sum></TtlCdtNtries>\
        <TtlDbtNtries><NbOfNtries>8</NbOfNtries><Sum>8.00</Sum></TtlDbtNtries></TxsSummry>";
    assert!(camt.contains(totals), "{camt}");
    bank.get("/v1/accounts/8/statement?since=2020-01-01&limit=0").fails(400, "malformed");
}

#[test]
fn positions_explain_a_day_with_every_kind_of_line_and_a_tag_finds_its_lines() {
    let net = start_net();
    let (folder, a, b) =
        (&net.folder, start_adapter(&net.folder, 0, "a"), start_adapter(&net.folder, 1, "b"));
    a.pay("yesterday", &order(8, 9, "0.07")).json(200);
    let accepted = hold(&a, TAG, "5.00", 600);
    let midnight =
        folder.run("positions --since 2020-01-01 --until now").done()["until"].as_str().unwrap().to_string();

    b.put(&format!("{accepted}/accept"), &json!({ "amount": "4.00" })).json(200);
    b.pay("back", &with(order(9, 8, "1.00"), "returns", TAG)).json(200);
    let expiring = hold(&a, "expiring", "9.00", 1);
    hold(&a, "open", "2.00", 600);
    a.pay("within", &order(8, 16, "3.00")).json(200);
    a.pay("refused", &order(8, 9, "99999999999.00")).json(422);
    eventually(|| (a.get(&expiring).json(200)["cause"] == "expired").then_some(()));
    folder
        .run(&format!("account open --member 1 --currency EUR --public-key {}", new_key(folder, "new.key")))
        .done();
    folder.run("issue --to 40 --amount 5000 --name in").done();
    folder.write("deal.csv", "account,net\n10,-25\n11,25\n");
    folder.run("deal make deal.json --from deal.csv --expires-in 600").done();
    [10, 11]
        .iter()
        .for_each(|account| _ = folder.run(&format!("deal join deal.json --account {account}")).done());
    folder.run("redeem --currency EUR --amount 30 --name out").done();

    let day = folder.run(&format!("positions --since {midnight} --until now")).done();
    let euros = |member: usize| {
        let its = day["positions"]
            .as_array()
            .unwrap()
            .iter()
            .find(|its| its["member"] == member && its["currency"] == "EUR");
        ["opening", "received", "sent", "issued", "redeemed", "closing", "held"]
            .map(|name| its.unwrap()[name].as_u64().unwrap())
    };
    let founding = 5 * OPENING;
    assert_eq!(euros(0), [founding - 7, 100, 400, 0, 30, founding - 337, 200]);
    assert_eq!(euros(1), [founding + 7, 400, 100, 5000, 0, founding + 5307, 0]);
    assert_eq!([2, 3].map(|member| euros(member)[5]), [founding - 25, founding + 25]);
    let fields = |rows: &Value, names: [&str; 4]| {
        json!(Vec::from_iter(rows.as_array().unwrap().iter().map(|row| names.map(|name| &row[name]))))
    };
    assert_eq!(
        fields(&day["flows"], ["member", "payee", "sent", "payments"]),
        json!([[0, 1, 400, 1], [1, 0, 100, 1]])
    );

    let found = folder.run(&format!("find --tag {TAG} --since 2020-01-01 --until now")).done();
    let lines = json!([["hold", 8, 500, false], ["accept", 8, 400, false], ["pay", 9, 100, true]]);
    assert_eq!(fields(&found["lines"], ["operation", "from", "amount", "return"]), lines);
    folder
        .run(&format!("find --tag {TAG} --since 2020-01-01 --until 2020-01-02"))
        .fails(1, "no line of this period");
}
