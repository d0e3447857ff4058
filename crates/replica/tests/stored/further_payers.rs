//! Names that a submission with several payers used under an earlier release. The book has only the first payer's.

use switchyard_engine::LedgerJob;
use switchyard_store::Disk;
use switchyard_types::*;

use crate::chain::{Chain, PAYERS};
use crate::machine::*;

const FILE: &str = "further-payers";

fn wages(version: FormatVersion) -> Chain {
    Chain::with_further_payers(version, &["wages"], 10).continued(60)
}

/// The door and the verifiers must agree.
#[track_caller]
fn is_bound(process: &Process, label: &str) -> bool {
    let (reader, from) = (&process.replica.reader, AccountId(PAYERS));
    let action =
        Action::Transfers(vec![Transfer { from, to: AccountId(1), amount: 1, reference: String::new() }]);
    let id = SubmissionId::new(process.chain.tip.header.time, &[2; 10]);
    let is_used = reader.first_use(Scope::Account(from), label, 0).unwrap().is_some();
    assert_eq!(
        reader.may_pay_again(&Content { id, name: Some(Name::of_job(label, &action)), action }),
        is_used
    );
    is_used
}

fn remove_copy(machine: &Machine) {
    machine
        .files("")
        .iter()
        .filter(|name| name.contains(FILE))
        .for_each(|name| machine.data.remove(name).unwrap());
}

fn pruned(chain: &Chain) -> Machine<'_> {
    let (mut machine, process) = Machine::at_tip(chain, SETTINGS);
    let first = process.replica.reader.first_use(Scope::Account(AccountId(0)), "wages", 0).unwrap().unwrap();
    machine.settings = PRUNING;
    assert!(machine.start().unwrap().history().oldest() > first.height);
    machine
}

#[test]
fn a_name_that_several_payers_used_under_an_earlier_release_binds_each_of_them() {
    for chain in [FormatVersion::V1, FormatVersion::V2].map(wages) {
        let (machine, follower) = Machine::at_tip(&chain, SETTINGS);
        remove_copy(&machine);
        for process in [follower, machine.start().unwrap(), pruned(&chain).start().unwrap()] {
            assert!(is_bound(&process, "wages") && !is_bound(&process, "new"));
        }
    }
}

/// The log's thread may be slower than the ledger's.
#[test]
fn the_copy_is_made_although_the_ledger_has_run_ahead_of_the_log() {
    let chain = wages(FormatVersion::V2);
    let mut process = Machine::new(&chain, NO_SNAPSHOTS).start().unwrap();
    for commit in &chain.commits {
        for Step { proposal, batches, .. } in commit.steps.iter().cloned() {
            process.replica.executor.run(LedgerJob::Execute { proposal, batches });
        }
        process.replica.executor.run(LedgerJob::Commit(commit.clone()));
    }
    process.do_chores().unwrap();
    for commit in &chain.commits {
        process.replica.writer.append(&[Record::Commit(commit.clone())], None).unwrap();
    }
    process.replica.writer.finish().unwrap();
    (0..100).for_each(|_| process.do_chores().unwrap());
    assert!(is_bound(&process, "wages"));
}

/// A known issue. The state has only a hash of such a submission.
#[test]
#[should_panic(expected = "the name would pay again")]
fn known_bug_a_further_payers_name_is_lost_with_a_block_that_was_pruned_before_the_upgrade() {
    let chain = wages(FormatVersion::V2);
    let machine = pruned(&chain);
    remove_copy(&machine);
    assert!(is_bound(&machine.start().unwrap(), "wages"), "the name would pay again");
}

#[test]
fn a_chain_of_this_release_needs_no_copy() {
    let chain = Chain::with_names(1, 20, 3);
    let (machine, _) = Machine::at_tip(&chain, SETTINGS);
    machine.start().unwrap();
    assert!(!machine.files("").iter().any(|name| name.contains(FILE)));
}

#[test]
fn a_crash_at_any_step_of_the_copy_loses_no_name() {
    let chain = wages(FormatVersion::V2);
    let (original, _) = Machine::at_tip(&chain, SETTINGS);
    remove_copy(&original);
    for changes in 0.. {
        let machine = original.backup();
        machine.data.fail_after(Some(changes));
        let was_finished = machine.start().is_ok();
        machine.crash(Some(changes));
        assert!(is_bound(&machine.start().unwrap(), "wages"), "after {changes} changes");
        if was_finished {
            return;
        }
    }
}

#[test]
fn a_damaged_copy_is_made_again() {
    let chain = wages(FormatVersion::V2);
    for harm in HARMS {
        let (machine, _) = Machine::at_tip(&chain, SETTINGS);
        harm(&machine, FILE, (64 << 10) + 60);
        assert!(is_bound(&machine.start().unwrap(), "wages"));
    }
}

#[test]
fn a_copy_from_a_chain_that_was_given_up_is_dropped() {
    let given_up = Chain::with_further_payers(FormatVersion::V2, &["wages", "undone"], 10).continued(5);
    let chain = Chain::with_further_payers(FormatVersion::V2, &["wages"], 5).recovered().continued(30);
    let ((backup, process), (machine, _)) =
        (Machine::at_tip(&given_up, SETTINGS), Machine::at_tip(&chain, SETTINGS));
    assert!(is_bound(&process, "undone"));
    backup
        .files("")
        .iter()
        .filter(|name| name.contains(FILE))
        .for_each(|name| machine.restore(&backup, name));
    let process = machine.start().unwrap();
    assert!(is_bound(&process, "wages") && !is_bound(&process, "undone"));
}
