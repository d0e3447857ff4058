//! Holds, deals and linked lines among faults. The books check every outcome, and the audit every account and the supply.

use std::time::Duration;

use crate::decisions::{decide, deliver, lose_disks};
use crate::fixture::*;

/// Short enough that a retry can come too late, and long enough that some stay open across an outage.
const LIFE_MAX: Duration = seconds(16);
const AMOUNT_MAX: usize = 150;

fn transfer(from: AccountId, to: AccountId, amount: u64) -> Transfer {
    Transfer { from, to, amount, reference: String::new() }
}

fn send(cluster: &mut Cluster, lines: Vec<Line>) {
    let key = cluster.account_key(lines[0].as_ref().actor()).clone();
    let submission = cluster.sign(&key, Action::Lines(lines));
    cluster.insist(&submission);
}

fn linked(mut line: Line) -> Line {
    line.detail.linked = true;
    line
}

/// Several answers to one hold may be on their way at once.
fn answer_hold(cluster: &mut Cluster) {
    let open = Vec::from_iter(cluster.witness.books.open_holds());
    let Some((hold, &Transfer { from, to, amount: held, .. })) = cluster.dice.pick_any(&open) else { return };
    let taken = 1 + cluster.dice.below(held as usize) as u64;
    let accept = Line::new(Operation::Accept { hold, held }, transfer(from, to, taken));
    let lines = match cluster.dice.below(3) {
        0 => vec![Line::new(Operation::Reject { hold, reason: *b"AC01" }, transfer(from, to, held))],
        1 => vec![linked(accept), transfer(to, from, 20 * taken).into()],
        _ => vec![accept],
    };
    (0..1 + cluster.dice.below(2)).for_each(|_| send(cluster, lines.clone()));
}

/// Each party usually joins, and otherwise cancels or stays away.
fn make_deal(cluster: &mut Cluster, accounts: &[AccountId], amount: u64, until: Timestamp) {
    let party = |(&account, share): (&AccountId, i128)| Party { account, net: share * i128::from(amount) };
    let mut parties = Vec::from_iter(accounts.iter().zip([-1, -1, 2]).map(party));
    parties.sort_by_key(|party| party.account);
    let deal = Box::new(Deal { nonce: cluster.dice.bytes(), until, parties });
    for party in &deal.parties {
        let (operation, amount) = match cluster.dice.below(10) {
            0 => continue,
            1 => (Operation::Cancel(deal.clone()), 0),
            _ => (Operation::Join(deal.clone()), party.debit()),
        };
        send(cluster, vec![Line::new(operation, transfer(party.account, party.account, amount))]);
    }
}

fn bank(cluster: &mut Cluster, span: Duration) {
    let end = cluster.now() + span;
    while cluster.now() < end {
        let accounts = cluster.dice.sample((0..ACCOUNTS).map(AccountId), 3);
        let amount = 1 + cluster.dice.below(AMOUNT_MAX) as u64;
        let life_max = cluster.dice.pick(&[LIFE_MAX / 50, LIFE_MAX]);
        let until = cluster.true_wall_clock() + cluster.dice.up_to(life_max);
        let hold = Line::new(Operation::Hold { until }, transfer(accounts[0], accounts[1], amount));
        match cluster.dice.below(5) {
            0 | 1 => send(cluster, vec![hold]),
            2 => send(cluster, vec![linked(hold), transfer(accounts[0], accounts[2], 5 * amount).into()]),
            3 => make_deal(cluster, &accounts, amount, until),
            _ => answer_hold(cluster),
        }
        cluster.run_for(millis(25));
    }
}

#[test]
fn holds_deals_and_linked_lines_keep_the_supply_through_crashes_switches_and_a_recovery() {
    let names = Vec::from_iter(switchyard_modules::all().iter().map(|protocol| protocol.name));
    for (&first, &second) in names.iter().zip(names.iter().cycle().skip(1)) {
        run(Setup { seed: seed(), retain: Some(seconds(1)), ..Setup::new(first, 4) }, |cluster| {
            let everyone = cluster.everyone();
            bank(cluster, seconds(1));
            let leader = cluster.leader().unwrap();
            cluster.wipe_data(leader);
            bank(cluster, seconds(6));
            cluster.restart(leader);
            cluster.expect_voting(&everyone, seconds(30));
            assert!(cluster.machines[leader].downloads > 0, "the open holds came in a snapshot");

            bank(cluster, seconds(1));
            let order = cluster.switch_order(second, 50);
            cluster.submit(leader, &order);
            bank(cluster, seconds(2));
            cluster.expect("the switch is made", SOON, |cluster| cluster.epoch().config.protocol == second);
            everyone.iter().for_each(|&machine| cluster.cut_power(machine));
            everyone.iter().for_each(|&machine| cluster.restart(machine));
            bank(cluster, seconds(3));

            lose_disks(cluster, &[0, 1, 2]);
            cluster.expect("the new disks have the survivor's snapshot", seconds(60), |cluster| {
                (0..3).all(|machine| cluster.height(machine) == cluster.height(3))
            });
            deliver(cluster, &decide(cluster, &everyone), &everyone);
            cluster.expect_voting(&everyone, SOON);
            assert!(cluster.witness.books.open_holds().next().is_some(), "some holds outlast the recovery");
            bank(cluster, seconds(2));

            cluster.run_for(LIFE_MAX + SOON);
            let books = &cluster.witness.books;
            assert_eq!(books.held(), 0, "an idle network frees all that has expired");
            use Outcome::*;
            for outcome in
                [Settled, Held, Released, LinkedFailed, DeadlinePassed, AlreadyAccepted, AlreadyCancelled]
            {
                assert!(books.has_seen(outcome), "no line was {outcome:?}");
            }
        });
    }
}
