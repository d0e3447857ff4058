use switchyard_drill::check::Promise;

use crate::fixture::{drill, report};

#[test]
fn pbft_survives_its_leader_and_the_death_of_all() {
    let report = report(&drill("--protocol pbft --faults kill-leader,pause-leader,kill-all"));
    assert!(report.figures.view_changes > 0, "{report}");
}

#[test]
fn hotstuff_stalls_without_a_quorum_and_resumes() {
    let report = report(&drill("--protocol hotstuff --faults kill-too-many,kill-all-and-wipe"));
    assert!(report.checked(Promise::Stalls) > 0 && report.figures.rounds_lost > 0, "{report}");
}

#[test]
fn raft_readmits_old_damaged_and_full_disks() {
    let report = report(&drill("--protocol raft --validators 5 --faults restore,flip,full-disk"));
    assert!(report.figures.epochs > 1, "{report}");
}

#[test]
fn all_switches_hold_with_kills_around_each_boundary() {
    let report = report(&drill("--faults switches-with-kills"));
    let protocols = switchyard_modules::all().len();
    assert!(report.figures.epochs > protocols * (protocols - 1), "{report}");
}

#[test]
fn a_mix_of_overlapping_faults_breaks_no_promise() {
    let record = drill("--faults mix --mix-seconds 10");
    assert!(record.incidents.len() > 10);
}

#[test]
fn an_equivocator_and_a_forger_break_no_promise_across_switches() {
    let report = report(&drill("--validators 7 --liars equivocate,forge --faults switches"));
    assert!(!report.figures.accused.is_empty(), "{report}");
}

#[test]
fn a_censor_and_a_cheat_break_no_promise() {
    let report = report(&drill("--validators 7 --liars censor,cheat-clients --seconds 6"));
    assert!(report.figures.view_changes > 0, "{report}");
}

#[test]
fn liars_that_combine_lawful_moves_break_no_promise() {
    let report = report(&drill("--validators 7 --liars censor-all+junk+late+rejoin+parrot --seconds 8"));
    assert!(report.figures.epochs > 1, "{report}");
}

#[test]
fn members_that_turn_liar_after_a_pilot_break_no_promise() {
    let report = report(&drill("--protocol raft --validators 7 --liars turncoat --faults leave-pilot"));
    assert!(report.figures.epochs > 1, "{report}");
}

#[test]
fn a_narrow_panel_and_its_relays_survive_liars_among_them_and_the_death_of_the_leader() {
    let map = tempfile::NamedTempFile::new().unwrap();
    let regions = "regions = ['a', 'b', 'c']\nround_trip_ms = [[1, 8, 100], [8, 1, 100], [100, 100, 1]]\n";
    std::fs::write(&map, regions).unwrap();
    let network = format!("--validators 13 --wan {} --needs-relays --needs-panel", map.path().display());
    drill(&format!(
        "{network} --liars dead-relay+withhold-prepares --liar-count 1 --lead-in-seconds 5 --faults kill-leader"
    ));
}
