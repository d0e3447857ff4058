//! Prints what the schedule makes of a map, and how long its steps take.
//!
//! `cargo run --profile sim -p switchyard-sim --example survey -- 49 < wan5.toml`

use std::time::{Duration, Instant};

use switchyard_protocol::*;

/// The quickest of several runs.
fn timed<T>(work: impl Fn() -> T) -> (T, Duration) {
    let runs = (0..20).map(|_| (Instant::now(), work())).map(|(began, result)| (result, began.elapsed()));
    runs.min_by_key(|(_, took)| *took).expect("there are runs")
}

fn main() {
    let size =
        std::env::args().nth(1).and_then(|size| size.parse().ok()).expect("give the number of validators");
    let wan: toml::Table = std::io::read_to_string(std::io::stdin()).unwrap().parse().unwrap();
    let round_trips: Vec<Vec<u64>> = wan["round_trip_ms"].clone().try_into().unwrap();
    let region = |validator: ValidatorId| validator.index() % round_trips.len();
    let distance = |one, other| Some(Duration::from_millis(round_trips[region(one)][region(other)]));
    let committee = Committee::new(size);
    let validators: Vec<_> = committee.validators().collect();
    let (map, took) = timed(|| Map::draw(committee, FaultModel::Byzantine, &validators, distance).unwrap());
    println!("{} sites, drawn in {took:?}", map.sites().len());
    for members in map.sites() {
        let site = map.position(members[0]).unwrap();
        let (plan, took) = timed(|| map.plan(site, committee.validators().collect()));
        println!(
            "leader in {}: {:?} with everyone, {:?} with {} members, planned in {took:?}",
            wan["regions"][region(members[0])],
            map.wait(site, None),
            plan.wait,
            plan.panel.map_or(size, |panel| panel.len()),
        );
    }
}
