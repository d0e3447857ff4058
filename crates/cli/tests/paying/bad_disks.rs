//! A payer's view of a validator whose disk answers some reads with an error.

use switchyard_types::ValidatorId;

use crate::calendar::{Calendar, DAY, OPENING};

#[test]
fn a_validator_starts_and_mends_its_history_although_an_old_segment_and_a_snapshot_cannot_be_read() {
    let mut calendar = Calendar::start(None);
    let height = calendar.run("transfer --from 1 --to 2 --amount 5 --name rent").done()["height"].clone();
    let data = calendar.net.processes.folder(ValidatorId(0)).join("data");
    let files = |suffix: &str| {
        let paths = std::fs::read_dir(&data).unwrap().map(|entry| entry.unwrap().path().canonicalize());
        let paths = paths.flatten().map(|path| path.display().to_string());
        paths.filter(|path| path.ends_with(suffix)).collect::<std::collections::BTreeSet<_>>()
    };
    let segment = files(".log").pop_last().unwrap();
    for _ in 0..4 {
        calendar.pass_busy_days();
    }
    calendar.await_answer("balance 1", |_| files(".snapshot").len() == 2);
    calendar.unreadable = vec![segment, files(".snapshot").pop_last().unwrap()];
    calendar.pass(DAY);
    calendar.await_answer("receipt --from 1 --name rent --validator 0", |ran| ran.exit == 0);
    assert_eq!(
        calendar.run(&format!("balance 2 --height {height} --validator 0")).done()["balance"],
        OPENING + 5
    );
    assert!(!files(".patch").is_empty());
}
