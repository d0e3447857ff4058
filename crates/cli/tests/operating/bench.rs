use std::time::Instant;

use serde_json::json;
use switchyard_types::ValidatorId;

use crate::fixture::*;

#[test]
fn every_option_at_once_checks_out_on_a_network_that_has_been_used() {
    // Balances this low run out, so the replay has refusals to get right.
    let net = Net::start(20_000);
    let first = net.folder.run("bench --rate 500 --seconds 1").done();
    assert!(number(&first["settled"]) > 0 && number(&first["declined"]) > 0, "{first}");

    let options = "--per-signature 10 --dominant-member 0.5 --hot-account 0.3 --burst 3 --burst-period 0.5 \
                   --reads 50 --file-lines 4500 --spread --replay-live --named \
                   --retries 0.3 --retry-after 0.2 --overdrafts 0.1 --bad-signatures 0.2 --timeline timeline.csv";
    let second = net.folder.run(&format!("bench --rate 500 --seconds 1 {options}")).done();
    assert_eq!((&second["wrong"], &second["largest_block"]), (&json!(0), &json!(2000)));
    assert!(number(&second["reads"]) > 0 && second["file_clear_ms"].is_number(), "{second}");
    assert!(number(&second["forged"]) > 0, "{second}");
    let timeline = net.folder.read("timeline.csv");
    let receipts = timeline.lines().skip(1).map(|row| row.split(',').nth(1).unwrap().parse::<u64>().unwrap());
    assert_eq!(receipts.sum::<u64>(), number(&second["sent"]));
}

#[test]
fn a_named_run_leaves_its_names_on_the_chain() {
    let net = Net::start(1 << 40);
    net.folder.run("bench --rate 100 --seconds 0.5 --named").done();
    net.folder.run("statement --member 0 --since 2020-01-01 --until now --out rows.csv").done();
    let rows = net.folder.read("rows.csv");
    let cells: Vec<_> = rows.lines().nth(2).unwrap().split(',').collect();
    let receipt = net.folder.run(&format!("receipt --from {} --name {}", cells[5], cells[4])).done();
    assert_eq!(receipt["id"], cells[4]);
}

#[test]
fn every_transfer_settles_although_the_leader_is_killed() {
    let Net { processes, folder } = &mut Net::start(1 << 40);
    let bench = folder.spawn("bench --rate 300 --seconds 4");
    let busy = folder.await_status(|status| number(&status["height"]) > 5 && status["leader"].is_number());
    processes.kill(ValidatorId(number(&busy["leader"]) as u16));
    let result = Ran::of(bench).done();
    assert_eq!(result["settled"], result["sent"]);
}

#[test]
fn spans_hold_every_transfer_of_the_measured_time() {
    let net = Net::start(1 << 40);
    let result =
        net.folder.run("bench --rate 300 --seconds 2 --warm-up 0 --spans spans.csv --span-seconds 1").done();
    let spans = net.folder.read("spans.csv");
    let receipts: Vec<u64> =
        spans.lines().skip(1).map(|row| row.split(',').nth(2).unwrap().parse().unwrap()).collect();
    assert_eq!((receipts.len(), receipts.iter().sum()), (2, number(&result["sent"])));
}

#[test]
fn the_results_of_two_machines_merge() {
    let run_together = |lead_ms: u64| {
        let net = Net::start(1 << 40);
        let start_at = switchyard_client::now().0 / 1000 + lead_ms;
        let share = |members| {
            let options = format!("--start-at {start_at} --members {members} --save {members}.json");
            net.folder.spawn(&format!("bench --rate 400 --seconds 1 {options}"))
        };
        ([share("0,3"), share("1-2")].map(Ran::of), net)
    };
    // A machine that is too slow to start in time is given longer. Any other failure counts.
    let was_late =
        |ran: &Ran| ran.json["message"].as_str().is_some_and(|text| text.contains("--start-at passed"));
    let mut runs = [3_000, 30_000, 120_000].into_iter().map(run_together);
    let (both, net) = runs.find(|(both, _)| !both.iter().any(was_late)).unwrap();
    let sent = both.map(|ran| number(&ran.done()["sent"]));
    let merged = net.folder.run("bench merge 0,3.json 1-2.json --tails tails.csv").done();
    assert_eq!((number(&merged["settled"]), &merged["members"]), (sent[0] + sent[1], &json!(4)));
    assert!(merged["p99_ms_by_member"]["3"].is_number() && merged["p99_ms_by_second"][1].is_number());
    let tails = net.folder.read("tails.csv");
    let due = tails.lines().skip(1).map(|row| row.split(',').nth(2).unwrap().parse::<u64>().unwrap());
    assert_eq!(due.sum::<u64>(), sent[0] + sent[1]);
    assert_eq!(net.folder.run("audit").done()["transfers"], merged["settled"]);
    net.folder.run("bench merge 1-2.json 1-2.json").fails(2, "member 1 is in two");
}

#[test]
fn the_record_is_saved_although_the_check_reaches_nobody() {
    let Net { processes, folder } = &mut Net::start(1 << 40);
    let mut bench = folder.spawn("bench --rate 300 --seconds 3 --timeout 1 --save run.json");
    folder.await_status(|status| number(&status["height"]) > 5);
    (0..4).for_each(|validator| processes.kill(ValidatorId(validator)));
    let deadline = Instant::now() + PATIENCE;
    while !folder.read("run.json").ends_with("}}") {
        assert!(bench.try_wait().unwrap().is_none() && Instant::now() < deadline, "the record was not saved");
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    assert!(bench.try_wait().unwrap().is_none(), "the check still tries");
    bench.kill().and_then(|()| bench.wait()).unwrap();
    let saved = folder.run("bench merge run.json").json;
    assert!(number(&saved["settled"]) > 0 && saved["checked"] == false, "{saved}");
}

#[test]
fn a_trace_gets_an_outcome_for_each_row_and_a_retry_pays_once() {
    let net = Net::start(100);
    let rows = "0,1,0,1,60\n1000,2,2,3,101\n2000,3,500,1,1\n0,1,0,1,60\n300000,1,0,1,60\n";
    net.folder.write("trace.csv", &format!("at_us,id,from,to,amount\n{rows}"));
    let ran = net.folder.run("bench --trace trace.csv --outcomes outcomes.csv --balances balances.csv");
    assert_eq!((ran.exit, &ran.json["refused"], &ran.json["wrong"]), (1, &json!(1), &json!(0)));

    let outcomes = net.folder.read("outcomes.csv");
    let rows: Vec<Vec<_>> = outcomes.lines().map(|row| row.split(',').collect()).collect();
    assert_eq!(rows[0], ["id", "sent_us", "acked_us", "height", "index", "status"]);
    let statuses: Vec<_> = rows[1..].iter().map(|row| row[5]).collect();
    assert_eq!(statuses, ["settled", "insufficient_funds", "refused", "settled", "settled"]);
    assert!(rows[1][3..5] == rows[4][3..5] && rows[1][3..5] == rows[5][3..5], "{outcomes}");
    assert_eq!(net.folder.read("balances.csv"), "account,balance\n0,40\n1,160\n2,100\n3,100\n");
}

#[test]
fn bad_input_is_named_before_anything_is_sent() {
    let folder = Folder::new();
    folder.write("hosts", "nowhere.invalid:7400\n");
    folder.run("testnet --dir . --hosts hosts --accounts 2").done();
    folder.write("fraction.csv", "at_us,id,from,to,amount\n0,1,0,1,10.50\n");
    for (options, words) in [
        ("--seconds 1", "--rate"),
        ("--rate NaN --seconds 1", "expected a number"),
        ("--rate 1 --seconds 1 --members 0-1", "lists 1"),
        ("--rate 1 --seconds 1 --start-at 5", "passed"),
        ("--rate 1 --seconds 1 --save missing/results", "missing/results"),
        ("--rate 1 --trace fraction.csv", "cannot be used with"),
        ("--trace fraction.csv", "line: 2"),
        ("--rate 1 --seconds 1 --step", "--night"),
        ("--night --overload 2", "--capacity"),
        ("--night --step --seconds 10", "does not fit"),
        ("--night --plain --read-flood", "needs a rate"),
        ("--night --named", "need --plain"),
        ("--night --busy-members 0,1", "lists 1"),
        ("merge hosts", "not from --save"),
    ] {
        folder.run(&format!("bench {options}")).fails(2, words);
    }
}
