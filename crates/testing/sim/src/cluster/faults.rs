//! What can be done to machines, disks and the network.

use std::time::Duration;

use switchyard_engine::Engine;
use switchyard_replica::MemoryDisk;

use super::{Cluster, Machine, MachineId};
use crate::liars::Liar;
use crate::*;

/// Copies of a machine's disks.
pub struct Backup {
    data: MemoryDisk,
    mark: MemoryDisk,
    epochs: MemoryDisk,
}

impl Cluster {
    pub fn impose(&mut self, rule: Rule) -> RuleId {
        self.log(Detail::Events, format_args!("network: {rule:?}"));
        self.links_changed();
        self.network.add(rule)
    }

    pub fn lift(&mut self, rule: RuleId) {
        if let Some(rule) = self.network.remove(rule) {
            self.log(Detail::Events, format_args!("network: end of {rule:?}"));
            self.links_changed();
        }
    }

    /// Cuts these machines off from all others, with no word to either side.
    pub fn isolate(&mut self, these: &[MachineId]) -> RuleId {
        self.impose(Rule::between(these, &self.others(these), Effect::Lose))
    }

    pub fn set_weather(&mut self, weather: Weather) {
        self.log(Detail::Events, format_args!("network: {weather:?}"));
        self.network.weather = weather;
    }

    /// Leaves some machines deaf to this share of the rounds' steps, until the network is healed.
    pub fn mute_steps(&mut self, percent: u32) {
        self.network.muted_percent = percent;
    }

    /// Lifts every rule and clears the weather.
    pub fn heal_network(&mut self) {
        self.log(Detail::Events, format_args!("network: healed"));
        self.network.heal();
        self.links_changed();
    }

    /// Runs until the frames that rules have delayed are all in.
    pub fn await_delayed_frames(&mut self) {
        self.run_for(self.network.delays_end - self.now());
    }

    /// The process dies, and the system keeps what it had written without a sync.
    pub fn kill(&mut self, machine: MachineId) {
        if self.machines[machine].process.take().is_some() {
            self.log(Detail::Events, format_args!("{machine} is killed"));
            self.links_changed();
        }
    }

    /// Begins a planned stop.
    pub fn terminate(&mut self, machine: MachineId) {
        self.give(machine, switchyard_engine::Input::Drain);
        self.machines[machine].process.iter_mut().for_each(|its| its.gateway.is_draining = true);
    }

    /// A planned stop of these machines at once. It runs until the last process has ended.
    pub fn drain(&mut self, machines: &[MachineId]) {
        machines.iter().for_each(|&machine| self.terminate(machine));
        while machines.iter().any(|&machine| self.machines[machine].is_running()) {
            self.run_for(Duration::from_millis(10));
        }
    }

    pub(super) fn stop_if_drained(&mut self, machine: MachineId) {
        let Some(process) = self.machines[machine].process.as_mut().filter(|its| its.engine.is_drained())
        else {
            return;
        };
        process.executor.finish();
        let (duty, saved) = (process.engine.duty(), process.chores.finish());
        self.log(Detail::Events, format_args!("{machine} has drained, with the duty {duty:?} left"));
        match saved {
            Ok(()) => self.kill(machine),
            Err(error) => self.disk_failed(machine, error.to_string()),
        }
    }

    /// Kills the machine, and hands over its engine as it was.
    pub fn take_engine(&mut self, machine: MachineId) -> Engine {
        self.links_changed();
        self.machines[machine].process.take().expect("the process is running").engine
    }

    /// The process dies, and writes without a sync are lost or torn.
    pub fn cut_power(&mut self, machine: MachineId) {
        self.log(Detail::Events, format_args!("{machine} loses power"));
        self.machines[machine].process = None;
        let tear = self.dice.percent(50).then(|| self.dice.number());
        self.machines[machine].data_disk.crash(tear);
        self.machines[machine].mark_disk.crash(tear);
        self.links_changed();
    }

    /// The consensus thread stands still, and its inputs pile up.
    pub fn pause(&mut self, machine: MachineId) {
        if self.machines[machine].is_running() {
            self.log(Detail::Events, format_args!("{machine} pauses"));
            let now = self.now();
            self.process(machine).paused_since.get_or_insert(now);
        }
    }

    pub fn resume(&mut self, machine: MachineId) {
        if self.machines[machine].process.as_ref().is_some_and(|process| process.paused_since.is_some()) {
            self.log(Detail::Events, format_args!("{machine} resumes"));
            self.process(machine).paused_since = None;
            self.wake_by(machine, self.now());
        }
    }

    /// Whether the machine has been paused for `span`, with its disk at work all the while.
    pub fn is_still(&self, machine: MachineId, span: Duration) -> bool {
        let Machine { process, disk_hung_until, .. } = &self.machines[machine];
        let paused_since = process.as_ref().and_then(|process| process.paused_since);
        paused_since.is_some_and(|since| since.max(*disk_hung_until) + span <= self.now())
    }

    pub fn skew_clock(&mut self, machine: MachineId, skew_us: i64) {
        self.log(Detail::Events, format_args!("{machine}'s clock is off by {skew_us} us"));
        self.machines[machine].skew_us = skew_us;
    }

    pub fn hang_disk(&mut self, machine: MachineId, span: Duration) {
        self.log(Detail::Events, format_args!("{machine}'s disk hangs for {span:?}"));
        self.machines[machine].disk_hung_until = self.now() + span;
    }

    /// The data disk fails after this many more operations, which stops the process in mid-write.
    pub fn fail_disk(&mut self, machine: MachineId, operations: u64) {
        self.log(Detail::Events, format_args!("{machine}'s disk fails after {operations} operations"));
        self.machines[machine].failing = true;
        self.machines[machine].data_disk.fail_after(Some(operations));
    }

    pub fn fill_disk(&mut self, machine: MachineId) {
        self.log(Detail::Events, format_args!("{machine}'s disk is full"));
        self.machines[machine].failing = true;
        self.machines[machine].data_disk.set_capacity(Some(0));
    }

    /// Ends a hang, a failure or a lack of room.
    pub fn mend_disk(&mut self, machine: MachineId) {
        let now = self.now();
        let machine = &mut self.machines[machine];
        machine.data_disk.fail_after(None);
        machine.data_disk.set_capacity(None);
        machine.failing = false;
        machine.disk_hung_until = machine.disk_hung_until.min(now);
    }

    /// Undoes whatever keeps the machine from working, but for what its disk has lost.
    pub fn revive(&mut self, machine: MachineId) {
        self.mend_disk(machine);
        self.resume(machine);
        self.restart(machine);
    }

    pub fn wipe_data(&mut self, machine: MachineId) {
        self.harm(machine, "data is wiped").data_disk.wipe();
    }

    pub fn wipe_mark(&mut self, machine: MachineId) {
        self.harm(machine, "mark is wiped").mark_disk.wipe();
        self.machines[machine].epochs_disk.wipe();
    }

    pub fn flip_byte(&mut self, machine: MachineId) {
        let place = self.dice.number();
        self.harm(machine, "data has a byte flipped").data_disk.flip(place);
        self.machines[machine].damaged = true;
    }

    /// Flips the byte that `choose` picks from the newest segment of the log.
    pub fn flip_chosen_byte(&mut self, machine: MachineId, choose: impl Fn(&[u8]) -> usize) {
        self.harm(machine, "newest segment has a byte flipped").damaged = true;
        let disk = self.disks(machine).data;
        let flip = || {
            let newest = disk.list()?.into_iter().rfind(|name| name.ends_with(".log")).expect("it has a log");
            let file = disk.open(&newest)?.expect("it is listed");
            let bytes = file.read(0, file.size()? as usize)?;
            let offset = choose(&bytes);
            file.write(offset as u64, &[!bytes[offset]]).and_then(|()| file.sync())
        };
        flip().expect("the disk works");
    }

    pub fn flip_mark_byte(&mut self, machine: MachineId) {
        let place = self.dice.number();
        self.harm(machine, "mark has a byte flipped").mark_disk.flip(place);
        self.machines[machine].damaged = true;
    }

    pub fn back_up(&mut self, machine: MachineId) -> Backup {
        let Machine { data_disk, mark_disk, epochs_disk, .. } = &self.machines[machine];
        Backup { data: data_disk.backup(), mark: mark_disk.backup(), epochs: epochs_disk.backup() }
    }

    pub fn restore_data(&mut self, machine: MachineId, backup: &Backup) {
        self.harm(machine, "data is restored").data_disk = backup.data.backup();
    }

    /// Rolls the mark back too, so that only a peer can expose the disk.
    pub fn restore_all(&mut self, machine: MachineId, backup: &Backup) {
        self.restore_data(machine, backup);
        self.machines[machine].mark_disk = backup.mark.backup();
        self.machines[machine].epochs_disk = backup.epochs.backup();
    }

    /// Passes all that the machine sends through `liar`, whenever the fault model allows lies.
    pub fn corrupt(&mut self, machine: MachineId, liar: Liar) {
        self.log(Detail::Events, format_args!("{machine} turns liar"));
        self.witness.faulty.insert(self.machines[machine].validator);
        self.machines[machine].liar = Some(liar);
    }

    /// Starts a second machine with the same key and a copy of the disks. It runs until a crash epoch begins.
    pub fn twin(&mut self, machine: MachineId) -> MachineId {
        let (twin, Backup { data, mark, epochs }) = (self.machines.len(), self.back_up(machine));
        self.log(Detail::Events, format_args!("{twin} is {machine}'s twin"));
        let Machine { validator, ref key, ref opening_accounts, forgetful, damaged, .. } =
            self.machines[machine];
        self.witness.faulty.insert(validator);
        let blank = Machine::new(validator, key.clone(), opening_accounts);
        self.machines.push(Machine {
            data_disk: data,
            mark_disk: mark,
            epochs_disk: epochs,
            forgetful,
            damaged,
            ..blank
        });
        self.mend_disk(twin);
        self.restart(twin);
        twin
    }

    pub(super) fn retire_twins(&mut self) {
        (self.setup.validators..self.machines.len()).for_each(|twin| self.kill(twin));
    }

    fn harm(&mut self, machine: MachineId, how: &str) -> &mut Machine {
        self.kill(machine);
        self.log(Detail::Events, format_args!("{machine}'s {how}"));
        self.machines[machine].forgetful = true;
        self.machines[machine].saved = Default::default();
        &mut self.machines[machine]
    }
}
