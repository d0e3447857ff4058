//! Liars that learn. They change one thing in an improvised plan, run it again, and keep the change if it hurts more.

use std::time::Duration;

use switchyard_lies::Habit;

use super::Plan;
use crate::{Cluster, Dice, Setup};

const HABITS_MAX: usize = 10;
/// The liars of one seed in so many try to fill memory. The others try to hold up a payment.
const HOARDERS_EVERY: u64 = 4;
const OUTAGE_MIN: Duration = Duration::from_secs(30);
const OUTAGE_MAX: Duration = Duration::from_mins(32);
const SIEGE_MAX: Duration = Duration::from_secs(16);

fn hoards(setup: &Setup) -> bool {
    setup.seed.is_multiple_of(HOARDERS_EVERY)
}

/// How well the liars did in a run that passed.
pub fn harm(cluster: &Cluster) -> f64 {
    if hoards(&cluster.setup) {
        cluster.most_buffered_bytes as f64
    } else {
        cluster.longest_wait.as_secs_f64()
    }
}

/// Tries the plan and so many changes of it. `run` gives the [`harm`] of a plan, or its failure.
/// Returns the plan that hurt most. If that one failed, it has only the habits that the failure needs.
pub fn search<E>(
    plan: &Plan,
    tries: u64,
    mut run: impl FnMut(&Plan) -> Result<f64, E>,
) -> (Plan, Result<f64, E>) {
    let (mut dice, mut worst) = (Dice::new(plan.setup.seed), (plan.clone(), run(plan)));
    for _ in 0..tries {
        let Ok(harm) = worst.1 else { break };
        let changed = change(worst.0.clone(), &mut dice);
        match run(&changed) {
            // Luck is part of every figure, so the one to beat wears off.
            Ok(its) if its < harm => worst.1 = Ok(harm * 0.98),
            outcome => worst = (changed, outcome),
        }
    }
    for place in (0..worst.0.habits.len()).rev() {
        if worst.1.is_err() && worst.0.habits.len() > 1 {
            let mut simpler = worst.0.clone();
            simpler.habits.remove(place);
            if let outcome @ Err(_) = run(&simpler) {
                worst = (simpler, outcome);
            }
        }
    }
    worst
}

fn change(mut plan: Plan, dice: &mut Dice) -> Plan {
    let place = dice.below(plan.habits.len());
    let several = Habit::draw_several(dice);
    let fresh = dice.pick(&several);
    match dice.below(10) {
        0..3 if plan.habits.len() < HABITS_MAX => plan.habits.push(fresh),
        3 if plan.habits.len() > 1 => drop(plan.habits.remove(place)),
        4 => plan.habits[place] = Habit { deed: plan.habits[place].deed.clone(), ..fresh },
        5 => plan.load_gap = Plan::improvised(dice.number(), None).load_gap,
        6 | 7 if hoards(&plan.setup) => plan.standstill = (plan.standstill * 4).clamp(OUTAGE_MIN, OUTAGE_MAX),
        6 => plan.siege = (plan.siege * 2).min(SIEGE_MAX),
        _ => plan.habits[place] = fresh,
    }
    plan
}
