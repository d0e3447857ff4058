//! A quorum of old machines runs on after a recovery, and a client's folder still has the address of one.

use switchyard_types::ValidatorId;

use crate::fixture::Ran;
use crate::given_up::{ALL, Doomed, recover_beside_old_machines};

#[test]
fn a_new_command_waits_for_the_new_machines_while_they_are_paused() {
    let mut doomed = Doomed::start();
    doomed.await_height(&doomed.pay(500)["height"]);
    let _old = recover_beside_old_machines(&mut doomed, &[0]);
    let new = ALL.map(ValidatorId);
    new.iter().for_each(|validator| doomed.net.processes.pause(*validator));
    let commands =
        ["balance 0", "transfer --from 4 --to 5 --amount 7"].map(|line| doomed.net.folder.spawn(line));
    doomed.run("balance 0 --timeout 3").fails(3, "");
    new.iter().for_each(|validator| doomed.net.processes.resume(*validator));
    let [balance, _] = commands.map(|command| Ran::of(command).done());
    assert_eq!(balance["balance"], 999, "the undone payment was shown");
    assert_eq!(doomed.run("balance 5 --validator 1").done()["balance"], 1007, "it went to the old chain");
}
