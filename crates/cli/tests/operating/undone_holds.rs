//! A rollback that undoes what cannot be taken back: an accepted hold, and a redemption for which cash has left.

use switchyard_types::*;

use crate::given_up::{ALL, Doomed};

#[test]
fn a_rollback_lists_the_open_holds_and_pauses_the_currency_until_its_issuer_has_mended_the_supply() {
    let mut doomed = Doomed::start();
    let issuer = doomed.run("currency now --code EUR --issuer 0 --existing-money").done()["account"].take();
    doomed.run(&format!("transfer --from 5 --to {issuer} --amount 400")).done();
    doomed.net.folder.write("net.csv", "account,net\n6,-10\n7,10\n");
    let deal = doomed.run("deal make deal --from net.csv --expires-in 900").done()["deal"].take();
    doomed.run("deal join deal --account 6").done();
    let placed = doomed.run("hold place --from 2 --to 3 --amount 70 --expires-in 900 --name goods").done();
    doomed.back_up(&placed["height"]);
    let (accept, redeem) =
        (format!("hold accept {}", placed["hold"].as_str().unwrap()), "redeem --amount 400 --name cash");
    doomed.run(&accept).done();
    doomed.net.folder.write("wages.csv", "from,to,amount\n8,9,1\n");
    let undone = ["transfer --from 8 --to 9 --amount 1 --name rent", "submit wages.csv --name wages"];
    undone.iter().for_each(|line| _ = doomed.run(line).done());
    doomed.await_height(&doomed.run(redeem).done()["height"]);

    doomed.recover(&ALL);
    let listed = doomed.run("recover submit decision.json").done();
    assert_eq!(
        [&listed["open_holds"][0]["hold"], &listed["open_deals"][0]["deal"]],
        [&placed["hold"], &deal]
    );
    let currency = || doomed.run("currency list").done()["currencies"][0].take();
    assert!(currency()["paused"] == true && currency()["supply"] == 100_000);
    for line in [&accept, &format!("transfer --from {issuer} --to 5 --amount 400")] {
        assert_eq!(doomed.run(line).json["status"], "paused");
    }
    // No block takes what has a name, but a copy could settle once the pause ends.
    // The file has got no further than its claim.
    undone.iter().zip([4, 3]).for_each(|(line, exit)| doomed.run(line).fails(exit, "has been paused"));
    doomed.run("deal join deal --account 7").fails(1, "may have undone its cancellation");
    let kept = doomed.run("hold place --from 2 --to 3 --amount 70 --expires-in 900 --name goods").done();
    assert_eq!(kept["repeat"], true);
    assert_eq!(doomed.run(redeem).done()["repeat"], false);
    for repeat in [false, true] {
        assert_eq!(doomed.run("currency resume EUR").done()["repeat"], repeat);
        assert_eq!(doomed.run(&accept).done()["repeat"], repeat);
        undone.iter().for_each(|line| _ = doomed.run(line).done());
        assert_eq!(doomed.run("balance 9").done()["balance"], 1002);
    }
    assert!(currency()["paused"] == false && currency()["supply"] == 99_600);
    assert_eq!(doomed.run("balance 3").done()["balance"], 1070);
    assert_eq!(doomed.run("audit").done()["currencies"][0]["held"], 10);
}

#[test]
fn neither_the_retry_of_an_expired_hold_nor_an_undone_fence_pays_twice_after_a_rollback() {
    let mut doomed = Doomed::start();
    let place = "hold place --from 2 --to 3 --amount 100 --name order --expires-in";
    let accept = |doomed: &Doomed, options: &str| {
        let placed = doomed.run(&format!("{place} 900 {options}")).done();
        doomed.run(&format!("hold accept {}", placed["hold"].as_str().unwrap())).done();
        assert_eq!(doomed.run("balance 3").done()["balance"], 1100);
    };
    let raise = |doomed: &Doomed| doomed.run("fence raise 4").done()["fence"].as_str().unwrap().to_owned();
    let pay =
        |fence: &str| format!("transfer --from 4 --to 5 --amount 100 --name run-{fence} --fence {fence}");
    let other = |options| doomed.run(&format!("hold place --from 2 --to 6 --name other {options}"));
    other("--amount 7 --expires-in 3").done();
    doomed.run(&format!("{place} 3")).done();
    let old = raise(&doomed);
    doomed.net.folder.await_status(|_| doomed.run("balance 2").done()["held"] == 0);
    let rerun = doomed.run(&format!("{place} 900"));
    assert!(rerun.exit == 1 && rerun.json["status"] == "expired", "{rerun:?}");
    ["--retry"; 2].iter().for_each(|options| accept(&doomed, options));
    assert_eq!(doomed.run(&format!("{place} 900")).json["retried_as"], "order+refused");
    assert_eq!(other("--amount 8 --expires-in 900 --retry").done()["repeat"], false);
    other("--amount 7 --expires-in 900 --retry").fails(1, "Do not pay that again");
    assert_eq!(doomed.run("balance 2").done()["held"], 8);

    doomed.recover(&ALL);
    ["", "--retry"].iter().for_each(|options| accept(&doomed, options));
    doomed.run(&pay(&old)).fails(1, "expired");
    doomed.run(&pay("0")).fails(1, "expired");
    doomed.run(&pay(&raise(&doomed))).done();
    doomed.run(&pay(&old)).fails(1, "expired");
    // As if the undone raise had drawn the same number.
    let same = doomed.run("balance 4").done()["fence"].to_string();
    doomed.run(&pay(&same)).fails(1, "expired");
    doomed.run(&format!("transfer --from 4 --to 5 --amount 100 --fence {same}")).fails(1, "expired");
    assert_eq!(doomed.run("balance 5").done()["balance"], 1100);
}

#[test]
fn a_deal_whose_cancellation_a_rollback_has_undone_takes_no_further_join_if_nothing_pauses_it() {
    let mut doomed = Doomed::start();
    doomed.net.folder.write("net.csv", "account,net\n6,-10\n7,10\n");
    let make = |doomed: &Doomed, file| {
        doomed.run(&format!("deal make {file} --from net.csv --expires-in 900")).done()
    };
    make(&doomed, "first");
    doomed.back_up(&doomed.run("deal join first --account 6").done()["height"]);
    doomed.await_height(&doomed.run("deal cancel first --account 6").done()["height"]);

    doomed.recover(&ALL);
    doomed.run("deal join first --account 7").fails(1, "may have undone its cancellation");
    doomed.run("deal cancel first --account 7").done();
    make(&doomed, "second");
    [6, 7].iter().for_each(|party| _ = doomed.run(&format!("deal join second --account {party}")).done());
    assert_eq!(doomed.run("balance 7").done()["balance"], 1010);
}

/// A known issue: the canonical chain is the same as if the rollback had undone a cancellation.
#[test]
#[should_panic(expected = "may have undone its cancellation")]
fn a_deal_that_nobody_has_cancelled_can_be_joined_after_a_rollback() {
    let mut doomed = Doomed::start();
    doomed.net.folder.write("net.csv", "account,net\n6,-10\n7,10\n");
    doomed.run("deal make deal --from net.csv --expires-in 900").done();
    doomed.back_up(&doomed.run("deal join deal --account 6").done()["height"]);
    doomed.await_height(&doomed.run("transfer --from 8 --to 9 --amount 1").done()["height"]);
    doomed.recover(&ALL);
    doomed.run("deal join deal --account 7").done();
}

/// Account 6 joins a deal by which it pays 10 to account 7, and cancels it. A rollback then undoes the cancellation.
fn reopened_deal(doomed: &mut Doomed) -> Deal {
    let parties = [(6, -10), (7, 10)].map(|(account, net)| Party { account: AccountId(account), net });
    let (deal, joined) = doomed.net.folder.with_client(async |client, keys| {
        let until = switchyard_client::now() + std::time::Duration::from_secs(900);
        let deal = client.make_deal(parties.into(), until).await.unwrap();
        assert_eq!(client.join_deal(&*keys, &deal, AccountId(6)).await.unwrap().outcome, Outcome::Held);
        let (_, joined) = client.deal(&deal).await.unwrap().joined[0];
        (deal, joined)
    });
    doomed.back_up(&joined.0.into());
    doomed.net.folder.with_client(async |client, keys| {
        assert_eq!(client.cancel_deal(&*keys, &deal, AccountId(6)).await.unwrap().outcome, Outcome::Released);
    });
    doomed.recover(&ALL);
    deal
}

#[test]
fn the_ledger_takes_no_join_of_a_deal_whose_cancellation_a_rollback_has_undone() {
    let mut doomed = Doomed::start();
    let join = Operation::Join(reopened_deal(&mut doomed).into());
    let nothing = Transfer { from: AccountId(7), to: AccountId(7), amount: 0, reference: String::new() };
    doomed.net.folder.with_client(async |client, keys| {
        client.latest_header().await.unwrap();
        let action = Action::Lines(vec![Line::new(join, nothing)]);
        let signed = client.sign_with(client.terms(), &*keys, None, action).await.unwrap();
        client.submit(&signed, None).await.ok();
    });
    assert_eq!(doomed.run("balance 7").done()["balance"], 1000, "the cancelled deal has settled");
}

#[test]
fn a_deal_whose_cancellation_a_rollback_has_undone_takes_no_join_once_its_currency_is_resumed() {
    let mut doomed = Doomed::start();
    doomed.run("currency now --code EUR --issuer 0 --existing-money").done();
    let deal = reopened_deal(&mut doomed);
    doomed.run("currency resume EUR").done();
    doomed
        .net
        .folder
        .with_client(async |client, keys| client.join_deal(&*keys, &deal, AccountId(7)).await.ok());
    assert_eq!(doomed.run("balance 7").done()["balance"], 1000, "the cancelled deal has settled");
}

#[test]
fn an_issuer_that_comes_after_the_rollback_lets_nobody_join_a_reopened_deal() {
    let mut doomed = Doomed::start();
    let deal = reopened_deal(&mut doomed);
    doomed.run("currency now --code EUR --issuer 0 --existing-money").done();
    let joined = doomed
        .net
        .folder
        .with_client(async |client, keys| client.join_deal(&*keys, &deal, AccountId(7)).await);
    assert!(joined.unwrap_err().to_string().contains("may have undone its cancellation"));
}

/// After a rollback that has paused only the dollar, since only that has an issuer. Gives two accounts, the second with 50 dollars.
fn pause_the_dollar() -> (Doomed, [serde_json::Value; 2]) {
    let mut doomed = Doomed::start();
    let issuer = doomed.run("currency now --code USD --issuer 0").done()["account"].take();
    let dollars = doomed.run("currency now --code USD --issuer 1").done()["account"].take();
    doomed.back_up(&doomed.run(&format!("issue --issuer {dollars} --to {dollars} --amount 50 --name a")).done()["height"]);
    doomed.await_height(&doomed.run("transfer --from 8 --to 9 --amount 1").done()["height"]);
    doomed.recover(&ALL);
    (doomed, [issuer, dollars])
}

#[test]
fn a_payer_in_a_paused_currency_stops_no_other_payer_of_its_file() {
    let (doomed, [issuer, dollars]) = pause_the_dollar();
    let submit = |payer| {
        let rows = format!("from,to,amount\n{dollars},{issuer},5\n{payer},20,7\n");
        doomed.net.folder.write(&format!("{payer}.csv"), &rows);
        doomed.run(&format!("submit {payer}.csv --name wages --results {payer}.out"))
    };
    for _ in 0..2 {
        submit(6).fails(1, "has been paused");
        assert_eq!(doomed.run("balance 20").done()["balance"], 1007);
    }
    assert_eq!(submit(7).json["error"], "conflict");
    doomed.run("currency resume USD").done();
    assert_eq!(submit(6).done()["repeats"], 1);
    assert_eq!(doomed.run(&format!("balance {issuer}")).done()["balance"], 5);
}

/// A known issue: the file has paid its other line, so a second one with the same payer must not pay under its name.
#[test]
#[should_panic(expected = "a list with other contents has been started")]
fn a_pause_leaves_the_name_free_at_a_payer_whose_file_has_another_currency_too() {
    let (doomed, [issuer, dollars]) = pause_the_dollar();
    doomed.net.folder.write("wages.csv", &format!("from,to,amount\n{dollars},{issuer},5\n6,20,7\n"));
    assert_eq!(doomed.run("submit wages.csv --name wages --results results.csv").json["settled"], 1);
    doomed.run("currency resume USD").done();
    doomed.run(&format!("transfer --from {dollars} --to {issuer} --amount 6 --name wages")).done();
}
