//! How a validator ends, and whether its systemd unit then starts it again.

use super::*;

fn is_restarted(status: Option<i32>) -> bool {
    let unit = include_str!("../../../../deploy/switchyard.service");
    let setting = |name| unit.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    assert_eq!((setting("Restart="), setting("StartLimitIntervalSec=")), ("on-failure", "0"));
    let mut prevented = setting("RestartPreventExitStatus=").split(' ').map(|status| status.parse().ok());
    status != Some(0) && prevented.all(|prevented| prevented != status)
}

#[test]
fn signals_that_ask_for_a_reload_leave_it_running() {
    let validator = Validator::among(1);
    let running = validator.start("");
    validator.await_page("/readyz", "200 OK");
    [Signal::HUP, Signal::USR1, Signal::USR2].into_iter().for_each(|signal| running.signal(signal));
    assert_eq!(validator.transfer().end().0, Some(0));
    running.signal(Signal::QUIT);
    assert_eq!(running.end().0, Some(0));
}

#[test]
fn a_disk_that_is_full_at_the_start_is_tried_again() {
    let validator = Validator::among(1);
    let (status, log) = validator.start("ulimit -f 0;").end();
    assert!(is_restarted(status) && log.contains("File too large"), "{status:?}: {log}");
    let _running = validator.start("");
    validator.await_page("/readyz", "200 OK");
}

#[test]
fn the_data_of_another_network_is_not_tried_again() {
    let (validator, other) = (Validator::among(1), Validator::among(1));
    fs::remove_dir_all(validator.home.join("data")).unwrap();
    fs::rename(other.home.join("data"), validator.home.join("data")).unwrap();
    let (status, log) = validator.start("").end();
    assert!(!is_restarted(status) && log.contains("belongs to network"), "{status:?}: {log}");
}

#[test]
fn either_record_of_a_fork_keeps_it_down_even_if_empty() {
    let validator = Validator::among(1);
    for record in ["fork-in-epoch-1", "data/fork-in-epoch-7"] {
        fs::write(validator.home.join(record), "").unwrap();
        let (status, log) = validator.start("").end();
        assert!(!is_restarted(status) && log.contains("halted on a fork") && log.contains(record), "{log}");
        fs::remove_file(validator.home.join(record)).unwrap();
    }
}
