//! `bench --night`, scaled down.

use std::io::{Read, Write};
use std::net::Shutdown;

use serde_json::json;

use crate::fixture::*;
use crate::relays::interpose;

#[test]
fn the_night_and_its_variants_check_out() {
    let net = Net::start(1 << 40);
    let night = net
        .folder
        .run("bench --night --rate 300 --seconds 1.5 --warm-up 0 --threads 2 --read-threads 2")
        .done();
    assert_eq!((&night["settled"], &night["reads_unanswered"]), (&night["sent"], &json!(0)));
    assert!(night["held_p50_ms"].is_number() && number(&night["balances_compared"]) > 0, "{night}");
    let audit = net.folder.run("audit").done();
    assert!(number(&audit["transfers"]) >= number(&night["sent"]), "{audit}");
    for member in 0..4 {
        net.folder
            .run(&format!("statement --member {member} --since 2020-01-01 --until now --out {member}.csv"))
            .done();
    }
    let rows = String::from_iter((0..4).map(|member| net.folder.read(&format!("{member}.csv"))));
    assert!(rows.contains(",hold,") && rows.contains(",accept,") && rows.contains(",pay,"), "{rows}");

    let short = "--seconds 1.2 --surge-seconds 0.4";
    let step = net.folder.run(&format!("bench --night --plain --rate 100 --step {short}")).done();
    assert!(step["surge"]["offered_per_s"].as_f64() > Some(200.0) && step["reads"] == 0, "{step}");
    let options = "--overload 2 --capacity 200 --read-flood --replay-live";
    let overload = net.folder.run(&format!("bench --night {options} {short}")).done();
    for figure in ["committed_share", "light_refused_share", "normal_after_ms", "read_p99_ms"] {
        assert!(overload["surge"][figure].is_number(), "{overload}");
    }
}

/// The relays change the balance of an account that no payment has touched yet. So the closing balances are all true, and a
/// read with a proof fails in the client.
#[test]
fn a_false_balance_that_was_taken_on_trust_is_caught_by_the_replay() {
    const OPENING: u64 = 0x1234_5678_9abc;
    let net = Net::start(OPENING);
    let varint: Vec<u8> = (0..6).map(|place| (OPENING >> (7 * place)) as u8 | 0x80).collect();
    interpose(
        &net.folder,
        || true,
        move |mut from, mut to| {
            let mut chunk = vec![0; 1 << 16];
            while let bytes @ 1.. = from.read(&mut chunk)? {
                for at in 0..bytes {
                    chunk[at] ^= u8::from(chunk[at..bytes].starts_with(&varint));
                }
                to.write_all(&chunk[..bytes])?;
            }
            to.shutdown(Shutdown::Both)
        },
    );
    let ran = net.folder.run("bench --night --rate 5 --reads 50 --seconds 1 --seed 1");
    let problems = ran.json["problems"].to_string();
    let (false_balance, true_balance) =
        (format!("reads Holding {{ balance: {}", OPENING ^ 1), format!("balance: {OPENING}"));
    assert!(
        ran.exit == 1 && problems.contains(&false_balance) && problems.contains(&true_balance),
        "{ran:?}"
    );
}
