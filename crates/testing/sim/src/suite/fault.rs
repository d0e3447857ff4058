//! Each kind of fault: how it starts, and how it ends.

use std::time::Duration;

use super::Plan;
use crate::*;

/// Long enough for the mark file to catch up with the log.
const MARK_LAG_MAX: Duration = Duration::from_millis(600);
const RUSH_GAP: Duration = Duration::from_millis(5);
const RUSH_SPAN_MAX: Duration = Duration::from_millis(150);
const GLUT_BATCHES: usize = 80;
const SKEW_SMALL_US: usize = 300_000;
const SKEWS_LARGE_US: [i64; 4] = [-3_600_000_000, -10_000_000, 10_000_000, 3_600_000_000];
const MUFFLED: [&[Topic]; 8] = [
    &[Topic::Seal],
    &[Topic::Vote],
    &[Topic::Seal, Topic::Vote],
    &[Topic::Proposal],
    &[Topic::Note],
    &[Topic::Batch],
    &[Topic::Other],
    &[Topic::Seal, Topic::Other],
];
const ALL_BUT_HEARTBEATS: &[Topic] =
    &[Topic::Seal, Topic::Vote, Topic::Proposal, Topic::Note, Topic::Batch, Topic::Other];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Loss, duplication, reordering and jitter everywhere.
    Weather,
    Isolate,
    Partition,
    OneWayPartition,
    /// Some kinds of message are lost between some machines.
    Muffle,
    Lag,
    Pause,
    Kill,
    PowerCut,
    /// Power is lost everywhere at once.
    Blackout,
    /// Power is lost in the middle of a write.
    TornWrite,
    HungDisk,
    FullDisk,
    /// The data, the mark or both.
    Wipe,
    Restore,
    FlipByte,
    Skew,
    /// Payments come fast enough to fill the pipeline.
    Rush,
    /// One validator is given more large batches than its buffers hold. Slow, so not among [`Self::ALL`].
    Glut,
    /// One validator hears only heartbeats, and so stays behind among live peers. Only improvised runs have it.
    Deafen,
}

/// What is left to do of a fault.
pub(super) enum Sequel {
    Lift(RuleId),
    Calm,
    UsualLoad,
    Revive(MachineId),
    CutPower(MachineId),
    /// The machine stands still until its mark is written, and is then harmed. A disk that loses what its
    /// mark does not cover yet is as one rolled back with its mark, which counts as faulty.
    Still(MachineId, Option<Backup>),
    Harm {
        machine: MachineId,
        life: u64,
        backup: Option<Backup>,
    },
}

pub(super) type Sequels = Vec<(Duration, Sequel)>;

impl Fault {
    pub const ALL: [Self; 18] = [
        Self::Weather,
        Self::Isolate,
        Self::Partition,
        Self::OneWayPartition,
        Self::Muffle,
        Self::Lag,
        Self::Pause,
        Self::Kill,
        Self::PowerCut,
        Self::Blackout,
        Self::TornWrite,
        Self::HungDisk,
        Self::FullDisk,
        Self::Wipe,
        Self::Restore,
        Self::FlipByte,
        Self::Skew,
        Self::Rush,
    ];

    pub(super) fn strike(
        self,
        cluster: &mut Cluster,
        plan: &Plan,
        victim: MachineId,
        span: Duration,
    ) -> Sequels {
        match self {
            Self::Isolate | Self::Partition | Self::OneWayPartition | Self::Muffle | Self::Lag => {
                let rule = self.rule(cluster, victim, span);
                return vec![(span, Sequel::Lift(cluster.impose(rule)))];
            }
            Self::Deafen => {
                let rule = Rule::one_way(&cluster.others(&[victim]), &[victim], Effect::Lose)
                    .only(ALL_BUT_HEARTBEATS);
                return vec![(span, Sequel::Lift(cluster.impose(rule)))];
            }
            Self::Weather => {
                let weather = weather(&mut cluster.dice);
                cluster.set_weather(weather);
                return vec![(span, Sequel::Calm)];
            }
            Self::Rush | Self::Glut if cluster.bytes_signed() > self.bytes_max() => {}
            Self::Rush => {
                cluster.set_load(Some(RUSH_GAP));
                return vec![(span.min(RUSH_SPAN_MAX), Sequel::UsualLoad)];
            }
            Self::Glut => glut(cluster, victim),
            Self::Blackout => return blackout(cluster, span),
            Self::TornWrite => {
                let operations = cluster.dice.below(8) as u64;
                cluster.fail_disk(victim, operations);
                return vec![(span / 2, Sequel::CutPower(victim)), (span, Sequel::Revive(victim))];
            }
            Self::Restore => return vec![(span, Sequel::Still(victim, Some(cluster.back_up(victim))))],
            Self::FlipByte => return vec![(span, Sequel::Still(victim, None))],
            Self::Pause => cluster.pause(victim),
            Self::Kill => cluster.kill(victim),
            Self::PowerCut => cluster.cut_power(victim),
            Self::HungDisk => cluster.hang_disk(victim, span),
            Self::FullDisk => cluster.fill_disk(victim),
            Self::Wipe if can_spare(cluster, plan, victim) => wipe(cluster, victim),
            Self::Wipe => {}
            Self::Skew => skew(cluster, plan, victim),
        }
        vec![(span, Sequel::Revive(victim))]
    }

    /// Load brings commits, at which more faults are aimed. This keeps that from feeding on itself.
    fn bytes_max(self) -> usize {
        if self == Self::Glut { 20 << 20 } else { 64 << 10 }
    }

    fn rule(self, cluster: &mut Cluster, victim: MachineId, span: Duration) -> Rule {
        let (all, rest) = (cluster.others(&[]), cluster.others(&[victim]));
        let size = if self == Self::Isolate { 0 } else { cluster.dice.below(rest.len()) };
        let near = [cluster.dice.sample(rest, size), vec![victim]].concat();
        let (far, dice) = (cluster.others(&near), &mut cluster.dice);
        let sides = [(&near, &far), (&far, &near), (&all, &far), (&all, &all)];
        let (from, to) = dice.pick(&sides[..if self == Self::Muffle { 4 } else { 2 }]);
        match self {
            Self::OneWayPartition => Rule::one_way(from, to, Effect::Lose),
            Self::Muffle => Rule::one_way(from, to, Effect::Lose).only(dice.pick(&MUFFLED)),
            Self::Lag => Rule::one_way(from, to, Effect::Delay(dice.up_to(span))),
            _ => Rule::between(from, to, dice.pick(&[Effect::Lose, Effect::Disconnect])),
        }
    }
}

impl Sequel {
    pub fn happen(self, cluster: &mut Cluster, plan: &Plan) -> Sequels {
        match self {
            Self::Lift(rule) => cluster.lift(rule),
            Self::Calm => cluster.set_weather(Weather::default()),
            Self::UsualLoad => cluster.set_load(Some(plan.load_gap)),
            Self::Revive(machine) => cluster.revive(machine),
            Self::CutPower(machine) => cluster.cut_power(machine),
            Self::Still(machine, backup) => {
                cluster.revive(machine);
                cluster.pause(machine);
                let life = cluster.machines[machine].life();
                return vec![(MARK_LAG_MAX, Self::Harm { machine, life, backup })];
            }
            Self::Harm { machine, life, backup } => {
                let undisturbed =
                    cluster.machines[machine].life() == life && cluster.is_still(machine, MARK_LAG_MAX);
                match backup {
                    _ if !undisturbed || !can_spare(cluster, plan, machine) => {}
                    Some(backup) => cluster.restore_data(machine, &backup),
                    None if cluster.dice.percent(20) => cluster.flip_mark_byte(machine),
                    None => cluster.flip_byte(machine),
                }
                cluster.revive(machine);
            }
        }
        Vec::new()
    }
}

/// Whether a quorum of honest validators with whole disks is left without this one, whoever the members are.
fn can_spare(cluster: &Cluster, plan: &Plan, machine: MachineId) -> bool {
    let sound = |&other: &MachineId| other != machine && !cluster.machines[other].is_harmed();
    plan.committees().all(|members| {
        let honest = members.validators().map(|member| member.index()).filter(|&its| cluster.is_honest(its));
        honest.filter(sound).count() >= members.quorum(plan.model())
    })
}

fn weather(dice: &mut Dice) -> Weather {
    Weather {
        loss_percent: dice.pick(&[0, 2, 10, 40]),
        packet_loss_percent: 0,
        duplicate_percent: dice.pick(&[0, 5, 30]),
        straggler_percent: dice.pick(&[0, 5, 30]),
        jitter: dice.tail(Duration::from_millis(200)),
    }
}

fn blackout(cluster: &mut Cluster, span: Duration) -> Sequels {
    let everyone = cluster.everyone();
    let go_dark = |machine| {
        cluster.cut_power(machine);
        (cluster.dice.up_to(span), Sequel::Revive(machine))
    };
    everyone.into_iter().map(go_dark).collect()
}

fn glut(cluster: &mut Cluster, machine: MachineId) {
    for _ in 0..GLUT_BATCHES {
        let payment = cluster.largest_payment();
        cluster.submit(machine, &payment);
    }
}

fn wipe(cluster: &mut Cluster, machine: MachineId) {
    let (data, mark) = cluster.dice.pick(&[(true, false), (true, true), (false, true)]);
    if data {
        cluster.wipe_data(machine);
    }
    if mark {
        cluster.wipe_mark(machine);
    }
}

/// Any clock may be a little off, but those far off and the liars' together stay under a third of all.
/// Once they are half of a quorum they cannot be outvoted, and the slower side wins, so the last is fast.
fn skew(cluster: &mut Cluster, plan: &Plan, machine: MachineId) {
    let is_wrong = |other: MachineId| {
        other == machine
            || !cluster.is_honest(other)
            || cluster.machines[other].skew_us.abs() > SKEW_SMALL_US as i64
    };
    let wrong = cluster.everyone().into_iter().filter(|&other| is_wrong(other)).count();
    let fewest = plan.committees().min_by_key(|members| members.size()).expect("there are founders");
    let skew_us = if wrong <= fewest.liars_max() {
        let skew_us = cluster.dice.pick(&SKEWS_LARGE_US);
        if 2 * wrong < fewest.quorum(plan.model()) { skew_us } else { skew_us.abs() }
    } else {
        cluster.dice.below(2 * SKEW_SMALL_US) as i64 - SKEW_SMALL_US as i64
    };
    cluster.skew_clock(machine, skew_us);
}
